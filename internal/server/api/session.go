package api

import (
	"context"

	"readgate"
	"readgate/internal/gateway"
)

// A Subject names a shard or a listing. Prefix is a pointer because the
// listing of everything has an empty one.
type Subject struct {
	Shard  string  `json:"shard,omitzero"`
	Prefix *string `json:"prefix,omitzero"`
}

func subjectOf(s readgate.Subject) Subject {
	if s.Listing {
		return Subject{Prefix: &s.Name}
	}
	return Subject{Shard: s.Name}
}

// A CountedRead is a read that the session's next commit is checked against.
type CountedRead struct {
	Subject
	Version readgate.Position `json:"version"`
	Carried bool              `json:"carried,omitzero"`
}

// A Memory is what counts for a session now.
type Memory struct {
	Reads  []CountedRead `json:"reads"`
	Pruned bool          `json:"pruned,omitzero"`
}

// Memory returns the session's counted reads. It is not itself a read.
func (c *Caller) Memory(ctx context.Context) (Memory, *Problem) {
	if p := c.HasSession(); p != nil {
		return Memory{}, p
	}
	state, err := c.Gateway.Session(ctx, c.Session)
	if err != nil {
		return Memory{}, ProblemOf(err)
	}
	memory := Memory{Pruned: state.Pruned}
	for _, r := range state.Reads {
		if c.Grant.MayRead(r.Name) {
			memory.Reads = append(memory.Reads, CountedRead{Subject: subjectOf(r.Subject), Version: r.Version, Carried: r.Carried})
		}
	}
	return memory, nil
}

// Reset declares that the agent's memory is gone.
func (c *Caller) Reset(ctx context.Context, key string) (replayed bool, _ *Problem) {
	if p := c.HasSession(); p != nil {
		return false, p
	}
	if !c.Grant.MayReset() {
		return false, Problemf(Forbidden, "Your token may not do this: carry on with the session as it is.")
	}
	if p := checkKey(key); p != nil {
		return false, p
	}
	replayed, err := c.Gateway.Reset(ctx, gateway.ResetRequest{Session: c.Session, Key: key, HungUp: c.HungUp})
	if err != nil {
		return false, c.unanswered(err)
	}
	return replayed, nil
}
