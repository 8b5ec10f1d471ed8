// Package mcpapi is the front for the Model Context Protocol. It offers the agents' API as tools; follow a post from Route.
//
// The endpoint is stateless. The session is the HTTP request's, never the MCP
// transport's: a client that reconnects has not forgotten what it read. It speaks
// the JSON-RPC of MCP's streamable HTTP itself, and always answers with plain JSON.
// journal/mcp.md says why it does not use an SDK's server.
package mcpapi

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

const (
	// maxBatchMessages is about as many as can be served, one by one, before the deadline.
	maxBatchMessages = 256
	// fullAnswerBytes is the size of an answer at which the rest of its batch's calls are refused.
	fullAnswerBytes = readgate.MaxShardBytes
	// maxKeptBytes is the largest buffer that is used again.
	maxKeptBytes = 256 << 10
)

// A Post is one HTTP request to the endpoint.
type Post struct {
	Caller  *api.Caller
	Body    []byte
	Headers Headers
	// Key is the Idempotency-Key, if any. It is that of a commit which has none among its arguments.
	Key string
	// Client is the Mcp-Session-Id, if any. It only tells one client's request IDs from another's.
	Client []byte
	// Arrive sets the Caller's Arrival. It is called if a commit may have to wait, as behind other messages.
	Arrive func()
	// Round is where a post of one read or one commit puts its operation, to share a round with other
	// requests. Reading or Committing then follows that operation, and the Answer is Pending.
	Round      *gateway.Round
	Reading    *gateway.Reading
	Committing *gateway.Committing
	// MayQueue is set if a call that reads, and finds the node full, is to leave the Answer Queued.
	MayQueue bool
}

// An Answer is what to send for a Post. Release it afterwards.
type Answer struct {
	Status int
	Body   []byte // JSON, or empty if the post had only notifications
	// Client is the Mcp-Session-Id to give to a client that has just initialized.
	Client string
	// Calls has what each message came to, in the order in which they were served.
	Calls []Call

	pending *invocation
	parsed  bool // the post has been, and is one message
	queued  bool // the pending call has yet to begin
	// Room that is used again: for a message that comes alone, and for the call that is being made.
	message    [1]message
	invocation invocation
}

// An Action is what a message asked for.
type Action uint8

// The actions.
const (
	Protocol Action = iota // anything but a call of a known tool
	Read
	Diff
	List
	Commit
)

// A Call describes one message, for the operator's eyes.
type Call struct {
	Action  Action
	Shard   string       // that was read, or a commit's first
	Problem *api.Problem // nil if it succeeded
	Outcome readgate.Outcome
	Writes  []readgate.Write // that have that outcome
}

var answers = sync.Pool{New: func() any { return new(Answer) }}

// NewAnswer returns one that is ready for Serve.
func NewAnswer() *Answer { return answers.Get().(*Answer) }

// MayCancel reports whether the post that is about to be served may have a notice that cancels a call.
func (a *Answer) MayCancel(body []byte) bool {
	if len(body) > admission.SmallBytes { // parsing it would hold up other requests
		return bytes.Contains(body, []byte("cancelled")) || bytes.Contains(body, []byte(`\u006`)) // which begins any escape of those letters
	}
	_, isBatch, failed := parseInto(&a.message, body)
	a.parsed = failed == nil && !isBatch
	return isBatch || a.parsed && a.message[0].cancels()
}

// Pending reports whether the answer awaits Finish.
func (a *Answer) Pending() bool { return a.pending != nil }

// Queued reports whether the pending call has yet to begin, since the node has no room. Begin or Refuse must follow.
func (a *Answer) Queued() bool { return a.queued }

// Begin makes the queued call, which may join a round.
func (a *Answer) Begin(ctx context.Context, round *gateway.Round) {
	a.queued, a.pending.Round = false, round
	a.Finish(ctx)
}

// Refuse completes the answer without making the queued call.
func (a *Answer) Refuse(p *api.Problem) {
	a.pending.conclude(output{}, p)
	a.queued, a.pending = false, nil
}

// Finish completes a pending answer, once the post's Round has been submitted.
func (a *Answer) Finish(ctx context.Context) {
	in := a.pending
	step := in.rest
	in.rest, in.ctx = nil, ctx
	if out, p := step(in); in.rest == nil {
		a.pending = nil
		in.conclude(out, p)
	}
}

// Release ends the use of the answer.
func (a *Answer) Release() {
	if m := &a.message[0]; max(cap(a.Body), cap(m.ID), cap(m.Params.Arguments), cap(m.Params.RequestID)) <= maxKeptBytes {
		clear(a.Calls)
		*a = Answer{Body: a.Body[:0], Calls: a.Calls[:0], message: a.message}
		answers.Put(a)
	}
}

// An exchange is a post while it is being answered.
type exchange struct {
	Post
	ctx    context.Context
	answer *Answer
	// severalCommits is set for a batch that has more than one.
	severalCommits bool
}

// Serve answers a post, or leaves the answer Pending. Whoever calls it must have checked
// Host and Origin, and must then announce and settle its reads, as after any use of a Caller.
func (a *Answer) Serve(ctx context.Context, post Post) *Answer {
	x := exchange{Post: post, ctx: ctx, answer: a}
	if len(post.Body) > admission.SmallBytes {
		post.Caller.GoAlone() // parsing it would hold up other requests
	}
	messages, isBatch, failed := batch(a.message[:]), false, (*failure)(nil)
	if !a.parsed {
		messages, isBatch, failed = parseInto(&a.message, post.Body)
	}
	if failed != nil {
		a.Status, a.Calls = failed.problem.Status, append(a.Calls, Call{Problem: failed.problem})
		about := new(message)
		if failed.code == invalidParams { // the request is sound but for those
			about, a.Status = &a.message[0], http.StatusOK
		}
		a.Body = appendError(a.Body, about, failed)
		return a
	}
	if isBatch {
		x.serveBatch(messages)
		a.Status = 0 // one request's failure is not the batch's
	} else {
		x.serve(&messages[0])
	}
	switch i := slices.IndexFunc(a.Calls, func(c Call) bool { return c.Problem != nil }); {
	case len(a.Body) > 0, a.Pending():
		a.Status = cmp.Or(a.Status, http.StatusOK)
	case i >= 0: // a notification has failed, and only HTTP can say so
		a.Status = a.Calls[i].Problem.Status
		a.Body = appendError(a.Body, new(message), &failure{invalidRequest, a.Calls[i].Problem})
	default:
		a.Status = http.StatusAccepted
	}
	return a
}

// serveBatch serves the notifications first, then the commits, and the reads last.
//
// The agent planned a batch's commits before it saw any of its answers, so none of its reads
// may permit or forgive them (rule 11). JSON-RPC leaves the order to the server.
func (x *exchange) serveBatch(messages []message) {
	x.Caller.GoAlone()
	x.Caller.Waker, x.MayQueue = nil, false // its calls wait on this goroutine
	rank := func(m *message) int {
		switch {
		case !m.isRequest():
			return 0
		case m.commits():
			return 1
		}
		return 2
	}
	slices.SortStableFunc(messages, func(a, b message) int { return rank(&a) - rank(&b) })
	if slices.ContainsFunc(messages[1:], func(m message) bool { return m.commits() }) {
		x.Arrive()
	}
	if first := slices.IndexFunc(messages, func(m message) bool { return m.commits() }); first >= 0 {
		x.severalCommits = slices.ContainsFunc(messages[first+1:], func(m message) bool { return m.commits() })
	}
	a, separator := x.answer, byte('[')
	for i := range messages {
		if messages[i].isRequest() {
			a.Body, separator = append(a.Body, separator), ','
		}
		x.serveAlone(&messages[i])
	}
	if len(a.Body) > 0 {
		a.Body = append(a.Body, ']')
	}
}

// serveAlone gives a message of a batch a round of its own.
func (x *exchange) serveAlone(m *message) {
	x.Round, x.Reading, x.Committing = new(gateway.Round), new(gateway.Reading), new(gateway.Committing)
	defer x.Reading.Release()
	if x.serve(m); x.answer.Pending() {
		x.Round.Submit(x.ctx, false)
		x.answer.Finish(x.ctx)
	}
}

// serve serves one message, and adds its response, if it needs one, to the answer.
func (x *exchange) serve(m *message) {
	x.answer.Calls = append(x.answer.Calls, Call{})
	call := &x.answer.Calls[len(x.answer.Calls)-1]
	var failed *failure
	switch {
	case m.cancels():
		x.Caller.GoAlone()
		call.Problem = x.cancel(m)
	case !m.isRequest(): // no other notification matters to a server without state
		if f := checkHeaders(x.Headers, m); f != nil && f.code == unsupportedVersion {
			call.Problem = f.problem
		}
	default:
		failed = x.serveRequest(m, call)
	}
	if failed != nil {
		x.answer.Body, call.Problem = appendError(x.answer.Body, m, failed), failed.problem
		x.answer.Status = failed.status(m)
	}
}

func (x *exchange) serveRequest(m *message, call *Call) *failure {
	if failed := checkHeaders(x.Headers, m); failed != nil {
		return failed
	}
	if m.Method == "tools/call" {
		return x.callTool(m, call)
	}
	return x.describe(m)
}

func (m *message) cancels() bool { return m.Method == "notifications/cancelled" && !m.isRequest() }

// OnlyCancels reports whether a post has nothing but notices that cancel calls.
func OnlyCancels(body []byte) bool {
	messages, _, failed := parse(body)
	return failed == nil && !slices.ContainsFunc(messages, func(m message) bool { return !m.cancels() })
}

// OnlyDescribes reports whether a post is one request that asks about the server, such as initialize or tools/list. That needs no session.
func OnlyDescribes(body []byte) bool {
	messages, isBatch, failed := parse(body)
	return failed == nil && !isBatch && messages[0].isRequest() && messages[0].Method != "tools/call"
}

// Commits reports whether a post has a call that commits.
func Commits(body []byte) bool {
	messages, _, _ := parse(body) // a post that is malformed commits nothing
	return slices.ContainsFunc(messages, func(m message) bool { return m.commits() })
}

func (x *exchange) cancel(m *message) *api.Problem {
	if !usableID(m.Params.RequestID) {
		return api.Problemf(api.BadRequest, `The notice names no call: give its ID as "requestId".`)
	}
	byText, byValue := callIDs(x.Client, m.Params.RequestID)
	p := x.Caller.Cancel(x.ctx, byValue)
	if byText != byValue {
		p = cmp.Or(x.Caller.Cancel(x.ctx, byText), p)
	}
	return p
}

// callTool runs a tool. Its problem goes into the result, where the model sees it,
// and not into an error, which stops at the client's library.
func (x *exchange) callTool(m *message, call *Call) *failure {
	t := m.tool()
	if t == nil {
		return &failure{invalidParams, api.Problemf(api.BadRequest, "There is no tool %.80q: call one that tools/list names.", m.Params.Name)}
	}
	call.Action = t.action
	in := &x.answer.invocation
	*in = invocation{exchange: *x, message: m, call: call}
	switch {
	case len(x.answer.Body) >= fullAnswerBytes:
		in.conclude(output{}, api.Problemf(readgate.TooLarge, "The answer to this batch had reached %d bytes, so this call was not made: send it again by itself.", fullAnswerBytes))
	case x.ctx.Err() != nil:
		in.conclude(output{}, api.Problemf(readgate.Unavailable, "The time for this batch had run out, so this call was not made: send it again."))
	default:
		x.Caller.Call = callID(x.Client, m.ID)
		in.rest, x.answer.pending = t.run, in
		if x.answer.queued = x.MayQueue && t.action != Commit && admission.From(x.ctx).MustQueue(admission.ReadWork); !x.answer.queued {
			x.answer.Finish(x.ctx)
		}
	}
	return nil
}

// An invocation is one call of a tool.
type invocation struct {
	exchange
	message *message
	call    *Call
	// rest is set by a tool that has added an operation to the round. It gives the tool's result.
	rest func(*invocation) (output, *api.Problem)
	// isPlainRead is set if that is the read of a whole shard.
	isPlainRead bool
	// These spare a read their allocation.
	readArguments readArguments
	heading       heading
}

func (in *invocation) decode(into any) *api.Problem {
	return api.DecodeJSON(withoutClientsOwn(in.message.arguments()), into, "The arguments cannot be used (%s) and nothing was done: send those of the tool's schema, with all text in valid Unicode.")
}

// conclude adds the tool's result to the answer.
func (in *invocation) conclude(out output, p *api.Problem) {
	in.call.Problem, in.call.Writes = p, in.Caller.Writes
	in.call.Outcome, in.Caller.Outcome = in.Caller.Outcome, readgate.Outcome{}
	if p != nil {
		out = output{about: p}
	}
	if in.call.Outcome.Replayed {
		out.about = asReplayed(out.about)
	}
	in.answer.Body = appendOutput(in.answer.Body, in.message, out, p != nil)
}
