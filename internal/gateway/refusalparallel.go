package gateway

// The answer to a write replaces what a refusal or a finding had told of its shard. A write that had arrived before
// that was told cannot end the read, which its view lacks. So a later commit does, if nobody else has written the shard since.
// A replay or a join may tell of a version after the write that followed it has been answered, so only first-hand reads end so.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// firstHand reports whether what the commit's answer tells is to be recorded as session.Counted.FirstHand.
func (c *commit) firstHand() bool { return !c.hasOutcome() }

// lookAtTold brings the shards of first-hand reads up to the session's last accept. Otherwise the leader might be the
// first to see that write, and would reject the commit by itself. It never does so for a part.
func (c *commit) lookAtTold(ctx context.Context) error {
	var behind []*subject
	for i := range c.subjects {
		if s := &c.subjects[i]; len(s.reads) > 0 && s.reads[0].FirstHand && !s.Listing && s.head.AsOf < c.view.Progress {
			behind = append(behind, s)
		}
	}
	if behind == nil {
		return nil
	}
	c.beforeAsking()
	return c.refresh(ctx, behind, c.view.Progress)
}

// excuseFacts spares a shard's stale reads, where they are first-hand and only the session's present memory has written it since.
func (c *commit) excuseFacts(ctx context.Context, s *subject) error {
	if s.head.By != c.Session || s.Listing || c.precedesReset() {
		return nil
	}
	var own *replica.Head
	var err error
	answered := func(reads []session.Counted) bool {
		if err != nil || slices.ContainsFunc(reads, func(r session.Counted) bool { return r.Version < s.head.Version && !r.FirstHand }) {
			return false
		}
		if own == nil {
			c.beforeAsking()
			own, err = c.Partitions.Head(ctx, s.Subject, replica.Asker{Session: s.head.By, Arrival: max(s.oldest(), c.view.Inherited, c.view.Reset)}, s.head.AsOf)
		}
		return err == nil && own.Own && own.Before <= oldestVersion(reads)
	}
	if s.stale() && answered(s.reads) {
		s.answeredAt = s.head.Version
	}
	for i := range s.checkedParts() {
		if p := &s.parts.checked[i]; p.stale != nil && answered(p.reads) {
			p.stale, p.editable, p.answered = nil, false, true
		}
	}
	return err
}

// oldest returns the oldest version that has been read of a shard or of its parts.
func (s *subject) oldest() readgate.Position {
	if s.parts == nil {
		return s.Version
	}
	return min(s.Version, s.parts.oldest)
}

// appendAnswered adds the subjects of the reads that have been spared so, which an accept ends. It leaves one that has
// been told of again since. It also leaves "no line to take", which a write only moves on, so that it counts once others write.
func (c *commit) appendAnswered(ends []readgate.Subject) []readgate.Subject {
	for i := range c.subjects {
		s := &c.subjects[i]
		stays := func(r session.Counted) bool {
			return r.Fact && r.Version >= s.head.Version || r.Answer == readgate.NoLineToTake
		}
		if s.answeredAt != 0 && !s.stale() && !slices.ContainsFunc(s.reads, stays) {
			ends = append(ends, s.Subject)
		}
		for _, p := range s.checkedParts() {
			if p.answered && !slices.ContainsFunc(p.reads, stays) {
				ends = append(ends, p.reads[0].Subject)
			}
		}
	}
	return ends
}
