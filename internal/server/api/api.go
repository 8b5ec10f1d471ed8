// Package api is what an agent can ask of Readgate, whatever protocol carries
// it. It owns the checks on names, limits and rights that come before the
// gateway, and the words in which a refusal or a rejection is told.
//
// It promises that nothing reaches the gateway unchecked, and that no answer
// names a shard that its caller may not read. Every error is a *Problem.
package api

import (
	"cmp"
	"context"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/storage/delta"
)

// Gateway is the part of a *gateway.Gateway that serves agents.
type Gateway interface {
	access.Shards
	Peek(ctx context.Context, shard string, version readgate.Position) (readgate.Document, error)
	Read(context.Context, gateway.ReadRequest) (readgate.Document, gateway.Receipt, error)
	Announce(...gateway.Receipt)
	Settle(r gateway.Receipt, delivered bool)
	Reset(context.Context, gateway.ResetRequest) (replayed bool, err error)
	BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error
	FinishRead(context.Context, *gateway.Reading) (readgate.Document, delta.Body, error)
	BeginCommit(context.Context, *gateway.Round, gateway.CommitRequest) gateway.Committing
	FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error)
	SetTick(time.Duration) time.Duration
	Expect(rounds int)
	Restoring() error
	BehindHTTPProxy() bool
	Arrive(began time.Time) *gateway.Arrival
	Refused(session, key string, arrived time.Time)
	Withdrawn(session, key string, arrived time.Time)
	TakeBack(proved bool, receipts ...gateway.Receipt)
	Late(context.Context, ...gateway.Receipt) error
	List(context.Context, gateway.ListRequest) (gateway.Page, gateway.Receipt, error)
	Standing(ctx context.Context, session string) (gateway.Standing, error)
	AwaitDoom(ctx context.Context, session string, hungUp func() bool)
	Holds(ctx context.Context, session, shard string, version readgate.Position) (bool, error)
	Cancel(ctx context.Context, session string, call event.CallID) error
	Settings(context.Context) (cluster.Settings, error)
}

// A Caller is one request's author. The protocol fills it in, makes its calls,
// completes the answer, announces its Receipts, and then calls Settle.
type Caller struct {
	Gateway Gateway
	Grant   *access.Grant
	Session string // qualified by the grant; empty if the request named none
	Named   gateway.Named
	Unnamed string // what to tell a request that has no session, if there is more to say than usual
	Scope   readgate.Scope
	// LinkPrefix and LinkQuery repeat what the request's URL said of its token
	// and session, so that a link in the answer is followed as the same caller.
	LinkPrefix, LinkQuery string
	HungUp                func() bool
	// Arrived is the earliest time at which the request's first byte may have come.
	Arrived time.Time
	// Arrival is set if the request had to wait for anything after its first byte.
	Arrival *gateway.Arrival
	// Quiet is as in a gateway.CommitRequest.
	Quiet gateway.Connection
	// Call, if set, is the ID by which the agent can cancel the next read or commit.
	Call event.CallID
	// AskForVersions is as in a gateway.CommitRequest.
	AskForVersions bool

	// Outcome is that of the last commit, unfiltered, for the operator's eyes.
	Outcome readgate.Outcome

	writes   []readgate.Write  // of the last commit
	receipts []gateway.Receipt // of the reads that are not yet settled
}

// Unsettled reports whether the answer reveals something that was read.
func (c *Caller) Unsettled() bool { return len(c.receipts) > 0 }

// Overdue reports whether the answer has taken so long that it needs Late.
func (c *Caller) Overdue() bool { return c.Unsettled() && c.receipts[0].Overdue() }

// Late tells the gateway that the answer was still incomplete just now. It comes before the last write.
func (c *Caller) Late(ctx context.Context) error { return c.Gateway.Late(ctx, c.receipts...) }

// Receipts returns the reads to announce, once the answer has been written. Only then
// may the agent write what it has fetched.
func (c *Caller) Receipts() []gateway.Receipt { return c.receipts }

// Settle tells the gateway whether the agent was given what it has read. Only
// then may those reads replace earlier ones.
func (c *Caller) Settle(delivered bool) {
	for _, r := range c.receipts {
		c.Gateway.Settle(r, delivered)
	}
	clear(c.receipts)
	c.receipts = c.receipts[:0]
}

// Clear readies a settled Caller for another request.
func (c *Caller) Clear() { *c = Caller{receipts: c.receipts} }

// HasSession refuses a request that names no session.
func (c *Caller) HasSession() *Problem {
	if c.Session == "" {
		return Problemf(NoSession, "%s", cmp.Or(c.Unnamed, "Name your session with an Agent-Session header, or put /s/{session} before the path, and send the request again."))
	}
	return nil
}

func checkShard(name string) *Problem {
	if !readgate.ValidShard(name) {
		return Problemf(BadName, "%.80q is not a shard name: use 1 to %d bytes of UTF-8, with single slashes between folders and no empty, \".\" or \"..\" part.",
			name, readgate.MaxNameBytes)
	}
	return nil
}
