package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// MaxHeaderBytes bounds a request's line and headers together.
const MaxHeaderBytes = 16 << 10

// An exchange has the buffers with which a request is read and answered. It is pooled.
type exchange struct {
	server *Server
	in     *bufio.Reader
	header fasthttp.RequestHeader
	query  fasthttp.Args
	write  [1]readgate.Write
	head   []byte       // the answer's status line and headers
	text   bytes.Buffer // its body, unless that is a shard's content
	parts  [][]byte     // of one write

	*request // own, or one of a batch
	own      request
}

// A request is the part of an exchange that starts afresh each time. It is all
// that answering a read needs.
type request struct {
	conn   *conn
	caller api.Caller
	pass   admission.Pass
	ctx    context.Context
	date   []byte
	target target
	token  presentedToken
	body   *[]byte // see readBody
	event  Event

	isHead, isHTTP11 bool
	unread           bool // the client has more of the request to send
	last             bool // the connection ends with this answer
	broken           bool // part of the answer did not reach the client
	// A batched request must not wait. Its batch announces it, and sees to what is unsent.
	batched bool
	unsent  []byte
}

func newExchange(s *Server) *exchange {
	x := &exchange{server: s, in: bufio.NewReaderSize(nil, MaxHeaderBytes)}
	x.request = &x.own
	return x
}

// serve answers the request that has begun on c, and any that were sent behind
// it. It reports whether the connection can be used again.
func (x *exchange) serve(c *conn) bool {
	x.in.Reset(c)
	c.serving = x
	keep := true
	for keep && x.requestBuffered(c) {
		keep = x.serveOne(c)
	}
	x.in.Reset(nil)
	c.endPipeline()
	c.serving = nil
	return keep
}

// requestBuffered skips the blank line that some clients send after a body.
func (x *exchange) requestBuffered(c *conn) bool {
	buffered, _ := x.in.Peek(min(x.in.Buffered()+len(c.pending), MaxHeaderBytes))
	_, _ = x.in.Discard(len(buffered) - len(bytes.TrimLeft(buffered, "\r\n")))
	return x.in.Buffered() > 0
}

func (x *exchange) serveOne(c *conn) (keep bool) {
	x.conn = c
	if c.pipeline != nil {
		x.caller.Arrival = c.pipeline.Pipelined()
	}
	p := x.readHeader()
	if p == nil {
		x.notePipeline()
		p = x.route()
	}
	if p != nil {
		x.refuse(p)
	}
	keep = x.conclude()
	if keep && c.pipeline != nil {
		c.lookAhead() // the pipeline lasts while more has come
	}

	x.caller.Arrival.Close()
	x.caller.Clear()
	x.own, x.write = request{caller: x.caller}, [1]readgate.Write{}
	if x.text.Cap() > maxKeptTextBytes {
		x.text = bytes.Buffer{}
	}
	return keep
}

// conclude does all that follows an answer, and reports whether the connection can be used again.
func (x *exchange) conclude() (keep bool) {
	x.caller.Settle(!x.broken)
	x.observe()
	x.releaseBody()
	x.dismiss()
	return x.finish()
}

func (x *exchange) readHeader() *api.Problem {
	x.conn.began, x.event.Kind = time.Now(), KindOther
	err := x.header.Read(x.in)
	x.isHead, x.isHTTP11 = x.header.IsHead(), x.header.IsHTTP11()
	if x.startClock(); err != nil {
		x.unread, x.last = true, true
		if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
			return api.Problemf(api.HeadersTooLarge, "The URL and headers are over %d bytes: send fewer or shorter ones.", MaxHeaderBytes)
		}
		return x.unreadable(err)
	}
	length := x.header.ContentLength()
	x.unread = length > 0 || length == chunked
	x.last = x.header.ConnectionClose() || x.conn.surplus
	return nil
}

// unreadable explains a request that did not arrive whole. It does not quote
// err, which may quote the request, and so a token.
func (x *exchange) unreadable(err error) *api.Problem {
	x.last = true
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return api.Problemf(api.TooSlow, "The request stopped arriving and nothing was done: send it again without pausing, with CRLF after each header and after the last, and a Content-Length that matches its body.")
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return api.Problemf(api.BadRequest, "The request ended early and nothing was done: send it again whole.")
	}
	return api.Problemf(api.BadRequest, "The request is not valid HTTP/1.1: percent-encode spaces in the URL, and check the headers and the body's framing.")
}

// startClock gives the request its deadline.
func (x *exchange) startClock() {
	tick := x.server.clock.at(x.conn.began)
	x.ctx, x.date = tick.ctx, tick.date
}

// restartClock gives it a new one after its upload. The time that its client took does not
// count against the gateway's, but the time that it waited to be admitted does.
func (x *exchange) restartClock() {
	tick := x.server.clock.before(x.pass.Waited())
	x.ctx, x.date = x.withPass(tick.ctx), tick.date
}

// finish disposes of a body that was not wanted, and reports whether another
// request can follow.
func (x *exchange) finish() bool {
	switch {
	case x.broken, x.event.Status == http.StatusRequestTimeout:
		return false
	case x.unread && x.last:
		x.conn.linger()
	case x.unread:
		_, err := x.in.Discard(x.header.ContentLength())
		return err == nil
	}
	return !x.last
}
