package api

import (
	"context"

	"readgate/internal/core/event"
)

// Cancel records that the agent will ignore the answer to one of its session's calls.
func (c *Caller) Cancel(ctx context.Context, call event.CallID) *Problem {
	if p := c.HasSession(); p != nil {
		return p
	}
	if err := c.Gateway.Cancel(ctx, c.Session, call); err != nil {
		return ProblemOf(err)
	}
	return nil
}
