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
	"readgate/internal/history"
)

// beyond is above every position.
const beyond readgate.Position = math.MaxUint64

// A folder is a prefix that some session listed.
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
	for id, r := range c.rows() {
		if r.kind != history.List {
			continue
		}
		if byName == nil {
			byName = c.shardsByName()
		}
		if c.folders[r.shard] == nil {
			c.folders[r.shard] = &folder{shards: c.beneath(byName, c.name(r.shard))}
		}
		if r.status == http.StatusOK {
			pages = append(pages, id)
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

// checkPage checks a page name by name. It returns the first create or delete
// by another session that the page surely does not reflect, or nil.
func (m *memory) checkPage(r *read) *change {
	missed, shownCount := beyond, 0 // the lowest position that the page cannot reflect
	for sh, shown := range m.page(r.op) {
		if shown == present {
			shownCount++
		}
		if sh.doubt(r.end+m.clock.uncertaintyNanos)&shown != 0 {
			continue
		}
		versions := m.during(sh, r.span, m.clock)
		i := len(versions) - 1
		for i >= 0 && versions[i].presence&shown == 0 {
			i--
		}
		if i < 0 {
			m.violation(WrongListing, ops(versions[0].witness, r.op), "a listing is wrong about %q", m.name(sh.name))
		} else if next := sh.after(versions[i].position); next != nil {
			missed = min(missed, next.position)
		}
	}
	if shownCount != len(m.detail(r.op).shards) {
		m.violation(WrongListing, ops(r.op), "a page has a name twice, or one outside its range")
	}

	sure := m.folders[r.subject.name()].sure
	first := sort.Search(len(sure), func(i int) bool {
		return sure[i].by.position >= missed || sure[i].start > r.end+m.clock.uncertaintyNanos
	})
	for i := first; i < len(sure); i++ {
		if sure[i].by.session != m.session {
			return &sure[i]
		}
	}
	return nil
}

// canBeStale reports whether another session may have created or deleted a
// shard between a listing and a commit.
func (m *memory) canBeStale(listing *read, cm *commit) bool {
	between := span{listing.start, cm.end}.widen(m.clock.uncertaintyNanos)
	return m.folders[listing.subject.name()].possible.has(between, func(ch change) bool { return ch.by.session != m.session })
}
