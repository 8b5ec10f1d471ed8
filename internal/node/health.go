package node

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/replica"
)

// A node's health is one list of reasons. /readyz, /routez, the status, the dashboard
// and the metrics all read that list, and have no tests of their own.

// A Reason is one way in which a node is not well.
type Reason struct {
	Code ReasonCode `json:"code"`
	Text string     `json:"text"` // in sentences
}

// A ReasonCode is the kind of a Reason.
type ReasonCode string

// The kinds of reason.
const (
	NoLeader       ReasonCode = "no_leader"
	NotJoined      ReasonCode = "not_joined"
	AwaitsRestore  ReasonCode = "awaits_restore"
	NoProgress     ReasonCode = "no_progress"
	LogFull        ReasonCode = "log_full"
	NoTokens       ReasonCode = "no_tokens"
	PartitionsDown ReasonCode = "partitions_down"
	DiskStalled    ReasonCode = "disk_stalled"
	DiskBehind     ReasonCode = "disk_behind"
	DiskFull       ReasonCode = "disk_nearly_full"
	OutOfRoom      ReasonCode = "out_of_room"
	PartitionLost  ReasonCode = "partitions_lost"
	BundleAway     ReasonCode = "bundle_out_of_reach"
	TombstonesLost ReasonCode = "tombstones_lost"
	NotVoting      ReasonCode = "not_voting"
	CatchingUp     ReasonCode = "catching_up"
	Slow           ReasonCode = "slow"
	WitnessDown    ReasonCode = "witness_down"
	Wiping         ReasonCode = "wiping"
	InQuarantine   ReasonCode = "quarantine"
)

// An Effect is what a reason means for a node. Each includes those before it.
type Effect int

// The effects.
const (
	Notable   Effect = iota // an operator should know
	Unready                 // no other node may be taken down
	Withdrawn               // its pod leaves the Service, which holds up a rollout; see monitor.Check
	Unserving               // agents are better off on another node
)

var kinds = map[ReasonCode]struct {
	effect Effect
	logged bool // it is a fault that nothing else logs
}{
	NoLeader: {Unserving, false}, NotJoined: {Unserving, false}, AwaitsRestore: {Unserving, false},
	NoProgress: {Unserving, true}, LogFull: {Unserving, true}, NoTokens: {Unserving, true}, DiskStalled: {Unserving, true},
	DiskBehind: {Unready, false}, DiskFull: {Unready, true}, PartitionLost: {Unready, true}, TombstonesLost: {Unready, true}, BundleAway: {Unready, true},
	NotVoting: {Unready, false}, CatchingUp: {Unready, false},
	OutOfRoom: {Notable, true}, Slow: {Notable, true}, PartitionsDown: {Notable, true}, WitnessDown: {Notable, false}, Wiping: {Notable, false}, InQuarantine: {Notable, false},
}

// SharedReasons are those that may be the whole cluster's, and then give agents no cause to move.
var SharedReasons = []ReasonCode{NoLeader, NoProgress, LogFull, NoTokens}

// ReasonCodes returns all the codes.
func ReasonCodes() []ReasonCode { return slices.Sorted(maps.Keys(kinds)) }

// Reasons is a node's list, with the worst first.
type Reasons []Reason

// Has reports whether one of the reasons has one of some codes.
func (rs Reasons) Has(codes ...ReasonCode) bool {
	return slices.ContainsFunc(rs, func(r Reason) bool { return slices.Contains(codes, r.Code) })
}

// AreShared reports whether all are SharedReasons.
func (rs Reasons) AreShared() bool {
	return !slices.ContainsFunc(rs, func(r Reason) bool { return !slices.Contains(SharedReasons, r.Code) })
}

// With returns the reasons that have an effect.
func (rs Reasons) With(effect Effect) Reasons {
	return slices.DeleteFunc(slices.Clone(rs), func(r Reason) bool { return kinds[r.Code].effect < effect })
}

func (rs Reasons) String() string {
	var texts []string
	for _, r := range rs {
		texts = append(texts, r.Text)
	}
	return strings.Join(texts, " ")
}

// Reasons returns what the node knows to be wrong with it. It waits for nothing.
func (n *Node) Reasons() Reasons {
	return n.reasons(n.settled(), time.Duration(n.watch.logWait.Load()) < timing.StalledAfter)
}

// Lacking returns the partitions that make the node's reason CatchingUp.
func (n *Node) Lacking() []int { return n.store.Lacking(n.settled()) }

func (n *Node) settled() readgate.Position { return readgate.Position(n.watch.settled.Load()) }

// readyTimeout is how long a node has to show that it is ready.
const readyTimeout = time.Second

// Check returns the reasons that have an effect, as of a barrier that it sends.
func (n *Node) Check(effect Effect) Reasons {
	if known := n.Reasons(); known.Has(NoLeader, NoProgress, NotJoined, DiskStalled) {
		return known.With(effect)
	}
	timeout := readyTimeout
	if effect > Unready { // a slow cluster still serves
		timeout = timing.StalledAfter
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	at, err := n.sequencer.Barrier(ctx)
	for effect <= Unready && (len(n.store.Lacking(at)) > 0 || !n.holder.Usage().Whole) && ctx.Err() == nil {
		wait.For(ctx, 5*time.Millisecond)
	}
	return n.reasons(at, err == nil).With(effect)
}

// Ready reports whether the node has done all that it can to be ready. What is left, if anything, takes an operator.
func (n *Node) Ready() bool { return n.Check(Unready).LeftToOperator() }

// LeftToOperator reports whether a node with only these reasons, if any, has started as far as it can.
func (rs Reasons) LeftToOperator() bool {
	return !slices.ContainsFunc(rs, func(r Reason) bool { return r.Code != AwaitsRestore && r.Code != DiskFull && r.Code != TombstonesLost })
}

// Passes reports whether the reason is a step of every start, which a sound node leaves by itself.
func (c ReasonCode) Passes() bool { return c == NotJoined || c == NotVoting || c == CatchingUp }

// reasons takes a position that the partitions should have reached, and whether the log is moving.
func (n *Node) reasons(at readgate.Position, progresses bool) (rs Reasons) {
	add := func(holds bool, code ReasonCode, format string, args ...any) {
		if holds {
			rs = append(rs, Reason{code, fmt.Sprintf(format, args...)})
		}
	}
	id, m, stalled := n.self.ID, n.directory.Map(), n.stalledFor()
	add(n.room.Waits(), DiskStalled, "The disk of node %d is full, so the node waits: make room there.", id)
	add(stalled > 0 && !rs.Has(DiskStalled), DiskStalled, "The disk of node %d has not finished a write for %d s.", id, stalled/time.Second)
	_, led := n.directory.Leader()
	add(!led, NoLeader, "Node %d hears no leader.", id)
	if m == nil {
		add(true, NotJoined, "Node %d has not found its cluster.", id)
		return rs
	}
	known := m.Node(id)
	joined := known != nil && known.Incarnation == n.self.Incarnation
	add(!joined || !n.rulesAgree.Load(), NotJoined, "The cluster has yet to take node %d in.", id)
	add(m.Settings.Awaits != 0, AwaitsRestore, "The cluster is waiting for readgate restore.")
	add(led && !progresses, NoProgress, "Node %d has a leader, but the log is not moving: most members are down, stalled or very slow.", id)
	add(n.peer.LogFull(), LogFull, "The log is at twice --log-budget, so reads and commits are refused until a majority of each partition's replicas has saved it. Silent nodes: %v.", n.peer.Silent())
	lacksTokens := n.tokens.lacks.Load()
	add(led && progresses && lacksTokens != nil && (*lacksTokens)(), NoTokens, "Node %d can get no current table of tokens, so issued tokens get 503. Silent nodes: %v.", id, n.peer.Silent())

	add(n.store.LowDisk(), DiskFull, "The disk of node %d is nearly full, so it takes no more bodies or partitions.", id)
	add(stalled == 0 && n.log.DiskBehind(), DiskBehind, "The disk of node %d is not keeping up with the log.", id)
	awaited := n.wiper.awaited(n)
	add(awaited != "", Wiping, "Node %d may still have purged content on its disk, and is waiting for %s.", id, awaited)
	if !joined { // so the map may be from long ago
		return rs
	}
	lacking, lost := n.store.Lacking(at), n.store.Sourceless()
	unmended, epochs := n.store.Unmended()
	add(len(lost) > 0, PartitionLost, "Node %d lacks %d partitions that no other node has: put back a directory that had them, or restore a backup.", id, len(lost))
	add(unmended > 0, TombstonesLost, "Node %d lacks tombstones of the epochs %v that no other replica gives, so commits that need them get 503: "+
		"start any node that is down, or else stop those epochs' agents and retire them.", id, epochs)
	unreached, held := n.peer.Feeds().Unreached(), n.holder.Usage()
	add(unreached != nil, BundleAway, "Node %d cannot apply the log, since %s.", id, describeUnreached(unreached))
	add(known.MemberID != 0 && !n.peer.Voting() || !n.peer.Counted(), NotVoting, "Node %d has yet to take up, or give up, its vote in the sequencer.", id)
	behind := len(lacking) - len(lost) - unmended
	add(behind > 0, CatchingUp, "Node %d is catching up on %d partitions.%s", id, behind, describeRebuild(n.store.Rebuild()))
	add(!held.Whole && !rs.Has(CatchingUp), CatchingUp, "Node %d is catching up on its groups' bundles, and knows of %d that it lacks.", id, held.Missing)
	const outOfRoom = "Node %d refuses agents' %s, since the disk of node %d is about to fill: make room there."
	needed, out := n.store.NoRoomForReads.On()
	add(out, OutOfRoom, outOfRoom, id, "reads and commits", needed)
	needed, out = n.store.NoRoomForCommits.On()
	add(out && !rs.Has(OutOfRoom), OutOfRoom, outOfRoom, id, "commits", needed)
	owed := m.Arrears.Partitions()
	add(owed.Len() > 0, PartitionsDown, "%d of %d partitions have no majority up, so their sessions' requests and their shards' writes get 503. Silent nodes: %v.",
		owed.Len(), len(m.Partitions), n.peer.Silent())
	if silent := n.peer.Silent(); led && len(silent) > 0 && owed.Len() == 0 {
		short := shortPartitions(m, silent)
		add(short > 0, PartitionsDown, "%d of %d partitions have no majority up, so requests that need them may get 503. Silent nodes: %v.", short, len(m.Partitions), silent)
	}
	add(led && n.directory.Slow(id), Slow, "Node %d is much slower than the others: it often stops, is short of CPU, or loses packets.", id)
	if rejected, commits, within := gateway.AbsenceCost(n.Gateway()); rejected > 0 && led {
		down := n.peer.Silent()
		add(len(down) > 0, WitnessDown, "Node %d has rejected %d of about %d commits in %v, only because the nodes %v are down and may have had their first copies. "+
			"Start them, or for each that is lost for good run readgate cluster remove NODE, which ends that within ten minutes.", id, rejected, commits, within.Round(time.Second), down)
	}
	add(m.Settings.Restored && m.Settings.Awaits == 0, InQuarantine, "The cluster is in quarantine since a restore, or a vouch that may have lost reads: see readgate lift-quarantine.")
	return rs
}

// shortPartitions counts those of which half the replicas or more are silent.
func shortPartitions(m *cluster.Map, silent []cluster.NodeID) (count int) {
	for i := range m.Partitions {
		replicas, up := m.Partitions[i].Replicas, 0
		for _, id := range replicas {
			if !slices.Contains(silent, id) {
				up++
			}
		}
		if up <= len(replicas)/2 {
			count++
		}
	}
	return count
}

// describeRebuild returns a sentence with a space before it, or nothing.
func describeRebuild(r *replica.Rebuild) string {
	if r == nil {
		return ""
	}
	size := func(bytes int64) string { return humanize.Bytes(uint64(max(0, bytes))) }
	text := " It has fetched " + size(r.FetchedBytes)
	if r.BytesLeft >= 0 {
		text += " of about " + size(r.FetchedBytes+r.BytesLeft)
	}
	if text += ", now at " + size(r.BytesPerSecond) + "/s"; r.SecondsLeft >= 0 && r.SecondsLeft < math.MaxInt32 {
		text += fmt.Sprint(", with about ", time.Duration(r.SecondsLeft)*time.Second, " left")
	}
	return text + "."
}

// Spared reports whether a load balancer should keep agents off the node. It serves any that come.
func (n *Node) Spared() bool {
	m := n.directory.Map()
	leader, _ := n.directory.Leader()
	return m != nil && m.Spares(n.self.ID, leader.Node, n.peer.Silent(), n.directory.Slow)
}

// Refilling reports whether the node has started without its partitions, as after a loss of its disk, and is still copying them.
func Refilling(n *Node) bool { return replica.Refilling(n.store) }
