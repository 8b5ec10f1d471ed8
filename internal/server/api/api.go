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
	"readgate/internal/base/trail"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
)

// Gateway is the part of a *gateway.Gateway that serves agents.
type Gateway interface {
	access.Shards
	gateway.DeliveryLog
	PeekShown(ctx context.Context, shard string, version readgate.Shown) (readgate.ShownDocument, error)
	Read(context.Context, gateway.ReadRequest) (readgate.ShownDocument, gateway.Receipt, error)
	DropEpoch(context.Context, readgate.Epoch) error
	Reset(context.Context, gateway.ResetRequest) (replayed bool, err error)
	Copy(context.Context, gateway.CopyRequest) (readgate.Outcome, error)
	BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error
	FinishRead(context.Context, *gateway.Reading) (readgate.ShownDocument, error)
	BeginCommit(context.Context, *gateway.Round, gateway.CommitRequest) gateway.Committing
	FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error)
	Offer(context.Context, gateway.Committing, *readgate.Outcome, gateway.OfferRequest) event.OfferID
	FetchTaken(context.Context, gateway.Committing, *readgate.Outcome) (readgate.ShownDocument, gateway.Receipt, error)
	SetTick(time.Duration) time.Duration
	Expect(rounds int)
	Restoring() error
	Remember(ctx context.Context, session string, w gateway.Waiter) error
	Proxies() *cluster.Proxies
	InParts(shard string) bool
	HasParts() bool
	ShowsChanges() bool
	Arrive(began time.Time) *gateway.Arrival
	Arrivals() *arrival.Table
	Sightings(context.Context, ...arrival.Tag) ([]arrival.Doubt, error)
	IsKeyUsed(ctx context.Context, session, key string) (bool, error)
	SpanSince(firstByte time.Time) arrival.Span
	List(context.Context, gateway.ListRequest) (gateway.Page, gateway.Receipt, error)
	Glance(context.Context, gateway.GlanceRequest) ([]gateway.Listed, []gateway.Receipt, error)
	Written(context.Context, *gateway.Reading) (time.Time, error)
	Search(context.Context, gateway.SearchRequest) (gateway.Matches, []gateway.Receipt, error)
	Commits(context.Context, record.Query) (*record.Page, error)
	RecordReach(context.Context) (record.Reach, error)
	AwaitTurnToFollow(ctx context.Context, session, prefix string) error
	ReadChanges(context.Context, gateway.ChangesRequest) ([]gateway.Receipt, error)
	Standing(ctx context.Context, session string) (gateway.Standing, error)
	AfterChange(session string, s *gateway.Standing, wake func()) (stop func())
	Holds(ctx context.Context, session, shard string, version readgate.Shown, call event.CallID) (bool, error)
	Cancel(ctx context.Context, session string, call event.CallID) error
	CancelFrom(sender uint64, call event.CallID) (again func())
	Settings(context.Context) (cluster.Settings, error)
}

// A NameChecker tells names from tokens.
type NameChecker interface {
	// Check fails if a name has a token in it. It may go alone and wait.
	Check(name string) error
}

// A Caller is one request's author. The protocol fills it in, makes its calls,
// and takes the answer through the steps of its Delivery.
type Caller struct {
	Gateway Gateway
	Names   NameChecker
	Grant   *access.Grant
	Session string // qualified by the grant; empty if the request named none
	Named   gateway.Named
	// NamingChanges is that of the naming under which the session was found.
	NamingChanges uint64
	Unnamed       string // what to tell a request that has no session, if there is more to say than usual
	Scope         readgate.Scope
	// LinkPrefix and LinkQuery repeat what the request's URL said of its token
	// and session, so that a link in the answer is followed as the same caller.
	LinkPrefix, LinkQuery string
	HungUp                func() bool
	// Arrived is the earliest time at which the request's first byte may have come.
	Arrived time.Time
	// Arrival is set if the request had to wait for anything after its first byte.
	Arrival *gateway.Arrival
	// These are as in a gateway.CommitRequest.
	Quiet  gateway.Connection
	Unread *arrival.Unread
	Source arrival.Source
	Sharer gateway.Sharer
	Waker  gateway.Waker
	Trail  *trail.Trail
	// Call, if set, is the ID by which the agent can cancel the next read or commit.
	Call event.CallID
	// These are as in a gateway.CommitRequest.
	AskForVersions, MayBeRest bool
	Short                     gateway.ShortBody
	// Receipt is what the next commit echoes, if anything, and Wish what its rejection should show.
	// ReceiptGoes tells a model where the protocol takes a receipt, if that needs saying.
	Receipt, ReceiptGoes string
	Wish                 Wish
	// ReceiptInBody is set if it may come as the first line of a body.
	ReceiptInBody bool
	// Proxied is set if the cluster says that the request comes through an HTTP proxy. ProxyID is what that calls a commit and its repeats.
	Proxied bool
	ProxyID string
	// Dealt is as in a gateway.ReadRequest. Only plain HTTP has it, since other clients edit what they read, or check its length.
	Dealt bool

	// Outcome is that of the last commit, unfiltered, for the operator's eyes. Writes are its writes.
	Outcome readgate.Outcome
	Roamed  bool // see gateway.Committing.Roamed
	Writes  []readgate.Write

	// Delivery has the reads that the answer shows.
	Delivery gateway.Delivery
}

// Withhold says that the answer will not show the content of what has been read. Those reads count, and do not help.
func (c *Caller) Withhold() { c.Delivery.Withhold(c.Gateway) }

// GoAlone must come before every call but BeginRead and FinishRead, if the goroutine may have other requests.
func (c *Caller) GoAlone() { gateway.GoAlone(c.Sharer) }

// HasSession refuses a request that names no session.
func (c *Caller) HasSession() *Problem {
	if c.Session == "" {
		return Problemf(NoSession, "%s", cmp.Or(c.Unnamed, "Name your session with an Agent-Session header, or put /s/{session} before the path, and send the request again."))
	}
	return nil
}

// TokenInName refuses a name that has a token in it, without quoting it.
func TokenInName() *Problem {
	return Problemf(BadName, "Nothing was done, because a name has a token in it, which others would be shown: check which of your settings is the token, and send it only as the secret.")
}

func (c *Caller) checkSecret(name string) *Problem {
	if c.Names == nil || !access.HasSecret(name) {
		return nil
	}
	if err := c.Names.Check(name); err != nil {
		return ProblemOf(err)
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
