// Package raftlog keeps a member's Raft log on disk, and its tail in memory.
//
// An append is visible at once and durable later; its caller is told when. So a
// slow disk delays this member's acknowledgements, and nothing else that it does.
//
// An entry lives for seconds, so it is written once, into a file that is used again.
package raftlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// A slot is what is always in memory about an entry.
type slot struct {
	term   uint64
	bytes  int
	digest uint32
	entry  *pb.Entry // nil once it is on disk only
	record uint64    // that has it, once it is on disk
}

// A Log implements raft.Storage. It is safe for concurrent use.
type Log struct {
	env        pebbledb.Env
	records    *records
	cacheBytes int
	stopped    chan struct{}
	unreadable atomic.Bool

	mu       sync.Mutex
	snapshot *pb.Snapshot // of the state just before slots[0]
	slots    []slot
	meta     meta
	synced   Generation      // as far as the disk is known to be
	durable  rejoin.Progress // likewise
	roster   cluster.Roster  // likewise
	note     note
	written  uint64 // entries up to here are on disk
	evicted  uint64 // entries up to here are not in memory
	bytes    int64  // of all entries
	cached   int    // bytes of those in memory
	queue    []write
	writable sync.Cond
	writing  bool
	closed   bool
}

// Open opens the log, or makes an empty one. It keeps about cacheBytes of the
// newest entries in memory.
func Open(env pebbledb.Env, cacheBytes int) (l *Log, err error) {
	l = &Log{env: env, cacheBytes: cacheBytes, meta: newMeta(), stopped: make(chan struct{})}
	if l.records, err = openRecords(env, segmentBytes(cacheBytes)); err != nil {
		return nil, err
	}
	if l.snapshot, l.slots, err = l.records.load(&l.meta); err != nil {
		return nil, errors.Join(fmt.Errorf("load %s: %w", env.Dir, err), l.records.close())
	}
	for _, s := range l.slots {
		l.bytes += int64(s.bytes)
	}
	l.writable.L, l.synced, l.written, l.evicted = &l.mu, l.meta.generation, l.last(), l.last()
	l.durable, l.roster, l.note.record = l.progress(), l.meta.roster, l.records.last
	go l.writeLoop()
	return l, nil
}

// segmentBytes gives a small node small files.
func segmentBytes(cacheBytes int) int64 { return int64(min(cacheBytes, 32<<20)) }

// Close finishes the queued writes and closes the files.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.enqueue(write{})
	l.mu.Unlock()
	<-l.stopped
	return l.records.close()
}

func (l *Log) first() uint64 { return l.snapshot.GetMetadata().GetIndex() + 1 }
func (l *Log) last() uint64  { return l.first() + uint64(len(l.slots)) - 1 }

func (l *Log) progress() rejoin.Progress {
	lastTerm, _ := l.term(l.last()) // the last index always has one
	return rejoin.Progress{Term: l.meta.term, Last: rejoin.Entry{Term: lastTerm, Index: l.last()}}
}

// Append stores what a Raft Ready asks for; any part may be nil. It calls done,
// from any goroutine, once this and all earlier appends are durable.
func (l *Log) Append(snapshot *pb.Snapshot, entries []*pb.Entry, state *pb.HardState, done func()) {
	l.mu.Lock()
	w := write{entries: entries, done: done, lazy: len(entries) == 0}
	if !raft.IsEmptySnap(snapshot) {
		l.drop(0, len(l.slots))
		l.snapshot, w.snapshot, w.lazy = snapshot, snapshot, false
		l.written, l.evicted = l.last(), l.last()
	}
	if len(entries) > 0 {
		kept := entries[0].GetIndex() - 1
		l.drop(int(kept+1-l.first()), len(l.slots))
		l.written, l.evicted = min(l.written, kept), min(l.evicted, kept)
	}
	for _, e := range entries {
		l.slots = append(l.slots, slot{term: e.GetTerm(), bytes: len(e.GetData()), digest: digestOf(e), entry: e})
		l.bytes += int64(len(e.GetData()))
		l.cached += len(e.GetData())
	}
	if !raft.IsEmptyHardState(state) {
		w.lazy = w.lazy && state.GetTerm() == l.meta.term && state.GetVote() == l.meta.vote
		l.meta.term, l.meta.vote, l.meta.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	// A new commit index alone can wait for the next write.
	idle := w.lazy && !l.writing && len(l.queue) == 0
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
	//sim:probe log cut
	l.snapshot, l.evicted = snapshot, max(l.evicted, index)
	l.enqueue(write{snapshot: snapshot})
}

// Discard empties the log and gives up its member IDs, whose promises it no longer keeps.
// It stores the voter set that does without the node, so that a restart does not forget it.
// It reports false if the log is empty already, or is still being written.
func (l *Log) Discard(voters rejoin.VoterSet) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last() == 0 || l.writing || len(l.queue) > 0 {
		return false
	}
	l.drop(0, len(l.slots))
	l.snapshot, l.written, l.evicted = pb.EnsureSnapshot(nil), 0, 0
	l.meta.memberID, l.meta.former, l.meta.commit, l.meta.successors = 0, nil, 0, voters
	l.meta.outdated, l.meta.stop = false, rejoin.StopNote{}
	l.enqueue(write{})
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

// Wipe returns once the log has been cut past all that it has now, and those files have gone.
func (l *Log) Wipe(ctx context.Context) error {
	if err := l.records.blobs.Doom(ctx, nil); err != nil {
		return err
	}
	l.mu.Lock()
	l.enqueue(write{unmarked: true}) // an empty log has a record too, which only the next replaces
	l.mu.Unlock()
	return l.records.blobs.AwaitWiped(ctx)
}

// DiskBytes is Bytes, or more if the entries are so small that padding takes most of
// the files. It leaves out the files that are kept for reuse.
func (l *Log) DiskBytes() int64 {
	return max(l.Bytes(), withoutSlack(l.records.blobs.NeededBytes(), segmentBytes(l.cacheBytes)))
}

func withoutSlack(disk, segment int64) int64 {
	if disk <= blob.SlackSegments*blob.ReusableBytes(segment) { // no cut of the log need free any of it
		return 0
	}
	return disk - blob.SlackSegments*segment
}

// Bytes returns the size of the log's entries.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// DiskBehind reports whether the disk is so far behind that the caller should
// take in no more entries for now.
func (l *Log) DiskBehind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writing && l.cached > 8*l.cacheBytes
}

// Entries implements raft.Storage.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	slots, err := l.span(lo, hi, maxBytes)
	if err != nil {
		return nil, err
	}
	entries := make([]*pb.Entry, len(slots))
	for i, s := range slots {
		if s.entry != nil {
			entries[i] = s.entry
		}
		if entries[i] != nil { // or it came with an earlier one's record
			continue
		}
		record, err := l.readBack(lo+uint64(i), s.record)
		if err != nil {
			return nil, err
		}
		for _, e := range record.GetEntries() {
			if j := e.GetIndex() - lo; j < uint64(len(slots)) && slots[j].record == s.record {
				entries[j] = e
			}
		}
	}
	return entries, nil
}

// span returns a copy of the slots from lo up to hi: the first, and as many more as fit in maxBytes.
func (l *Log) span(lo, hi, maxBytes uint64) ([]slot, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case lo < l.first():
		return nil, raft.ErrCompacted
	case hi > l.last()+1:
		return nil, raft.ErrUnavailable
	}
	slots, bytes := l.slots[lo-l.first():hi-l.first()], uint64(0)
	for i, s := range slots {
		if bytes += uint64(s.bytes); bytes > maxBytes && i > 0 {
			return slices.Clone(slots[:i]), nil
		}
	}
	return slices.Clone(slots), nil
}

// readBack reads the record that had an entry a moment ago. If that fails although
// the log still has the entry there, it stops the node.
func (l *Log) readBack(index, number uint64) (*pb.Message, error) {
	record, err := readRecord(l.records.blobs, number)
	if err == nil {
		return record, nil
	}
	if now, gone := l.span(index, index+1, 0); gone == nil && now[0].record == number {
		l.unreadable.Store(true)
		l.env.Fatal(err)
	}
	return nil, raft.ErrCompacted
}

// Unreadable reports whether an entry could not be read back, which has stopped the node.
func (l *Log) Unreadable() bool { return l.unreadable.Load() }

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
