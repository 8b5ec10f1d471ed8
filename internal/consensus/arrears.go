package consensus

import (
	"context"
	"errors"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
)

// The log is the only safe copy of an event until a majority of its partition has saved it. A partition with no majority up
// saves nothing, so it would keep the log from being cut, and at the log's bound every request would be refused.
//
// So the leader copies such partitions' unsaved events, their arrears, to the end of the log, and then names the copy in the map.
// The log can be cut up to where the copy reaches, and is cut further once it has been made again. The sequencer refuses those
// partitions' reads and commits, so the copy does not grow. A replica that returns reads it in place of the entries that are gone.
//
// The invariants are:
//
//  1. For each partition, a majority of its replicas can go on from their checkpoints with the log and the copy in the committed map.
//     So the cut waits at Arrears.Through. A copy that it overtakes is begun again.
//  2. A copy is only ever in the log, and is as safe as any entry. One that no map names is garbage.
//  3. A replica is given up as behind the cut only by a map that is as new as that cut; see cluster.Directory.Cut.

// maxPieceBytes is about the most of a copy that one batch has. The requests in that batch wait for it.
const maxPieceBytes = 256 << 10

// A copying is a copy of arrears that a leader is making.
type copying struct {
	leader *leaderState
	next   cluster.Arrears
	pieces chan []byte
	ended  chan error // once the last piece is in pieces
	cancel context.CancelFunc
}

// LogFull reports whether the log is past its bound, at which a leader refuses reads and commits.
// Only the leader also counts the bundles that holders keep.
// Copies of arrears do not count, since no wait for replicas would shorten them.
func (p *Peer) LogFull() bool {
	return max(p.Log.Bytes()-p.copiedBytes.Load(), p.bundled.Load()) > 2*p.LogBytes
}

// releaseArrears takes out of them the partitions whose majorities have saved what the copy has, and reports whether there were any.
func (o *leaderState) releaseArrears(majorities []uint64) bool {
	old := o.current.Arrears
	if old == nil {
		return false
	}
	next := *old
	next.After = slices.Clone(old.After)
	for i, saved := range majorities {
		//sim:plant arrears-released-early insert if !o.lacksMajority(i) { saved = old.Through }
		if saved >= old.Through {
			next.After[i] = 0
		}
	}
	if slices.Equal(next.After, old.After) {
		return false
	}
	//sim:probe arrears made up
	if o.amend().Arrears = &next; slices.Max(next.After) == 0 {
		o.next.Arrears = nil
	}
	return true
}

// considerCopying begins a copy if the log is too long, and a partition has lost its majority or only the last copy holds the cut back.
// The cut waits, as for any other, for a partition in arrears that has only to save. Or each copy could reach past its next checkpoint, without end.
func (o *leaderState) considerCopying(byMajority uint64) {
	if !o.overlong() || min(o.Directory.Version(), o.current.Version) < 9 || !o.current.Covers(nil) {
		return
	}
	old := o.current.Arrears
	next := cluster.Arrears{After: make([]uint64, len(o.current.Partitions)), Through: o.applied.index}
	renews, grows := old != nil && byMajority == old.Through, false
	for i := range next.After {
		if old.Has(i) {
			next.After[i], renews = old.After[i], renews && !o.majorityKeepsUp(i)
		} else if o.lacksMajority(i) {
			next.After[i], grows = o.appliedCut(), true
		}
	}
	if renews || grows {
		o.beginCopying(next)
	}
}

// lacksMajority reports whether most of a partition's replicas are down or have no copy of it.
func (o *leaderState) lacksMajority(partition int) bool {
	return !o.mostAreUp(partition, func(r *cluster.Report) bool { return r == nil || r.Stored.Has(partition) })
}

// majorityKeepsUp reports whether most of them have a copy, and are close behind the log.
func (o *leaderState) majorityKeepsUp(partition int) bool {
	return o.mostAreUp(partition, func(r *cluster.Report) bool { return r != nil && r.Stored.Has(partition) && !r.Lags })
}

// mostAreUp counts only the replicas whose reports pass a test. One that has yet to report has nil.
func (o *leaderState) mostAreUp(partition int, passes func(*cluster.Report) bool) bool {
	replicas, up := o.current.Partitions[partition].Replicas, 0
	for _, id := range replicas {
		if h := o.healthOf(id); h.Silent < timing.LiveWithin && passes(h.Report) {
			up++
		}
	}
	return 2*up > len(replicas)
}

func (o *leaderState) beginCopying(next cluster.Arrears) {
	ctx, cancel := context.WithCancel(o.running)
	c := &copying{o, next, make(chan []byte, 1), make(chan error, 1), cancel}
	earlier, cut := o.current.Arrears, o.appliedCut()
	o.copying.abandon()
	o.copying = c
	o.goroutines.Go(func() {
		c.ended <- o.feeds.CopyArrears(ctx, earlier, &next, cut, int(min(maxPieceBytes, o.LogBytes/16)), func(piece []byte) {
			select {
			case c.pieces <- piece:
				o.baton.pass()
			case <-ctx.Done():
			}
		})
	})
}

// of reports whether it is a given leader's.
func (c *copying) of(o *leaderState) bool { return c != nil && c.leader == o }

// hasPiece reports whether a piece is waiting for that leader's next batch.
func (c *copying) hasPiece(o *leaderState) bool { return c.of(o) && len(c.pieces) > 0 }

// addPiece puts it in the open batch.
func (o *leaderState) addPiece() {
	if c := o.copying; c.hasPiece(o) {
		o.sequencer.AddArrears(<-c.pieces)
		if c.next.Last = o.Log.Standing().LastIndex + 1; c.next.First == 0 {
			c.next.First = c.next.Last
		}
	}
}

// reviewCopying names the copy in the map, once all of it is in the log.
func (o *leaderState) reviewCopying() {
	if len(o.copying.ended) == 0 || o.copying.hasPiece(o) {
		return
	}
	next, err := o.copying.next, <-o.copying.ended
	o.copying.abandon()
	if o.copying = nil; err != nil {
		if !errors.Is(err, feed.ErrCut) {
			o.Logger.Error("the events of partitions with no majority up could not be copied", "error", err)
		}
		return
	}
	//sim:probe arrears copied
	if partitions := next.Partitions(); partitions != o.current.Arrears.Partitions() {
		o.Logger.Warn("refusing the requests of partitions with no majority up, so that the log can be cut", "partitions", partitions.Len(), "silent", o.silent())
	}
	o.amend().Arrears = &next
}

func (c *copying) abandon() {
	if c != nil {
		c.cancel()
	}
}

// copiedPieces are the pieces of copies that a member has applied, and still has in its log.
type copiedPieces struct {
	pieces []copiedPiece
	bytes  int64
}

type copiedPiece struct {
	index uint64
	bytes int64
}

func (c *copiedPieces) add(index uint64, piece []byte) {
	if len(piece) > 0 {
		c.pieces, c.bytes = append(c.pieces, copiedPiece{index, int64(len(piece))}), c.bytes+int64(len(piece))
	}
}

func (c *copiedPieces) dropThrough(index uint64) {
	for ; len(c.pieces) > 0 && c.pieces[0].index <= index; c.pieces = c.pieces[1:] {
		c.bytes -= c.pieces[0].bytes
	}
}
