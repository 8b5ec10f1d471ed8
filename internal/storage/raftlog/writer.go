package raftlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/wire"
)

// maxRecordBytes is the size past which no more writes join a record. Reading one
// entry back takes its whole record.
const maxRecordBytes = 1 << 20

// A write is a change that has been made in memory and awaits the disk.
type write struct {
	snapshot *pb.Snapshot
	entries  []*pb.Entry
	done     func()
	// A lazy write has nothing that must be stored, and only keeps its place in line.
	lazy bool
	// An unmarked write leaves the generation as it is. A disk that is old must not catch up
	// with what its peers remember by writes that any start makes.
	unmarked bool

	// These are as they stand after it.
	meta               []byte
	generation         Generation
	progress           rejoin.Progress
	roster             cluster.Roster
	base, last, commit uint64
}

// enqueue requires l.mu.
func (l *Log) enqueue(w write) {
	if !w.lazy {
		if !w.unmarked {
			l.meta.generation.Syncs++
		}
		l.meta.last, w.roster = l.last(), l.meta.roster
		w.meta, w.generation, w.progress = wire.Marshal(&l.meta), l.meta.generation, l.progress()
	}
	w.base, w.last, w.commit = l.first()-1, l.last(), l.meta.commit
	l.queue = append(l.queue, w)
	l.writable.Signal()
}

// writeLoop stores the queue, as much at a time as it can, until the log is closed.
func (l *Log) writeLoop() {
	defer close(l.stopped)
	for writes := l.take(); len(writes) > 0; writes = l.take() {
		if err := l.store(writes); err != nil {
			l.env.Fatal(err)
			return // and acknowledge nothing, ever
		}
		for _, w := range writes {
			if w.done != nil {
				w.done()
			}
		}
	}
}

// take waits for the next writes. It returns none once the log is closed.
func (l *Log) take() []write {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writing = false; len(l.queue) == 0 && !l.closed; {
		l.writable.Wait()
	}
	n := 0
	for bytes := 0; n < len(l.queue) && bytes < maxRecordBytes; n++ {
		for _, e := range l.queue[n].entries {
			bytes += len(e.GetData())
		}
	}
	writes := l.queue[:n]
	if l.writing, l.queue = true, l.queue[n:]; len(l.queue) == 0 {
		l.queue = nil // or it would keep their entries in memory
	}
	return writes
}

// store makes one record of some writes, with one sync.
func (l *Log) store(writes []write) (err error) {
	var last *write
	var number uint64
	record := new(pb.Message)
	for i := range writes {
		if w := &writes[i]; !w.lazy {
			last, record.Context, record.Index = w, w.meta, &w.base
			if record.Entries = append(record.Entries, w.entries...); w.snapshot != nil {
				record.Snapshot = w.snapshot
			}
		}
	}
	if last != nil {
		if number, err = l.records.append(record, last.last); err != nil {
			return err
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if last != nil {
		l.synced, l.durable, l.note.record = last.generation, last.progress, number
		l.roster = last.roster
		l.note.keep(l.roster.Grants)
		l.writeNote()
	}
	for _, e := range record.Entries {
		if i := e.GetIndex() - l.first(); i < uint64(len(l.slots)) && l.slots[i].entry == e {
			l.slots[i].record = number
		}
	}
	l.evict(writes[len(writes)-1].commit)
	return nil
}

// evict notes that the committed entries up to an index are on disk, and lets the
// oldest leave memory.
func (l *Log) evict(written uint64) {
	l.written = max(l.written, written)
	for l.cached > l.cacheBytes && l.evicted < l.written {
		l.evicted++
		s := &l.slots[l.evicted-l.first()]
		l.cached, s.entry = l.cached-s.bytes, nil
	}
}
