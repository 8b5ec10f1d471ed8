package httpapi

import (
	"context"
	"iter"
	"slices"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// maxBatch bounds the connections in a batch, so that a busy node uses more cores.
const maxBatch = 64

// A batch serves the connections that one poll found ready. One goroutine takes all their
// requests through each step in turn, and they share one round of Raft. That costs far less
// than a goroutine for each, whose stack and buffers go cold while it waits.
//
// Every request takes this path, whatever it asks for. One that has to wait for anything
// of its own (the rest of its body, a token, a turn, another node, a full socket) calls
// GoAlone first. The rest of the batch then moves to a new goroutine, and the request
// carries on from where it is, as a batch of one. So the code for a step is plain blocking
// code, and is written once.
//
// The invariants are:
//
//  1. A request is in one queue of one batch, in a lobby or the admission's queue, or is asleep or being served.
//  2. A batch that has other requests waits only for what they share: their round, the calls for
//     their content, their second records, and their announcement. So one slow client holds up no other.
//  3. A read is announced only after its answer has been written, since that permits a write. Nothing that
//     can wait comes between the two, so a node that is killed has seldom answered a read in vain.
type batch struct {
	server *Server
	parser *http1.Parser
	parts  [][]byte  // of one write
	spare  *exchange // for the next request

	work
	announcement gateway.Announcement
}

// work is what a batch has left to do. Each request is in one queue, but for the one being served.
type work struct {
	round    gateway.Round
	deadline context.Context // of the first request in the round
	polled   bool            // the requests have waited for the tick

	ready     queue[readyConn] // a request has begun to arrive
	returning queue[*exchange] // it has waited in a lobby, or for the others to be parsed
	begun     queue[*exchange] // it has an operation in the round
	cleared   queue[*exchange] // it is a commit that needs another round
	continued queue[*exchange] // the same, handed over by an earlier batch
	fetching  queue[*exchange] // its content is on the way from another node
	composed  queue[*exchange] // its answer is ready, and shows a read
	overdue   queue[*exchange] // the same, but the read must first be recorded again
	recorded  queue[*exchange] // that has been tried
	written   queue[*exchange] // that has been written, and is to be announced
	answered  queue[*exchange]
}

// A readyConn has a request that the node has yet to read.
type readyConn struct {
	*conn
	unread arrival.Unread
}

// serveReady is told of connections that have something to read.
func (s *Server) serveReady(owners []any, since time.Time) {
	batches := max(1, (len(owners)+maxBatch-1)/maxBatch)
	if batches > 1 {
		s.cfg.Gateway.Expect(batches)
	}
	unread := s.arrivals.AddUnread(len(owners), since)
	for chunk := range slices.Chunk(owners, max(1, (len(owners)+batches-1)/batches)) {
		b := s.batches.Get().(*batch)
		b.polled = true
		for _, c := range chunk {
			b.ready.push(readyConn{c.(*conn), unread})
		}
		s.workers.Run(b)
	}
	s.ticker.CountRequests(len(owners))
}

// Serve is the life of every request. It can be called again at any point, and goes on from there.
func (b *batch) Serve() {
	prefetchConns(b.ready.waiting(), func(c readyConn) *conn { return c.conn })
	for c := range b.ready.drain() {
		b.begin(c) // parse it, check its rights, and add its read or commit to the round
	}
	for x := range b.returning.drain() {
		b.finish(x)
	}
	for x := range b.continued.drain() {
		b.turnTo(x)
		x.change.committing.Continue(&b.round)
		b.advance(x, nil)
	}
	b.round.Submit(b.deadline, b.polled) // which orders them all, on a majority of disks
	prefetchExchanges(b.begun.waiting()) // the goroutine has woken on any core
	for {
		for x := range b.begun.drain() {
			b.finish(x) // build the answer
		}
		b.handOverCleared()
		for x := range b.recorded.drain() {
			b.deliver(x)
		}
		for x := range b.composed.drain() {
			if x.caller.Delivery.Overdue() && !x.unsent.begun {
				b.overdue.push(x)
			} else {
				b.deliver(x)
			}
		}
		b.announce()
		for x := range b.answered.drain() {
			b.turnTo(x)
			x.conclude()
		}
		if !b.overdue.empty() {
			b.recordAgain()
			continue
		}
		if b.fetching.empty() {
			break
		}
		b.round.AwaitFetch()
		b.begun, b.fetching = b.fetching, b.begun
	}
	assert.That(b.idle(), "a batch ends with no request left")
	b.deadline = nil
	b.server.batches.Put(b)
}

// begin takes the request that has come on a connection as far as it can go without the sequencer.
func (b *batch) begin(c readyConn) {
	if b.spare == nil {
		b.spare = exchanges.Get().(*exchange)
		prefetch.Object(b.spare) // which has come by the time that the system call returns
	}
	if !c.Receive(b.parser) {
		c.unread.Read()
		return
	}
	b.server.ticker.CountConn(&c.window)
	x := b.spare
	b.spare = nil
	x.init(c.conn)
	b.turnTo(x)
	x.filing.unread = c.unread
	p := x.readHead(b.parser)
	if p == nil {
		p = x.route()
	}
	b.advance(x, p)
}

// finish takes a request on from the sequencer's answer, or from a lobby.
func (b *batch) finish(x *exchange) {
	if x.fetch.reading.Fetching() {
		b.fetching.push(x)
		return
	}
	if x.change.committing.NeedsRound() {
		b.cleared.push(x)
		return
	}
	b.turnTo(x)
	b.advance(x, x.next.takeResume()(x))
}

// handOverCleared gives the commits that need another round a batch of their own.
func (b *batch) handOverCleared() {
	if b.cleared.empty() {
		return
	}
	next := b.server.batches.Get().(*batch)
	next.polled = false
	next.continued, b.cleared = b.cleared, next.continued
	b.server.workers.Run(next)
}

// advance puts a request in the queue for its next step, once a handler has returned.
func (b *batch) advance(x *exchange, p *api.Problem) {
	if p != nil {
		x.filing.noteRefusal(x, p)
	}
	x.filing.complete(x)
	x.filing.release()
	if p == overloaded {
		b.turnAway(x)
		return
	}
	if p != nil {
		x.refuse(p)
	}
	x.req.ReleaseParser()
	switch {
	case x.next.admitted != nil:
		b.queueForWork(x)
	case x.next.asleep != nil:
		b.turnFrom(x).next.takeAsleep()()
	case x.next.soon:
		b.returning.push(b.turnFrom(x))
	case x.next.resume != nil:
		if b.deadline == nil {
			b.deadline = x.budget.bare()
		}
		b.begun.push(b.turnFrom(x))
	case x.caller.Delivery.Pending():
		b.composed.push(b.turnFrom(x))
	default:
		x.conclude()
	}
}

// recordAgain gives the overdue answers their second records, in one round. A round for each would add load just when rounds are slow.
func (b *batch) recordAgain() {
	var latecomers gateway.Latecomers
	var first *exchange // to run out of time
	for x := range b.overdue.drain() {
		if first == nil || x.budget.deadline().Before(first.budget.deadline()) {
			first = x
		}
		latecomers.Add(&x.caller.Delivery)
		b.recorded.push(x)
	}
	latecomers.Record(first.budget.bare(), b.server.cfg.Gateway)
}

// deliver writes an answer that shows reads.
func (b *batch) deliver(x *exchange) {
	b.turnTo(x)
	x.deliver()
	b.written.push(b.turnFrom(x))
}

// announce tells the sequencer, in one message, of the reads whose answers have been written.
// Only then do they let their sessions write.
func (b *batch) announce() {
	for x := range b.written.drain() {
		b.announcement.Add(&x.caller.Delivery)
		b.answered.push(x)
	}
	b.announcement.Send(b.server.cfg.Gateway)
}

// turnTo makes x the request that is being served.
func (b *batch) turnTo(x *exchange) {
	assert.That(x.batch == nil && x.conn != nil, "a request is served by one batch at a time, and not after its end")
	x.batch = b
}

// turnFrom undoes that, and returns x for a queue or a lobby. Another goroutine may take it from there at once.
func (b *batch) turnFrom(x *exchange) *exchange {
	assert.That(x.batch == b, "a request is put aside by the batch that serves it")
	assert.That(x.req.Header == nil, "a request that is put aside has left the parser to the next")
	x.batch = nil
	return x
}

// GoAlone implements wait.Sharer. It leaves the batch nothing to do but this request.
func (x *exchange) GoAlone() {
	x.filing.release()
	b := x.batch
	assert.That(b != nil, "a request waits only while it is being served")
	if b.idle() {
		return
	}
	//sim:probe request left a batch of several
	rest := b.server.batches.Get().(*batch)
	rest.work, b.work = b.work, rest.work
	b.polled = false
	b.server.workers.Run(rest)
}

func (w *work) idle() bool {
	return w.ready.empty() && w.returning.empty() && w.begun.empty() && w.cleared.empty() && w.continued.empty() &&
		w.fetching.empty() && w.composed.empty() && w.overdue.empty() && w.recorded.empty() && w.written.empty() && w.answered.empty()
}

// A queue is first in, first out. It keeps its memory.
type queue[T any] struct {
	items []T
	taken int
}

func (q *queue[T]) push(item T)  { q.items = append(q.items, item) }
func (q *queue[T]) empty() bool  { return q.taken == len(q.items) }
func (q *queue[T]) waiting() []T { return q.items[q.taken:] }

// drain takes items until there are none. The queue may be swapped for another meanwhile.
func (q *queue[T]) drain() iter.Seq[T] {
	return func(yield func(T) bool) {
		for !q.empty() {
			q.taken++
			if !yield(q.items[q.taken-1]) {
				return
			}
		}
		clear(q.items)
		q.items, q.taken = q.items[:0], 0
	}
}
