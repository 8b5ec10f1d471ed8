package gateway

// The answer to a write replaces a refusal's read of its shard. A write that had arrived before the refusal cannot
// end that read, which its view lacks. So the session's next commit does, if nobody else has written the shard since.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// excuseRefusals sets answeredAt if only refusals' reads of a shard are stale, and only by writes of the session's present memory.
func (c *commit) excuseRefusals(ctx context.Context, s *subject) error {
	stays := func(r session.Counted) bool {
		return r.Version < s.head.Version && (!isRefusals(&r) || r.AsOf == undated)
	}
	if !s.stale() || s.head.By != c.CommitRequest.Session || c.precedesReset() || slices.ContainsFunc(s.reads, stays) {
		return nil
	}
	c.beforeAsking()
	since := replica.Asker{Session: c.CommitRequest.Session, Arrival: max(s.Version, c.view.Inherited, c.view.Reset)}
	head, err := c.Partitions.Head(ctx, s.Subject, since, s.head.AsOf)
	if err == nil && head.Own && head.Before <= oldestVersion(s.reads) {
		s.answeredAt = s.head.Version
	}
	return err
}

// appendExcused adds the shards whose refusals' reads have all been excused so. An accept ends those.
func (c *commit) appendExcused(ends []readgate.Subject) []readgate.Subject {
	for i := range c.subjects {
		s := &c.subjects[i]
		isCurrent := func(r session.Counted) bool { return r.Fact && r.Version >= s.answeredAt }
		if s.answeredAt != 0 && !slices.ContainsFunc(s.reads, isCurrent) {
			ends = append(ends, s.Subject)
		}
	}
	return ends
}

// undated is the AsOf of a version that a replay has told of after the session wrote a newer one, whose answer cannot
// have replaced it. Such a read vouches for no position, so every commit looks its shard up.
const undated readgate.Position = 0

// dateTold returns the AsOf for a version that the commit's answer tells of, and that was current at a position.
func (c *commit) dateTold(ctx context.Context, told readgate.Read, current readgate.Position) (readgate.Position, error) {
	if !c.hasOutcome() {
		return current, nil
	}
	head, err := c.Partitions.Head(ctx, told.Subject, stranger, max(c.view.At, c.view.KeyAt))
	if err != nil || head.Version > told.Version && head.By == c.CommitRequest.Session {
		return undated, err
	}
	return current, nil
}
