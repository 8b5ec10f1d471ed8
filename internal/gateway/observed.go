package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/observe"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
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

// Observed returns the count of the commits that the cluster has applied in observe mode.
func (g *Gateway) Observed(ctx context.Context) (observe.Report, error) {
	now, err := g.barrier(ctx)
	if err != nil {
		return observe.Report{}, refusal(err)
	}
	reports := make([]*observe.Report, len(g.Directory.Map().Partitions))
	var calls errgroup.Group
	calls.SetLimit(maxParallel)
	for partition := range reports {
		calls.Go(func() (err error) {
			reports[partition], err = g.Partitions.Observed(ctx, partition, now)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return observe.Report{}, refusal(err)
	}
	var total observe.Counter
	for _, report := range reports {
		total.Add(report, observe.MaxSessionsOfCluster)
	}
	return total.Report(), nil
}

// isObserved reports whether the commit is to be applied whatever its reads were.
func (c *commit) isObserved() bool {
	return !c.Forced && (c.Observe || c.judgedBy.Observe)
}

// judgeObserved accepts the commit, and notes the verdict that it would otherwise have had.
// It is still refused for what its client asked, such as an If-Match, or for an edit that does not fit.
func (c *commit) judgeObserved(ctx context.Context) (*judgement, error) {
	c.fetches = nil
	stale, err := c.stale(ctx)
	if err == nil {
		err = c.describeBases(ctx)
	}
	if err == nil {
		err = c.findUnseen(ctx)
	}
	if err != nil {
		return nil, err
	}
	unread := append(c.unread(), c.straying(ctx)...)
	if c.leaveQueue == nil && c.rideable() == nil {
		if err := c.queueIfOvertaken(ctx); err != nil || c.leaveQueue != nil {
			return nil, cmp.Or(err, errOvertaken)
		}
	}
	if deferred := c.startRiding(); deferred != nil {
		return deferred, nil
	}
	refusal, err := c.compose(ctx)
	if err != nil {
		return nil, err
	}
	if refusal != nil {
		return c.refuseWrites(refusal), nil
	}
	if j, err := c.judgeFact(ctx); j != nil || err != nil {
		return j, err
	}
	j, err := c.accept(ctx)
	if err != nil || j.refusal != nil {
		return j, err
	}
	for _, t := range c.targets {
		if t.changesBase() && (t.subject.stale() || slices.Contains(unread, t.Shard)) {
			j.unseen = append(j.unseen, t)
		}
	}
	for _, s := range c.sources {
		if s.subject.stale() || slices.Contains(unread, s.Shard) {
			j.unseen = append(j.unseen, s.copy)
		}
	}
	if stale != nil || c.view.Pruned {
		unread = nil // a stale read or a pruned session takes precedence
	}
	if stale == nil && unread == nil {
		stale = c.mismatched(ctx)
	}
	if stale == nil && unread == nil {
		if stale, err = c.clashingPatches(ctx); err != nil {
			return nil, err
		}
	}
	found := c.finding(stale, unread)
	j.outcome.Observed, j.outcome.Stale, j.outcome.Shards = found.Verdict, stale[:min(len(stale), maxObservedStale)], unread

	var findings observe.Findings
	findings[c.scope()] = found
	if c.scope() == readgate.ScopeSession {
		findings[readgate.ScopeCommit] = c.finding(c.withoutCarriedReads())
	}
	report := observe.ReportOf(c.judgedBy.Version, time.Now(), c.Session, &findings)
	j.events = append(j.events, event.New(event.KindObserved, c.session, report))
	return j, nil
}

// restsOnNothingCurrent reports whether an observed write rests on a stale read or on none, and so would on any later version too.
func (t *target) restsOnNothingCurrent() bool {
	s := t.subject
	return s.parts == nil && t.RestsOn == nil && (!s.counted || s.stale())
}

// straying returns the shards whose edits do not fit the parts that were read, and lets those edits go anywhere.
func (c *commit) straying(ctx context.Context) (shards []string) {
	for _, t := range c.targets {
		if t.within == nil {
			continue
		}
		if t.compose(ctx, false); t.made.Mismatch != nil {
			t.keepWithin(nil)
			shards = append(shards, t.Shard)
		}
	}
	return shards
}

// queueIfOvertaken has a commit whose write has lost a race wait for those that lost before it.
// It enters one queue at most, so no two commits wait for each other.
func (c *commit) queueIfOvertaken(ctx context.Context) error {
	i := slices.IndexFunc(c.targets, func(t *target) bool { return t.subject.sentBack })
	if i < 0 || !c.span.Closed() || c.leaveQueue != nil || c.insists {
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
		for _, p := range s.checkedParts() {
			if reads := uncarried(p.reads); p.stale != nil && len(reads) > 0 && reads[0].Answer != p.answer && reads[0].Version < s.head.Version {
				stale = append(stale, readgate.Stale{Read: reads[0].Read, Current: s.head.Version, By: s.head.By})
			}
		}
	}
	for _, t := range c.targets {
		permits := slices.Clip(uncarried(t.subject.reads))
		for _, p := range t.subject.checkedParts() {
			if slices.Contains(t.within, p.reads[0].Question) {
				permits = append(permits, uncarried(p.reads)...)
			}
		}
		settled, requestIDs := fetchesAmong(permits, c.unheard)
		if t.base.Exists && !settled && requestIDs == nil && !t.subject.createdInParallel() {
			unread = append(unread, t.Shard)
		}
	}
	return appendStaleSearches(stale, c.uncarriedSearches()), unread
}

// uncarried returns the end of a subject's reads that came after the session's last accepted commit.
func uncarried(reads []session.Counted) []session.Counted {
	for len(reads) > 0 && reads[0].Carried {
		reads = reads[1:]
	}
	return reads
}

// waiveChecks drops an observed commit's claims on all that it does not write or copy, once any read is known to be stale.
// The verdict can then no longer change, and busy shards among the other reads would send the commit back round after round.
func (c *commit) waiveChecks(evidence *sequencer.Commit) {
	if !slices.ContainsFunc(c.subjects, func(s subject) bool { return s.stale() }) && !c.hasStaleSearch() {
		return
	}
	evidence.ReadSet, evidence.Folders = nil, nil
	for i := range evidence.Checks {
		if s := &c.subjects[i]; c.targetOf(s) == nil && !slices.ContainsFunc(c.sources, func(from *source) bool { return from.subject == s }) {
			evidence.Checks[i].AsOf = math.MaxInt64
		}
	}
}
