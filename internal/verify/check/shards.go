package check

import (
	"cmp"
	"slices"
	"sort"

	"readgate"
)

// A shard is what the history proves about one name.
type shard struct {
	name  nameID
	reads []opID // the Gets and Heads that showed a version
	// versions is by position. The first is the shard as the history found it:
	// at position 0 and of either presence, unless an answer says more.
	versions []version
	// doubtful has the commits that may have made a version which is not in
	// versions, or one that cannot be pinned on them.
	doubtful []*commit
	declared *declaration // or nil
}

type version struct {
	position readgate.Position
	state
	by      *commit   // nil if older than the history or in doubt
	start   int64     // by the reference clock, it did not exist before this
	witness opID      // an op that shows its state
	seen    bool      // an answer to a read or a rejection showed it
	text    *revision // nil if unknown
}

// search returns the index of the first version at or after p.
func (sh *shard) search(p readgate.Position) (int, bool) {
	i := sort.Search(len(sh.versions), func(i int) bool { return sh.versions[i].position >= p })
	return i, i < len(sh.versions) && sh.versions[i].position == p
}

// at returns the version at p, which it adds if it is new.
func (sh *shard) at(p readgate.Position) *version {
	i, ok := sh.search(p)
	if !ok {
		sh.versions = slices.Insert(sh.versions, i, version{position: p, state: state{presence: either}, start: dawn, witness: noOp})
	}
	return &sh.versions[i]
}

// since returns the versions after p.
func (sh *shard) since(p readgate.Position) []version {
	i, _ := sh.search(p + 1)
	return sh.versions[i:]
}

// after returns the first version after p, or nil.
func (sh *shard) after(p readgate.Position) *version {
	if later := sh.since(p); len(later) > 0 {
		return &later[0]
	}
	return nil
}

// doubt returns what doubtful commits may have made of the shard by a time on
// the reference clock.
func (sh *shard) doubt(nanos int64) (p presence) {
	for _, cm := range sh.doubtful {
		if w, _ := cm.write(sh.name); cm.everywhere().start <= nanos {
			p |= w.presence
		}
	}
	return p
}

// before returns the last known version below an accepted commit, and whether
// the commit found the shard to exist.
func (sh *shard) before(cm *commit) (*version, presence) {
	i, _ := sh.search(cm.position)
	v := &sh.versions[max(i-1, 0)]
	return v, v.presence | sh.doubt(cm.everywhere().end)
}

// during returns the known versions that can have been current within a span of
// the given clock. There is one at least.
func (c *checker) during(sh *shard, s span, by clock) []version {
	vs := sh.versions
	first := sort.Search(len(vs)-1, func(i int) bool { return c.order.settled(vs[i+1].position, by).nanos >= s.start })
	last := first
	for last+1 < len(vs) && vs[last+1].start <= s.end+by.uncertaintyNanos {
		last++
	}
	return vs[first : last+1]
}

// presenceDuring returns whether the shard can have existed within a span.
func (c *checker) presenceDuring(sh *shard, s span, by clock) presence {
	p := sh.doubt(s.end + by.uncertaintyNanos)
	for _, v := range c.during(sh, s, by) {
		p |= v.presence
	}
	return p
}

// placeAccepted gives each shard the versions that acknowledged commits made.
func (c *checker) placeAccepted() {
	reads := c.groupRows(len(c.names.text), func(r *row) (nameID, bool) { return r.shard, r.showsVersion() })
	c.shards = make([]shard, len(reads))
	for i := range c.shards {
		c.shards[i] = shard{name: nameID(i), reads: reads[i], declared: c.declarationOf(c.name(nameID(i)))}
		c.shards[i].at(0)
	}
	for _, cm := range c.order.accepted {
		c.place(cm)
	}
	for cm := range c.allCommits(unknown) {
		for _, w := range cm.writes {
			c.shards[w.shard].doubtful = append(c.shards[w.shard].doubtful, cm)
		}
	}
}

func (c *checker) place(cm *commit) {
	for _, w := range cm.writes {
		v := c.shards[w.shard].at(cm.position)
		v.by, v.start = cm, cm.everywhere().start
		v.learn(w.state, cm.op)
	}
}

// learn adds what an op says of the version, unless the two disagree.
func (v *version) learn(s state, op opID) bool {
	if !v.agrees(s) {
		return false
	}
	known := state{v.presence & s.presence, cmp.Or(v.content, s.content)}
	if known != v.state || v.witness == noOp {
		v.state, v.witness = known, op
	}
	return true
}

// placeSightings adds the versions that answers showed, and checks that all
// accounts of a version agree byte for byte.
func (c *checker) placeSightings() {
	inParallel(c.shards, func(sh *shard) {
		for _, id := range sh.reads {
			r := c.row(id)
			v := sh.at(r.version)
			if v.seen = true; !v.learn(r.shown(), id) {
				c.violation(WrongContent, ops(v.witness, id), "version %d of %q has two contents", v.position, c.name(sh.name))
			}
		}
		sh.reads = nil
	})
	for cm := range c.allCommits(staleRead) {
		for entry := range cm.allStale {
			if !entry.subject.listing() {
				v := c.shards[entry.subject.name()].at(entry.current)
				v.seen = true
				v.learn(state{presence: either}, cm.op)
			}
		}
	}
}

// doubtEmptyDeletes forgets unseen versions made by deleting a shard that may not
// have existed. The contract leaves open whether that makes a version.
func (sh *shard) doubtEmptyDeletes() {
	for i := len(sh.versions) - 1; i > 0; i-- {
		if v := sh.versions[i]; v.presence == absent && !v.seen {
			if sh.versions[i-1].presence != present || sh.doubt(v.by.everywhere().end)&absent != 0 {
				sh.versions, sh.doubtful = slices.Delete(sh.versions, i, i+1), append(sh.doubtful, v.by)
			}
		}
	}
}

// checkCurrent checks that a version which an op showed was still current at
// some time after the op began.
func (m *memory) checkCurrent(sub *subject, shown readgate.Position, during span, op opID) {
	name := sub.id.name()
	next := m.shards[name].after(shown)
	if next == nil {
		return
	}
	proof := m.order.settled(next.position, m.clock)
	if proof.nanos >= during.start {
		return
	}
	const text = "%q was shown at version %d, after version %d was settled"
	if higher, ok := sub.reads.lastBefore(during.start, func(r *read) bool { return r.version > shown }); ok {
		m.violation(WentBackward, ops(higher.op, op), text, m.name(name), shown, higher.version)
	} else if next.by != nil && !m.row(next.by.op).unknown() {
		m.violation(LostCommit, ops(next.by.op, proof.op, op), text, m.name(name), shown, next.position)
	} else {
		m.violation(OldRead, ops(next.witness, proof.op, op), text, m.name(name), shown, next.position)
	}
}
