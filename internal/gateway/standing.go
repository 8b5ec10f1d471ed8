package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/session"
	"readgate/internal/gateway/maker"
	"readgate/internal/replica"
)

// A Standing is what counts for a session, and what has become of it.
type Standing struct {
	// Reads has each version of a subject that counts, beside the subject's current
	// version. A read is stale if the current version is the later of the two.
	Reads []readgate.ShownRead
	// Spared has the declared shards that have moved, and with whose reads some commit could still pass. Reads has those as current.
	Spared map[readgate.Subject]Spared
	Pruned bool
	Room   Room

	since readgate.Position // it takes in every event up to here
}

// Spared is the present version of such a shard, and who made it. OnlyMerge is set if any commit but a merge into it would be rejected.
type Spared struct {
	Current   readgate.Shown
	By        string
	OnlyMerge bool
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
	view, err := g.countingView(ctx, name)
	if err != nil {
		return Standing{}, refusal(err)
	}
	state := g.stateOf(view)
	moved, err := g.moved(ctx, name, state, view.At)
	var leeways map[readgate.Subject]maker.Leeway
	if err == nil && len(moved) > 0 {
		var later *replica.View
		if later, err = g.countingView(ctx, name); err == nil {
			state = g.stateOf(later)
			leeways, err = g.makers.Leeways(ctx, charge, g.rules(), name, &later.View, moved)
		}
	}
	if err != nil {
		return Standing{}, refusal(err)
	}
	standing := Standing{Reads: make([]readgate.ShownRead, len(state.Reads)), Pruned: state.Pruned, Room: g.roomOf(state.Reads), since: view.At}
	standing.Spared = map[readgate.Subject]Spared{}
	for i, r := range state.Reads {
		standing.Reads[i] = readgate.ShownRead{Subject: r.Subject, Version: g.shown(r.Version), Current: g.shown(r.Version), Carried: r.Carried}
		switch head, leeway := moved[r.Subject], leeways[r.Subject]; {
		case head.Version <= r.Version:
		case leeway == maker.NoCommit:
			standing.Reads[i].Current, standing.Reads[i].By = g.shown(head.Version), head.By
		default:
			standing.Spared[r.Subject] = Spared{g.shown(head.Version), head.By, leeway == maker.OnlyMerge}
		}
	}
	return standing, nil
}

// moved returns the heads of the subjects that have changed since they were read,
// as of a position or later.
func (g *Gateway) moved(ctx context.Context, name string, state SessionState, at readgate.Position) (map[readgate.Subject]replica.Head, error) {
	type doubt struct {
		readgate.Read
		head *replica.Head
	}
	var doubts []*doubt
	ids := make([]readgate.ID, len(state.Reads))
	for i := range state.Reads {
		ids[i] = state.Reads[i].ID()
	}
	for i, version := range g.Partitions.Versions(ctx, ids, at) {
		if r := &state.Reads[i]; !r.IsSearch() && (r.Listing || version > r.Version) {
			doubts = append(doubts, &doubt{Read: r.Read})
		}
	}
	err := parallel.Each(doubts, func(d *doubt) (err error) {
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
	searches, err := g.staleSearches(ctx, name, &state, at)
	if err != nil {
		return nil, err
	}
	for _, s := range searches {
		moved[s.Subject] = replica.Head{Version: s.Current, By: s.By}
	}
	return moved, g.spareUnchangedParts(ctx, state.parts, moved)
}

// AfterChange calls wake once, soon after anything has happened that could change a session's
// standing, and perhaps needlessly. wake must not wait. It is not called once stop has returned.
func (g *Gateway) AfterChange(name string, s *Standing, wake func()) (stop func()) {
	subjects := make([]readgate.ID, 0, len(s.Reads))
	for i, r := range s.Reads {
		if i == 0 || r.Name != s.Reads[i-1].Name || r.Listing != s.Reads[i-1].Listing {
			subjects = append(subjects, r.ID())
		}
	}
	w := g.watchers.Watch(readgate.SessionID(name), subjects, s.since, wake)
	if !slices.ContainsFunc(s.Reads, func(r readgate.ShownRead) bool { return r.IsSearch() }) {
		return w.Stop
	}
	const lookEvery = 500 * time.Millisecond // the news does not say in which folder a write was
	timer := time.AfterFunc(lookEvery, w.Wake)
	return func() {
		timer.Stop()
		w.Stop()
	}
}

// Vitals are the facts about a session that the node's monitor follows.
type Vitals struct {
	// Progress is the position of the session's latest accepted commit or reset.
	Progress readgate.Position
	Room     Room
	Pruned   bool
}

// Vitals asks one replica about a session, as of the latest position that this node
// knows. It needs no leader.
func (g *Gateway) Vitals(ctx context.Context, name string) (Vitals, error) {
	if err := g.formed(ctx); err != nil {
		return Vitals{}, refusal(err)
	}
	view, err := g.sessions.Ask(ctx, replica.ViewRequest{Session: readgate.SessionID(name), AtLeast: g.Directory.Stamp().Position, Packed: true})
	if err != nil {
		return Vitals{}, refusal(err)
	}
	room := g.roomOf(view.Reads)
	room.Used += view.Packed.Len()
	return Vitals{Progress: view.Progress, Room: room, Pruned: view.Pruned}, nil
}
