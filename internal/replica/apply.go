package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A replicaSet is replicas by partition number.
type replicaSet [cluster.MaxPartitions]*replica

// cursor returns the partitions in the set, and the index that all have applied.
// Only the goroutine that applies to them may call it.
func (set *replicaSet) cursor() (partitions cluster.PartitionSet, index uint64) {
	for _, r := range set {
		if r != nil {
			partitions.Add(r.number)
			if index == 0 || r.at.index < index {
				index = r.at.index
			}
		}
	}
	return partitions, index
}

// leadsTo reports whether a stretch can be what follows the replicas that have applied up to an
// index. It cannot if they were saved from a history that the cluster has lost. One of them is
// enough to tell, and the first batch: it starts no earlier than its barrier, and no later than it ends.
func (set *replicaSet) leadsTo(index uint64, stretch *consensus.Stretch) bool {
	i := slices.IndexFunc(set[:], func(r *replica) bool { return r != nil && r.at.index == index })
	j := slices.IndexFunc(stretch.Entries, func(e consensus.Entry) bool { return len(e.Batch) > 0 })
	if i < 0 || j < 0 {
		return true
	}
	at, next := set[i].at.stamp, event.Open(stretch.Entries[j].Batch).Header
	if next.Restored && at == (cluster.Stamp{}) {
		return true // it has applied no batch yet, and a restored cluster's positions do not begin at 0
	}
	return next.Barrier <= at.Position && at.Position <= next.Position && at.Time <= next.Time
}

// follow applies the log to the live replicas, until ctx ends.
func (s *Store) follow(ctx context.Context) {
	feed := s.Peer.PushedFeed(s.Sequencer)
	for ctx.Err() == nil {
		live := s.live.Load()
		partitions, index := live.cursor()
		if index == 0 {
			wait.For(ctx, reviewEvery)
			continue
		}
		stretch, err := feed.Next(ctx, index, &partitions)
		switch {
		case errors.Is(err, consensus.ErrCut):
			//sim:probe replica behind the cut
			for _, r := range live {
				if r != nil && r.at.index == index {
					s.withdraw(r) // it will be copied from a peer
				}
			}
		case err == nil && !live.leadsTo(index, stretch):
			s.Env.Fatal(consensus.ErrDiverged)
			return
		case err == nil:
			s.applying.Lock()
			stamp := s.apply(live, stretch)
			s.applying.Unlock()
			s.Directory.Learn(stamp, nil)
			s.logTime.Store(max(s.logTime.Load(), int64(stamp.Time)))
			s.applied.Raise(uint64(stamp.Position))
		}
	}
}

// apply applies a stretch of the log to each replica that has yet to, and
// returns the stamp of its last batch.
func (s *Store) apply(set *replicaSet, stretch *consensus.Stretch) (stamp cluster.Stamp) {
	var index uint64
	for _, entry := range stretch.Entries {
		if index = entry.Index; len(entry.Batch) == 0 {
			continue
		}
		batch, bytes := event.Open(entry.Batch), 0
		for batch.Next() {
			e := &batch.Event
			if r := set[e.Partition%len(set)]; r != nil && r.at.index < index && r.lock() == nil {
				r.apply(&batch.Header, e)
				r.mu.Unlock()
				bytes += len(e.Body)
			}
		}
		if err := batch.Err(); err != nil {
			s.Env.Fatal(pebbledb.Damaged(err))
			return stamp
		}
		stamp = batch.Header.Stamp
		s.appliedBytes.Add(int64(bytes))
	}
	for _, r := range set {
		if r == nil || r.at.index >= index {
			continue
		}
		if r.at.index = index; stamp != (cluster.Stamp{}) {
			r.reach(stamp)
		}
	}
	return stamp
}

// scratch is room to decode the most frequent events in, and to encode a record in.
type scratch struct {
	session  session.Event
	revision event.Revision
	value    []byte
}

func (r *replica) apply(h *event.Header, e *event.Event) {
	switch b := &r.scratch; e.Kind {
	case event.KindRevision:
		if r.decode(e.Body, &b.revision) {
			r.revise(h, e, &b.revision)
		}
	case event.KindTouch:
		r.touch(e)
	case event.KindLedger: // it is for the sequencer
	case event.KindSpent:
		r.spend(e)
	case event.KindPrune:
		r.prune(h, e)
	case event.KindRead, event.KindDelivered, event.KindBroken, event.KindWithdrawn, event.KindLate, event.KindCancel, event.KindDecision:
		r.postpone(h, e)
	default:
		r.check(errors.New("the log has an event of an unknown kind: this node's version is too old"))
	}
}

func (r *replica) applyToSession(h *event.Header, e *event.Event) {
	s := r.loadSession(e.Owner, h.Restored)
	if !s.dirty {
		s.dirty, r.sessions[e.Owner] = true, s
	}
	decoded := &r.scratch.session
	if err := decoded.Decode(e); err != nil {
		r.check(pebbledb.Damaged(err))
		return
	}
	if d := &decoded.Decision; e.Kind == event.KindDecision {
		if d.Effect == event.Reset {
			r.unmark(e.Owner, s)
		}
		held := heldOutcome{cluster.Stamp{Position: e.Position, Time: h.Time}, d.Outcome}
		r.stored.add(d.Key)
		r.put(outcomes, d.Key, &held)
		r.listKey(e, d)
	}
	s.Apply(h, decoded)
}

func (r *replica) revise(h *event.Header, e *event.Event, rev *event.Revision) {
	r.store.lastWrites.of(e.Owner).Store(uint64(e.Position))
	old := r.head(e.Owner)
	now := old
	if rev.Form != event.Delta {
		now = head{exists: rev.Form != event.Deleted}
		delete(r.missing, e.Owner)
		if old.version != 0 {
			key := append(binary.BigEndian.AppendUint64(r.key(superseded), uint64(e.Position)), e.Owner[:]...)
			r.set(key, wire.Marshal(&oldChain{old.chain, h.Time}))
			r.at.historyBytes += old.bytes
		}
	}
	if rev.Form == event.Staged {
		now.staged, now.blob, now.bytes = true, rev.Blob, int64(rev.Bytes)
		if r.store.orphans.clear(rev.Blob); !r.store.blobs.Has(rev.Blob) {
			r.miss(missingBlob{rev.Blob, e.Position, time.Now(), int64(rev.Bytes)})
		}
	}
	now.version, now.bytes = e.Position, now.bytes+int64(len(e.Body))
	stored := now.extend(e.Position, h.WallMillis, e.Body)
	r.linkBytes += now.linkBytes() - old.linkBytes()
	r.heads[e.Owner], r.dirtyHeads[e.Owner] = now, struct{}{}
	r.set(r.revisionKey(e.Owner, e.Position), stored)

	if now.exists != old.exists && !readgate.IsSystemShard(rev.Shard) {
		r.createOrDelete(nameChange{cluster.Stamp{Position: e.Position, Time: h.Time}, rev.Shard, now.exists})
	}
}

func (r *replica) touch(e *event.Event) {
	var t event.Touch
	var f folder
	key := r.key(folders, e.Owner[:]...)
	if !r.decode(e.Body, &t) {
		return
	}
	if r.get(key, &f); f.last.session != t.Session {
		f.other = f.last
	}
	f.last = touch{e.Position, t.Session}
	r.set(key, wire.Marshal(&f))
}
