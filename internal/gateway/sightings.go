package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
)

// Sightings holds a roll call, and returns the latest word of each arrival.Sighting that has one of some tags and is not over.
func (g *Gateway) Sightings(ctx context.Context, tags ...arrival.Tag) ([]arrival.Doubt, error) {
	// A question about uploads has their senders' tags, and no other has. An upload that is missed can cut a shard short.
	doubts, err := g.roll.Sightings(ctx, tags, slices.ContainsFunc(tags, func(t arrival.Tag) bool { return t.BySender }))
	return arrival.Latest(doubts), refusal(err)
}

// IsKeyUsed reports whether a session's key has had an outcome. No sighting bears on a commit with that key, since it writes nothing.
func (g *Gateway) IsKeyUsed(ctx context.Context, session, key string) (bool, error) {
	at, err := g.barrier(ctx)
	if err != nil {
		return false, refusal(err)
	}
	id := readgate.SessionID(session)
	view, err := g.sessions.Ask(ctx, replica.ViewRequest{Session: id, Key: readgate.KeyID(id, key).In(readgate.EpochOf(session)), AtLeast: at, Packed: true})
	if err != nil {
		return false, refusal(err)
	}
	return view.Outcome != nil || view.Expired, nil
}

// retellAfterRestarts has a node that has restarted told of the uploads that it broke off, and a new member of all. It stops with the sequencer's client.
func (g *Gateway) retellAfterRestarts() {
	type process struct {
		incarnation uint64
		member      cluster.MemberID
	}
	known := map[cluster.NodeID]process{}
	for {
		changed, restarted := g.Directory.Changed(), false
		if m := g.Directory.Map(); m != nil {
			for i := range m.Nodes {
				n, next := &m.Nodes[i], process{m.Nodes[i].Incarnation, m.Nodes[i].MemberID}
				restarted, known[n.ID] = restarted || known[n.ID] != next, next
			}
		}
		if restarted {
			g.arrivals.RetellUploads(time.Now())
		}
		select {
		case <-changed:
		case <-g.Sequencer.Running().Done():
			return
		}
	}
}

// A ShortBody is a commit's content that is seldom from a stream, and so has had no roll call of its own about uploads.
// The commit's roll call and claim show whether it needs one.
type ShortBody interface {
	// Tag returns that of the uploads of which it could be the rest.
	Tag() arrival.Tag
	// Check holds that roll call, and refuses the commit if it may be one's.
	Check() error
}

// takeSightings leaves only copies and notices among the commit's doubts.
func takeSightings(w *witness) {
	isSighting := func(d arrival.Doubt) bool { return d.Sighting.Kind != 0 }
	if slices.ContainsFunc(w.found.Doubts, isSighting) {
		w.mayBeUploading = w.mayBeUploading || len(arrival.Latest(w.found.Doubts)) > 0
		w.found.Doubts = slices.DeleteFunc(w.found.Doubts, isSighting)
	}
}

// checkShortBody is for a commit whose roll call or claim has met an upload.
func checkShortBody(w *witness) error {
	body := w.short
	if body == nil || !w.mayBeUploading || w.hasOutcome() {
		return nil
	}
	w.short = nil
	w.beforeWaiting()
	//sim:probe short body checked after its claim
	return body.Check()
}
