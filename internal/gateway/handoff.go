package gateway

import (
	"context"
	"fmt"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// maxCopiedBytes bounds the event of a fork or a join. It holds the default limit of reads, with names of 90 bytes.
const maxCopiedBytes = 1 << 20

// An order is a request from the program that launches agents: a reset, a fork or a join. It gets a
// position, has a key and is retried like a commit.
type order struct {
	effect event.Effect
	// named has the shards and listings to keep or to copy, sorted. It is nil if all are to be copied.
	named []readgate.Subject
	from  readgate.ID // the session to copy from

	source  *replica.View // its reads, once they have been fetched
	handoff *event.Handoff
}

func newOrder(effect event.Effect, named []readgate.Subject) *order {
	named = slices.Clone(named)
	slices.SortFunc(named, readgate.Subject.Compare)
	return &order{effect: effect, named: slices.Compact(named)}
}

// Fields codes what was asked, for the request's digest.
func (o *order) Fields(c *wire.Codec) {
	wire.Int(c, &o.effect)
	c.Array(o.from[:])
	c.Bool(new(o.named == nil))
	for i := range o.named {
		event.Subject(c, &o.named[i])
	}
}

// obey takes an order through a commit's steps.
func (g *Gateway) obey(ctx context.Context, request *ResetRequest, o *order) (*commit, readgate.Outcome, error) {
	c := g.newCommit(CommitRequest{
		Session: request.Session, Named: request.Named, Scope: request.Scope, Key: request.Key,
		Arrived: request.Arrived, Arrival: request.Arrival, HungUp: request.HungUp, Quiet: request.Quiet, Right: request.Right,
	}, o)
	if c.endsWithClient() {
		c.beforeWaiting() // for the barrier; see keyless.go
	}
	c.err = c.begin(ctx)
	outcome, err := c.run(ctx)
	return c, outcome, err
}

// Copy adds to a session the reads that count for another, with all that were answered before the call.
// A fork and a join differ only in which session is the parent.
func (g *Gateway) Copy(ctx context.Context, request CopyRequest) (readgate.Outcome, error) {
	o := newOrder(event.Copied, request.Only)
	o.from = readgate.SessionID(request.From)
	_, outcome, err := g.obey(ctx, &request.ResetRequest, o)
	return outcome, refusal(err)
}

var errCopyInScopeCommit = &readgate.Refusal{
	Code:   readgate.BadRequest,
	Detail: `Nothing was copied, because in read scope "commit" a session's first accepted commit would end the copies: use scope "session".`,
}

func (c *commit) judgeOrder(ctx context.Context) (*judgement, error) {
	o := c.order
	switch {
	case c.mends():
		return c.judgeReset(), nil
	case c.view.Pruned:
		return &judgement{refusal: errPruned}, nil
	case o.effect == event.Compacted:
		o.handoff = &event.Handoff{Kept: o.named}
		if refusal := o.refuseUnread(&c.view.View); refusal != nil && !c.view.Partial {
			return &judgement{refusal: refusal}, nil
		}
		return &judgement{outcome: event.Outcome{Verdict: readgate.Accepted}}, nil
	case c.scope() != readgate.ScopeSession:
		return &judgement{refusal: errCopyInScopeCommit}, nil
	}
	if o.source == nil {
		c.beforeWaiting()
		view, err := c.latestView(ctx, o.from)
		if err == nil && view.Quarantined { // the answer will say that it is pruned
			err = c.store(ctx, o.from)
		}
		if err != nil {
			return nil, err
		}
		o.source = view
	}
	j := o.judgeCopy(&c.view.View, c.Directory.Map().Settings.MaxReads)
	if j.refusal != nil {
		return j, nil
	}
	var listings []readgate.Read
	for _, r := range o.handoff.Copies {
		if r.Subject.Listing && !hasReadBy(&c.view.View, r.Subject, r.Version) {
			listings = append(listings, readgate.Read{Subject: r.Subject, Version: r.Version})
		}
	}
	var err error
	o.handoff.Inherited, err = c.findInherited(ctx, listings, max(o.source.At, c.view.At))
	return j, err
}

// hasReadBy reports whether a view has a read of a subject at some version or an earlier one.
func hasReadBy(v *session.View, subject readgate.Subject, version readgate.Position) bool {
	i, found := slices.BinarySearchFunc(v.Reads, subject, func(r session.Counted, s readgate.Subject) int { return r.Compare(s) })
	return found && v.Reads[i].Version <= version
}

var errUnknownSource = &readgate.Refusal{
	Code:   readgate.NotRead,
	Detail: `Nothing was copied, because nothing is known of the session in "from": check its name, or carry on if its agent has read nothing yet.`,
}

// subjectsWith counts the distinct reads that a session would have with some copies, which are in order.
func subjectsWith(v *session.View, copies []event.Copy) (n int) {
	for range bySubject(v.Reads) {
		n++
	}
	for i, r := range copies {
		if (i == 0 || copies[i-1].Subject != r.Subject) && !hasReadBy(v, r.Subject, math.MaxInt64) {
			n++
		}
	}
	return n
}

func (o *order) judgeCopy(into *session.View, maxReads int) *judgement {
	if o.source.Changed == 0 && !o.source.Pruned {
		return &judgement{refusal: errUnknownSource}
	}
	if refusal := o.refuseUnread(&o.source.View); refusal != nil && !o.source.Pruned {
		return &judgement{refusal: refusal}
	}
	copies := o.source.Copies(func(s readgate.Subject) bool { return o.named == nil || session.Names(o.named, s) })
	o.handoff = &event.Handoff{Copies: copies, Pruned: o.source.Pruned || subjectsWith(into, copies) > maxReads}
	if len(wire.Marshal(o.handoff)) > maxCopiedBytes {
		return &judgement{refusal: &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
			`Nothing was copied, because those %d reads come to over %d bytes: send several requests, each with some of their names in "only".`, len(copies), maxCopiedBytes)}}
	}
	return &judgement{outcome: event.Outcome{Verdict: readgate.Accepted, Copied: readgate.Copied{Reads: len(copies), Pruned: o.handoff.Pruned}}}
}

// refuseUnread refuses a name of which a session has no read. If it was misspelt, the read that was meant would go unchecked.
func (o *order) refuseUnread(of *session.View) *readgate.Refusal {
	for _, name := range o.named {
		i, _ := slices.BinarySearchFunc(of.Reads, name, func(r session.Counted, s readgate.Subject) int { return r.Compare(s) })
		if i == len(of.Reads) || of.Reads[i].Name != name.Name {
			return &readgate.Refusal{Code: readgate.NotRead, Detail: fmt.Sprintf(
				"Nothing was done, because the session has no read of %q that counts: name only the shards and prefixes that its GET /v1/session shows.", name.Name)}
		}
	}
	return nil
}

// describeOrder says what an accepted order does to its session.
func (c *commit) describeOrder(d *event.Decision) {
	if d.Effect, d.Handoff = c.order.effect, c.order.handoff; d.Effect != event.Copied {
		d.Dated, d.View = true, c.resetsThrough()
	}
}
