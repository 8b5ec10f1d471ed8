package session

// A shard is refetched once its session has fetched one version of it twice. That is a sign of sub-agents that
// share a session. Under rule 5 one's write would count as read by all, so each could overwrite the others' work.
// So before a model replaces the whole of such a shard, the gateway makes it name the version that it read.
//
// The mark lasts until a reset. It needs no list of its own: the second fetch's record has it, and
// each later record of the shard inherits it. Only an accepted commit in scope commit leaves a shard
// with no record. That commit's decision then names the marked shards, and the state keeps them in a filter.

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// refetches reports whether a new record gets the mark, given the other records of its subject.
func (r *record) refetches(others []record) bool {
	for i := range others {
		if old := &others[i]; old.refetched || r.isFetch() && old.isFetch() && old.version == r.version {
			return true
		}
	}
	return false
}

// isFetch reports whether the record is that of an answer with a shard's content, or its absence.
func (r *record) isFetch() bool {
	return (r.fetched || r.doubted) && !r.listing && !r.part && !r.written()
}

// doubt stops a fetch from replacing reads and permitting writes, if its agent may lack the answer. The agent may
// have it all the same, since a lost answer can come late. So the fetch still counts toward the refetched mark.
func (r *record) doubt(mayLack bool) {
	if mayLack && r.fetched {
		r.fetched, r.doubted = false, true
	}
}

// isRefetched reports whether any record of a subject has the mark.
func (s *State) isRefetched(subject readgate.Subject) bool {
	return slices.ContainsFunc(s.recordsOf(subject), func(r record) bool { return r.refetched })
}

// KeepOfSkipped keeps the marks and the version that a decision names. Whoever skips the decision must still call it.
func (s *State) KeepOfSkipped(refetched event.ShardFilter, version cluster.Version) {
	s.refetched, s.version = s.refetched|refetched, max(s.version, version)
}

// forgetRefetched removes every mark.
func (s *State) forgetRefetched() {
	s.refetched = 0
	for p := range s.pages.all() {
		for i := range p.records {
			p.records[i].refetched = false
		}
	}
}

// refetchedFields codes the marks. They are left out if there are none.
func (s *State) refetchedFields(c *wire.Codec) {
	if c.Reading() {
		s.forgetRefetched()
	}
	present := s.refetched != 0
	for p := range s.pages.all() {
		for i := range p.records {
			present = present || p.records[i].refetched
		}
	}
	if c.Added(6, present) {
		wire.Int(c, &s.refetched)
		for p := range s.pages.all() {
			for i := range p.records {
				c.Bool(&p.records[i].refetched)
			}
		}
	}
}

// doubtedFields codes which fetches are in doubt. They are left out if there are none.
func (s *State) doubtedFields(c *wire.Codec) {
	present := false
	for p := range s.pages.all() {
		for i := range p.records {
			present = present || p.records[i].doubted
		}
	}
	if c.Added(13, present) {
		for p := range s.pages.all() {
			for i := range p.records {
				c.Bool(&p.records[i].doubted)
			}
		}
	}
}

// replacedMarksFields codes both marks of the records that a cancellation would bring back. They are left out if there are none.
func (s *State) replacedMarksFields(c *wire.Codec) {
	present := false
	for p := range s.pages.all() {
		s.eachReplaced(p.records, func(r *record) { present = present || r.refetched || r.doubted })
	}
	if c.Added(17, present) {
		for p := range s.pages.all() {
			s.eachReplaced(p.records, func(r *record) { // which nothing shares while they are read
				c.Bool(&r.refetched)
				c.Bool(&r.doubted)
			})
		}
	}
}

func (a *annex) eachReplaced(records []record, visit func(*record)) {
	for i := range records {
		replaced := a.replaced(&records[i])
		for j := range replaced {
			visit(&replaced[j])
		}
		a.eachReplaced(replaced, visit)
	}
}
