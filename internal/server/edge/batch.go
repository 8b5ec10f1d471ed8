package edge

import (
	"bytes"
	"context"
	"slices"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/cores"
	"readgate/internal/base/trail"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// maxBatch bounds the connections in a batch, so that a busy node uses more cores.
const maxBatch = 64

// A batch serves the connections that one poll found ready. It takes all their requests through
// one step before any takes the next, and their reads and commits share one round of Raft. Between two steps a
// request waits in a state; see step.go. While the round is in Raft, the batch has no goroutine.
//
// Every request takes this path, whatever it asks for. A request may block only when it is alone in its batch.
// So one that has to wait for something of its own (the rest of its head or body, a token, a turn, another
// node, a full socket) calls GoAlone first. The rest of the batch then moves to a new goroutine.
//
// The invariants are:
//
//  1. A request is in one queue of one batch, in a lobby or the admission's queue, or is parked, asleep or being served.
//  2. A batch that has other requests waits only for what they share: their round, the calls for
//     their content, their second records, and their announcement. So one slow client holds up no other.
//  3. A read is announced only after its answer has been written, since that permits a write. Nothing that
//     can wait comes between the two, so a node that is killed has seldom answered a read in vain.
type batch struct {
	server   *Server
	parser   *http1.Parser
	ordering bool      // its round has been started, and not yet heard
	parts    [][]byte  // of one write
	room     []byte    // see Post.Room
	wake     func()    // serves it again, and is bound once
	served   *Exchange // the last that it has turned to

	work
	announcement gateway.Announcement
}

// work is what a batch has left to do. Each request is in one queue, but for the one being served.
type work struct {
	making   gateway.Round   // has the operations of the requests that have joined
	round    gateway.Round   // is in Raft, or has been heard
	deadline context.Context // of the first request that has joined
	polled   bool            // the requests have waited for the tick
	// When the last first bytes were taken, and when the round began.
	receivedAt, submittedAt time.Time

	ready    queue[readyConn] // a request has begun to arrive
	received queue[readyConn] // its first bytes are in the inbox
	inbox    http1.Inbox
	in       [batchStates]queue[*Exchange]

	// Judging a commit takes as long as beginning ten reads, and the leader waits for every node's. So
	// while the tick is short, writes are put off until the round has left, and go with the next. They wait in one of these.
	putOff queue[readyConn] // in the inbox
	writes *batch           // which has taken that over
}

func (s *Server) newBatch() any {
	b := &batch{server: s, parser: http1.NewParser()}
	b.wake = func() { s.workers.Run(b) }
	return b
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
		s.guessed.Take(b.takeGuessed)
		s.workers.Run(b)
	}
	s.ticker.CountRequests(len(owners))
}

// lengthyBatch requests take far longer than the system calls that let rounds go before them.
const lengthyBatch = 24

// Serve implements schedule.Task.
func (b *batch) Serve() {
	if len(b.ready.waiting())+len(b.in[heard].waiting()) >= lengthyBatch {
		cores.Lengthy(b.serve)
	} else {
		b.serve()
	}
}

// serve is the life of every request. It can be called again at any point, and goes on from there.
func (b *batch) serve() {
	defer b.blameOnPanic()
	if b.ordering {
		if b.round.Hear(); b.polled { // any other has also waited for the tick
			b.server.ticker.CountRound(time.Since(b.submittedAt))
		}
		b.ordering, b.polled = false, false
	}
	for b.begin(); !b.idle(); {
		switch {
		case b.answer():
		case !b.in[joined].empty():
			writes := b.writes
			if b.writes = nil; b.order() { // which puts the requests on a majority of disks, and then has Serve called again
				if writes != nil {
					writes.serve()
				}
				return
			}
			writes.start()
		case !b.in[overdue].empty():
			b.recordAgain()
		default:
			assert.That(!b.in[fetching].empty(), "what is left of a batch waits for content")
			b.round.AwaitFetch()
			b.in[heard], b.in[fetching] = b.in[fetching], b.in[heard]
		}
	}
	b.server.batches.Put(b)
}

// begin takes each request as far as it can go without the sequencer.
func (b *batch) begin() {
	putsOff := b.polled && !b.server.ticker.Long()
	for b.unparsed() {
		b.receive()
		b.receivedAt = time.Now()
		for c := range b.received.drain() {
			if putsOff && looksLikeWrite(c.Received()) {
				b.putOff.push(c)
			} else {
				b.parse(c) // check its rights, and add its read to the round
			}
		}
		b.handOnWrites()
		for c := range b.putOff.drain() {
			b.parse(c)
		}
		b.inbox.Empty()
	}
	b.each(returning, (*batch).resume)
}

// looksLikeWrite takes the first bytes of a request. A wrong guess costs only time.
func looksLikeWrite(input []byte) bool {
	if bytes.HasPrefix(input, []byte("GET ")) || bytes.HasPrefix(input, []byte("HEAD ")) {
		return false
	}
	line, _, _ := bytes.Cut(input, []byte("\n"))
	return bytes.Contains(line, []byte(ShardsPath))
}

// handOnWrites gives the requests that have been put off a batch of their own, if there is a round that they would hold up.
func (b *batch) handOnWrites() {
	if b.putOff.empty() || b.in[joined].empty() {
		return
	}
	//sim:probe writes put off
	b.writes.start()
	own := b.server.batches.Get().(*batch)
	own.received, b.putOff, own.inbox, b.inbox = b.putOff, own.received, b.inbox, own.inbox
	own.polled, b.writes = false, own
}

// start has another goroutine serve a batch, unless it is nil.
func (b *batch) start() {
	if b != nil {
		b.wake()
	}
}

// order starts the round of the requests that have joined, and reports whether the batch is now waiting
// for that. If so, it may already be another goroutine's.
func (b *batch) order() bool {
	if !b.in[fetching].empty() || !b.in[overdue].empty() { // those must not wait for a commit's second round
		own := b.server.batches.Get().(*batch)
		own.making, b.making, own.in[joined], b.in[joined] = b.making, own.making, b.in[joined], own.in[joined]
		own.polled, own.deadline, b.deadline = false, b.deadline, nil
		b.server.workers.Run(own)
		return false
	}
	deadline := b.deadline
	b.round, b.making, b.in[heard], b.in[joined], b.deadline = b.making, b.round, b.in[joined], b.in[heard], nil
	b.ordering, b.submittedAt = true, time.Now()
	if b.round.Start(deadline, b.polled, b.wake) {
		return true
	}
	b.ordering = false
	return false
}

// answer takes to their ends the requests that lack nothing, and reports whether there were any.
func (b *batch) answer() bool {
	if !slices.ContainsFunc([]state{heard, recorded, written, answered}, func(s state) bool { return !b.in[s].empty() }) {
		return false
	}
	b.each(heard, (*batch).finish) // compose the answer, and write it
	b.each(recorded, (*batch).deliver)
	b.announce()
	b.each(answered, (*batch).conclude)
	return true
}

// each takes a step for every request that is in a state. It keeps the next ones on their way into the processor's cache.
func (b *batch) each(s state, step func(*batch, *Exchange)) {
	q := &b.in[s]
	prefetchFirst(q.waiting())
	for x := range q.drain() {
		prefetchAhead(q.waiting())
		b.turnTo(x)
		step(b, x)
	}
}

// receive takes the first bytes of as many requests as the inbox holds.
func (b *batch) receive() {
	prefetchConns(b.ready.waiting())
	for b.inbox.HasRoom() && !b.ready.empty() {
		if c := b.ready.pop(); c.Receive(&b.inbox) {
			c.expect()
			b.received.push(c)
		} else {
			c.unread.Read()
		}
	}
}

// parse takes a request as far as it can go by itself.
func (b *batch) parse(c readyConn) {
	x := c.exchange
	x.init(c.conn)
	b.turnTo(x)
	x.filing.unread = c.unread
	x.Event.Trail.EndAt(trail.Poll, b.receivedAt)
	x.budget.open(c.Conn, c.holdUp)
	if varies, ok := c.precedent.repeats(x); ok {
		b.advance(x, c.precedent.route(x, varies))
		return
	}
	p := x.readHead(b.parser)
	if !x.suitsRound() {
		x.GoAlone()
	}
	if p == nil {
		p = x.route()
	}
	b.advance(x, p)
}

// resume calls the rest of a request's handler.
func (b *batch) resume(x *Exchange) {
	if x.next.state == queued {
		x.Event.Trail.End(trail.Admission)
		b.advance(x, x.afterQueue(x.pass.Woken()))
		return
	}
	if c := x.change.committing; x.next.state == joined && c.Waits() != gateway.ForNothing {
		if c.Resume(x.Ctx, &b.making); c.Waits() != gateway.ForNothing {
			b.advance(x, nil)
			return
		}
	}
	b.advance(x, x.next.take()(x))
}

// finish takes a request on from the sequencer's answer.
func (b *batch) finish(x *Exchange) {
	x.Event.Trail.EndAt(trail.Prepare, b.submittedAt)
	x.Event.Trail.EndTrip(&b.round.Trip)
	if x.fetch.waited {
		x.Event.Trail.End(trail.Fetch)
	} else if x.change.committing != (gateway.Committing{}) {
		x.Event.Trail.End(trail.Finish) // or its loop would take the wait for this batch for a round
	}
	if x.fetch.waited = x.fetch.reading.Fetching(); x.fetch.waited {
		b.setAside(x, fetching)
	} else {
		b.resume(x)
	}
}

// advance puts a request in the queue for its next step, once a handler has returned.
func (b *batch) advance(x *Exchange, p *api.Problem) {
	if p == nil && x.next.state == joined && x.change.committing.Waits() == gateway.ForWake { // in any other state it may have been released
		b.park(x)
		return
	}
	if p != nil {
		x.Front.Failed(x, p)
		x.change.upload.end(x, p)
		x.filing.noteRefusal(x, p)
	}
	x.filing.complete(x)
	x.filing.release(x)
	if p == overloaded || p == overRate {
		b.turnAway(x, &b.server.refused, sendOverloaded)
		return
	}
	if p == tooManyStrangers && wait.HasLeft(x.Ctx, 2*dismissalDelay) {
		b.turnAway(x, &b.server.dismissed, sendTooManyStrangers)
		return
	}
	if p != nil {
		x.Refuse(p)
	}
	x.Req.ReleaseParser()
	switch next := x.next.state; {
	case next == queued:
		b.queueForWork(x)
	case next == sleeping:
		b.turnFrom(x).next.asleep()
	case next == joined:
		b.await(x)
	case x.Caller.Delivery.Pending():
		b.deliverIfPrompt(x)
	default:
		b.conclude(x)
	}
}

// await sets aside a request that the gateway has begun to work on.
func (b *batch) await(x *Exchange) {
	if c := x.change.committing; c.Waits() == gateway.ForNothing && c != (gateway.Committing{}) {
		b.setAside(x, heard)
		return
	}
	if b.deadline == nil {
		b.deadline = x.budget.bare()
	}
	b.setAside(x, joined)
}

// park lets go of a commit that will be woken. Whoever works on it meanwhile may already be looking whether its client has left.
func (b *batch) park(x *Exchange) {
	//sim:probe commit was parked
	x.conn.looking.Lock()
	x.filing.release(x)
	x.Req.ReleaseParser()
	x.conn.looking.Unlock()
	waker{b.turnFrom(x)}.Wake()
}

// recordAgain gives the overdue answers their second records, in one round. A round for each would add load just when rounds are slow.
func (b *batch) recordAgain() {
	var latecomers gateway.Latecomers
	var first *Exchange // the one whose deadline is earliest
	for x := range b.in[overdue].drain() {
		if first == nil || x.budget.deadline().Before(first.budget.deadline()) {
			first = x
		}
		latecomers.Add(&x.Caller.Delivery)
		b.in[recorded].push(x)
	}
	latecomers.Record(first.budget.bare(), b.server.cfg.Gateway)
}

func (b *batch) deliverIfPrompt(x *Exchange) {
	if x.Caller.Delivery.Overdue() && !x.unsent.begun {
		if x.inRoom {
			x.unsent.body = bytes.Clone(x.unsent.body)
		}
		b.setAside(x, overdue)
	} else {
		b.deliver(x)
	}
}

// deliver writes an answer that shows reads.
func (b *batch) deliver(x *Exchange) {
	x.deliver()
	b.setAside(x, written)
}

func (*batch) conclude(x *Exchange) { x.conclude() }

// announce tells the sequencer, in one message, of the reads whose answers have been written.
// Only then do they let their sessions write.
func (b *batch) announce() {
	for x := range b.in[written].drain() {
		b.announcement.Add(&x.Caller.Delivery)
		b.in[answered].push(x)
	}
	b.announcement.Send(b.server.cfg.Gateway)
}

// setAside leaves the request that is being served in one of the batch's queues.
func (b *batch) setAside(x *Exchange, s state) { b.in[s].push(b.turnFrom(x)) }

// turnTo makes x the request that is being served.
func (b *batch) turnTo(x *Exchange) {
	assert.That(x.batch == nil && x.conn != nil, "a request is served by one batch at a time, and not after its end")
	x.batch, b.served = b, x
}

// turnFrom undoes that, and returns x for a queue or a lobby. Another goroutine may take it from there at once.
func (b *batch) turnFrom(x *Exchange) *Exchange {
	assert.That(x.batch == b, "a request is put aside by the batch that serves it")
	assert.That(x.Req.Header == nil, "a request that is put aside has left the parser to the next")
	x.batch = nil
	return x
}

// GoAlone implements gateway.Sharer. It leaves the batch nothing to do but this request.
func (x *Exchange) GoAlone() {
	b := x.batch
	assert.That(b != nil, "a request waits only while it is being served")
	x.filing.noteLeaving(x)
	if x.filing.release(x); b.idle() {
		b.inbox.Empty() // or thousands of requests that wait for a leader would each keep one
		return
	}
	//sim:probe request left a batch of several
	rest := b.server.batches.Get().(*batch)
	rest.work, b.work = b.work, rest.work
	b.polled = false
	b.server.workers.Run(rest)
}

func (w *work) idle() bool {
	for i := range w.in {
		if !w.in[i].empty() {
			return false
		}
	}
	return !w.unparsed()
}

func (w *work) unparsed() bool { return !w.ready.empty() || !w.received.empty() || !w.putOff.empty() }
