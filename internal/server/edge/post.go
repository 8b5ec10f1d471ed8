package edge

import (
	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// A request of KindCalls is a post: its body has calls, each of which may be a commit with a key of its own, or a notice that
// cancels an earlier call. No client sends a notice twice, and any commit may be a first copy. So the node looks into a post even when it refuses it.

// MaxNoticeBytes is the longest post that a node reads before it refuses it for load.
const MaxNoticeBytes = 2 << 10

// Calls is the Front of a post.
type Calls interface {
	Front
	// Keys returns the idempotency keys in a body, or in as much of one as there is.
	Keys(body []byte) []string
	// Commits reports whether a body has a commit, and OnlyCancels whether it has nothing but notices.
	Commits(body []byte) bool
	OnlyCancels(body []byte) bool
	// Serve is the post's handler, once its body has been read.
	Serve(x *Exchange, body []byte) *api.Problem
	// TurnedAway takes the refusal of a post that may come again, before Refuse. whole is false if the post has more than Post.SoFar.
	TurnedAway(x *Exchange, p *api.Problem, whole bool)
}

// A Post has the steps that only a request of KindCalls takes.
type Post struct{ x *Exchange }

// Post returns those steps.
func (x *Exchange) Post() Post { return Post{x} }

// keysIn takes the body of a post, or nil.
func (x *Exchange) keysIn(post []byte) []string {
	if post == nil {
		return nil
	}
	return x.Front.(Calls).Keys(post)
}

// SoFar returns what has been read of the post, or all of one that fits the parser's buffer.
func (p Post) SoFar() []byte {
	switch x := p.x; {
	case x.Event.Kind != KindCalls:
		return nil
	case x.body.bytes() != nil:
		return x.body.bytes()
	default:
		return x.Req.Peek()
	}
}

// Taken returns what has been taken of the post from its connection.
func (p Post) Taken() []byte { return p.x.body.bytes() }

// RecallFirstCopies comes before the calls are served. It returns once the gateway can find any earlier copy of each commit.
func (p Post) RecallFirstCopies(key string, body []byte) *api.Problem {
	p.x.change.key = key
	if s := p.x.server; addsNames(s.NamingSoFar()) {
		if senders := s.senders(p.x.head()); senders[0] != senders[1] {
			p.x.Caller.Source.Nameless = arrival.Nameless(senders[1])
		}
	}
	return p.x.filing.recallFirstCopy(p.x, body)
}

// File enters the post's commits as first copies. It is for one that may wait, or be sent again.
func (p Post) File() { p.x.filing.addWhatCame(p.x) }

// FileKeys is File for a post that there was no room to keep.
func (p Post) FileKeys(keys []string) { p.x.filing.add(p.x, keys) }

// FileUnread enters the post as one whose keys are not known.
func (p Post) FileUnread() { p.x.server.arrivals.AddBrokenOff(entryWithSender(p.x)) }

// Withdraw takes out the entries of a post whose commits have all had their answers.
func (p Post) Withdraw() { p.x.filing.withdraw(p.x) }

// Operation returns the round of the request's batch, and room for one read or commit in it.
func (p Post) Operation() (*gateway.Round, *gateway.Reading, *gateway.Committing) {
	p.x.filing.complete(p.x) // as in beginCommit
	p.x.Caller.Waker = waker(p)
	return &p.x.batch.making, &p.x.fetch.reading, &p.x.change.committing
}

// Room returns memory for the body of the answer, which is good until the handler returns. Keep in it what is
// appended. A batch's posts use it in turn, so it stays in the processor's cache.
func (p Post) Room() *[]byte {
	p.x.inRoom = true
	return &p.x.batch.room
}

// AfterRound goes on to the rest of a handler once that read or commit has only to be finished.
func (p Post) AfterRound(rest Handler) { p.x.next.await(joined, rest) }

// Queue goes on to the rest of a handler, which may not use the parser, once the node has room for a call that reads.
func (p Post) Queue(rest Handler) { p.x.next.queue(admission.ReadWork, rest) }

// ObserveCall shows the request's Event to observers as one call, and readies it for the next. Only the first has the sizes of the bodies.
func (p Post) ObserveCall() {
	x := p.x
	x.observe()
	x.body.release()
	x.Event.ReceivedBytes, x.Event.SentBytes = 0, 0
}

// mayBeNotice reports whether the request is a post that has yet to be read, and could be a cancellation.
func (x *Exchange) mayBeNotice() bool {
	return x.Event.Kind == KindCalls && x.Req.Header.IsPost() && x.Req.Untouched() && x.Req.Length <= x.noticeBytes()
}

// noticeBytes returns the longest post that is read before its 429. A node that only enforces a holder's rate has room for any.
func (x *Exchange) noticeBytes() int {
	if x.overRate {
		return readgate.MaxCommitBytes
	}
	return MaxNoticeBytes
}

// takeNotice serves a post that would get 429, if it only cancels calls. No client
// sends a notice twice, and without it an answer that was ignored would count as read.
func (p Post) takeNotice(refusal *api.Problem) *api.Problem {
	x, calls := p.x, p.x.Front.(Calls)
	if !x.overRate {
		x.pass.Leave() // so that nothing is charged
	}
	if x.Caller.HasSession() != nil {
		return refusal
	}
	if body, unread := x.ReadBody(x.noticeBytes()); unread == nil && calls.OnlyCancels(body) {
		return calls.Serve(x, body)
	}
	return refusal
}

// unidentified is no agent's session, and not the empty one that operators' requests are charged to.
const unidentified = "\x00"

// readUnidentified reads a post whose sender cannot be told for now, if there is room. All such posts are charged to one session.
func (p Post) readUnidentified() {
	if x := p.x; x.Event.Kind == KindCalls && x.Req.Header.IsPost() && x.server.admission.Enter(&x.pass, "", unidentified) {
		_, _ = x.ReadBody(readgate.MaxCommitBytes) // the refusal stands, whatever comes of this
	}
}
