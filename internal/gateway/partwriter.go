package gateway

// This file finds who changed a part. A shard's last writer may have changed only another.

import (
	"context"
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/core/judge"
)

// The name is a courtesy, so a rejection waits for it only briefly, and looks at few versions.
const (
	traceWithin   = 100 * time.Millisecond
	tracedChanges = 256
)

// traceParts sets By in those of a shard's parts that have changed by some version, where it can find out.
func traceParts(g *Gateway, parts []judge.Part, version readgate.Position) {
	isChanged := func(p judge.Part) bool { return p.Changed != nil && !p.Changed.Fact }
	if !slices.ContainsFunc(parts, isChanged) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), traceWithin) // a request's context may have no child with a timer
	defer cancel()
	shard := parts[0].Reads[0].ID()
	history, _ := g.Partitions.History(ctx, shard, version, tracedChanges) // without it nobody is named
	history = slices.DeleteFunc(history, func(c readgate.Change) bool { return c.Version > version })
	in := inquiry{g: g, pay: func(context.Context, int) error { return nil }}
	for i := range parts {
		if p := &parts[i]; isChanged(*p) && p.Answer != "" {
			p.By = in.writerOf(ctx, shard, p, history)
		}
	}
}

// writerOf returns the session of a change that gave a part its present answer, or "". The history starts with the present version.
func (in *inquiry) writerOf(ctx context.Context, shard readgate.ID, p *judge.Part, history []readgate.Change) string {
	read := slices.IndexFunc(history, func(c readgate.Change) bool { return c.Version <= p.Changed.Version })
	if read < 0 {
		read = len(history)
	}
	known := true
	other := 1 + sort.Search(read-1, func(i int) bool {
		text, _ := in.text(ctx, shard, history[i+1].Version, p.Question())
		if known = known && text != nil; !known {
			return true
		}
		answer, err := ask(ctx, text, p.Question())
		known = err == nil
		return answer.Digest() != p.Answer
	})
	// The oldest that is listed may follow others that are not.
	if !known || read == 0 || other == len(history) && (p.Changed.Version != 0 || !history[other-1].Only) {
		return ""
	}
	return history[other-1].Session
}
