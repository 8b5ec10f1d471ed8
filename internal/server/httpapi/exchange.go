package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/storage/delta"
)

// MaxHeaderBytes bounds a request's line and headers together.
const MaxHeaderBytes = 16 << 10

// A parser has the buffers with which a request's head is read. A batch's requests use them in turn.
type parser struct {
	in     *bufio.Reader
	header fasthttp.RequestHeader
	query  fasthttp.Args
}

// An exchange is one request and its answer. It is pooled.
type exchange struct {
	server  *Server
	conn    *conn
	batch   *batch
	*parser // nil once the request's handler has returned

	caller api.Caller
	pass   admission.Pass
	shared wait.Shared
	ctx    context.Context // has both of those
	date   []byte
	target target
	token  claim     // kept so that it can be checked again
	body   *[]byte   // see readBody
	chunks io.Reader // of a chunked body that has been begun
	event  Event
	waited time.Duration // for the cluster's naming, and for the table of tokens

	untaken *sync.WaitGroup // counts it until it has been taken up; see backlog.go

	// resume is the rest of a handler that has added an operation to the batch's round.
	resume handler
	// admitted is the rest of a handler that has to queue for work of a given cost: see inTurn.
	admitted handler
	cost     int

	key        string   // of a commit
	filed      []string // the keys of its calls, if they have been filed
	writes     []readgate.Write
	wanted     *readgate.Condition // of a read
	reading    gateway.Reading
	write      [1]readgate.Write
	committing gateway.Committing

	head    []byte       // the answer's status line and headers
	text    bytes.Buffer // its body, unless that is a shard's content
	content delta.Body   // what is left to write after head, once the answer is composed
	// toolErrors, if set, is the body with which an MCP post is refused.
	toolErrors []byte
	// afterAnswer, if set, is called once the answer has been written.
	afterAnswer func()

	isHead, isHTTP11 bool
	length           int  // of the body, or chunked
	unread           bool // the client has more of the request to send
	awaitsContinue   bool // and will not until it is told to
	last             bool // the connection ends with this answer
	broken           bool // part of the answer did not reach the client
	proxied          bool // see cameThroughProxy
	begunToSend      bool // all but the last byte of the answer has been written
	mayBeRepeat      bool // see warnOfRepeat
	handled          bool // its keys are known, or it has been refused
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func newExchange(c *conn) *exchange {
	x := exchanges.Get().(*exchange)
	x.server, x.conn, c.exchange = c.server, c, x
	x.caller.Arrived = c.arrived
	if c.paced != nil && !c.parked.IsZero() && c.arrived.Sub(c.parked) > minQuiet {
		x.caller.Quiet = c
	}
	return x
}

// conclude does all that follows an answer, and leaves the connection to its next request.
func (x *exchange) conclude() {
	x.watchAnswer()
	if x.conn.followed {
		x.fileFollowers()
	}
	x.caller.Settle(!x.broken)
	if x.afterAnswer != nil {
		x.afterAnswer()
	}
	x.observe()
	x.releaseBody()
	x.dismiss()
	c, keep := x.conn, x.finish()
	c.exchange = nil
	x.release()
	if keep {
		c.park()
	} else {
		c.endAfterAnswer()
	}
}

func (x *exchange) release() {
	x.caller.Arrival.Close()
	x.caller.Clear()
	x.reading.Release()
	if x.text.Cap() > maxKeptTextBytes {
		x.text = bytes.Buffer{}
	}
	caller, head, text := x.caller, x.head, x.text
	*x = exchange{}
	x.caller, x.head, x.text = caller, head, text
	exchanges.Put(x)
}

func (x *exchange) readHeader() *api.Problem {
	x.conn.began, x.event.Kind = time.Now(), KindOther
	err := x.header.Read(x.in)
	x.isHead, x.isHTTP11 = x.header.IsHead(), x.header.IsHTTP11()
	x.startClock()
	if err != nil {
		x.unread, x.last = true, true
		if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
			return api.Problemf(api.HeadersTooLarge, "The URL and headers are over %d bytes: send fewer or shorter ones.", MaxHeaderBytes)
		}
		return x.unreadable(err)
	}
	x.length, x.proxied = x.header.ContentLength(), x.cameThroughProxy()
	x.unread = x.length > 0 || x.length == chunked
	x.last = x.header.ConnectionClose() || x.conn.surplus
	if x.unread {
		x.awaitsContinue = x.isHTTP11 && bytes.EqualFold(x.header.Peek("Expect"), []byte("100-continue"))
	}
	x.fileFollowersEarly()
	return x.allowForProxy()
}

// returnInput gives the connection back whatever the parser has taken from it and not used.
func (x *exchange) returnInput() {
	if x.parser != nil && x.in.Buffered() > 0 {
		buffered, _ := x.in.Peek(x.in.Buffered())
		x.conn.pending = slices.Concat(buffered, x.conn.pending)
		x.in.Reset(x.conn)
	}
}

// releaseParser leaves the parser to the batch's next request.
func (x *exchange) releaseParser() {
	x.returnInput()
	x.parser = nil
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

// startClock gives the request its deadline, once its headers have come. The time that they took is its client's.
func (x *exchange) startClock() {
	moment := x.server.clock.At(time.Now())
	x.date = moment.Date
	x.setDeadline(moment.Deadline)
}

// setDeadline makes the request's context from one that has only a deadline.
func (x *exchange) setDeadline(ctx context.Context) {
	x.shared = wait.Shared{Context: ctx, Sharer: x}
	x.ctx = x.pass.In(&x.shared)
}

// restartClock gives it a new one after its upload. The time that its client took does not
// count against the gateway's, but the time that it waited to be identified and admitted does.
func (x *exchange) restartClock() {
	moment := x.server.clock.Before(x.pass.Waited() + x.waited)
	x.date = moment.Date
	x.setDeadline(moment.Deadline)
}

// finish disposes of a body that was not wanted, and reports whether another
// request can follow.
func (x *exchange) finish() bool {
	switch {
	case x.broken && x.conn.unseen != nil && !x.unread && x.conn.hasLeft() && x.server.backlog.isRecent():
		// The requests behind it will do nothing, but may be first copies. Their answers must not pass for this one's.
		x.GoAlone()
		x.conn.closeWrite()
	case x.broken, x.event.Status == http.StatusRequestTimeout:
		return false
	case x.unread && x.last:
		x.GoAlone()
		if x.event.Status == http.StatusTooManyRequests && x.length > maxSkippedBytes && !x.awaitsContinue {
			x.conn.provokeReset()
		}
		x.conn.linger()
	case x.unread:
		skipped := x.skipBody()
		x.lookBehind()
		return skipped
	}
	return !x.last
}
