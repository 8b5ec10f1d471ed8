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
	ask := g.roll.Ask
	// A question about uploads has their senders' tags, and no other has. An upload that is missed can cut a shard short.
	if slices.ContainsFunc(tags, func(t arrival.Tag) bool { return t.BySender }) {
		ask = g.roll.AskPatiently
	}
	doubts, err := ask(ctx, tags)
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

// retellAfterRestarts has a node that has restarted told of the uploads that it broke off. It stops with the sequencer's client.
func (g *Gateway) retellAfterRestarts() {
	incarnations := map[cluster.NodeID]uint64{}
	for {
		changed, restarted := g.Directory.Changed(), false
		if m := g.Directory.Map(); m != nil {
			for i := range m.Nodes {
				n := &m.Nodes[i]
				restarted = restarted || incarnations[n.ID] != n.Incarnation
				incarnations[n.ID] = n.Incarnation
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
