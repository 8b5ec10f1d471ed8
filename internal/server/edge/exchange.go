package edge

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// MaxHeaderBytes bounds a request's line and headers together.
const MaxHeaderBytes = http1.MaxHeadBytes

// An Exchange is one request and its answer. It is pooled, so a front may not keep it.
type Exchange struct {
	// What was asked, and by whom.
	Req    http1.Request
	Target Target
	Front  Front
	Token  identity.Token // kept so that it can be checked again
	Caller api.Caller
	Ctx    context.Context // carries the pass and the budget

	Answer Answer
	Event  Event

	server *Server
	conn   *conn
	batch  *batch // nil while it lies in a queue or a lobby
	next   step

	// These are from splitRequest.
	shape       Shape
	variesBytes int

	body   buffer // see ReadBody
	filing filing
	// namesCame is when the first of its names was checked for tokens. One fetch of their table serves them all.
	namesCame time.Time

	// What it may use.
	pass     admission.Pass
	overRate bool // its token's holder is over its quota of requests
	budget   budget
	stranger stranger

	// What the gateway is doing for it.
	fetch  fetch
	change change

	unsent unsent
	inRoom bool    // see Post.Room
	cohort *cohort // set once an answer that shows reads is being written
}

var exchanges = sync.Pool{New: func() any { return new(Exchange) }}

// init readies an exchange from the pool for the request that has begun on a connection.
func (x *Exchange) init(c *conn) {
	x.server, x.conn, x.Front, c.exchange = c.server, c, Plain{}, x
	x.Ctx = x.pass.In(x.budget.init(&c.server.clock, x))
	x.Answer.To(&x.Req)
	x.Event.Kind, x.Event.ID = KindOther, rand.Uint64()>>11|1<<52 // a JSON number keeps 53 bits
	x.Caller.Arrived, x.Caller.Unread, x.Caller.Sharer = c.Arrived(), &x.filing.unread, x
	x.Event.InSocket = max(0, c.Began().Sub(c.LastArrived(c.Began())))
	x.Caller.Trail = &x.Event.Trail
	x.Caller.Trail.Begin(c.Began())
	x.Caller.Gateway, x.Caller.Names, x.Caller.HungUp = c.server.cfg.Gateway, identifying{x}, c.left
	if quiet := c.QuietSince(); !quiet.IsZero() && c.Arrived().Sub(quiet) > minQuiet {
		x.Caller.Quiet = c
	}
}

func (x *Exchange) readHead(parser *http1.Parser) *api.Problem {
	err := x.Req.ReadHead(x.conn.Conn, parser)
	x.budget.start()
	if err != nil {
		x.conn.endHalfHead(x)
		return unreadable(err)
	}
	return nil
}

// unreadable explains a request that did not arrive whole. It does not quote
// err, which may quote the request, and so a token.
func unreadable(err error) *api.Problem {
	switch {
	case errors.Is(err, http1.ErrHeadTooLarge):
		return api.Problemf(api.HeadersTooLarge, "The URL and headers are over %d bytes: send fewer or shorter ones.", MaxHeaderBytes)
	case errors.Is(err, http1.ErrURLTooLong):
		p := api.Problemf(api.HeadersTooLarge, "The URL is over %d bytes: send a shorter one, with any content in the body.", MaxHeaderBytes)
		p.Status, p.Title = http.StatusRequestURITooLong, http.StatusText(http.StatusRequestURITooLong)
		return p
	case errors.Is(err, http1.ErrNoLength):
		return api.Problemf(api.BadRequest, "The request does not say how long its body is, and nothing was written: send it again with a Content-Length, which is 0 for no content, or with Transfer-Encoding: chunked.")
	case errors.Is(err, http1.ErrOverrun):
		return api.Problemf(api.BadRequest, "The body goes on after its stated end, and nothing was written: send it again with a Content-Length that counts bytes and not characters, or with no empty chunk before the last.")
	case errors.Is(err, os.ErrDeadlineExceeded):
		return api.Problemf(api.TooSlow, "The request stopped arriving and nothing was done: send it again without pausing, with CRLF after each header and after the last, and a Content-Length that matches its body.")
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return api.Problemf(api.BadRequest, "The request ended early and nothing was done: send it again whole.")
	}
	return api.Problemf(api.BadRequest, "The request is not valid HTTP/1.1: percent-encode spaces in the URL, and check the headers and the body's framing.")
}

// conclude does all that follows an answer, and leaves the connection to its next request.
func (x *Exchange) conclude() {
	assert.That(x.next.state == running, "a request ends with no step left")
	c, cohort := x.conn, x.cohort
	if c.Followed() {
		fileFollowers(x)
	}
	c.settle(&x.Caller)
	x.Front.Answered(x)
	x.observe()
	x.budget.close(x.Event.Status, &c.holdUp)
	x.body.release()
	x.pass.Leave()
	keep := finishAnswer(x)
	c.exchange = nil
	x.release()
	c.Next(keep)
	cohort.leave()
}

func (x *Exchange) release() {
	x.Caller.Arrival.Close()
	x.fetch.reading.Release()
	x.Answer.release()
	delivery, answer := x.Caller.Delivery, x.Answer // which keep their room
	*x = Exchange{}
	x.Caller.Delivery, x.Answer = delivery, answer
	exchanges.Put(x)
}
