package holder

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
	"readgate/internal/base/watermark"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// markEvery is the log time between two marks.
const markEvery = 250 * time.Millisecond

// A ledger is what the log says of some groups' bundles, from no later than its cut. It is only in memory.
type ledger struct {
	groups []cluster.GroupID
	floor  readgate.Position           // of the latest loss
	joined []feed.Cache[[]feed.Joined] // for each of the groups
	// reached is the index of its last entry, and cut the highest up to which the log is known to be of no more use.
	reached watermark.Mark
	cut     atomic.Uint64
	expired atomic.Int64 // see expiredBefore

	mu       sync.Mutex
	position readgate.Position // of its last entry
	// recent has its latest entries, as many as fit in roomBytes.
	recent    []feed.Entry
	roomBytes int
	older     [][]feed.Entry // see recall
	// marks begin with the last that the cut has passed, if there is one.
	marks      []mark
	namedBytes int64
	doubts     []*doubt // in the log's order
	terms      map[cluster.GroupID]term
}

// A mark is a point of the log.
type mark struct {
	index      uint64
	time       time.Duration
	namedBytes int64 // of the groups' bundles, up to there
}

// A doubt is a bundle that the log names, and that is not known to be on the disk.
type doubt struct {
	name    bundle.Name
	index   uint64
	after   readgate.Position
	noted   time.Time
	settled atomic.Bool
}

// A term is a node's time in a group.
type term struct {
	move  uint64            // the group's Since
	since readgate.Position // one that is not before the map which had that move, and this incarnation
}

func newLedger(groups []cluster.GroupID, floor readgate.Position, roomBytes int) *ledger {
	return &ledger{
		groups: groups, floor: floor, roomBytes: roomBytes,
		joined: make([]feed.Cache[[]feed.Joined], len(groups)), terms: map[cluster.GroupID]term{},
	}
}

// extend takes the next entries, and reports whether they name a bundle that has not just been synced.
func (l *ledger) extend(entries []feed.Entry, synced func(*bundle.Name) bool) (doubts bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reached.Get() == 0 {
		l.cut.Store(entries[0].Index - 1)
	}
	assert.That(l.reached.Get() == 0 || entries[0].Index == l.reached.Get()+1, "a ledger has no gap")
	known := len(l.doubts)
	for _, e := range entries {
		kept := feed.Entry{Index: e.Index, Parts: partsOf(&e, l.groups...)}
		for i := range kept.Parts {
			b := &kept.Parts[i].Bundle
			if l.namedBytes += int64(b.Name.Bytes); !synced(b.Name) {
				l.doubts = append(l.doubts, &doubt{name: *b.Name, index: e.Index, after: b.After, noted: time.Now()})
			}
		}
		if l.keep(kept); len(e.Batch) > 0 {
			l.pass(e.Index, &event.Open(e.Batch).Header)
		}
	}
	l.reached.Raise(entries[len(entries)-1].Index)
	return len(l.doubts) > known
}

// partsOf returns those of an entry's parts that some groups have stored.
func partsOf(e *feed.Entry, groups ...cluster.GroupID) (parts []feed.Part) {
	for i := range e.Parts {
		if name := e.Parts[i].Bundle.Name; name != nil && slices.Contains(groups, name.Group) {
			parts = append(parts, e.Parts[i])
		}
	}
	return parts
}

// keep adds an entry to the recent ones.
func (l *ledger) keep(e feed.Entry) {
	bytesOf := func(e *feed.Entry) int {
		const entryBytes, partBytes = 256, 256
		bytes := entryBytes
		for i := range e.Parts {
			bytes += partBytes + e.Parts[i].Bundle.Bytes()
		}
		return bytes
	}
	l.recent = append(l.recent, e)
	for l.roomBytes -= bytesOf(&e); l.roomBytes < 0; l.recent = l.recent[1:] {
		l.roomBytes += bytesOf(&l.recent[0])
		l.recent[0] = feed.Entry{}
	}
}

// pass takes in an entry's header.
func (l *ledger) pass(index uint64, h *event.Header) {
	l.position = h.Position
	if len(l.marks) == 0 || h.Time-l.marks[len(l.marks)-1].time >= markEvery {
		l.marks = append(l.marks, mark{index, h.Time, l.namedBytes})
	}
	cut := max(l.cut.Load(), h.Cut)
	l.cut.Store(cut)
	l.older = slices.DeleteFunc(l.older, func(run []feed.Entry) bool { return run[len(run)-1].Index <= cut })
	//sim:plant bundle-deleted-before-the-cut insert cut = index
	for len(l.marks) > 1 && l.marks[1].index <= cut {
		l.marks = l.marks[1:]
	}
	if l.marks[0].index <= cut {
		l.expired.Store(int64(l.marks[0].time - timing.BundleLifetime))
		//sim:plant bundle-deleted-before-its-time insert l.expired.Add(int64(timing.BundleLifetime))
	}
}

// expiredBefore returns a log time. No entry after the cut can name a bundle that was born before it.
func (l *ledger) expiredBefore() time.Duration { return time.Duration(l.expired.Load()) }

// neededBytes returns the size of the bundles that are named after the cut. Those before it go whatever the leader does.
func (l *ledger) neededBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.marks) == 0 {
		return 0
	}
	return l.namedBytes - l.marks[0].namedBytes
}

// after returns some entries that follow an index, in a list that is the caller's, or nil if it has dropped them.
func (l *ledger) after(index uint64) *feed.Stretch {
	const maxEntries = 1024
	l.mu.Lock()
	defer l.mu.Unlock()
	has := func(run []feed.Entry) bool { return len(run) > 0 && index+1-run[0].Index < uint64(len(run)) }
	run := l.recent
	if i := slices.IndexFunc(l.older, has); !has(run) && i < 0 {
		return nil
	} else if !has(run) {
		run = l.older[i]
	}
	run = run[index+1-run[0].Index:]
	run = run[:min(len(run), maxEntries)]
	return &feed.Stretch{Entries: slices.Clone(run), More: index+uint64(len(run)) < l.reached.Get()}
}

// recall keeps entries that it had dropped. Their bundles fill many stretches, so a feed that is behind will ask for more of them.
func (l *ledger) recall(entries []feed.Entry) {
	const maxRuns = 4
	l.mu.Lock()
	defer l.mu.Unlock()
	l.older = slices.Insert(l.older[:min(len(l.older), maxRuns-1)], 0, slices.Clone(entries))
}

// doubt notes a bundle that has turned out to be missing.
func (l *ledger) doubt(index uint64, b *bundle.Ruled) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := &doubt{name: *b.Name, index: index, after: b.After, noted: time.Now()}
	i, found := slices.BinarySearchFunc(l.doubts, d, func(a, b *doubt) int { return cmp.Compare(a.after, b.after) })
	if !found {
		l.doubts = slices.Insert(l.doubts, i, d)
	} else if l.doubts[i].settled.Load() {
		l.doubts[i] = d
	}
}

// doubted returns a bundle of a group's in an entry, if one is in doubt and the entry is after the cut.
func (l *ledger) doubted(index uint64, group cluster.GroupID) *bundle.Name {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := slices.BinarySearchFunc(l.doubts, index, func(d *doubt, index uint64) int { return cmp.Compare(d.index, index) })
	for ; index > l.cut.Load() && i < len(l.doubts) && l.doubts[i].index == index; i++ {
		if d := l.doubts[i]; d.name.Group == group && l.open(d) {
			return &d.name
		}
	}
	return nil
}

// open reports whether a doubt still has to be settled.
func (l *ledger) open(d *doubt) bool { return !d.settled.Load() && d.name.Born >= l.expiredBefore() }

// doubtful drops the doubts that are over, and reports whether any are left.
func (l *ledger) doubtful() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubts = slices.DeleteFunc(l.doubts, func(d *doubt) bool { return !l.open(d) })
	return len(l.doubts) > 0
}

// overdue returns the doubts that a relay's copy should have settled by now.
func (l *ledger) overdue() (due []*doubt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, d := range l.doubts {
		if l.open(d) && now.Sub(d.noted) >= repairAfter {
			due = append(due, d)
		}
	}
	return due
}

// whole reports whether the node has every bundle of a group that the log named before its present time in the group, and
// has not long lacked any later one. The caller's map has the node's incarnation, and was in force by the position given.
func (l *ledger) whole(g *cluster.Group, self cluster.NodeID, by readgate.Position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A node does not see every map, so a move may have been called off and begun again unseen.
	t, known := l.terms[g.ID]
	if !known || g.Incoming == self && g.Since != t.move {
		t = term{g.Since, by}
		l.terms[g.ID] = t
	}
	//sim:plant holder-whole-at-once insert if known { return true }
	if !slices.Contains(l.groups, g.ID) || l.reached.Get() == 0 || l.position < t.since {
		return false
	}
	i := slices.IndexFunc(l.doubts, func(d *doubt) bool { return d.name.Group == g.ID && l.open(d) })
	return i < 0 || l.doubts[i].after >= t.since && time.Since(l.doubts[i].noted) < timing.LagAllowed
}
