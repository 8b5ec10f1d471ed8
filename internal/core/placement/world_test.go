package placement_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/wire"
)

const tickInterval = time.Second

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A world plays the nodes and Raft against placement, and checks the rules that
// hold between any map and the next.
type world struct {
	t      failer
	m      *cluster.Map
	hosts  map[cluster.NodeID]*host
	voters []cluster.MemberID
	random uint64
	moves  int // completed
	// unfetchable are the partitions that have a body which no live node has.
	unfetchable cluster.PartitionSet
	// lastHolder is the only node that has some old version of a partition. While it is down, the others lack that.
	lastHolder map[int]cluster.NodeID
}

type host struct {
	report  cluster.Report
	silent  time.Duration
	down    bool
	stalled bool // it reports, but gets no further with its copies
	// slow is set while it gets no further with old versions, so only the copies that were whole before are so.
	slow bool
}

// zones gives each node's zone by ID, repeating.
func newWorld(t failer, nodes, replicas, partitions int, zones ...string) *world {
	w := &world{t: t, hosts: map[cluster.NodeID]*host{}, lastHolder: map[int]cluster.NodeID{}}
	var all []cluster.Node
	for id := range cluster.NodeID(nodes) {
		zone := ""
		if len(zones) > 0 {
			zone = zones[int(id)%len(zones)]
		}
		h := w.add(zone)
		n := h.report.Node
		n.MemberID = h.report.Offer
		all = append(all, n)
	}
	w.m = placement.Genesis(all, partitions, cluster.Settings{Replicas: replicas})
	w.voters = w.memberIDs()
	return w
}

func (w *world) add(zone string) *host {
	id := cluster.NodeID(len(w.hosts))
	w.hosts[id] = &host{report: cluster.Report{Node: cluster.Node{ID: id, Address: fmt.Sprint("host", id), Zone: zone}}}
	w.restart(id)
	return w.hosts[id]
}

func (w *world) restart(id cluster.NodeID) {
	h := w.hosts[id]
	h.down, h.silent, h.report.Node.Stopping = false, 0, false
	h.report.Node.Incarnation++
	h.report.Node.MemberID, h.report.Offer, h.report.Whole = 0, w.newMemberID(id), cluster.PartitionSet{}
}

func (w *world) newMemberID(id cluster.NodeID) cluster.MemberID {
	w.random += 1 << 20
	return cluster.NewMemberID(id, w.random)
}

func (w *world) memberIDs() (memberIDs []cluster.MemberID) {
	for _, n := range w.m.Nodes {
		if n.MemberID != 0 {
			memberIDs = append(memberIDs, n.MemberID)
		}
	}
	return memberIDs
}

func (w *world) running(memberID cluster.MemberID) bool {
	h := w.hosts[memberID.Node()]
	return !h.down && h.report.Node.MemberID == memberID
}

func (w *world) health() map[cluster.NodeID]cluster.Health {
	health := map[cluster.NodeID]cluster.Health{}
	for id, h := range w.hosts {
		health[id] = cluster.Health{Report: &h.report, Silent: h.silent}
	}
	return health
}

// tick lets every node and Raft follow the map, then asks for the next one.
func (w *world) tick() (changed bool) {
	w.t.Helper()
	for _, id := range slices.Sorted(maps.Keys(w.hosts)) {
		w.follow(w.hosts[id])
	}
	before := wire.Marshal(w.m)
	next := placement.Next(w.m, w.health(), w.voters, placement.Policy{})
	if !bytes.Equal(before, wire.Marshal(w.m)) {
		w.t.Fatalf("Next changed the map that it was given")
	}
	if next != nil {
		if again := placement.Next(w.m, w.health(), w.voters, placement.Policy{}); !bytes.Equal(wire.Marshal(next), wire.Marshal(again)) {
			w.t.Fatalf("Next gave two answers to one question")
		}
		w.checkStep(next)
		w.m = next
	}
	voters := slices.DeleteFunc(w.memberIDs(), func(s cluster.MemberID) bool { return !w.running(s) && !slices.Contains(w.voters, s) })
	changed = next != nil || len(voters) < len(w.memberIDs()) || !slices.Equal(voters, w.voters)
	w.voters = voters
	return changed
}

func (w *world) follow(h *host) {
	if h.down {
		h.silent += tickInterval
		return
	}
	r := &h.report
	h.silent, r.Epoch = 0, w.m.Epoch
	if n := w.m.Node(r.Node.ID); n != nil && n.MemberID == r.Offer {
		r.Node.MemberID, r.Offer = r.Offer, w.newMemberID(n.ID)
	}
	was := r.Whole
	r.Stranded = nil
	maps.DeleteFunc(w.lastHolder, func(_ int, id cluster.NodeID) bool { return !w.hosts[id].down }) // the others fetch it
	r.Whole, r.Current, r.Stored, r.WholeGroups = cluster.PartitionSet{}, cluster.PartitionSet{}, cluster.PartitionSet{}, nil
	if !h.stalled {
		r.WholeGroups = w.m.GroupsOf(r.Node.ID)
	}
	for i, p := range w.m.Partitions {
		if p.Incoming == r.Node.ID {
			r.Stuck = h.stalled
		}
		if slices.Contains(p.Replicas, r.Node.ID) || p.Incoming == r.Node.ID && !h.stalled {
			_, away := w.lastHolder[i]
			switch r.Stored.Add(i); {
			case w.unfetchable.Has(i):
				r.Stranded = append(r.Stranded, i)
			case away:
				r.Stranded = append(r.Stranded, i)
				r.Current.Add(i)
			case h.slow && !was.Has(i):
				r.Current.Add(i)
			default:
				r.Whole.Add(i)
			}
		}
	}
}

// settle ticks until every down node is gone and the map has stopped changing.
func (w *world) settle() {
	w.t.Helper()
	for i := range 2000 {
		if !w.tick() && time.Duration(i)*tickInterval > placement.DefaultGoneAfter {
			return
		}
	}
	w.t.Fatalf("the map never settles")
}

func (w *world) checkStep(next *cluster.Map) {
	w.t.Helper()
	if next.Epoch != w.m.Epoch+1 || w.m.Formed && !next.Formed {
		w.t.Fatalf("epoch %d (formed %v) after %d (formed %v)", next.Epoch, next.Formed, w.m.Epoch, w.m.Formed)
	}
	if len(next.Nodes) < min(len(w.m.Nodes), next.Settings.Replicas) {
		w.t.Fatalf("only %d nodes are left", len(next.Nodes))
	}
	var granted, taken []cluster.MemberID
	for _, n := range next.Nodes {
		switch old := w.m.Node(n.ID); {
		case slices.Contains(next.Removed, n.ID):
			w.t.Fatalf("node %d came back after its removal", n.ID)
		case n.MemberID != 0 && (old == nil || old.MemberID == 0):
			granted = append(granted, n.MemberID)
		case n.MemberID == 0 && old != nil && old.MemberID != 0:
			taken = append(taken, old.MemberID)
		}
	}
	if len(granted) > 1 || len(taken) > 1 {
		w.t.Fatalf("seats %x granted and %x taken at once", granted, taken)
	}
	if len(taken) == 1 {
		left, live := 0, 0
		for _, s := range w.voters {
			if s != taken[0] {
				left++
				if h := w.hosts[s.Node()]; h.silent <= tickInterval && h.report.Node.MemberID == s {
					live++
				}
			}
		}
		if live <= left/2 {
			w.t.Fatalf("a member ID was taken with %d of the other %d voters live", live, left)
		}
	}
	w.checkGroups(next)
	copying := map[cluster.NodeID]int{}
	for i, p := range next.Partitions {
		w.checkPartition(i, next)
		if p.Incoming != cluster.NoNode {
			if r := w.hosts[p.Incoming].report; !r.Current.Has(i) && !slices.Contains(r.Stranded, i) {
				copying[p.Incoming]++
			}
			if w.m.Formed && p.Since == next.Epoch && w.m.Partitions[i].Incoming != p.Incoming && copying[p.Incoming] > placement.DefaultMovesPerNode {
				w.t.Fatalf("node %d copies %d partitions at once", p.Incoming, copying[p.Incoming])
			}
		}
	}
}

// mayEndEarly reports whether a newcomer replaces a node that is gone and has all the current bodies that it can get, or lacks only old ones that no live node has.
func (w *world) mayEndEarly(i int) bool {
	move := w.m.Partitions[i]
	r := &w.hosts[move.Incoming].report
	stranded, replacesGone := slices.Contains(r.Stranded, i), move.Outgoing != cluster.NoNode && w.hosts[move.Outgoing].silent >= placement.DefaultGoneAfter
	return replacesGone && (r.Current.Has(i) || stranded) || r.Current.Has(i) && stranded
}

func (w *world) checkPartition(i int, next *cluster.Map) {
	w.t.Helper()
	old, p := w.m.Partitions[i], next.Partitions[i]
	if !slices.Equal(p.Replicas, old.Replicas) {
		h := w.hosts[old.Incoming]
		if h == nil || !slices.Equal(p.Replicas, old.Next()) || !h.report.Whole.Has(i) && !w.mayEndEarly(i) || h.report.Node.Incarnation != w.m.Node(old.Incoming).Incarnation {
			w.t.Fatalf("partition %d went from %+v to %+v without a whole copy", i, old, p)
		}
		if old.Outgoing != cluster.NoNode && !slices.Contains(next.Custodians(i), old.Outgoing) {
			w.t.Fatalf("node %d left partition %d, and is no custodian", old.Outgoing, i)
		}
		w.moves++
	}
	// A replica's word counts only if it is live, and has heard of the last change of holders.
	vouches := func(id cluster.NodeID) bool {
		return placement.Live(w.health()[id]) && w.hosts[id].report.Whole.Has(i) && w.hosts[id].report.Epoch >= old.Since
	}
	lacks := func(id cluster.NodeID) bool {
		return !vouches(id) && (!placement.Live(w.health()[id]) || !w.hosts[id].report.Full)
	}
	if id, only := w.lastHolder[i]; only && !p.Holds(id) && !slices.Contains(next.Custodians(i), id) {
		w.t.Fatalf("node %d will erase the last copy of an old version of partition %d", id, i)
	}
	for _, id := range w.m.Custodians(i) {
		if !slices.Contains(next.Custodians(i), id) && (slices.ContainsFunc(p.Replicas, lacks) || !slices.ContainsFunc(p.Replicas, vouches)) {
			w.t.Fatalf("node %d lost custody of partition %d, which is not whole", id, i)
		}
	}
	all, live := slices.Clone(p.Replicas), 0
	for _, id := range p.Replicas {
		if w.hosts[id].silent <= tickInterval {
			live++
		}
	}
	if p.Incoming != cluster.NoNode {
		all = append(all, p.Incoming)
		if h := w.hosts[p.Incoming]; h.report.Full && !h.down && w.m.Formed {
			w.t.Fatalf("partition %d moves to a full node", i)
		}
		// Any half of the replicas has a node of each majority. Fewer must have a copy, and replace only one that is gone.
		rescued := func() bool {
			whole := func(id cluster.NodeID) bool {
				h := w.hosts[id]
				return h.silent <= tickInterval && h.report.Stored.Has(i)
			}
			return slices.ContainsFunc(p.Replicas, whole) && (p.Outgoing == cluster.NoNode || w.hosts[p.Outgoing].silent >= placement.DefaultGoneAfter)
		}
		if p.Incoming != old.Incoming && 2*live < len(p.Replicas) && !rescued() {
			w.t.Fatalf("partition %d moves with %d replicas live", i, live)
		}
	}
	slices.Sort(all)
	if len(slices.Compact(slices.Clone(all))) != len(all) ||
		slices.ContainsFunc(all, func(id cluster.NodeID) bool { return next.Node(id) == nil }) ||
		len(p.Next()) < len(old.Replicas) || len(p.Next()) > next.Settings.Replicas {
		w.t.Fatalf("partition %d went from %+v to %+v", i, old, p)
	}
}

func (w *world) loads() map[cluster.NodeID]int {
	loads := map[cluster.NodeID]int{}
	for _, p := range w.m.Partitions {
		for _, id := range p.Replicas {
			loads[id]++
		}
	}
	return loads
}

// meanPartners is the mean number of other nodes that a node shares partitions with.
func (w *world) meanPartners() float64 {
	pairs := map[[2]cluster.NodeID]bool{}
	for _, p := range w.m.Partitions {
		for _, a := range p.Replicas {
			for _, b := range p.Replicas {
				pairs[[2]cluster.NodeID{a, b}] = true
			}
		}
	}
	return float64(len(pairs))/float64(len(w.loads())) - 1
}

// spread is the difference between the fullest and the emptiest node that is up,
// among those with a member ID or among those without, whichever is larger.
func (w *world) spread() (spread int) {
	loads, kinds := w.loads(), map[bool][]int{}
	for _, n := range w.m.Nodes {
		if w.m.HoldsApart(n.ID) {
			spread = max(spread, 2*loads[n.ID]) // it should have none at all
		} else if !w.hosts[n.ID].down && !n.Leaving {
			kinds[n.MemberID != 0] = append(kinds[n.MemberID != 0], loads[n.ID])
		}
	}
	for _, kind := range kinds {
		spread = max(spread, slices.Max(kind)-slices.Min(kind))
	}
	return spread
}

// crowding is the most of ids that are in one zone.
func (w *world) crowding(ids []cluster.NodeID) (most int) {
	zones := map[string]int{}
	for _, id := range ids {
		zones[w.m.Node(id).Zone]++
		most = max(most, zones[w.m.Node(id).Zone])
	}
	return most
}

func (w *world) members() (ids []cluster.NodeID) {
	for _, s := range w.memberIDs() {
		ids = append(ids, s.Node())
	}
	return ids
}
