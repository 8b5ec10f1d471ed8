package api

import (
	"cmp"
	"context"

	"golang.org/x/net/http/httpguts"

	"readgate"
	"readgate/internal/gateway"
)

// BeginCommit adds a commit to a round. Its writes are applied together, or none is.
// Unless it fails, call FinishCommit once the commit's wait is over; see gateway.Committing.
func (c *Caller) BeginCommit(ctx context.Context, round *gateway.Round, key string, writes []readgate.Write) (gateway.Committing, *Problem) {
	if p := c.checkCommit(key, writes); p != nil {
		return gateway.Committing{}, p
	}
	return c.begin(ctx, round, key, writes, nil)
}

func (c *Caller) begin(ctx context.Context, round *gateway.Round, key string, writes []readgate.Write, take *readgate.Take) (gateway.Committing, *Problem) {
	echo, p := c.echoed()
	if p != nil {
		return gateway.Committing{}, p
	}
	c.Writes = writes
	return c.Gateway.BeginCommit(ctx, round, gateway.CommitRequest{
		Session: c.Session, Named: c.Named, Scope: c.Scope, Observe: c.Grant.Observe, Key: key, CommandKey: c.ProxyID, Proxied: c.Proxied,
		Writes: writes, Call: c.Call, Arrived: c.Arrived, Arrival: c.Arrival, HungUp: c.HungUp, Quiet: c.Quiet, Right: c.Grant,
		AskForVersions: c.AskForVersions, Take: take, Unread: c.Unread, Source: c.Source, Echo: echo, MayBeRest: c.MayBeRest,
		Short: c.Short, Sharer: c.Sharer, Waker: c.Waker, Trail: c.Trail,
	}), nil
}

// FinishCommit returns the position of an accepted commit. A rejection is a Problem, like a refusal. It releases the commit.
func (c *Caller) FinishCommit(ctx context.Context, committing gateway.Committing) (readgate.Position, *Problem) {
	defer committing.Release()
	return c.finish(ctx, committing)
}

func (c *Caller) finish(ctx context.Context, committing gateway.Committing) (readgate.Position, *Problem) {
	outcome, err := c.Gateway.FinishCommit(ctx, committing)
	if err != nil {
		return 0, c.unanswered(err)
	}
	c.Outcome, c.Roamed = outcome, committing.Roamed()
	if outcome.Verdict != readgate.Accepted {
		if !c.Grant.Holds() { // a rejection may have been held, and tells of others' commits
			c.GoAlone()
			if err := c.Grant.Check(ctx); err != nil {
				return 0, ProblemOf(err)
			}
		}
		p := c.rejection(outcome)
		c.addChanges(ctx, committing, p)
		return 0, p
	}
	return outcome.Position, nil
}

// unanswered explains the error of a commit or a reset. A client that has closed
// only its sending side passes for gone, but can still read why retrying fails.
func (c *Caller) unanswered(err error) *Problem {
	p := ProblemOf(err)
	if p.Code == readgate.Unavailable && c.HungUp != nil && c.HungUp() {
		return Problemf(readgate.Unavailable, "You closed your side of the connection, which counts as hanging up: send the same request again, and keep the connection open until it is answered.")
	}
	return p
}

func (c *Caller) checkCommit(key string, writes []readgate.Write) *Problem {
	if p := c.HasSession(); p != nil {
		return p
	}
	if p := checkKey(key); p != nil {
		return p
	}
	if len(writes) == 0 {
		return Problemf(BadRequest, `The commit has no writes: send {"writes": [{"shard": name, "content": text}]}.`)
	}
	seen := make(map[string]bool)
	for i := range writes {
		w := &writes[i]
		if p := c.checkWrite(w); p != nil {
			return p
		}
		if p := checkAdd(key, w); p != nil {
			return p
		}
		if seen[w.Shard] {
			return Problemf(BadRequest, "The commit writes %q twice: combine those changes into one write.", w.Shard)
		}
		seen[w.Shard] = true
	}
	return nil
}

func (c *Caller) checkWrite(w *readgate.Write) *Problem {
	if p := cmp.Or(c.checkSecret(w.Shard), checkShard(w.Shard)); p != nil {
		return p
	}
	if w.From != "" {
		if p := c.mayRead(w.From); p != nil {
			return p
		}
	}
	switch {
	case !c.Grant.MayWrite(w.Shard):
		return Problemf(Forbidden, "Your token may not write %q: keep to the folders %q.", w.Shard, c.Grant.Write)
	case len(w.Content) > readgate.MaxShardBytes:
		return Problemf(readgate.TooLarge, "%q would be over the limit of %d bytes: split it into several shards.", w.Shard, readgate.MaxShardBytes)
	case len(w.ContentType) > readgate.MaxContentTypeBytes || !httpguts.ValidHeaderFieldValue(w.ContentType):
		return Problemf(BadRequest, "The content type of %q must be one line of at most %d bytes, such as text/markdown.", w.Shard, readgate.MaxContentTypeBytes)
	case w.Kind == readgate.Edit && len(w.Edits) == 0:
		return Problemf(BadRequest, `The edits of %q are empty: give at least one {"old": text, "new": text}.`, w.Shard)
	case len(w.Edits) > MaxEdits:
		return Problemf(readgate.TooLarge, "%q has more than %d edits: send its whole content instead.", w.Shard, MaxEdits)
	case w.Kind == readgate.Merge || w.Kind == readgate.Patch:
		return checkPatch(w)
	}
	return nil
}

func checkKey(key string) *Problem {
	if len(key) > readgate.MaxNameBytes {
		return Problemf(BadRequest, "The idempotency key is over %d bytes: use a shorter one, such as a UUID.", readgate.MaxNameBytes)
	}
	return nil
}
