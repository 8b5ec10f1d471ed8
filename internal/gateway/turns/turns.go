// Package turns makes the writers of a contended shard wait before they think,
// and lets them through in turns, oldest first.
//
// Agents cannot be changed, so all that it controls is when they are answered. A session loses when its
// commit is rejected, and wins when one is accepted. A session that loses joins a queue. Its rejection
// and its next read are held for as long as its client waits, and when its turn comes the read is served.
//
// Most turns are heats: several waiters are served at once and race, and nothing is reserved. A
// writer that would starve in those gets a turn alone, and other commits wait until that is over. A
// turn may also guard the shards that its writer only reads, by making commits to those wait.
//
// All of this is soft state, which can delay or reject a commit but never let one through. Every
// commit is validated as if turns did not exist, and whatever fails here lets the request go ahead.
//
// There are three parts. Queues has the rules, and no network or clock. A Keeper
// runs them on the node that leads the sequencer, so that a session's turns on all
// of its shards are granted in one step. A Client is a gateway's end; for a shard
// that the keeper has not announced as hot it sends nothing and takes no lock. Nor does it
// send anything for the read of a session that has not lost.
package turns

import (
	"time"

	"readgate/internal/net/wire"
)

// A Step is what a session has just done.
type Step uint8

// The steps.
const (
	Reading    Step = iota // it asks for Reads[0]
	Committing             // it sent a commit of Writes, and nothing is known against it
	Lost                   // its commit of Writes was rejected; Reads are the other shards that were stale
	Won                    // its commit of Writes was accepted
	Failed                 // its commit came to nothing, for a reason that no turn would help
	Left                   // its client has hung up on the request that has ID, or cancelled it
)

// A Request tells the queues of a step, and asks when the session may go on.
type Request struct {
	Step          Step
	Session       string
	Writes, Reads []string
	// Timeout is the longest that the answer may take, and Extra how much longer a patient client waits.
	Timeout, Extra time.Duration
	// Token names the token of a patient client, if it has one.
	Token string
	// ID tells the request from the session's others. It is set if its client can leave.
	ID uint64
	// Light is set for a commit that rests on no whole read of Writes.
	Light bool
	// Thought is how long the attempt took that has been Lost, if that was costlyThink or more.
	Thought time.Duration
	// Position is that of the rejection. It makes places comparable from one keeper to the next.
	Position uint64
	// Resumed is set if the request has had a Pending answer, and has Waited since.
	Resumed bool
	Waited  time.Duration
	// Ticket is what an earlier answer said of the session, for a keeper that does not know it.
	Ticket Ticket
}

// A Ticket is what a new keeper needs to put a waiter back in its place. It has nothing to do with the sequencer's tickets.
type Ticket struct {
	Place  uint64 // 0 if there is none
	Writes []string
	Pace   time.Duration
	Passed int // how many others had won since it joined
}

// Fields implements wire.Message.
func (t *Ticket) Fields(c *wire.Codec) {
	wire.Int(c, &t.Place)
	c.Strings(&t.Writes)
	wire.Int(c, &t.Pace)
	wire.Int(c, &t.Passed)
}

// Fields implements wire.Message.
func (r *Request) Fields(c *wire.Codec) {
	wire.Int(c, &r.Step)
	c.String(&r.Session)
	c.Strings(&r.Writes)
	c.Strings(&r.Reads)
	wire.Int(c, &r.Timeout)
	wire.Int(c, &r.Extra)
	c.String(&r.Token)
	wire.Int(c, &r.ID)
	c.Bool(&r.Light)
	wire.Int(c, &r.Thought)
	wire.Int(c, &r.Position)
	c.Bool(&r.Resumed)
	wire.Int(c, &r.Waited)
	r.Ticket.Fields(c)
}

// An Answer lets a session go on. For a commit whose timeout ran out, it says what
// was still in the way.
type Answer struct {
	// Reserved lists the shards on which another writer has its turn.
	Reserved []string
	// Firm is set if a light write has to respect one of those turns too.
	Firm bool
	// Guarded is set if a turn guards a read of one. That is no ground for a rejection.
	Guarded bool
	// Pending is the first answer to a request with Extra that has to wait. Its gateway asks again, with Resumed.
	Pending bool
	// Abandoned is set if the request's client has Left.
	Abandoned bool
	Ticket    Ticket
}

// Clear reports whether nothing was in the way.
func (a Answer) Clear() bool { return len(a.Reserved) == 0 && !a.Guarded }

// Fields implements wire.Message.
func (a *Answer) Fields(c *wire.Codec) {
	c.Strings(&a.Reserved)
	c.Bool(&a.Firm)
	c.Bool(&a.Guarded)
	c.Bool(&a.Pending)
	c.Bool(&a.Abandoned)
	a.Ticket.Fields(c)
}

// names is a list of shards on the wire.
type names []string

func (n *names) Fields(c *wire.Codec) { c.Strings((*[]string)(n)) }

// A HotShard is a contended shard and its queue, at one moment.
type HotShard struct {
	Shard string `json:"shard"`
	// ThinkMillis is the usual time from a writer's read to its commit.
	ThinkMillis int64 `json:"think_ms"`
	// Turns counts those granted, and Lapses those that ran out unused.
	Turns  int `json:"turns"`
	Lapses int `json:"lapses"`
	// Waiting is the length of the queue, and Queue is its front.
	Waiting int      `json:"waiting"`
	Queue   []Waiter `json:"queue"`
}

// Fields implements wire.Message.
func (h *HotShard) Fields(c *wire.Codec) {
	c.String(&h.Shard)
	wire.Int(c, &h.ThinkMillis)
	wire.Int(c, &h.Turns)
	wire.Int(c, &h.Lapses)
	wire.Int(c, &h.Waiting)
	wire.Slice(c, &h.Queue)
}

// A Waiter is one session in a queue.
type Waiter struct {
	Session string `json:"session"`
	// State is "turn", "held" or "away".
	State        string `json:"state"`
	Losses       int    `json:"losses"`
	WaitedMillis int64  `json:"waited_ms"`
}

// Fields implements wire.Message.
func (w *Waiter) Fields(c *wire.Codec) {
	c.String(&w.Session)
	c.String(&w.State)
	wire.Int(c, &w.Losses)
	wire.Int(c, &w.WaitedMillis)
}

type snapshot []HotShard

func (s *snapshot) Fields(c *wire.Codec) { wire.Slice(c, (*[]HotShard)(s)) }
