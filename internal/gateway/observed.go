package gateway

import (
	"context"
	"errors"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/observe"
)

// In observe mode a commit is judged as ever, and then applied whatever its reads were.
// Nothing else changes: reads are recorded and retired by the scope in force, so that
// enforcement can begin at any moment on sessions whose reads are complete. Only rule 5
// differs: an append or an edit to text that the session has not seen is no read of the result.
//
// Scope session keeps every read that scope commit would keep, and marks the others as
// carried. So a commit in scope session also tells what scope commit would have made of
// it, by leaving those out. The reverse is not possible.

// maxObservedStale bounds the stale reads that an observed commit's outcome names. A
// session that is never rejected has no cause to refresh them, so it may have thousands.
const maxObservedStale = 20

// Observed returns the count of the commits that this gateway has applied in observe mode.
func (g *Gateway) Observed() observe.Report { return g.observed.Report() }

// AddObserved adds the count of the node's earlier processes to it.
func (g *Gateway) AddObserved(earlier *observe.Report) { g.observed.Add(earlier) }

// isObserved reports whether the commit is to be applied whatever its reads were.
func (c *commit) isObserved() bool {
	return !c.Blind && !c.reset && (c.Observe || c.judgedBy.Observe)
}

// judgeObserved accepts the commit, and notes the verdict that it would otherwise have had.
// It is still refused for what its client asked, such as an If-Match, or for an edit that does not fit.
func (c *commit) judgeObserved(ctx context.Context) (*judgement, error) {
	if err := c.queueIfOvertaken(ctx); err != nil {
		return nil, err
	}
	c.fetches = nil
	stale, err := c.stale(ctx)
	if err == nil {
		err = c.describeBases(ctx)
	}
	var refusal *readgate.Refusal
	if err == nil {
		refusal, err = c.compose(ctx)
	}
	if errors.Is(err, errOvertaken) {
		return c.judgeObserved(ctx)
	} else if err != nil {
		return nil, err
	}
	if refusal != nil {
		return &judgement{refusal: refusal}, nil
	}
	j, err := c.accept(ctx)
	if err != nil {
		return nil, err
	}
	unread := c.unread()
	for _, t := range c.targets {
		if t.changesBase() && (t.subject.stale() || slices.Contains(unread, t.Shard)) {
			j.unseen = append(j.unseen, t)
		}
	}
	if stale != nil || c.view.Pruned {
		unread = nil // those outrank it
	}
	if stale == nil && unread == nil {
		stale = c.mismatched()
	}
	found := c.finding(stale, unread)
	j.outcome.Observed, j.outcome.Stale, j.outcome.Shards = found.Verdict, stale[:min(len(stale), maxObservedStale)], unread

	c.findings = new(observe.Findings)
	c.findings[c.scope()] = found
	if c.scope() == readgate.ScopeSession {
		c.findings[readgate.ScopeCommit] = c.finding(c.withoutCarriedReads())
	}
	return j, nil
}

// queueIfOvertaken has a commit whose write has lost a race wait for those that lost before it.
// It enters one queue at most, so no two commits wait for each other.
func (c *commit) queueIfOvertaken(ctx context.Context) error {
	i := slices.IndexFunc(c.targets, func(t *target) bool { return t.base != nil && t.base.Version != t.subject.head.Version })
	if i < 0 || !c.span.Closed() || c.leaveQueue != nil {
		return nil
	}
	contended := c.targets[i].subject
	c.bill.pass.Rest()
	c.leaveQueue = c.observedQueues.Enter(ctx, contended.id)
	return c.refresh(ctx, []*subject{contended}, c.Directory.Stamp().Position)
}

// finding returns the verdict, in the order of precedence, of a commit with some stale reads and unread targets.
func (c *commit) finding(stale []readgate.Stale, unread []string) observe.Finding {
	switch {
	case c.view.Pruned:
		return observe.Finding{Verdict: readgate.ReadsLost}
	case len(stale) > 0 && stale[0].Listing:
		return observe.Finding{Verdict: readgate.StaleRead, Name: stale[0].Name + "*", By: stale[0].By}
	case len(stale) > 0:
		return observe.Finding{Verdict: readgate.StaleRead, Name: stale[0].Name, By: stale[0].By}
	case len(unread) > 0:
		return observe.Finding{Verdict: readgate.UnreadTarget, Name: unread[0]}
	}
	return observe.Finding{Verdict: readgate.Accepted}
}

// withoutCarriedReads returns what would be stale or unread if the session's last accepted commit had retired its reads.
func (c *commit) withoutCarriedReads() (stale []readgate.Stale, unread []string) {
	for _, s := range c.subjects {
		if reads := uncarried(s.reads); len(reads) > 0 {
			s.Read = reads[0].Read // s is a copy
			if s.stale() {
				stale = append(stale, readgate.Stale{Read: s.Read, Current: s.head.Version, By: s.head.By})
			}
		}
	}
	for _, t := range c.targets {
		settled, requestIDs := fetchesAmong(uncarried(t.subject.reads), c.unheard)
		if t.base.Exists && !settled && requestIDs == nil && !t.subject.createdInParallel() {
			unread = append(unread, t.Shard)
		}
	}
	return stale, unread
}

// uncarried returns the end of a subject's reads that came after the session's last accepted commit.
func uncarried(reads []session.Counted) []session.Counted {
	for len(reads) > 0 && reads[0].Carried {
		reads = reads[1:]
	}
	return reads
}

// waiveChecks drops an observed commit's claims on all that it does not write, if a read is stale.
// That one stays stale, and busy shards among the rest would send the commit back round after round.
func (c *commit) waiveChecks(evidence *sequencer.Commit) {
	if !slices.ContainsFunc(c.subjects, func(s subject) bool { return s.stale() }) {
		return
	}
	evidence.ReadSet = nil
	for i := range evidence.Checks {
		if !slices.ContainsFunc(c.targets, func(t *target) bool { return t.subject == &c.subjects[i] }) {
			evidence.Checks[i].AsOf = math.MaxInt64
		}
	}
}

// endObserved leaves any queue, and counts the commit if this request had it applied in observe mode.
// A proxy's repeat is no replay to its client, but it finds the outcome without being judged.
func (c *commit) endObserved(outcome *readgate.Outcome) {
	if c.leaveQueue != nil {
		c.leaveQueue()
	}
	if outcome.Observed != 0 && !outcome.Replayed && c.findings != nil {
		c.observed.Count(c.judgedBy.Version, c.CommitRequest.Session, c.findings)
	}
}
