package httpapi

import (
	"bytes"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/socket"
	"readgate/internal/server/api"
	"readgate/internal/storage/delta"
)

// maxBatch bounds the connections in a batch, so that a busy node uses more cores.
const maxBatch = 64

// A batch serves the connections that one poll found ready. Most have a plain GET,
// and one goroutine takes all of those through each step in turn. That costs far
// less than a goroutine for each, whose stack and buffers go cold while it waits.
//
// Nothing here waits for one client. A request that is anything else, or that
// turns out to need a wait, gets a goroutine of its own.
type batch struct {
	server *Server
	x      *exchange
	conns  []*conn
	in     bytes.Reader

	reads    *gateway.Batch // nil if the gateway has none
	fetches  []fetch
	receipts []gateway.Receipt
}

// A fetch is a GET in a batch.
type fetch struct {
	request
	reading gateway.Reading
	// These are set once the read is finished.
	finished bool
	doc      readgate.Document
	problem  *api.Problem
}

func newBatch(s *Server) *batch {
	b := &batch{server: s, x: newExchange(s), fetches: make([]fetch, 0, maxBatch)}
	if s.batcher != nil {
		b.reads = s.batcher.NewBatch()
	}
	return b
}

// serveReady is told of parked connections that have something to read.
func (s *Server) serveReady(owners []any) {
	for chunk := range slices.Chunk(owners, maxBatch) {
		b := s.batches.Get().(*batch)
		for _, c := range chunk {
			b.conns = append(b.conns, c.(*conn))
		}
		s.workers.run(b)
	}
}

func (b *batch) serve() {
	for _, c := range b.conns {
		b.receive(c)
	}
	if len(b.fetches) > 0 {
		b.reads.Record(b.fetches[0].ctx)
		b.announce()
		b.answer()
	}
	clear(b.conns)
	b.conns, b.fetches = b.conns[:0], b.fetches[:0]
	b.server.batches.Put(b)
}

// receive reads what has come on a connection, and adds it to the batch if it can.
func (b *batch) receive(c *conn) {
	c.paced.SetImpatient(true)
	err := c.receive()
	c.paced.SetImpatient(false)
	switch {
	case errors.Is(err, socket.ErrWouldWait):
		c.paced.Park(c)
	case err != nil:
		c.end()
	case !b.begin(c):
		b.server.workers.run(c)
	}
}

// begin starts the read that a plain GET asks for. Otherwise it leaves the request
// as it came, and whoever serves that will say what may be wrong with it.
func (b *batch) begin(c *conn) bool {
	if b.reads == nil || !bytes.HasPrefix(c.pending, []byte("GET ")) || !bytes.HasSuffix(c.pending, []byte("\r\n\r\n")) {
		return false
	}
	x, f := b.x, &b.fetches[:len(b.fetches)+1][len(b.fetches)]
	x.request, f.conn, f.batched = &f.request, c, true
	b.in.Reset(c.pending)
	x.in.Reset(&b.in)
	if x.readHeader() == nil && x.in.Buffered() == 0 && !x.unread && x.resolve() && x.admit() == nil && x.condition() == nil {
		if shard, p := x.shardAfter(shardsPath); p == nil && x.pass.TryWork(admission.ReadWork) && x.caller.BeginRead(b.reads, &f.reading, shard) {
			c.pending, b.fetches = nil, b.fetches[:len(b.fetches)+1]
			return true
		}
	}
	x.dismiss()
	f.clear()
	return false
}

// resolve reports whether the request is for a shard.
func (x *exchange) resolve() bool {
	_, p := x.match()
	return p == nil && x.event.Kind == KindRead
}

// announce finishes the reads, and announces those whose clients are still there.
func (b *batch) announce() {
	for i := range b.fetches {
		f := &b.fetches[i]
		if f.reading.AtHand() {
			f.finish()
		}
		if !f.finished || socket.MayStall(f.conn.socket, f.reading.Body().Len()) || f.reading.Overdue() || f.conn.hungUp() || f.conn.paced.HasInput() {
			b.detach(f)
		} else {
			b.receipts = append(b.receipts, f.reading.Receipt)
		}
	}
	b.server.batcher.Announce(b.receipts...)
	clear(b.receipts)
	b.receipts = b.receipts[:0]
}

func (b *batch) answer() {
	for i := range b.fetches {
		f := &b.fetches[i]
		if f.conn == nil {
			continue // it was detached
		}
		f.conn.paced.SetImpatient(true)
		b.x.answerFetch(f)
		if f.conn.paced.SetImpatient(false); f.unsent != nil {
			b.detach(f)
		}
	}
	// Settling may wait for a replica, and nothing may come between an announcement and its answer.
	for i := range b.fetches {
		if f := &b.fetches[i]; f.conn != nil {
			b.x.leave(f)
		}
	}
}

// detach gives a fetch a goroutine of its own.
func (b *batch) detach(f *fetch) {
	own := *f
	*f, own.batched = fetch{}, false
	b.server.workers.run(&own)
}

// serve takes a detached fetch through the steps that it has left.
func (f *fetch) serve() {
	s := f.conn.server
	x := s.exchanges.Get().(*exchange)
	defer s.exchanges.Put(x)
	if x.request = &f.request; f.unsent != nil {
		x.transmit(f.unsent, delta.Body{})
	} else {
		x.answerFetch(f)
	}
	x.leave(f)
}

func (f *fetch) finish() {
	if !f.finished {
		f.doc, f.problem = f.caller.FinishRead(f.pass.In(f.ctx), &f.reading)
		f.finished = true
	}
}

func (x *exchange) answerFetch(f *fetch) {
	x.request = &f.request
	switch f.finish(); {
	case f.problem != nil:
		x.refuse(f.problem)
	case f.batched:
		x.sendShard(x.event.Shard, f.doc, f.reading.Body())
	default:
		x.sendShard(x.event.Shard, f.doc, delta.Whole(f.reading.Content()))
	}
}

// leave ends a fetch that has been answered, and parks its connection.
func (x *exchange) leave(f *fetch) {
	x.request = &f.request
	c, keep := f.conn, x.conclude()
	f.clear()
	x.request = &x.own
	c.park(keep)
}

func (f *fetch) clear() {
	f.caller.Clear()
	f.reading.Release()
	*f = fetch{request: request{caller: f.caller}}
}
