package sequencer

import (
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/net/wire"
)

// An Op asks for events to be given a position. A read or a commit sets the
// conditions on which they get one; an Op with neither always does. One with no
// events changes nothing, but is checked all the same.
//
// An Op has at most one event of a session, and that comes last.
// Every Op may be submitted again when its result is lost.
type Op struct {
	Read   *Read
	Commit *Commit
	Events []event.Event
}

// A Check claims that a subject has not been written since a position.
type Check struct {
	Subject readgate.ID
	AsOf    readgate.Position
}

// A Read asks for a subject's current version, and gives the sequencer the one
// that stood at AsOf in case the window shows no later write.
type Read struct {
	Check
	Version readgate.Position
}

// A Commit is the evidence on which a gateway made a decision.
type Commit struct {
	// Began is a log time before the gateway looked at anything.
	Began time.Duration
	// Session claims that the gateway's view missed nothing of the session. Once
	// the sequencer has fixed the view's position it is Fenced, and later
	// activity no longer matters.
	Session Check
	Fenced  bool
	// Key claims that the idempotency key has no outcome.
	Key    Check
	Checks []Check
	// Seen, which may be left out, describes the reads behind the first few checks. With it the
	// sequencer may place a rejection in place of the Op's events; see reject.go.
	Seen []Seen
	// ReadSet, if not nil, stands for many more checks.
	ReadSet *ReadSet
	// Pack, if not nil, stands for those of the session's packed reads.
	Pack *Pack
	// WritesAfter, unless it is 0, asks for Result.Writes and nothing else. It needs version 9.
	WritesAfter readgate.Position
	// Folders, if not nil, are those that its session has searched.
	Folders *Folders
	// Fetches are what lets it write, where no receipt has settled that.
	Fetches []Fetch
	Staged  []Staged
	// Retires is set if the decision retires every read in the view.
	Retires bool
	// Divides is set if it changes what counts as the session's own: it is a reset, or came before one.
	Divides bool
	// Exclusive claims that no other such commit of the session has been placed since Key.AsOf. It needs version 9.
	Exclusive bool
	// Insists is set if the commit has been sent back before; see precedence.go.
	Insists bool
	// Seat, unless it is 0, names this attempt within a convoy, and Follows the one that it was composed on; see convoy.go.
	Seat, Follows uint64
	// Rules claims that the cluster's rules are those that it was judged by; see Under. 0 claims nothing.
	Rules uint64
	// Right is what allows the commit, and Revokes are the tokens that its writes withdraw.
	Right   Right
	Revokes []Token
	// Doubts, unless it is empty, claims that no node which the gateway has not asked knows anything of the commit. It needs version 10.
	Doubts register.Claim
}

// Under returns the claim that some rules are in force.
func Under(rules *cluster.Rules) uint64 { return rules.Version + 1 }

// A Fetch claims that a gateway has accounted for at least one of a session's
// fetches of a shard, none of which had failed, or been recorded again, as of Commit.Key.AsOf.
type Fetch struct{ RequestIDs []event.RequestID }

// Staged says which nodes have acknowledged one blob.
type Staged struct {
	Shard        readgate.ID
	Incarnations []uint64 // of the nodes that have it on disk
}

// Fields implements wire.Message.
func (s *Staged) Fields(c *wire.Codec) {
	c.Array(s.Shard[:])
	wire.Ints(c, &s.Incarnations)
}
