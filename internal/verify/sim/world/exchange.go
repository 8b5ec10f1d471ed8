package world

import (
	"bytes"
	"math/rand/v2"
	"time"

	"readgate/internal/verify/history"
)

const (
	serverDeadline = 4 * time.Second
	clientTimeout  = 5 * time.Second
)

// An exchange is one request that has been sent, and its answer. Its Op is in the history.
type exchange struct {
	*history.Op
	request
	answer
	conn *connection
	// from and to are the request's offsets in its connection's stream, and headTo is where its head ends.
	from, headTo, to int
	// taken is set if the client has read the whole answer, and mayBeTakenBack if the server has reason to doubt that.
	taken, mayBeTakenBack bool

	// The rest is from witness.go. Its first byte arrived at the host, the node had begun
	// on it by reading its last, and the answer's last was written.
	arrived, begun, written time.Time
	// opened is when the node had read its head, and answered the requests ahead of it.
	opened time.Time
	// It is undelivered if its answer never left the node, and seemsTaken if a later request may pass for proof of that.
	undelivered, seemsTaken bool
	// without has, for each excuse that its Op holds, a way to take that out; see excuses.go.
	without map[string]func(*history.Op)
}

// send makes one request. If the connection is refused, nothing is recorded, and its Op has no times.
func (c client) send(r request) *exchange {
	c.slow = c.slow || r.op.Kind <= history.List && chance(0.03)
	conn := c.connect()
	if conn == nil {
		return &exchange{Op: &r.op}
	}
	defer c.release(conn)
	r.breaksOff = r.breaksOff || chance(c.flakiness/4)
	x := c.write(conn, r)
	switch {
	case r.breaksOff:
		c.giveUp(conn, x)
		return x
	case chance(c.flakiness):
		conn.Deadline = time.Now().Add(spread(100*time.Microsecond, time.Second))
	case chance(c.flakiness / 2):
		c.reach("answer dropped unread")
		conn.AwaitInput()
		c.giveUp(conn, x)
		return x
	case chance(c.flakiness/2) && c.faults != nil: // a calm run is checked strictly
		c.reach("answer held up by loss")
		conn.LoseInput(spread(200*time.Millisecond, 2*time.Second))
		conn.Deadline, x.mayBeTakenBack = time.Now().Add(spread(10*time.Millisecond, 3*time.Second)), true
	case c.patience > 0:
		conn.Deadline = time.Now().Add(c.patience)
	}
	c.take(conn, x)
	return x
}

// write sends a request, or the start of one that breaks off, and does not wait for the answer.
func (c *client) write(conn *connection, r request) *exchange {
	text, op := r.encode(c.session, c.connections().saysClose && !r.followed), r.op
	c.noteStream(conn, c.session, &r)
	x := &exchange{Op: &op, request: r, conn: conn, from: conn.sentBytes, to: conn.sentBytes + len(text)}
	x.headTo = x.from + bytes.Index(text, []byte("\r\n\r\n")) + len("\r\n\r\n")
	op.Session, op.StartNanos = c.session, c.clock.Nanos()
	if op.Kind >= history.Commit {
		// A node may not know how far the order had come at a request's arrival, but knows of all that came before a read that it has answered.
		op.NotBeforeNanos = max(c.began.UnixNano(), conn.process.lastReadNanos)
	}
	if n := len(conn.exchanges); n > 0 && conn.exchanges[n-1].EndNanos == 0 { // it is dated by the first of the requests ahead of it
		c.reach("request pipelined")
		op.StartNanos, op.NotBeforeNanos = conn.exchanges[n-1].StartNanos, min(op.NotBeforeNanos, conn.lastReadNanos)
	} else {
		conn.lastReadNanos = max(c.began.UnixNano(), conn.process.lastReadNanos)
	}
	conn.exchanges, conn.Deadline = append(conn.exchanges, x), time.Now().Add(clientTimeout)

	if r.upload > 0 || r.breaksOff {
		first := 1 + rand.IntN(len(text)-1)
		if len(r.body) > 0 && (r.headFirst || chance(0.5)) {
			first = len(text) - 1 - rand.IntN(len(r.body))
		}
		conn.Send(text[:first])
		time.Sleep(r.upload)
		if text = text[first:]; r.breaksOff {
			if c.reach("upload broken off"); r.meanwhile != nil {
				r.meanwhile(text)
			}
			return x
		}
		c.reach("slow upload")
	}
	if conn.sentBytes = x.to; r.blankLine {
		text, conn.sentBytes = append(text, "\r\n"...), x.to+2
	}
	conn.Send(text)
	return x
}

// take reads an answer, and records it.
func (c *client) take(conn *connection, x *exchange) {
	if c.slow && x.Kind <= history.List && conn.AwaitInput() {
		c.reach("slow answer")
		time.Sleep(spread(time.Millisecond, 500*time.Millisecond))
	}
	if response, body, ok := x.receive(conn.in); ok {
		x.taken, x.answer = true, c.decode(x.Op, &x.request, response, body)
	}
	if x.Kind <= history.List && shows(x.Op) {
		conn.process.lastReadNanos = max(conn.process.lastReadNanos, x.StartNanos)
	}
	c.giveUp(conn, x)
}

// giveUp ends the client's wait, and records what it has had.
func (c *client) giveUp(conn *connection, x *exchange) {
	if x.EndNanos = c.clock.Nanos(); x.Code != "" {
		c.reach("answer: " + x.Code)
	}
	c.tracef("%v: %v", conn.host, *x.Op)
}
