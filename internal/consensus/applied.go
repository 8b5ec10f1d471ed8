package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/assert"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// The log can be cut at a point this often, in log time or in bytes.
const (
	cutPointEvery      = time.Second
	cutPointEveryBytes = 16 << 20
	// A small budget has at least this many, or it could be used up between two.
	cutPointsPerBudget = 8
	// maxCutPoints bounds them while the log is kept for an absent node. Each holds a map.
	maxCutPoints = 256
)

// maxUnobserved bounds the entries that a follower keeps for its windows.
const maxUnobserved = 64

// applied is what a member derives from the committed log.
type applied struct {
	state
	index, term uint64
	conf        *pb.ConfState
	confIndex   uint64 // from which conf is known to hold
	cut         uint64
	timeline    protocol.Timeline // in log time
	// recalled is the voter that was last given its vote back in its absence, until a map shows that it has started again.
	// No snapshot has it, so a member may not know.
	recalled cluster.MemberID
	// resumed is the index of the quarantine that ended the latest give-up. No snapshot has it, as it matters only until the log is cut there.
	resumed uint64

	// windows have observed every committed entry but the unobserved. They are nil while the leaderState has them.
	windows    *sequencer.Windows
	unobserved []*bundle.Entry
	windowSize int
	overheard  overheard
	watch      sequencer.Watch
	directory  *cluster.Directory

	// cutPoints are snapshots at which the log could start, oldest first. A
	// snapshot has no events, so the log must stay until partitions have saved them.
	cutPoints                 []*pb.Snapshot
	pointTime                 time.Duration
	pointBytes, maxPointBytes int
	copied                    copiedPieces
}

func restore(snapshot *pb.Snapshot, cfg *Config) (*applied, error) {
	at := snapshot.GetMetadata()
	a := &applied{index: at.GetIndex(), term: at.GetTerm(), conf: at.GetConfState(), confIndex: at.GetIndex(), windowSize: cfg.WindowSize, directory: cfg.Directory}
	a.maxPointBytes = int(min(cutPointEveryBytes, cfg.LogBytes/cutPointsPerBudget))
	if a.index > 0 {
		if err := a.decode(snapshot.GetData()); err != nil {
			return nil, err
		}
	}
	if a.watch = sequencer.NewWatch(a.stamp.Position); a.savedWatch != nil {
		a.watch = *a.savedWatch
	}
	a.reclaimWindows()
	a.timeline.Add(a.stamp)
	return a, nil
}

// apply takes the next entry. Its positions enter the timeline no earlier than a log time.
func (a *applied) apply(e *pb.Entry, node *raft.RawNode, notBefore time.Duration) error {
	assert.That(e.GetIndex() == a.index+1, "each entry is applied once, in order")
	a.index, a.term = e.GetIndex(), e.GetTerm()
	if e.GetType() != pb.EntryNormal {
		return a.reconfigure(e, node)
	}
	if len(e.GetData()) == 0 {
		return nil
	}
	batch, err := bundle.Open(e.GetData())
	if err != nil {
		return err
	}
	assert.That(batch.Header.Position >= a.stamp.Position, "no position is given out twice")
	assert.That(batch.Header.Time >= a.stamp.Time, "log time never goes back")
	a.stamp, a.cut = batch.Header.Stamp, max(a.cut, batch.Header.Cut)
	a.timeline.Add(cluster.Stamp{Position: a.stamp.Position, Time: max(a.stamp.Time, notBefore)})
	if len(batch.Header.Map) > 0 {
		before := a.cluster
		a.cluster = new(cluster.Map)
		if err := wire.Unmarshal(batch.Header.Map, a.cluster); err != nil {
			return err
		}
		a.noteReturn(before)
		a.noteGiveUp(before)
		if batch.Header.Barrier < a.cluster.LostBefore() { // a gateway may know versions that the log has lost
			a.reclaimWindows()
			a.watch = sequencer.NewWatch(a.stamp.Position)
		}
	}
	if err := a.watch.Observe(batch); err != nil {
		return err
	}
	a.take(batch)
	a.copied.add(a.index, batch.Arrears)
	if a.pointBytes += len(e.GetData()); a.stamp.Time-a.pointTime >= cutPointEvery || a.pointBytes >= a.maxPointBytes {
		a.addCutPoint()
		a.pointTime, a.pointBytes = a.stamp.Time, 0
	}
	return nil
}

// take keeps from an entry what a sequencer needs to go on after it.
func (a *applied) take(e *bundle.Entry) {
	for _, l := range e.SentSets {
		a.sentSets.Add(l)
	}
	if a.windows != nil {
		a.unobserved = append(a.unobserved, e)
	}
}

// observe brings the windows up to date. They matter only to an election, and the verdicts on an entry come
// right behind the news that it has committed. So a follower leaves this to its next tick.
func (a *applied) observe() (err error) {
	for _, e := range a.unobserved {
		if err = a.windows.Observe(e, a.overheard.claims); err != nil {
			break
		}
	}
	a.unobserved = slices.Delete(a.unobserved, 0, len(a.unobserved))
	return err
}

// addCutPoint makes room, if need be, by dropping the point whose neighbours are
// closest, so that those left are spread over the whole log.
func (a *applied) addCutPoint() {
	if a.directory.Version() >= 10 {
		a.savedWatch = &a.watch
	}
	a.cutPoints = append(a.cutPoints, snapshotOf(a.index, a.term, a.conf, a.state))
	if len(a.cutPoints) <= maxCutPoints {
		return
	}
	gap := func(i int) uint64 {
		return a.cutPoints[i+1].GetMetadata().GetIndex() - a.cutPoints[i-1].GetMetadata().GetIndex()
	}
	spare := 1
	for i := 2; i < maxCutPoints; i++ {
		if gap(i) < gap(spare) {
			spare = i
		}
	}
	a.cutPoints = slices.Delete(a.cutPoints, spare, spare+1)
}

// lendWindows gives the windows to a sequencer, which runs ahead of the log.
func (a *applied) lendWindows() *sequencer.Windows {
	assert.That(len(a.unobserved) == 0, "a sequencer's windows have observed every committed entry")
	windows := a.windows
	a.windows = nil
	return windows
}

// reclaimWindows starts new windows once the sequencer has stopped.
// The old ones may hold writes that never commit.
func (a *applied) reclaimWindows() {
	a.windows, a.unobserved = sequencer.NewWindows(a.windowSize, a.stamp.Position), nil
}

// cutPoint returns the latest new snapshot at which the leader lets the log start, if any.
func (a *applied) cutPoint() *pb.Snapshot {
	var point *pb.Snapshot
	for len(a.cutPoints) > 0 && a.cutPoints[0].GetMetadata().GetIndex() <= a.cut {
		point, a.cutPoints = a.cutPoints[0], a.cutPoints[1:]
	}
	return point
}
