package check

import (
	"cmp"
	"iter"
	"math"
	"net/http"
	"slices"
	"sort"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// beyond is above every position.
const beyond readgate.Position = math.MaxUint64

// A folder is a prefix that some session listed, or took from.
type folder struct {
	shards []*shard // those beneath it, by name
	// sure has the commits that created or deleted a shard beneath it, by
	// position. possible adds those that may have.
	sure     []change
	possible timeline[change]
}

// A change is a commit's create or delete. Its span is by the reference clock.
type change struct {
	span
	by *commit
}

func (c *checker) buildFolders() {
	c.folders = map[nameID]*folder{}
	var byName []*shard
	var pages []opID
	open := func(prefix nameID) {
		if byName == nil {
			byName = c.shardsByName()
		}
		if c.folders[prefix] == nil {
			c.folders[prefix] = &folder{shards: c.beneath(byName, c.name(prefix))}
		}
	}
	for id, r := range c.rows() {
		if r.kind != history.List && r.kind != searchFetch {
			continue
		}
		if open(r.shard); r.kind == history.List && r.status == http.StatusOK {
			pages = append(pages, id)
		}
	}
	for _, id := range c.takes {
		if d := c.detail(id); d.takesShard() {
			open(c.names.ids[d.take.From])
		}
	}
	for _, id := range pages {
		c.learnFromPage(id)
	}
	for _, f := range c.folders {
		f.findChanges()
	}
}

func (c *checker) shardsByName() []*shard {
	all := make([]*shard, len(c.shards))
	for i := range all {
		all[i] = &c.shards[i]
	}
	slices.SortFunc(all, func(a, b *shard) int { return cmp.Compare(c.name(a.name), c.name(b.name)) })
	return all
}

func (c *checker) beneath(byName []*shard, prefix string) []*shard {
	rest := c.above(byName, prefix)
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(c.name(rest[i].name), prefix) })]
}

func (c *checker) above(byName []*shard, name string) []*shard {
	return byName[sort.Search(len(byName), func(i int) bool { return c.name(byName[i].name) > name }):]
}

// page yields each shard in the range that a page covers, and whether the page
// shows it. Pages follow each other in byte order.
func (c *checker) page(id opID) iter.Seq2[*shard, presence] {
	return func(yield func(*shard, presence) bool) {
		r, d := c.row(id), c.detail(id)
		names := slices.Clone(d.shards)
		slices.SortFunc(names, func(a, b nameID) int { return cmp.Compare(c.name(a), c.name(b)) })
		for _, sh := range c.above(c.folders[r.shard].shards, d.key) {
			shown := absent
			if len(names) == 0 && r.flag {
				return
			} else if len(names) > 0 && names[0] == sh.name {
				shown, names = present, names[1:]
			}
			if !yield(sh, shown) {
				return
			}
		}
	}
}

// learnFromPage notes which shards existed when the history began, if the page
// came before anything could change them.
func (c *checker) learnFromPage(id opID) {
	r := c.row(id)
	end := r.end + c.clockOf(r.source).uncertaintyNanos
	for sh, shown := range c.page(id) {
		if first := &sh.versions[0]; first.presence == either && sh.doubt(end) == 0 &&
			(len(sh.versions) == 1 || sh.versions[1].start > end) {
			first.learn(state{presence: shown}, id)
		}
	}
}

func (f *folder) findChanges() {
	var possible []change
	for _, sh := range f.shards {
		for _, cm := range sh.doubtful {
			possible = append(possible, change{cm.everywhere(), cm})
		}
		for _, v := range sh.versions {
			if v.by == nil {
				continue
			}
			ch := change{v.by.everywhere(), v.by}
			_, was := sh.before(v.by)
			if was&v.presence == 0 {
				f.sure = append(f.sure, ch)
			}
			if was != present || v.presence != present {
				possible = append(possible, ch)
			}
		}
	}
	slices.SortFunc(f.sure, func(a, b change) int { return cmp.Compare(a.by.position, b.by.position) })
	for i := 1; i < len(f.sure); i++ { // none took effect before an earlier one began
		f.sure[i].start = max(f.sure[i].start, f.sure[i-1].start)
	}
	f.possible = newTimeline(possible)
}

// A gap is the positions at which a shard was not as a page shows it: from one
// version up to a later one.
type gap struct {
	from  readgate.Position
	until *version
	shard *shard
}

// checkPage checks that a page is right about each name, and about all of them at
// one position. It returns the first create or delete by another session that the
// page surely does not reflect, or nil.
func (m *memory) checkPage(r *read) *change {
	var gaps []gap
	var firstMissed *version // the lowest that the page cannot reflect
	missed, shownCount := beyond, 0
	for sh, shown := range m.page(r.op) {
		if shown == present {
			shownCount++
		}
		if sh.doubt(r.end+m.clock.uncertaintyNanos)&shown != 0 {
			continue
		}
		versions := m.during(sh, r.span, m.clock)
		var last *version          // that fits the page
		var from readgate.Position // where the versions that fit last ended
		for i := range versions {
			v := &versions[i]
			if v.presence&shown == 0 {
				continue
			}
			if last = v; i > 0 && versions[i-1].presence&shown == 0 {
				gaps = append(gaps, gap{from, v, sh})
			}
			if i+1 < len(versions) {
				from = versions[i+1].position
			}
		}
		if last == nil {
			m.violation(WrongListing, ops(versions[0].witness, r.op), "a listing is wrong about %q", m.name(sh.name))
		} else if next := sh.after(last.position); next != nil && next.position < missed {
			firstMissed, missed = next, next.position
		}
	}
	if g := lastGap(gaps); g != nil && g.until.position >= missed {
		m.violation(TornListing, ops(firstMissed.witness, g.until.witness, r.op),
			"a page shows %q as of position %d or later, but misses a change at %d", m.name(g.shard.name), g.until.position, missed)
	}
	if shownCount != len(m.detail(r.op).shards) {
		m.violation(WrongListing, ops(r.op), "a page has a name twice, or one outside its range")
	}
	return m.firstChangeAfter(r, missed)
}

// firstChangeAfter returns the first create or delete by another session that came after a read of a folder,
// or is at or above a position that the read surely missed. A copy is as old as its original, and to it
// the session's own change is another's if a reset came between the two (rule 7).
func (m *memory) firstChangeAfter(r *read, missed readgate.Position) *change {
	endedBeforeCopy := func(ch *change) bool {
		return r.copied && ch.end < r.start && m.resets.has(span{ch.end, r.start}, func(x reset) bool { return x.mends() && ch.end < x.earliest && x.end < r.start })
	}
	made := r.span
	if r.copied {
		made = r.original.span
	}
	sure := m.folders[r.subject.name()].sure
	first := sort.Search(len(sure), func(i int) bool {
		return sure[i].by.position >= missed || sure[i].start > made.end+m.clock.uncertaintyNanos
	})
	for i := first; i < len(sure); i++ {
		if sure[i].by.session != m.session || endedBeforeCopy(&sure[i]) {
			return &sure[i]
		}
	}
	return nil
}

// lastGap returns the gap at whose end lies the lowest position that a page can
// have been taken at. It is nil if that position is at the end of none.
func lastGap(gaps []gap) (last *gap) {
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.from, b.from) })
	var lowest readgate.Position
	for i, g := range gaps {
		if g.from > lowest {
			break
		}
		if g.until.position > lowest {
			lowest, last = g.until.position, &gaps[i]
		}
	}
	return last
}

// canBeStale reports whether another session may have created or deleted a
// shard between a listing and a commit. The session's own change is another's
// if a reset may have come between its arrival and the commit's (rule 7), or if the earlier agent's
// commit may have been accepted since the listing. That doubt may extend to any listing from before a reset.
// A session that may have been forgotten also takes what its name did before a copy or a replay for an earlier agent's.
func (m *memory) canBeStale(listing *read, cm *commit) bool {
	between := span{listing.start, cm.end}.widen(m.clock.uncertaintyNanos)
	older := listing.copied || m.byTake(listing) && (m.row(listing.op).flag || !listing.sure)
	if older {
		between.start = dawn // a copy is as old as its original, and a replay records the read that the first answer made
	}
	made := between
	if listing.original != nil {
		made.start = listing.original.start - m.clock.uncertaintyNanos
	}
	inherited := m.resets.has(made, anything)
	return m.folders[listing.subject.name()].possible.has(between, func(ch change) bool {
		forgotten := m.excuses(forgottenAuthor, m.Forgets && older && made.start <= ch.end && ch.start <= listing.end+m.clock.uncertaintyNanos)
		return ch.by.session != m.session || inherited || forgotten ||
			m.resets.has(span{min(ch.by.doubt().start, cm.doubt().start), cm.end}, anything) ||
			m.deciding.has(span{min(listing.start, between.start), cm.end}, func(d *commit) bool { return !d.verdict.rejection() && m.straddlesReset(d) })
	})
}
