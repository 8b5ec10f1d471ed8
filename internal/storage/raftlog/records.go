package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// records is the log on disk: blobs that are numbered from 1. Each is written only
// once the one before is durable, so a crash can lose only the last, and a gap is damage.
//
// A record is a pb.Message. Its Context is the meta and its Index the snapshot's, as
// they stand after it. It has the entries that were appended since the record before,
// and the snapshot if that has changed. Of two entries with one index, the later counts.
type records struct {
	blobs *blob.Store
	lock  io.Closer

	// Whoever appends owns these.
	kept      []kept // oldest first
	last      uint64
	snapshot  uint64 // the record that has it
	highWater highWater
	buf       []byte
}

// kept is a record, and the highest index of an entry in it.
type kept struct{ number, reaches uint64 }

func recordID(number uint64) blob.ID { return blob.ID{Nonce: number} }

// A record says whether the high-water mark had been synced before it, and so cannot be blank. It
// borrows a field that records had no use for, and those from before format 4 say no.
func highWaterWasSynced(record *pb.Message) bool { return record.GetReject() }
func noteHighWaterSynced(record *pb.Message)     { record.Reject = new(true) }

// lockDir makes the log's directory if need be, and keeps other processes out of it.
func lockDir(env pebbledb.Env) (io.Closer, error) {
	if err := env.FS.MkdirAll(env.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := env.FS.Lock(env.FS.PathJoin(env.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", env.Dir, err)
	}
	return lock, nil
}

// OpenSegments opens a store whose blobs are deleted in about the order in which they were written.
func OpenSegments(env pebbledb.Env, segmentBytes int64) (*blob.Store, error) {
	return blob.Open(blob.Options{FS: env.Gentle(), Dir: env.Dir, Logger: env.Logger, SegmentBytes: segmentBytes, Sequential: true})
}

func openRecords(env pebbledb.Env, segmentBytes int64) (r *records, err error) {
	r = new(records)
	if r.lock, err = lockDir(env); err != nil {
		return nil, err
	}
	if r.blobs, err = OpenSegments(env, segmentBytes); err != nil {
		return nil, errors.Join(err, r.lock.Close())
	}
	for _, id := range r.blobs.IDs() {
		r.last = max(r.last, id.Nonce)
	}
	newest, err := readRecord(r.blobs, r.last)
	if err == nil || errors.Is(err, pebbledb.ErrDamaged) { // which load reports, if there should be one
		r.highWater, err = openHighWater(env, r.last, highWaterWasSynced(newest))
	}
	if err != nil {
		return nil, errors.Join(err, r.blobs.Close(), r.lock.Close())
	}
	return r, nil
}

func (r *records) close() error {
	return errors.Join(r.blobs.Close(), r.highWater.file.Close(), r.lock.Close())
}

func readRecord(blobs *blob.Store, number uint64) (*pb.Message, error) {
	record := new(pb.Message)
	encoded, err := blobs.Get(recordID(number))
	if errors.Is(err, blob.ErrNotFound) || err == nil && proto.Unmarshal(encoded, record) != nil {
		err = pebbledb.Damaged(fmt.Errorf("the log lacks record %d", number))
	}
	return record, err
}

// load returns what the last record stands for, reading back as far as that takes.
func (r *records) load(m *meta) (snapshot *pb.Snapshot, slots []slot, err error) {
	var base uint64
	found := map[uint64]slot{}
	for number, whole := r.last, r.last == 0; !whole; number-- {
		record, err := readRecord(r.blobs, number)
		if err != nil {
			return nil, nil, err
		}
		if number == r.last {
			if base = record.GetIndex(); wire.Unmarshal(record.GetContext(), m) != nil || m.last < base {
				return nil, nil, pebbledb.Damaged(fmt.Errorf("record %d of the log makes no sense", number))
			}
		}
		if snapshot == nil && record.Snapshot != nil && base > 0 {
			snapshot, r.snapshot = record.Snapshot, number
		}
		for _, e := range slices.Backward(record.GetEntries()) {
			if _, later := found[e.GetIndex()]; !later && base < e.GetIndex() && e.GetIndex() <= m.last {
				found[e.GetIndex()] = slot{term: e.GetTerm(), bytes: len(e.GetData()), digest: digestOf(e), record: number}
			}
		}
		r.kept = append(r.kept, kept{number, reach(record)})
		whole = uint64(len(found)) == m.last-base && (snapshot != nil || base == 0)
	}
	slices.Reverse(r.kept)
	for _, id := range r.blobs.IDs() {
		if id.Nonce < r.kept[0].number { // its deletion was not durable
			r.blobs.Delete(id)
		}
	}
	for index := base + 1; index <= m.last; index++ {
		slots = append(slots, found[index])
	}
	return pb.EnsureSnapshot(snapshot), slots, nil
}

// lastMeta returns the meta of the last record that is intact, whatever else is not.
func lastMeta(blobs *blob.Store) meta {
	ids := blobs.IDs()
	slices.SortFunc(ids, func(a, b blob.ID) int { return cmp.Compare(b.Nonce, a.Nonce) })
	for _, id := range ids {
		m := newMeta()
		if record, err := readRecord(blobs, id.Nonce); err == nil && wire.Unmarshal(record.GetContext(), &m) == nil {
			return m
		}
	}
	return newMeta()
}

func reach(record *pb.Message) (index uint64) {
	for _, e := range record.GetEntries() {
		index = max(index, e.GetIndex())
	}
	return index
}

// deletesPerAppend keeps acknowledgements coming while a log that was kept for an absent node is dropped.
const deletesPerAppend = 1024

// append makes a record durable, and deletes some that have no use: all of them
// if no entry is left, since no append may follow. The log then ends at lastIndex.
func (r *records) append(record *pb.Message, lastIndex uint64) (number uint64, err error) {
	noteHighWaterSynced(record)
	if r.buf, err = (proto.MarshalOptions{}).MarshalAppend(r.buf[:0], record); err != nil {
		return 0, err
	}
	if err := r.blobs.Write(recordID(r.last+1), r.buf); err != nil {
		return 0, err
	}
	r.last++
	if err := r.highWater.set(r.last); err != nil {
		return 0, err
	}
	r.kept = append(r.kept, kept{r.last, reach(record)})
	base := record.GetIndex()
	if record.Snapshot != nil || base == 0 {
		r.snapshot = r.last
	}
	for n := 0; r.kept[0].number < r.snapshot && (r.kept[0].reaches <= base && n < deletesPerAppend || lastIndex == base); n++ {
		r.blobs.Delete(recordID(r.kept[0].number))
		r.kept = r.kept[1:]
	}
	return r.last, nil
}
