package raftlog

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/wire"
)

// A write is a change that has been made in memory and awaits the disk.
type write struct {
	discard  bool // of the snapshot and all entries
	snapshot *pb.Snapshot
	entries  []*pb.Entry
	sync     bool
	done     func()
}

func (l *Log) enqueue(w write) {
	l.queue = append(l.queue, w)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// writeLoop writes all that is queued as one batch, with one sync, over and over.
func (l *Log) writeLoop() {
	defer close(l.stopped)
	for range l.wake {
		l.mu.Lock()
		writes, closed, sync := l.queue, l.closed, false
		for _, w := range writes {
			sync = sync || w.sync
		}
		if sync {
			l.meta.mark.Syncs++
		}
		l.queue, l.writing, l.meta.last = nil, true, l.last()
		stored, mark, commit := wire.Marshal(&l.meta), l.meta.mark, l.meta.commit
		l.mu.Unlock()

		if err := l.commit(writes, stored, sync); err != nil {
			l.env.Fatal(err)
			return // and acknowledge nothing, ever
		}
		l.mu.Lock()
		if sync {
			l.synced = mark
		}
		l.evict(commit)
		l.mu.Unlock()
		for _, w := range writes {
			if w.done != nil {
				w.done()
			}
		}
		l.mu.Lock()
		l.writing = false
		l.mu.Unlock()
		if closed {
			return
		}
	}
}

func (l *Log) commit(writes []write, meta []byte, sync bool) error {
	batch := l.db.NewBatch()
	err := batch.Set(metaKey, meta, nil)
	discarded := false
	for _, w := range writes {
		if w.discard {
			discarded = true
			err = errors.Join(err, batch.Delete(snapshotKey, nil), batch.DeleteRange(entryKey(0), entryKey(math.MaxUint64), nil))
		}
		if w.snapshot != nil {
			err = errors.Join(err, set(batch, snapshotKey, w.snapshot),
				batch.DeleteRange(entryKey(0), entryKey(w.snapshot.GetMetadata().GetIndex()+1), nil))
		}
		for _, e := range w.entries {
			err = errors.Join(err, set(batch, entryKey(e.GetIndex()), e))
		}
	}
	if err == nil {
		err = batch.Commit(&pebble.WriteOptions{Sync: sync})
	}
	if err == nil && discarded {
		l.reclaim()
	}
	return errors.Join(err, batch.Close())
}

// reclaim frees the tables of a discarded log, which no later write would push out.
func (l *Log) reclaim() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	_ = l.db.Compact(ctx, entryKey(0), entryKey(math.MaxUint64), false) // a failure of the disk has been reported
}

// set encodes m straight into the batch.
func set(batch *pebble.Batch, key []byte, m proto.Message) error {
	op := batch.SetDeferred(len(key), proto.Size(m))
	copy(op.Key, key)
	if _, err := (proto.MarshalOptions{}).MarshalAppend(op.Value[:0], m); err != nil {
		return err
	}
	return op.Finish()
}

// evict notes that the committed entries up to an index are in the database,
// and lets the oldest leave memory.
func (l *Log) evict(written uint64) {
	l.written = max(l.written, written)
	for l.cached > l.cacheBytes && l.evicted < l.written {
		l.evicted++
		s := &l.slots[l.evicted-l.first()]
		l.cached, s.entry = l.cached-s.bytes, nil
	}
}
