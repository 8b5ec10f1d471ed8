package raftlog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// Up to disk format 2 the log was a Pebble database, with these keys.
var (
	oldMetaKey, oldSnapshotKey = []byte{'m'}, []byte{'s'}
	oldEntriesFrom             = []byte{'e'} // and a big-endian index
	oldEntriesTo               = []byte{'f'}
)

// Upgrade makes a log from one in an older format, which it leaves as it is. What it
// has made counts only if it succeeds, though Salvage may read it. It may be run again.
func Upgrade(old, env pebbledb.Env) error {
	db, err := pebbledb.Open(old, &pebble.Options{ErrorIfNotExists: true})
	if err != nil {
		return err
	}
	defer db.Close()
	if err := remove(env); err != nil {
		return err
	}
	r, err := openRecords(env, maxRecordBytes)
	if err != nil {
		return err
	}
	return errors.Join(copyOld(db, r), r.close())
}

// remove deletes a log, unless it is open.
func remove(env pebbledb.Env) error {
	lock, err := lockDir(env)
	if err != nil {
		return err
	}
	return errors.Join(env.FS.RemoveAll(env.Dir), lock.Close())
}

func copyOld(db *pebble.DB, r *records) error {
	stored, found, err := pebbledb.Get(db, oldMetaKey)
	if err != nil || !found {
		return err
	}
	// The meta goes first and alone, for Salvage to find if the rest is damaged.
	if _, err := r.append(&pb.Message{Context: stored}, 0); err != nil {
		return err
	}
	encoded, _, err := pebbledb.Get(db, oldSnapshotKey)
	if err != nil {
		return err
	}
	m, snapshot := newMeta(), new(pb.Snapshot)
	if err := errors.Join(wire.Unmarshal(stored, &m), proto.Unmarshal(encoded, snapshot)); err != nil {
		return pebbledb.Damaged(err)
	}
	base := snapshot.GetMetadata().GetIndex()
	record, bytes := &pb.Message{Context: stored, Index: &base, Snapshot: snapshot}, 0
	var failed error
	err = pebbledb.Scan(db, oldEntriesFrom, oldEntriesTo, func(key, value []byte) bool {
		e := new(pb.Entry)
		if err := proto.Unmarshal(value, e); err != nil {
			failed = pebbledb.Damaged(fmt.Errorf("entry %x: %w", key, err))
		} else if record.Entries, bytes = append(record.Entries, e), bytes+len(value); bytes >= maxRecordBytes {
			_, failed = r.append(record, m.last)
			record.Entries, record.Snapshot, bytes = nil, nil, 0
		}
		return failed == nil
	})
	if err = cmp.Or(err, failed); err == nil {
		_, err = r.append(record, m.last)
	}
	return err
}
