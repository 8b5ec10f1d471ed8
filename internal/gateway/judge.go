package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A subject is something that a commit rests on: what its session has read, or
// a shard that it writes.
type subject struct {
	readgate.Read // the oldest that counts
	id            readgate.ID
	counted       bool // false for a shard that has been read only in parts, or not at all
	replaced      bool // the commit replaces or deletes the whole of it
	reads         []session.Counted
	parts         *partReads   // nil if no part of it has been read
	head          replica.Head // the latest that the gateway knows
	known         bool         // head has been set
	sentBack      bool         // the sequencer has refused its check
	overtaken     bool         // the session's own write has made a read stale; see func overtaken
	unseen        bool         // a parallel take may have brought its text; see taken.go
	rides         bool         // it is left to a convoy; see rider.go
	vacant        bool         // it is a take's new name, which is used only if it has nothing to throw away
	// answeredAt is a version whose writers' answers have replaced its reads; see refusalparallel.go.
	answeredAt readgate.Position
}

// moved reports whether the subject is known to have changed since it was read.
func (s *subject) moved() bool { return s.counted && s.head.Version > s.Version }

// stale reports whether a change to the subject rejects the commit. Under rule 12 it does not if only the
// session's parallel commits have moved the subject, and this commit does not throw their work away.
func (s *subject) stale() bool {
	//sim:plant parallel-rejects false
	//sim:plant parallel-hides-others true 2
	parallel := s.head.Own && s.head.Before <= s.Version
	return s.moved() && (!parallel || s.replaced && !s.vacant || s.overtaken) && s.answeredAt != s.head.Version
}

// overtaken reports whether the session itself wrote a subject by the end of the commit's span, while an older read of
// it went on counting. That happens when a fetch and a write of one session are in flight together (rule 5). The commit
// may have arrived after that write, so it is not sure to be parallel to it, and rule 12 does not excuse the change.
func overtaken(reads []session.Counted, head *replica.Head, end readgate.Position) bool {
	return slices.ContainsFunc(reads, func(r session.Counted) bool {
		writes := head.OwnWrites
		next, _ := slices.BinarySearch(writes, r.Version+1)
		return next < len(writes) && writes[next] <= end && outlasts(r, writes[next])
	})
}

// outlasts reports whether a read is older than a write, and went on counting after it.
func outlasts(r session.Counted, write readgate.Position) bool {
	return r.Version < write && (r.Until == 0 || write < r.Until)
}

// createdInParallel reports whether the commit adds to a shard that did not exist when it
// arrived, and that only the session's parallel commits have written since.
func (s *subject) createdInParallel() bool { return s.head.Own && !s.head.Existed && !s.replaced }

// writtenByOthersAfter reports whether another session may have written the subject after the commit arrived.
func (s *subject) writtenByOthersAfter(arrival readgate.Position) bool {
	if s.head.Own {
		return s.head.Before > arrival
	}
	return s.head.Version > arrival
}

// A judgement is what a commit comes to, if the gateway's knowledge is current.
type judgement struct {
	outcome  event.Outcome
	refusal  *readgate.Refusal // in place of an outcome
	reveals  []event.Fact      // the versions of which a refusal tells; see revealed.go
	unfit    bool              // the refusal is of the writes, and others might pass
	deferred bool              // in place of either: fix the fence, and judge again
	rides    bool              // a convoy is to make the event of one write
	seat     int               // its index in that convoy, once it has one
	events   []event.Event     // the writes
	staged   []sequencer.Staged
	attached event.Attachment // if the lists of the outcome are too long for the log
	unseen   []*target        // whose results the session does not know, in observe mode
}

// refresh asks the subjects' replicas for their versions, as of atLeast or later.
func (c *commit) refresh(ctx context.Context, subjects []*subject, atLeast readgate.Position) error {
	goroutines := maxParallel
	if len(subjects) > maxParallel && c.Partitions.HoldsAll() {
		goroutines = 1 // no answer waits for a peer, so more would only take the cores from other requests
	}
	return forEachOn(goroutines, subjects, func(s *subject) error {
		if err := ctx.Err(); err != nil { // a local replica would answer all the same
			return err
		}
		head, err := c.Partitions.Head(ctx, s.Subject, c.asker(s.Read), max(atLeast, s.head.AsOf))
		if err == nil {
			s.head, s.known = *head, true
			//sim:plant doubt-overlooks-own-write false
			s.overtaken = overtaken(s.reads, head, c.view.At)
		}
		return err
	})
}

var errPruned = &readgate.Refusal{
	Code:   readgate.SessionPruned,
	Detail: "What this session has read is no longer known in full and this request applied nothing; stop, and start again with empty memory.",
}

// judge applies the tests in the order in which their errors take precedence.
func (c *commit) judge(ctx context.Context) (*judgement, error) {
	switch c.stopRiding(); {
	case c.onlyRejects && (c.isObserved() || c.view.Pruned):
		return nil, errUnavailable
	case c.cancelled():
		return &judgement{refusal: errCancelled}, nil
	case c.view.Pruned && !c.Forced && !c.isObserved():
		return &judgement{refusal: errPruned}, nil
	}
	if refusal := c.refuseLineTake(); refusal != nil {
		return &judgement{refusal: refusal}, nil
	}
	if c.Take != nil && !c.onlyRejects {
		if j, err := c.choose(ctx); j != nil || err != nil {
			return j, err
		}
	}
	tests := (*commit).judgeReads
	if c.isObserved() {
		tests = (*commit).judgeObserved
	}
	j, err := tests(c, ctx)
	if err == nil && j.unfit && c.Take != nil {
		j, err = c.passOver(ctx, j)
	}
	if errors.Is(err, errOvertaken) {
		return c.judge(ctx)
	}
	return j, err
}

func (c *commit) judgeReads(ctx context.Context) (*judgement, error) {
	c.fetches = c.room.fetches.Make(len(c.targets))[:0]
	//sim:plant partial-view-hides-stale insert if c.view.Partial && !c.Forced { return c.rejectUnproved(), nil }
	stale, err := c.stale(ctx)
	if err == nil && stale != nil {
		err = c.yieldToSibling(ctx)
	}
	if err != nil || stale != nil {
		return rejectStale(stale), err
	}
	if c.view.Partial && !c.Forced {
		return c.rejectUnproved(), nil
	}
	return c.judgeWrites(ctx)
}

// maxOutcomeBytes leaves room in a frame for the rest of the message that stages an attachment.
// Only a session with many times the default limit of reads can come to it.
const maxOutcomeBytes = transport.MaxFrameBytes / 4 * 3

// rejectStale rejects a commit for its stale reads. An attachment that fits in no frame cannot be staged, so a
// list that is too long gets a refusal. That decides nothing, and no read is replaced, so only a reset helps.
func rejectStale(stale []readgate.Stale) *judgement {
	j := &judgement{outcome: event.Outcome{Verdict: readgate.StaleRead, Stale: stale}}
	const maxStaleBytes = 2*readgate.MaxNameBytes + 64 // a shard, its writer, and their numbers
	if len(stale) > maxOutcomeBytes/maxStaleBytes && len(wire.Marshal(&j.outcome)) > maxOutcomeBytes {
		return &judgement{refusal: errPruned}
	}
	return j
}

// rejectUnproved rejects a commit whose known reads are current, but whose view is partial. A read
// that the session has replaced since the commit arrived may be missing there, and may be stale.
func (c *commit) rejectUnproved() *judgement {
	j := &judgement{outcome: event.Outcome{Verdict: readgate.UnreadTarget}}
	for _, t := range c.targets {
		j.outcome.Shards = append(j.outcome.Shards, t.Shard)
	}
	if c.Take != nil {
		j.outcome.Shards = []string{c.Take.From} // which shard it chose is nothing that the session has read
	}
	return j
}

// judgeWrites applies the tests that are left once no read is stale.
func (c *commit) judgeWrites(ctx context.Context) (*judgement, error) {
	if err := c.describeBases(ctx); err != nil {
		return nil, err
	}
	if err := c.findUnseen(ctx); err != nil {
		return nil, err
	}
	if unread := c.unread(); unread != nil {
		return &judgement{outcome: event.Outcome{Verdict: readgate.UnreadTarget, Shards: unread}}, nil
	}
	if stale := c.mismatched(ctx); stale != nil {
		return rejectStale(stale), nil
	}
	if refusal := c.missingVersion(); refusal != nil {
		return &judgement{refusal: refusal}, nil
	}
	if c.onlyRejects {
		return &judgement{refusal: errUnavailable}, nil // which the sequencer sends back if a read has moved
	}
	if c.leaveQueue == nil && c.queues() { // which depends on the bases: one that was absent may exist by now
		if err := c.queueIfOvertaken(ctx); err != nil || c.leaveQueue != nil {
			return nil, cmp.Or(err, errOvertaken)
		}
	}
	if deferred := c.startRiding(); deferred != nil {
		return deferred, nil
	}
	if refusal, err := c.compose(ctx); err != nil {
		return nil, err
	} else if refusal != nil {
		return c.refuseWrites(refusal), nil
	}
	if stale, err := c.clashingPatches(ctx); err != nil || stale != nil {
		return rejectStale(stale), err
	}
	if j, err := c.judgeFact(ctx); j != nil || err != nil {
		return j, err
	}
	return c.acceptInTurn(ctx)
}

// judgeFact is rejectForFact for a commit that may be riding.
func (c *commit) judgeFact(ctx context.Context) (*judgement, error) {
	j := c.rejectForFact()
	if j != nil && c.riding { // an error in a write that was left to a convoy may take precedence
		c.misfit = true
		return c.judge(ctx)
	}
	return j, nil
}

// stale returns the counted reads that are known to have moved on, and who moved them.
func (c *commit) stale(ctx context.Context) (stale []readgate.Stale, err error) {
	if err := c.lookAtTold(ctx); err != nil {
		return nil, err
	}
	var ask []*subject
	for i := range c.subjects {
		s := &c.subjects[i]
		// A target that was not read may have been created by a parallel commit.
		needsWriter := s.moved() || s.partsMoved() || s.head.Version > c.judgedFrom()
		if !s.known || needsWriter && s.head.By == "" {
			ask = append(ask, s)
		}
	}
	if ask != nil {
		c.beforeAsking()
		err = c.refresh(ctx, ask, 0)
	}
	if err == nil {
		err = c.checkParts(ctx)
	}
	for i := 0; i < len(c.subjects) && err == nil; i++ {
		err = c.excuseFacts(ctx, &c.subjects[i])
	}
	for i := range c.subjects {
		stale = c.subjects[i].appendStale(stale)
	}
	stale = appendStaleSearches(stale, c.searches)
	for i := range stale { // whoever keeps one would otherwise keep all the names of its session
		stale[i].Subject = stale[i].Clone()
	}
	return stale, err
}
