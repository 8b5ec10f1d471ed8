package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A Standing is what counts for a session, and what has become of it.
type Standing struct {
	// Reads has each version of a subject that counts, beside the subject's current
	// version. A read is stale if the current version is the later of the two.
	Reads  []readgate.Stale
	Pruned bool
	Room   Room
}

// Room compares a session's distinct reads with the limit past which it is pruned.
type Room struct {
	Used  int `json:"used"`
	Limit int `json:"limit"`
}

// Low reports whether the session has used three quarters of its limit.
func (r Room) Low() bool { return r.Used > 0 && 4*r.Used >= 3*r.Limit }

func (g *Gateway) roomOf(reads []session.Counted) Room {
	room := Room{Limit: g.Directory.Map().Settings.MaxReads}
	for i := range reads {
		if i == 0 || reads[i].Subject != reads[i-1].Subject {
			room.Used++
		}
	}
	return room
}

// Standing judges a session's reads. It sees every commit that was answered before
// the call, and is not recorded as a read.
//
// The reads and the versions come from different replicas, at different moments. A
// commit by the session itself that falls between the two looks would make its read of
// that shard seem stale. So a read is reported as stale only if it still counts
// after the newer version has been seen.
func (g *Gateway) Standing(ctx context.Context, name string) (Standing, error) {
	state, err := g.Session(ctx, name)
	if err != nil {
		return Standing{}, err
	}
	moved, err := g.moved(ctx, name, state)
	if err == nil && len(moved) > 0 {
		state, err = g.Session(ctx, name)
	}
	if err != nil {
		return Standing{}, refusal(err)
	}
	standing := Standing{Reads: make([]readgate.Stale, len(state.Reads)), Pruned: state.Pruned, Room: g.roomOf(state.Reads)}
	for i, r := range state.Reads {
		standing.Reads[i] = readgate.Stale{Read: r.Read, Current: r.Version}
		if head := moved[r.Subject]; head.Version > r.Version {
			standing.Reads[i].Current, standing.Reads[i].By = head.Version, head.By
		}
	}
	return standing, nil
}

// moved returns the heads of the subjects that have changed since they were read,
// as of the latest position that this node knows.
func (g *Gateway) moved(ctx context.Context, name string, state SessionState) (map[readgate.Subject]replica.Head, error) {
	type doubt struct {
		readgate.Read
		head *replica.Head
	}
	at := g.Directory.Stamp().Position
	var doubts []*doubt
	for _, r := range state.Reads {
		head, local := g.Partitions.LocalHead(r.ID())
		if r.Listing || !local || head.AsOf < at || head.Version > r.Version {
			doubts = append(doubts, &doubt{Read: r.Read})
		}
	}
	err := forEach(ctx, doubts, func(d *doubt) (err error) {
		if ctx.Err() != nil { // which a local replica would not notice
			return ctx.Err()
		}
		d.head, err = g.Partitions.Head(ctx, d.Subject, askerOf(name, state.inherited, d.Read, at), at)
		return err
	})
	if err != nil {
		return nil, err
	}
	moved := map[readgate.Subject]replica.Head{}
	for _, d := range doubts {
		if d.head.Version > d.Version {
			moved[d.Subject] = *d.head
		}
	}
	return moved, g.spareUnchangedParts(ctx, state.parts, moved)
}

// AwaitDoom looks at a session this often, and a little less often for each of its reads.
const (
	doomInterval        = 200 * time.Millisecond
	doomIntervalPerRead = 200 * time.Microsecond
)

// AwaitDoom waits until a session seems to have a stale read or to be pruned, until
// its client hangs up, or until ctx ends. Call Standing afterwards to be sure.
// Each look is charged to the pass in ctx, which must be one that may have children: see admission.With.
//
// It polls replicas and never asks the leader. Having writes notify the waiters would be
// quicker, but would cost every commit a lookup, and a model thinks for seconds.
func (g *Gateway) AwaitDoom(ctx context.Context, name string, hungUp func() bool) {
	var (
		looked readgate.Position
		reads  int
	)
	for wait.For(ctx, doomInterval+time.Duration(reads)*doomIntervalPerRead) {
		if hungUp != nil && hungUp() {
			return
		}
		at := g.Directory.Stamp().Position
		if at == looked {
			continue
		}
		doomed, counted, err := g.seemsDoomed(ctx, name, at)
		if doomed {
			return
		}
		if err == nil {
			looked, reads = at, counted
		}
	}
}

// seemsDoomed is one look of AwaitDoom. The request holds work only while it lasts.
func (g *Gateway) seemsDoomed(ctx context.Context, name string, at readgate.Position) (doomed bool, reads int, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.RequestTimeout)
	defer cancel()
	pass := admission.From(ctx)
	defer pass.Rest()
	if err := pass.WorkWithReads(ctx, inspectionWork, nil); err != nil {
		return false, 0, err
	}
	view, err := g.Partitions.View(ctx, replica.ViewRequest{Session: readgate.SessionID(name), AtLeast: at})
	if err != nil {
		return false, 0, err
	}
	pass.NoteReads(max(0, len(view.Reads)-admission.FreeReads))
	moved, err := g.moved(ctx, name, g.stateOf(view))
	return view.Pruned || len(moved) > 0, len(view.Reads), err
}

// Vitals are the facts about a session that the node's monitor follows.
type Vitals struct {
	// Progress is the position of the session's latest accepted commit or reset.
	Progress readgate.Position
	Room     Room
}

// Vitals asks one replica about a session, as of the latest position that this node
// knows. It needs no leader.
func (g *Gateway) Vitals(ctx context.Context, name string) (Vitals, error) {
	if err := g.formed(ctx); err != nil {
		return Vitals{}, refusal(err)
	}
	view, err := g.Partitions.View(ctx, replica.ViewRequest{Session: readgate.SessionID(name), AtLeast: g.Directory.Stamp().Position})
	if err != nil {
		return Vitals{}, refusal(err)
	}
	return Vitals{Progress: view.Progress, Room: g.roomOf(view.Reads)}, nil
}
