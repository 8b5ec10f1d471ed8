package gateway

// A commit's inputs are the reads that it was judged by. Nothing here is recorded as a read, or changes a verdict.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/parallel"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// Inputs returns each read of a commit that has its read set, beside the subject's current version if that has changed since the commit.
func (g *Gateway) Inputs(ctx context.Context, c *record.Commit) ([]readgate.Stale, error) {
	at, err := g.barrier(ctx)
	if err != nil {
		return nil, refusal(err)
	}
	inputs, err := g.inputs(ctx, c, at)
	return inputs, refusal(err)
}

// inputs checks a commit's reads as if they were those of a session that has done nothing since.
func (g *Gateway) inputs(ctx context.Context, c *record.Commit, at readgate.Position) ([]readgate.Stale, error) {
	assert.That(c.ReadSet != nil, "only a commit with its read set has inputs")
	written := map[string]bool{}
	for _, w := range c.Writes {
		written[w.Shard] = true
	}
	var after replica.View
	for _, read := range c.ReadSet.Reads {
		if written[read.Name] { // what the commit did itself is no change
			read.Version, read.Answer = c.Position, ""
		}
		after.Reads = append(after.Reads, session.Counted{Read: read.Read, Answer: read.Answer})
	}
	moved, err := g.moved(ctx, c.Session, g.stateOf(&after), at)
	if err != nil {
		return nil, err
	}
	inputs := make([]readgate.Stale, len(c.ReadSet.Reads))
	for i, read := range c.ReadSet.Reads {
		inputs[i] = readgate.Stale{Read: read.Read, Current: read.Version}
		// A declared shard may have moved before the commit, and left its read current.
		if head, changed := moved[read.Subject]; changed && (head.Version > c.Position || c.Observed != 0) {
			inputs[i].Current, inputs[i].By = head.Version, head.By
		}
	}
	return inputs, nil
}

// An Origin is what the current version of a shard rests on.
type Origin struct {
	Shard string
	// Commit made that version. It is nil if the record no longer has it, or its read set.
	Commit *record.Commit
	// Changed are its inputs that have changed since.
	Changed []readgate.Stale
}

// Origins returns the origin of each shard's current version.
func (g *Gateway) Origins(ctx context.Context, shards []string) ([]Origin, error) {
	at, err := g.barrier(ctx)
	if err != nil {
		return nil, refusal(err)
	}
	commits, err := g.lastCommits(ctx, shards, at)
	if err != nil {
		return nil, refusal(err)
	}
	origins, byCommit := make([]Origin, len(shards)), map[readgate.Position][]*Origin{}
	var distinct []*record.Commit
	for i, c := range commits {
		if origins[i].Shard = shards[i]; c == nil || c.ReadSet == nil {
			continue
		}
		if byCommit[c.Position] == nil {
			distinct = append(distinct, c)
		}
		byCommit[c.Position] = append(byCommit[c.Position], &origins[i])
	}
	return origins, refusal(parallel.Each(distinct, func(c *record.Commit) error {
		inputs, err := g.inputs(ctx, c, at)
		changed := slices.DeleteFunc(inputs, func(in readgate.Stale) bool { return in.Current == in.Version })
		for _, o := range byCommit[c.Position] {
			o.Commit, o.Changed = c, changed
		}
		return err
	}))
}

// lastCommits returns the commit that made the current version of each shard, or nil.
func (g *Gateway) lastCommits(ctx context.Context, shards []string, at readgate.Position) ([]*record.Commit, error) {
	refs, indexes := make([]record.Ref, len(shards)), make([]int, len(shards))
	for i := range indexes {
		indexes[i] = i
	}
	err := parallel.Each(indexes, func(i int) error {
		head, err := g.Partitions.Head(ctx, readgate.Subject{Name: shards[i]}, stranger, at)
		if err == nil {
			refs[i] = record.Ref{Position: head.Version, Session: head.By}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return g.FindCommits(ctx, refs)
}
