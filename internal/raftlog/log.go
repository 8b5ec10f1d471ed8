// Package raftlog keeps a member's Raft log in Pebble, and its tail in memory.
//
// An append is visible at once and durable later; its caller is told when. So a
// slow disk delays this member's acknowledgements, and nothing else that it does.
package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/cluster"
	"readgate/internal/pebbledb"
	"readgate/internal/wire"
)

// Keys in the database.
var (
	metaKey     = []byte{'m'}
	snapshotKey = []byte{'s'}
)

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

// A slot is what is always in memory about an entry.
type slot struct {
	term  uint64
	bytes int
	entry *pb.Entry // nil once it is on disk only
}

// A Log implements raft.Storage. It is safe for concurrent use.
type Log struct {
	env        pebbledb.Env
	db         *pebble.DB
	cacheBytes int
	wake       chan struct{}
	stopped    chan struct{}

	mu       sync.Mutex
	snapshot *pb.Snapshot // of the state just before slots[0]
	slots    []slot
	meta     meta
	synced   Mark   // as far as the disk is known to be
	written  uint64 // entries up to here are in the database
	evicted  uint64 // entries up to here are not in memory
	bytes    int64  // of all entries
	cached   int    // bytes of those in memory
	queue    []write
	writing  bool
	closed   bool
}

// Open opens the log, or makes an empty one. It keeps about cacheBytes of the
// newest entries in memory.
func Open(env pebbledb.Env, cacheBytes int) (*Log, error) {
	options := &pebble.Options{
		MemTableSize: uint64(cacheBytes), MemTableStopWritesThreshold: 4, CacheSize: 1 << 20,
		// Entries soon leave, so a compaction rewrites little. Only then is their space freed.
		L0CompactionThreshold: 8, L0StopWritesThreshold: 1 << 10, LBaseMaxBytes: 64 << 30,
	}
	options.Levels[0].BlockSize = 64 << 10
	options.TargetFileSizes[0] = 2 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebbledb.Open(env, options)
	if err != nil {
		return nil, err
	}
	l := &Log{
		env: env, db: db, cacheBytes: cacheBytes, snapshot: pb.EnsureSnapshot(nil),
		wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	if err := l.load(); err != nil {
		_ = db.Close() // the first error is the one to report
		return nil, fmt.Errorf("load %s: %w", env.Dir, err)
	}
	go l.writeLoop()
	return l, nil
}

func (l *Log) load() error {
	l.meta.peers = map[cluster.NodeID]Mark{}
	stored, found, err := pebbledb.Get(l.db, metaKey)
	if err != nil || !found {
		return err
	}
	if err := wire.Unmarshal(stored, &l.meta); err != nil {
		return pebbledb.Damaged(err)
	}
	if stored, _, err = pebbledb.Get(l.db, snapshotKey); err != nil {
		return err
	}
	if err := proto.Unmarshal(stored, l.snapshot); err != nil {
		return pebbledb.Damaged(err)
	}
	l.snapshot = pb.EnsureSnapshot(l.snapshot)
	entries := 0
	err = l.scan(l.first(), l.meta.last+1, func(e *pb.Entry) bool {
		l.slots = append(l.slots, slot{term: e.GetTerm(), bytes: len(e.GetData())})
		l.bytes += int64(len(e.GetData()))
		entries++
		return true
	})
	if err == nil && l.last() != l.meta.last {
		err = pebbledb.Damaged(fmt.Errorf("the log has %d entries from %d, and should end at %d", entries, l.first(), l.meta.last))
	}
	l.synced, l.written, l.evicted = l.meta.mark, l.last(), l.last()
	return err
}

// scan reads consecutive entries from the database, up to the first gap.
func (l *Log) scan(from, to uint64, visit func(*pb.Entry) bool) error {
	var bad error
	err := pebbledb.Scan(l.db, entryKey(from), entryKey(to), func(_, value []byte) bool {
		e := new(pb.Entry)
		bad = proto.Unmarshal(value, e)
		from++
		return bad == nil && e.GetIndex() == from-1 && visit(e)
	})
	if bad != nil {
		return pebbledb.Damaged(bad)
	}
	return err
}

// Close finishes the queued writes and closes the database.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.enqueue(write{sync: true})
	l.mu.Unlock()
	<-l.stopped
	return l.db.Close()
}

func (l *Log) first() uint64 { return l.snapshot.GetMetadata().GetIndex() + 1 }
func (l *Log) last() uint64  { return l.first() + uint64(len(l.slots)) - 1 }

// Append stores what a Raft Ready asks for; any part may be nil. It calls done,
// from any goroutine, once this and all earlier appends are durable.
func (l *Log) Append(snapshot *pb.Snapshot, entries []*pb.Entry, state *pb.HardState, done func()) {
	l.mu.Lock()
	w := write{entries: entries, done: done, sync: len(entries) > 0}
	if !raft.IsEmptySnap(snapshot) {
		l.drop(0, len(l.slots))
		l.snapshot, w.snapshot, w.sync = snapshot, snapshot, true
		l.written, l.evicted = l.last(), l.last()
	}
	if len(entries) > 0 {
		kept := entries[0].GetIndex() - 1
		l.drop(int(kept+1-l.first()), len(l.slots))
		l.written, l.evicted = min(l.written, kept), min(l.evicted, kept)
	}
	for _, e := range entries {
		l.slots = append(l.slots, slot{e.GetTerm(), len(e.GetData()), e})
		l.bytes += int64(len(e.GetData()))
		l.cached += len(e.GetData())
	}
	if !raft.IsEmptyHardState(state) {
		w.sync = w.sync || state.GetTerm() != l.meta.term || state.GetVote() != l.meta.vote
		l.meta.term, l.meta.vote, l.meta.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	// A new commit index alone can wait for the next write.
	idle := !w.sync && !l.writing && len(l.queue) == 0
	if !idle {
		l.enqueue(w)
	}
	l.mu.Unlock()
	if idle {
		done()
	}
}

// Compact drops the entries that a snapshot covers.
func (l *Log) Compact(snapshot *pb.Snapshot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := snapshot.GetMetadata().GetIndex()
	if index < l.first() || index > l.written {
		return
	}
	l.drop(0, int(index+1-l.first()))
	l.snapshot, l.evicted = snapshot, max(l.evicted, index)
	l.enqueue(write{snapshot: snapshot})
}

// Discard empties the log and gives up its seats, whose promises it no longer keeps.
// It reports false if the log is empty already, or is still being written.
func (l *Log) Discard() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last() == 0 || l.writing || len(l.queue) > 0 {
		return false
	}
	l.drop(0, len(l.slots))
	l.snapshot, l.written, l.evicted = pb.EnsureSnapshot(nil), 0, 0
	l.meta.seat, l.meta.former, l.meta.commit = 0, nil, 0
	l.enqueue(write{discard: true, sync: true})
	return true
}

func (l *Log) drop(from, to int) {
	for _, s := range l.slots[from:to] {
		l.bytes -= int64(s.bytes)
		if s.entry != nil {
			l.cached -= s.bytes
		}
	}
	l.slots = slices.Delete(l.slots, from, to)
}

// Bytes returns the size of the log.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// Backlogged reports whether the disk is so far behind that the caller should
// take in no more entries for now.
func (l *Log) Backlogged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writing && l.cached > 8*l.cacheBytes
}

// Entries implements raft.Storage.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	var size uint64
	add := func(e *pb.Entry) bool {
		if size += uint64(len(e.GetData())); size > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, e)
		return true
	}
	for lo < hi && (size <= maxBytes || len(entries) == 0) {
		onDisk, err := l.fromMemory(lo, hi, add)
		if err != nil || onDisk == 0 {
			return entries, err
		}
		// Entries that have left memory are committed, so only Compact can change them.
		before := len(entries)
		if err := l.scan(lo, min(hi, onDisk+1), add); err != nil {
			l.env.Fatal(err)
			return nil, raft.ErrCompacted
		}
		if lo += uint64(len(entries) - before); len(entries) == 0 {
			return nil, raft.ErrCompacted
		}
	}
	return entries, nil
}

// fromMemory passes entries to add. If the first is not in memory it passes
// none, and returns the index of the last that is not.
func (l *Log) fromMemory(lo, hi uint64, add func(*pb.Entry) bool) (onDisk uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case lo < l.first():
		return 0, raft.ErrCompacted
	case hi > l.last()+1:
		return 0, raft.ErrUnavailable
	case lo <= l.evicted:
		return l.evicted, nil
	}
	for lo < hi && add(l.slots[lo-l.first()].entry) {
		lo++
	}
	return 0, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.term(index)
}

func (l *Log) term(index uint64) (uint64, error) {
	switch {
	case index+1 < l.first():
		return 0, raft.ErrCompacted
	case index > l.last():
		return 0, raft.ErrUnavailable
	case index+1 == l.first():
		return l.snapshot.GetMetadata().GetTerm(), nil
	}
	return l.slots[index-l.first()].term, nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first(), nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Standing().LastIndex, nil }

// Snapshot implements raft.Storage.
func (l *Log) Snapshot() (*pb.Snapshot, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return proto.CloneOf(l.snapshot), nil
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*pb.HardState, *pb.ConfState, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := &pb.HardState{Term: new(l.meta.term), Vote: new(l.meta.vote), Commit: new(l.meta.commit)}
	return state, proto.CloneOf(l.snapshot.GetMetadata().GetConfState()), nil
}
