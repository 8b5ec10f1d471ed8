package replica

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// Sessions are pruned by a cutoff: one event says that all of a partition's sessions that have been
// idle since a position are. Applying it reads none of them. A session learns of it when it is next
// loaded or saved. Each replica later shrinks those sessions' records to tombstones, at its own pace.
//
// The invariants are:
//
//  1. A session loses all of its reads or none, and one that has lost any cannot commit until it is reset.
//  2. Whether a session is pruned at a position depends only on the log, so all replicas agree.
//  3. A pruned session's record is replaced by its tombstone in one checkpoint, and only a reset
//     overrides a tombstone. So a pruned session never passes for a new one, which could commit.
//
// Each replica could drop sessions when its own disk is full. But any one replica may judge a commit,
// so the same commit would pass on one and get 410 on the next. Dropping only a session's oldest
// reads would be worse: a plan that rests on one of them would be accepted. And an event for each
// session would make every replica read each one from the disk, while the log waits.

const (
	// A cutoff leaves this much of the budget in use. Each costs a pass over the sessions.
	prunedToPercent = 80
	// maxShrunk bounds the records that one collection shrinks.
	maxShrunk = 4096
)

// prune applies a cutoff.
func (r *replica) prune(h *event.Header, e *event.Event) {
	var p event.Prune
	switch {
	case !r.decode(e.Body, &p):
	case e.Owner == ownerOf(r.number), p.All:
		r.catchUpAll() // these events came first, and may show a session not to be idle
		before := r.cutoff
		r.cutoff = cluster.Stamp{Position: max(r.cutoff.Position, p.Idle), Time: h.Time}
		r.set(r.key(cutoffs), wire.Marshal(&r.cutoff))
		if p.All {
			r.gaps = append(r.gaps, gap{at: r.cutoff, before: before})
			r.set(r.key(lossCutoffs), wire.Marshal(&r.gaps))
		}
	default: // Before format 4 an event pruned only its owner, and other replicas may have applied it so.
		if s := r.session(e.Owner, h.Restored); s.Active().Position == p.Idle {
			if s.Prune(p.Idle); s.Empty() && s.Forgettable(cluster.Stamp{Position: p.Idle, Time: h.Time}) {
				s.forget()
			}
			s.dirty, *r.sessions.put(e.Owner) = true, s
		}
	}
}

// A shrinking is a pass over a replica's sessions.
type shrinking struct {
	cutoff  cluster.Stamp // when it began
	PageEnd               // in the table
	// morePages is set while pages that the cutoff has reached are left.
	morePages bool
}

// collectSessions goes on shrinking what has been pruned, or has a cutoff that is wanted put in the log.
// That is left until just after a checkpoint, so that the cutoffs of a node's partitions do not all come at once.
func (s *Store) collectSessions(r *replica) error {
	var cutoff cluster.Stamp
	if r.with(func() { cutoff = r.cutoff }) != nil {
		return nil
	}
	if !r.shrinking.More && r.shrinking.cutoff != cutoff {
		r.shrinking = shrinking{cutoff: cutoff, PageEnd: PageEnd{More: true}}
	}
	r.shrinking.morePages = r.dropSessionPages()
	switch {
	case r.shrinking.More:
		return s.shrink(r, cutoff)
	case r.wantedCutoff > cutoff.Position:
		s.Sequencer.Post(opFor(r.number, event.KindPrune, &event.Prune{Idle: r.wantedCutoff, Marked: true}))
	}
	return nil
}

// planPruning chooses one cutoff for the node's partitions, if their sessions are over its budget. Every
// node does that for its own budget; a partition obeys the latest cutoff that any of its replicas wants.
//
// A partition that is being pruned already is left out, since nobody knows yet how much of it will stay.
func (s *Store) planPruning() error {
	if s.lagging() {
		return nil // the log may have a cutoff for it
	}
	var settled []*replica
	var used int64
	for _, r := range s.replicas() {
		_ = r.with(func() { // a replica that has gone counts for nothing
			if r.at.sessionBytes > 0 && !r.shrinking.More && !r.shrinking.morePages && r.shrinking.cutoff == r.cutoff && r.wantedCutoff <= r.cutoff.Position {
				settled, used = append(settled, r), used+r.at.sessionBytes
			}
		})
	}
	if used <= s.SessionBytes {
		return nil
	}
	idle, err := s.chooseCutoff(settled, 1-float64(s.SessionBytes*prunedToPercent/100)/float64(used))
	for _, r := range settled {
		r.wantedCutoff = idle
	}
	return err
}

// shrink takes the next step of a pass. It finds the sessions without the lock, and so takes only
// their IDs from the last checkpoint: any of them may have been saved again since.
func (s *Store) shrink(r *replica, cutoff cluster.Stamp) error {
	idle, end, err := s.idleSessions(r, cutoff)
	if err != nil {
		return err
	}
	for _, id := range idle {
		if r.with(func() { saveAgain(r, id) }) != nil {
			return nil
		}
	}
	r.shrinking.PageEnd = end
	return nil
}

// saveAgain saves a session as the cutoff leaves it, unless it has no record.
func saveAgain(r *replica, id readgate.ID) {
	s := r.cachedSession(id)
	if s == nil {
		if s = new(cachedSession); !r.readRecord(id, s) {
			return
		}
	}
	r.saveSession(id, s)
}

// idleSessions returns the pass's next sessions that a cutoff covers, as the last checkpoint has them.
func (s *Store) idleSessions(r *replica, cutoff cluster.Stamp) (idle []readgate.ID, end PageEnd, err error) {
	err = pebbledb.Scan(s.db, r.key(sessions, r.shrinking.Next[:]...), r.key(sessions+1), func(key, value []byte) bool {
		id := readgate.ID(key[2:])
		if len(idle) == maxShrunk {
			end = PageEnd{More: true, Next: id}
		} else if session.ActiveOf(value).Position <= cutoff.Position {
			idle = append(idle, id)
		}
		return !end.More
	})
	return idle, end, err
}
