package http1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"net/textproto"
	"slices"

	"github.com/valyala/fasthttp"
)

// MaxHeadBytes bounds a request's line and headers together.
const MaxHeadBytes = 16 << 10

// maxShortHeadBytes fit in one packet on any usual path, with TLS.
const maxShortHeadBytes = 1100

// The errors of a head that is over MaxHeadBytes.
var (
	ErrHeadTooLarge = errors.New("the request's head is too large")
	ErrURLTooLong   = errors.New("the request's first line is too long")
)

// A Header is a request's line and headers.
type Header = fasthttp.RequestHeader

// A Parser has the buffers with which a request's head is read. Many connections can use one in turn.
type Parser struct {
	in     *bufio.Reader
	header Header
}

// NewParser returns a parser.
func NewParser() *Parser { return &Parser{in: bufio.NewReaderSize(nil, MaxHeadBytes)} }

// A Request is a connection's present request, and the reader of its body.
type Request struct {
	Header                  *Header // nil after ReleaseParser
	Length                  int     // of the body; Chunked, or another negative number if none is stated
	IsGet, IsHead, IsHTTP11 bool

	conn   *Conn
	parser *Parser
	last   bool // the connection ends with its answer
	// long is set if it may have been several packets. A client that sends a short head in pieces does so with its commits too.
	long bool
	// headless is set until its head has been parsed.
	headless bool
	framing
}

// ReadHead parses the request that Conn.Receive has begun. It may wait for the rest of the head.
// A request whose head is unreadable must still be answered. Never show the error: it may quote the request.
func (r *Request) ReadHead(c *Conn, p *Parser) error {
	h := &p.header
	*r = Request{Header: h, conn: c, parser: p, headless: true}
	p.in.Reset((*input)(c)) // whose first read takes all that is in the Inbox
	err := h.Read(p.in)
	r.IsGet, r.IsHead, r.IsHTTP11 = h.IsGet(), h.IsHead(), h.IsHTTP11()
	if err != nil {
		r.unread, r.last = true, true
		if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
			if !bytes.ContainsRune(r.buffered(), '\n') {
				return ErrURLTooLong
			}
			return ErrHeadTooLarge
		}
		return err
	}
	r.Length, r.headless = h.ContentLength(), false
	r.leftBytes, r.unread = r.Length, r.Length > 0 || r.Length == Chunked
	r.last = h.ConnectionClose() || c.surplus
	r.long = r.unread || len(h.RequestURI())+len(h.RawHeaders()) > maxShortHeadBytes
	r.awaitsContinue = r.unread && r.IsHTTP11 && bytes.EqualFold(h.Peek("Expect"), []byte("100-continue"))
	return nil
}

// AllHaveBodies says that all of this client's requests have one. If it sends a short body apart from the head, it does
// so with its commits too. So a short request need not have its packets counted.
func (r *Request) AllHaveBodies() {
	r.long = r.Length == Chunked || len(r.Header.RequestURI())+len(r.Header.RawHeaders())+r.Length > maxShortHeadBytes
}

// IsBare reports whether the request is short and has been read whole, keeps its connection, and nothing has come behind it.
func (r *Request) IsBare() bool {
	return r.IsHTTP11 && !r.long && !r.unread && !r.last && r.Buffered() == 0
}

// SkipHead takes the place of ReadHead, if all that has been received is known to be such a request. It then counts as a GET, and has no Header.
func (r *Request) SkipHead(c *Conn) {
	*r = Request{Length: noLength, IsGet: true, IsHTTP11: true, conn: c}
	c.pending = nil
}

// Conn returns the request's connection.
func (r *Request) Conn() *Conn { return r.conn }

// Last reports whether the connection is to end with this request's answer.
func (r *Request) Last() bool { return r.last }

// MakeLast ends the connection with this request's answer.
func (r *Request) MakeLast() { r.last = true }

// OpenTunnel lets requests follow a CONNECT, whose "Connection: close" is about the tunnel's end.
func (r *Request) OpenTunnel() { r.last = r.conn.surplus }

// ReleaseParser leaves the parser to another connection's request.
func (r *Request) ReleaseParser() {
	r.returnInput()
	r.parser, r.Header = nil, nil
}

// buffered returns what the parser has taken from the connection and not used.
func (r *Request) buffered() []byte {
	if r.parser == nil {
		return nil
	}
	buffered, _ := r.parser.in.Peek(r.parser.in.Buffered())
	return buffered
}

// returnInput gives that back to the connection.
func (r *Request) returnInput() {
	if buffered := r.buffered(); len(buffered) > 0 {
		r.conn.pending = slices.Concat(buffered, r.conn.pending)
		r.parser.in.Reset((*input)(r.conn))
	}
}

// Buffered returns how many bytes have been taken from the socket, and not yet used.
func (r *Request) Buffered() int { return len(r.buffered()) + len(r.conn.pending) }

// Filed says that the owner has taken note of all that it has read of the request. That counts
// for Server.FiledThrough if the connection holds nothing else: in the parser, in TLS or in its socket.
func (r *Request) Filed() {
	if r.Buffered() == 0 {
		r.conn.filed()
	}
}

// LookBehind notes whether another request has begun to arrive behind this one. Call it just before the
// answer's last write. If the body is still to be skipped it does nothing, and Answer.Finish looks instead.
func (r *Request) LookBehind() {
	if r.last || r.unread {
		return
	}
	r.returnInput()
	if r.conn.paced != nil {
		r.conn.paced.Poll() // so that what follows this answer is not dated before it
	}
	r.conn.lookForRequest()
	if r.long {
		r.conn.countPackets()
	}
}

// Followers yields the heads that are pipelined behind this request, each with what has come of its body. It sees only
// the input that has been taken from the socket, and yields nothing if none has come since it last looked. It uses up no input, and does not wait.
func (r *Request) Followers(yield func(*Header, []byte) bool) {
	c, ownBytes := r.conn, 0
	if r.unread {
		ownBytes = r.leftBytes
	}
	if c.searched || ownBytes < 0 || r.Buffered() <= ownBytes {
		return
	}
	c.searched, c.cutShort = true, false
	behind := slices.Concat(r.buffered(), c.pending)[ownBytes:]
	if len(bytes.TrimLeft(behind, "\r\n")) == 0 {
		return
	}
	in, h := bufio.NewReaderSize(bytes.NewReader(behind), len(behind)), new(Header)
	for c.cutShort = true; c.cutShort && h.Read(in) == nil; {
		if body, whole := bodyIn(in, h.ContentLength()); !yield(h, body) || !whole {
			return
		}
		rest, _ := in.Peek(in.Buffered())
		c.cutShort = len(bytes.TrimLeft(rest, "\r\n")) > 0
	}
}

// bodyIn takes a body from input that is all in memory, or as much of it as is there.
func bodyIn(in *bufio.Reader, length int) (body []byte, whole bool) {
	if length != Chunked {
		body, _ = in.Peek(min(max(length, 0), in.Buffered()))
		_, _ = in.Discard(len(body))
		return body, len(body) >= length
	}
	body, err := io.ReadAll(httputil.NewChunkedReader(in))
	if err == nil {
		_, err = textproto.NewReader(in).ReadMIMEHeader() // its trailers
	}
	return body, err == nil
}

// FollowersCutShort reports whether Followers has stopped in the middle of a request, so that others may lie unseen behind that.
func (r *Request) FollowersCutShort() bool { return r.conn.cutShort && !r.unread }
