package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A witness finds out which reads count for one commit. It dates the commit (arrival.go), takes views of its session (view.go),
// and asks the other nodes (elsewhere.go). It knows nothing of the shards' versions or content, and decides nothing.
type witness struct {
	keyed
	trail   *trail.Trail
	intent  judge.Intent
	room    *room
	parking *parking

	// These are a CommitRequest's Key, Unread, Source, MayBeRest and Short.
	clientKey string
	proxied   bool // see CommitRequest
	unparsed  *arrival.Unread
	source    arrival.Source
	mayBeRest bool
	short     ShortBody // nil once it has been checked
	request   string    // see requestDigest

	restoreFloor readgate.Position // as in a CommitRequest

	// asked is when the other nodes last were, and found is what they know; see elsewhere.go.
	asked  time.Time
	found  rollcall.Findings
	asking *rollcall.Asking // is set while the commit is parked for that
	inquest
	// givers are the sessions whose reads it holds in reserve; see reserves.go.
	givers givers

	newView bool // see hasNewView
	// repeated are the facts that the commit asks for again. They have been taken out of its view; see aside.go.
	repeated []readgate.Subject
	// occasions are those of the refusals that the view had of the shards that the commit writes; see repeat.go.
	occasions map[string]occasion
	// toldOf are the reads that a take's answer replaces; see takenamed.go. beforeChoice are those of
	// its view before it chose a shard, if a refusal's may be among them.
	toldOf       []event.Told
	beforeChoice []session.Counted

	// unheard has the fetches that the commit has stopped waiting for, since no sent set showed them in time.
	unheard     []event.RequestID
	forSentSets timeout
}

// init readies a zero witness for a request.
func (w *witness) init(g *Gateway, request *CommitRequest, r *room) {
	key := cmp.Or(request.Key, request.CommandKey)
	w.keyed = g.newKeyed(&ResetRequest{
		Session: request.Session, Named: request.Named, Scope: request.Scope, Key: key,
		Arrived: request.Arrived, Arrival: request.Arrival, HungUp: request.HungUp, Quiet: request.Quiet, Right: request.Right,
	}, &r.view)
	w.room, w.clientKey, w.unparsed, w.source, w.mayBeRest = r, request.Key, request.Unread, request.Source, request.MayBeRest
	w.restoreFloor, w.proxied, w.short = request.RestoreFloor, request.Proxied, request.Short
	if request.CommandKey != "" {
		// The copies are one request, so the operator, who ran the command once, is told of no replay.
		id := readgate.KeyID(w.session, request.CommandKey)
		w.requestID = event.RequestID(binary.LittleEndian.Uint64(id[:]) | 1)
	}
	w.intent = judge.Intent{
		Session: request.Session, SessionID: w.session, Policy: request.policy(), Scope: request.Scope, Writes: request.Writes, Take: request.Take,
		Key: w.key, Internal: key == "", RequestID: w.requestID, Echo: request.Echo, AskForVersions: request.AskForVersions, Revokes: request.Revokes,
	}
	if request.Key == "" { // one with a key goes ahead, since its client can still learn the outcome
		w.intent.Call = g.call(request.Call, request.Arrived)
	}
	if key != "" {
		w.digest = w.digestBy(hasher{event.Highway, g.seed})
		w.intent.Digest = w.digest
	}
}

func (r *CommitRequest) policy() judge.Policy {
	switch {
	case r.Forced:
		return judge.Force
	case r.Observe:
		return judge.Observe
	}
	return judge.Enforce
}

// hasNewView reports whether the witness has taken a view since the last call.
func (w *witness) hasNewView() (is bool) {
	is, w.newView = w.newView, false
	return is
}

// begin waits for admission and a leader, notes when the commit arrived, and looks at its session.
func (w *witness) begin(ctx context.Context) error {
	if w.recallFirstCopy(); !w.isPlain() {
		w.goAlone()
	}
	now, err := w.enter(ctx, w.intent.Writes)
	if err == nil {
		err = w.firstLook(ctx, now)
	}
	if err != nil {
		return err
	}
	return w.checkClient()
}

// isPlain reports whether the commit's writes are made from nothing but their bases.
func (w *witness) isPlain() bool {
	isCopy := func(write readgate.Write) bool { return write.From != "" }
	return w.intent.Take == nil && !slices.ContainsFunc(w.intent.Writes, isCopy)
}

// followAnswer acts on what the sequencer has said of the session, when it has placed no decision. fetches are those that the attempt claimed.
func (w *witness) followAnswer(ctx context.Context, answer *submit.Answer, fetches []sequencer.Fetch) error {
	if !w.span.Closed() {
		if answer.Status == sequencer.Behind {
			return w.fenceAt(ctx, w.earliestBarrier(ctx, answer.Barrier), answer.Position)
		}
		w.span.Confirm(w.view.At)
	}
	switch answer.Status {
	case sequencer.Behind:
		//sim:probe stale view refreshed
		return w.look(ctx, answer.Position)
	case sequencer.Flagged:
		heedFlags(w, answer.Moved)
	case sequencer.Unheard:
		//sim:probe fetch not yet in a sent set
		return w.awaitSentSets(ctx, fetches, answer.Moved)
	}
	return nil
}

// awaitSentSets gives the gateways of some of the fetches a little longer to account for them, and then counts them as failed.
func (w *witness) awaitSentSets(ctx context.Context, fetches []sequencer.Fetch, missing []int) error {
	if w.forSentSets == (timeout{}) {
		w.forSentSets = w.g.newTimeout()
	}
	if w.g.lasts(w.forSentSets) {
		return pause(ctx)
	}
	for _, i := range missing {
		w.unheard = append(w.unheard, fetches[i].RequestIDs...)
	}
	return nil
}
