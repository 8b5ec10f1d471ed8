package gateway

import (
	"context"
	"crypto/rand"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
)

// keyed is what a commit has in common with a reset, a fork and a join. Each of those is judged by a view of its
// session as that was when the request arrived, and gets a position and an outcome under a key.
type keyed struct {
	g *Gateway
	// These are as the request has them.
	name       string
	named      Named
	askedScope readgate.Scope
	arrival    *Arrival
	hungUp     func() bool
	quiet      Connection
	right      submit.Right
	sharer     Sharer // nil unless it is a commit

	session, key readgate.ID
	// keyHash is the client's key before it is put in an epoch, or zero. A retry finds its first arrival by this.
	keyHash   readgate.ID
	digest    [16]byte
	requestID event.RequestID

	// span is where in the order it arrived. barrier brings the span's end, and is set once the request has had to wait.
	span    arrival.Span
	barrier *Arrival
	// born is the log time from which its timing.CommitLifetime counts.
	born time.Duration
	bill bill

	view     *replica.View
	viewRoom *replica.ViewRoom
	// writes are set for a commit whose views may leave the reads of other shards packed.
	writes []readgate.Write
	// judgedBy are the rules of the last judgement, or nil before the first.
	judgedBy *cluster.Rules
	// allowedBy is the claim that its token was in force, which the leader checks.
	allowedBy sequencer.Right
}

// newKeyed leaves the digest to its caller.
func (g *Gateway) newKeyed(r *ResetRequest, room *replica.ViewRoom) keyed {
	k := keyed{
		g: g, name: r.Session, named: r.Named, askedScope: r.Scope, arrival: r.Arrival, hungUp: r.HungUp, quiet: r.Quiet, right: r.Right,
		session: readgate.SessionID(r.Session), requestID: newRequestID(), viewRoom: room,
	}
	k.span = arrival.Since(g.arrivals.Since(orNow(r.Arrived)))
	//sim:plant arrival-too-early insert k.span = arrival.Since(k.span.FirstByte() - 2*time.Second)
	//sim:plant arrival-at-last-byte insert if r.Arrival != nil { k.span, r.Arrival = arrival.Since(g.arrivals.Since(time.Now())), nil }
	if r.Arrival != nil {
		k.barrier, k.span = r.Arrival, arrival.Since(r.Arrival.span.FirstByte())
	}
	if r.Key == "" {
		// A key of its own lets the gateway send it again after a failover.
		rand.Read(k.key[:])
	} else {
		k.keyHash = readgate.KeyID(k.session, r.Key)
		k.key = k.keyHash.In(readgate.EpochOf(r.Session))
	}
	return k
}

// enter waits for admission and a leader. It returns how far the order is known to have come.
func (k *keyed) enter(ctx context.Context, writes []readgate.Write) (readgate.Position, error) {
	k.dateArrival() // the node's knowledge of that time is best now
	if err := k.admit(ctx, writes); err != nil {
		return 0, err
	}
	if !k.g.Serving() {
		k.beforeWaiting()
		if _, err := k.g.Directory.Serving(ctx); err != nil {
			return 0, err
		}
	}
	if k.arrival != nil && !k.arrival.known() {
		k.goAlone()
		if err := k.arrival.Await(ctx); err != nil {
			return 0, err
		}
	}
	err := k.g.open(ctx, k.name)
	now := k.g.Directory.Stamp()
	k.born = now.Time
	return now.Position, err
}

// checkClient fails if the client of a new request has gone. That may have been on its way for long, and the client have planned afresh.
func (k *keyed) checkClient() error {
	if !k.hasOutcome() && k.hungUp != nil && k.hungUp() {
		return errUnavailable
	}
	return nil
}

// hasOutcome reports whether the request's key has been used.
func (k *keyed) hasOutcome() bool { return k.view.Outcome != nil || k.view.Expired }

// claims returns those that any judgement of the request rests on: its view, its key, the rules and its token.
func (k *keyed) claims() sequencer.Commit {
	return sequencer.Commit{
		Began: k.born, Fenced: k.span.Closed(), Rules: sequencer.Under(k.judgedBy), Right: k.allowedBy,
		Session: sequencer.Check{Subject: k.session, AsOf: k.view.At}, Key: sequencer.Check{Subject: k.key, AsOf: k.view.KeyAt},
	}
}
