// Package history is the clients' own record of a run: one Op for each HTTP
// request, as its sender saw it. It owns the record's file format. Nothing in
// it comes from inside a server, so package check can hold a cluster to its
// contract with no trust in either.
//
// A history must hold every request of each session that it names, failed ones
// and retries too, and every commit made to its shards while it ran. Shards may
// be older than the history; sessions may not. A retry of a commit records the
// same Writes as its first attempt.
package history

import (
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/net/wire"
)

// A Header holds what is true of every op in one file.
type Header struct {
	Scope readgate.Scope
	// ClockUncertainty bounds how far the clock behind the file's times may be
	// from the one that all files of the run are compared by. It is 0 if one
	// clock stamped the whole run.
	ClockUncertainty time.Duration
	// Declared is the same in all files of a run.
	Declared []Declared
	// Excerpt marks a file that has only commits. They tell a check of other files what became of
	// the shards, and their own sessions are not judged.
	Excerpt bool
}

// A Kind says what a request asked for.
type Kind uint8

// The kinds of request.
const (
	Get    Kind = iota // GET /v1/shards/{name}, or of a part
	Head               // HEAD /v1/shards/{name}, or of a part
	List               // GET /v1/shards?prefix=, or GET /v1/search
	Commit             // POST /v1/commits or /v1/takes, or PUT, POST or DELETE of a shard
	Reset              // DELETE /v1/session, or POST /v1/session/reset
	Copy               // POST /v1/session/fork or /v1/session/join
)

// NoAnswer is the status of a request whose answer did not arrive whole.
const NoAnswer = 0

// An Op is one request and its answer. A retry is an Op of its own.
type Op struct {
	Kind    Kind
	Session string
	// StartNanos is a time before the request's first byte left, and EndNanos
	// one after its answer arrived or its sender gave up. See Clock.
	StartNanos, EndNanos int64
	// PendingNanos is a time at which the server had the request's first byte and had not
	// answered it yet, or 0 if the sender knows of none. Rules 11 and 12 turn on it. The
	// earliest such time tells most of a Commit or a Reset, and the latest of a Get.
	PendingNanos int64
	// NotBeforeNanos is the earliest time at which the server can take a Commit or a Reset to have
	// arrived, or 0 if the sender knows of none. A node's doubt goes back no further than
	// the start of a read that it had answered by then, in the same process.
	NotBeforeNanos int64
	// Vague marks a Commit whose node may not have learned within 100 ms how far the order had come at its first byte.
	Vague  bool
	Status int    // the HTTP status, or NoAnswer
	Code   string // the problem's code, if any

	// Shard is what a Get or a Head asked for, or the prefix of a List.
	Shard string
	// Part is the question of a Get or a Head that asked for a part of the shard, or of a List that is a search.
	Part Question
	// Version is the Shard-Version of a Get or a Head, found or not.
	Version readgate.Position
	// Content is the body of a Get that was answered 200, or the content in the answer to a take from a folder.
	Content Digest
	// Text is that body itself, if the shard is declared.
	Text string
	// Unseen marks a Get that gave its agent no content and proved none held: a 304 to
	// If-None-Match: *, one whose cancellation was confirmed before any later Commit,
	// or one that needed proof of its delivery and was given none.
	Unseen bool
	// InFeed marks a Head that stands for one shard on a page of GET /v1/changes. Its Version is the
	// last on that page, and need not have been current. A page that was lost has one for each shard that it may have shown.
	InFeed bool
	// Cursor is the last name of the page before, and empty on a first page.
	// More says that the answer to a List had a next page.
	Cursor string
	More   bool
	// Matches is the page of a search, in place of Shards.
	Matches []Match

	// Key is the idempotency key of a Commit, a Reset or a Copy, if any.
	Key      string
	Writes   []Write
	Position readgate.Position // of an accepted Commit, or of a search
	Stale    []Stale           // of a stale_read
	// Shards is the page of a List, or what an unread_target or a
	// not_your_turn names.
	Shards   []string
	Replayed bool // the answer had Idempotent-Replayed: true

	// Take is the request of a Commit that is a take. It has no Writes.
	Take *Take
	// Taken is what an accepted take answered: the shard's new name, or the new line.
	Taken string

	Recovery
	// Handoff is set for a Copy, and for a Reset that keeps reads.
	Handoff *Handoff
}

// A Write is one shard's part of a commit.
type Write struct {
	Shard  string
	Delete bool
	// Partial marks an append, an add or edits, which keep the rest of the shard.
	Partial bool
	// After is the content that the sender expects the shard to have if the
	// commit is accepted. The zero Digest expects nothing in particular.
	After Digest
	// Named is set if the write says in its "version" that it rests on RestsOn.
	Named   bool
	RestsOn readgate.Position
	// Change is optional, except in a write that needs no whole read of its shard. Nobody may alter it once it is recorded.
	Change *Change
}

// A Stale is one entry of a stale_read's list.
type Stale struct {
	Shard         string // or the prefix, if Listing
	Listing       bool
	Read, Current readgate.Position
	Part          Question `json:"-"` // of a part's read
}

// A Digest stands for a shard's content.
type Digest struct {
	Hash  uint64
	Bytes int
}

// Sum returns the digest of content. It is never the zero Digest.
func Sum(content []byte) Digest { return Digest{Hash: xxh3.Hash(content), Bytes: len(content)} }

// Unknown reports whether the answer leaves open if the request took effect.
func (op *Op) Unknown() bool {
	return op.Status == NoAnswer || op.Status >= http.StatusInternalServerError
}

// Fields implements wire.Message.
func (h *Header) Fields(c *wire.Codec) {
	wire.Int(c, &h.Scope)
	wire.Int(c, &h.ClockUncertainty)
	if c.Added(1, h.Declared != nil) {
		wire.Slice(c, &h.Declared)
	}
	h.Excerpt = c.Added(2, h.Excerpt)
}

// Fields implements wire.Message. It codes only the fields of the op's kind.
func (op *Op) Fields(c *wire.Codec) {
	wire.Int(c, &op.Kind)
	c.String(&op.Session)
	wire.Int(c, &op.StartNanos)
	tookNanos := op.EndNanos - op.StartNanos
	if wire.Int(c, &tookNanos); c.Reading() {
		op.EndNanos = op.StartNanos + tookNanos
	}
	wire.Int(c, &op.PendingNanos)
	wire.Int(c, &op.Status)
	c.String(&op.Code)
	switch op.Kind {
	case Get, Head:
		c.String(&op.Shard)
		wire.Int(c, &op.Version)
		op.Content.Fields(c)
		c.Bool(&op.Unseen)
	case List:
		c.String(&op.Shard)
		c.String(&op.Cursor)
		c.Bool(&op.More)
		c.Strings(&op.Shards)
	case Commit:
		c.String(&op.Key)
		wire.Slice(c, &op.Writes)
		wire.Int(c, &op.Position)
		wire.Slice(c, &op.Stale)
		c.Strings(&op.Shards)
		c.Bool(&op.Replayed)
	case Reset, Copy:
		c.String(&op.Key)
		c.Bool(&op.Replayed)
	default:
		if c.Reading() {
			c.Fail()
		}
	}
	if beforeNanos := op.StartNanos - op.NotBeforeNanos; c.Added(1, op.NotBeforeNanos != 0) {
		if wire.Int(c, &beforeNanos); c.Reading() {
			op.NotBeforeNanos = op.StartNanos - beforeNanos
		}
	}
	if c.Added(2, slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Named })) {
		for i := range op.Writes {
			c.Bool(&op.Writes[i].Named)
			wire.Int(c, &op.Writes[i].RestsOn)
		}
	}
	if c.Added(3, slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Change != nil })) {
		for i := range op.Writes {
			wire.Optional(c, &op.Writes[i].Change)
		}
	}
	if c.Added(4, op.Part.Kind != "" || slices.ContainsFunc(op.Stale, func(s Stale) bool { return s.Part.Kind != "" })) {
		op.Part.Fields(c)
		for i := range op.Stale {
			op.Stale[i].Part.Fields(c)
		}
	}
	if c.Added(5, op.Take != nil) {
		wire.Optional(c, &op.Take)
		c.String(&op.Taken)
		op.Content.Fields(c)
	}
	if c.Added(6, op.Asks || op.Echo != "" || op.Receipt != "") {
		op.Recovery.Fields(c)
	}
	if c.Added(7, op.Handoff != nil) {
		wire.Optional(c, &op.Handoff)
	}
	if inFeed := c.Added(8, op.InFeed); c.Reading() {
		op.InFeed = inFeed
	}
	if c.Added(12, slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Change != nil && w.Change.From != "" })) {
		for _, w := range op.Writes {
			if w.Change != nil {
				c.String(&w.Change.From)
			}
		}
	}
	if c.Added(20, op.Part.OfFolder()) {
		wire.Int(c, &op.Position)
		wire.Slice(c, &op.Matches)
		c.Bool(&op.Unseen)
	}
	if vague := c.Added(21, op.Vague); c.Reading() {
		op.Vague = vague
	}
	if c.Added(22, op.Text != "" || slices.ContainsFunc(op.Shown, func(s Shown) bool { return s.Text != "" })) {
		c.String(&op.Text)
		for i := range op.Shown {
			c.String(&op.Shown[i].Text)
		}
	}
	if c.Reading() && op.Kind == Copy && op.Handoff == nil {
		c.Fail()
	}
}

// Fields implements wire.Message.
func (w *Write) Fields(c *wire.Codec) {
	c.String(&w.Shard)
	c.Bool(&w.Delete)
	c.Bool(&w.Partial)
	w.After.Fields(c)
}

// Fields implements wire.Message.
func (s *Stale) Fields(c *wire.Codec) {
	c.String(&s.Shard)
	c.Bool(&s.Listing)
	wire.Int(c, &s.Read)
	wire.Int(c, &s.Current)
}

// Fields implements wire.Message.
func (d *Digest) Fields(c *wire.Codec) {
	wire.Int(c, &d.Hash)
	wire.Int(c, &d.Bytes)
}
