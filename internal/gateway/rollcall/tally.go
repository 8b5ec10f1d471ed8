package rollcall

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

const (
	// markLasts is how long the leader uses a mark. An older one would still be true.
	// But its node may be lost, and a commit that may rest on forgiven reads is to find that out.
	markLasts = timing.RollCallWait
	// recountEvery spares the leader of many nodes a count for each mark.
	recountEvery = markEvery / 5
	// mergeGap, times the flags in all archives, lies between two merges of those. So large ones are seldom sent round.
	mergeGap = time.Microsecond
)

// A tally has a reach for every node of one map, and all their flags in order. It is never changed.
type tally struct {
	epoch    uint64
	reaches  []reach
	since    readgate.Position // the latest of the marks'
	flags    []tallied
	archive  archive
	wanted   bool
	position readgate.Position // which the order had reached when the leader answered
	taken    uint64            // the ID of the archive that the leader has of the node that asked

	asked time.Time // for it, by this node
}

func (t *tally) Fields(c *wire.Codec) {
	wire.Int(c, &t.epoch)
	wire.Slice(c, &t.reaches)
	wire.Int(c, &t.since)
	wire.Slice(c, &t.flags)
	t.archive.Fields(c)
	c.Bool(&t.wanted)
	wire.Int(c, &t.position)
	wire.Int(c, &t.taken)
}

// isOld reports whether the next tally is overdue.
func (t *tally) isOld(now time.Time) bool {
	return now.Sub(t.asked) > markGap(len(t.reaches))+2*markEvery
}

// A tallied flag is that of one node's mark, or of several if by is cluster.NoNode.
type tallied struct {
	flag arrival.Flag
	by   cluster.NodeID
}

func (f *tallied) Fields(c *wire.Codec) {
	wire.Int(c, &f.flag)
	wire.Int(c, &f.by)
}

// find returns whose a flag is, if the tally has it.
func (t *tally) find(flag arrival.Flag) (_ tallied, found bool) {
	if _, isArchived := slices.BinarySearch(t.archive.flags, flag); isArchived {
		return tallied{flag, cluster.NoNode}, true
	}
	i, found := slices.BinarySearchFunc(t.flags, flag, func(f tallied, flag arrival.Flag) int { return cmp.Compare(f.flag, flag) })
	if !found {
		return tallied{}, false
	}
	return t.flags[i], true
}

// has leaves out the flags of one node. A commit looks at its own node's table itself, and a slow one would else find its own flag.
func (t *tally) has(flag arrival.Flag, except cluster.NodeID) bool {
	f, found := t.find(flag)
	return found && f.by != except
}

func (t *tally) hasAny(flags []arrival.Flag, except cluster.NodeID) bool {
	return slices.ContainsFunc(flags, func(flag arrival.Flag) bool { return t.has(flag, except) })
}

// only returns the tally without any flags but some. It sorts those.
func (t *tally) only(flags []arrival.Flag) *tally {
	part := &tally{epoch: t.epoch, reaches: t.reaches, since: t.since}
	slices.Sort(flags)
	for _, flag := range slices.Compact(flags) {
		if f, found := t.find(flag); found {
			part.flags = append(part.flags, f)
		}
	}
	return part
}

func newCounter() *counter {
	return &counter{marks: map[cluster.NodeID]*mark{}, sent: map[cluster.NodeID]sentArchive{}, archived: index{}}
}

// A counter is the leader's part.
type counter struct {
	mu     sync.Mutex
	marks  map[cluster.NodeID]*mark
	latest *tally
	made   time.Time
	// merged has the flags of the archives whose IDs are in sources.
	merged    archive
	sources   map[uint64]bool
	nextMerge time.Time
	sent      map[cluster.NodeID]sentArchive
	// archived has the flags of the marks' archives as they are now, for canvasses.
	archived index
}

// A sentArchive is one that a node is not sent again before some time, since a reply that is slow is no lost one.
type sentArchive struct {
	id    uint64
	until time.Time
}

func (r *Roll) takeMark(_ context.Context, m *mark) (*tally, error) {
	t := r.counter.take(r.directory.Map(), m, time.Now())
	t.position = r.directory.Stamp().Position
	r.losses.mu.Lock()
	defer r.losses.mu.Unlock()
	return r.withoutLost(t), nil
}

func (c *counter) take(nodes *cluster.Map, m *mark, now time.Time) *tally {
	if nodes == nil {
		return &tally{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var had archive
	if last := c.marks[m.node]; last != nil {
		had = last.archive
	}
	if !m.archive.fill(had) {
		m.upTo, m.archive = 0, archive{}
	}
	c.archived.replace(m.node, had, m.archive)
	if m.came, c.marks[m.node] = now, m; c.latest == nil || now.Sub(c.made) >= recountEvery {
		c.merge(nodes, now)
		c.latest, c.made = c.count(nodes, now), now
	}
	t := *c.latest
	has := m.has
	if last := c.sent[m.node]; last.id == t.archive.id && now.Before(last.until) {
		has = last.id
	} else if has != t.archive.id {
		c.sent[m.node] = sentArchive{t.archive.id, now.Add(timeToSend(t.archive.flags, nodes))}
	}
	t.archive, t.taken = t.archive.sentTo(has), m.archive.id
	return &t
}

// timeToSend returns how long the leader may take to send some flags to every node.
func timeToSend(flags []arrival.Flag, nodes *cluster.Map) time.Duration {
	return mergeGap * time.Duration(len(flags)*len(nodes.Nodes))
}

// merge drops the marks of processes that are not in the map, and brings c.merged up to date if that is due.
func (c *counter) merge(nodes *cluster.Map, now time.Time) {
	archives := map[uint64][]arrival.Flag{}
	for id, m := range c.marks {
		if n := nodes.Node(id); n == nil || n.Incarnation != m.incarnation {
			c.archived.replace(id, m.archive, archive{})
			delete(c.marks, id)
			delete(c.sent, id)
		} else if m.archive.id != 0 {
			archives[m.archive.id] = m.archive.flags
		}
	}
	if now.Before(c.nextMerge) || maps.EqualFunc(c.sources, archives, func(bool, []arrival.Flag) bool { return true }) {
		return
	}
	var all []arrival.Flag
	c.sources = map[uint64]bool{}
	for id, flags := range archives {
		c.sources[id], all = true, union(all, flags)
	}
	c.merged, c.nextMerge = archiveOf(all), now.Add(timeToSend(all, nodes))
}

// count tallies the marks that are fresh, and whose archives have been merged.
func (c *counter) count(nodes *cluster.Map, now time.Time) *tally {
	fresh := maps.Clone(c.marks)
	//sim:plant old-mark-stands skip
	maps.DeleteFunc(fresh, func(_ cluster.NodeID, m *mark) bool { return now.Sub(m.came) > markLasts })
	t := tallyOf(nodes, fresh, func(m *mark) bool { return c.sources[m.archive.id] }, func(arrival.Flag) bool { return true })
	t.archive, t.flags = c.merged, joined(t.flags)
	return t
}

// countDeclared tallies some of the flags of a canvass. It waits for no merge.
func (c *counter) countDeclared(nodes *cluster.Map, declared map[cluster.NodeID]*mark, wanted map[arrival.Flag]bool) *tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	isIndexed := func(d *mark) bool { return c.marks[d.node] != nil && c.marks[d.node].archive.id == d.archive.id }
	t := tallyOf(nodes, declared, isIndexed, func(flag arrival.Flag) bool { return wanted[flag] })
	for flag := range wanted {
		//sim:plant canvass-misses-archives skip
		t.flags = c.archived.appendOf(t.flags, flag)
	}
	t.flags = joined(t.flags)
	return t
}

// tallyOf leaves the flags as they come.
func tallyOf(nodes *cluster.Map, marks map[cluster.NodeID]*mark, knowsArchive func(*mark) bool, isWanted func(arrival.Flag) bool) *tally {
	t := &tally{epoch: nodes.Epoch, reaches: make([]reach, len(nodes.Nodes))}
	for i := range nodes.Nodes {
		t.reaches[i].node = nodes.Nodes[i].ID
		m := marks[nodes.Nodes[i].ID]
		if m == nil {
			continue
		}
		if t.wanted = t.wanted || m.wanted; m.archive.id == 0 || knowsArchive(m) {
			t.reaches[i], t.since = m.reach, max(t.since, m.since)
			for _, flag := range m.flags {
				if isWanted(flag) {
					t.flags = append(t.flags, tallied{flag, m.node})
				}
			}
		}
	}
	return t
}

// joined sorts some flags, and leaves one of each.
func joined(flags []tallied) []tallied {
	slices.SortFunc(flags, func(a, b tallied) int { return cmp.Compare(a.flag, b.flag) })
	kept := flags[:0]
	for _, f := range flags {
		if last := len(kept) - 1; last < 0 || kept[last].flag != f.flag {
			kept = append(kept, f)
		} else if kept[last].by != f.by {
			kept[last].by = cluster.NoNode
		}
	}
	return kept
}

// union takes and returns flags in order. It needs one pass, where a sort of many nodes' archives would hold up their marks.
func union(a, b []arrival.Flag) []arrival.Flag {
	both := make([]arrival.Flag, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		if both = append(both, least); a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
	}
	return append(append(both, a...), b...)
}

// losses has the times at which connections to other nodes have lately broken. Such a node is asked at once, and not only when its mark has grown old.
type losses struct {
	mu sync.Mutex // also held to replace the node's tally
	at map[string]time.Time
}

func (r *Roll) noteLoss(address string) {
	r.losses.mu.Lock()
	defer r.losses.mu.Unlock()
	r.losses.at[address] = time.Now()
	r.marking.tally.Store(r.withoutLost(r.marking.tally.Load()))
}

// withoutLost returns a tally in which those nodes have no marks. It requires r.losses.mu.
func (r *Roll) withoutLost(t *tally) *tally {
	maps.DeleteFunc(r.losses.at, func(_ string, at time.Time) bool { return time.Since(at) > markLasts })
	m := r.directory.Map()
	if len(r.losses.at) == 0 || m == nil {
		return t
	}
	rest := *t
	rest.reaches = slices.Clone(t.reaches)
	for i, own := range rest.reaches {
		if n := m.Node(own.node); n != nil && !r.losses.at[n.Address].IsZero() {
			//sim:plant broken-connection-keeps-mark skip
			rest.reaches[i] = reach{node: own.node}
		}
	}
	return &rest
}
