package http1

import (
	"errors"
	"io"
)

const (
	// Chunked is the Length of a chunked body.
	Chunked = -1
	// noLength is that of a request which states none.
	noLength = -2
	// maxSkippedBytes is the longest unwanted body that is read and dropped,
	// so that shedding load does not set off a storm of new connections.
	maxSkippedBytes = 256 << 10
)

// ErrNoLength is the error of a PUT, POST or PATCH that says neither how long its body is nor
// that it is chunked. "Transfer-Encoding: identity" says neither.
var ErrNoLength = errors.New("the request does not say how long its body is")

// framing says how far a request's body has been read.
type framing struct {
	leftBytes      int         // of a body whose length is stated
	chunks         chunkReader // of a chunked one
	unread         bool        // the client has more of the request to send
	awaitsContinue bool        // and will not until it is told to
	begun          bool        // Read has been called
	overrun        bool        // see CheckEnd
}

// Unread reports whether some of the request is yet to be read.
func (r *Request) Unread() bool { return r.unread }

// Untouched reports whether the request has a body, and none of it has been asked for.
func (r *Request) Untouched() bool { return r.unread && !r.begun }

// AwaitsContinue reports whether the client sends no body until the first Read tells it to.
func (r *Request) AwaitsContinue() bool { return r.awaitsContinue }

// CheckLength is for a request that has no body, if the handler wants one. HTTP gives an empty body to a request
// that states no length, but its sender often has one, which may come in a later packet. So that is ErrNoLength.
func (r *Request) CheckLength() error {
	if r.Length >= 0 || !r.Header.IsPut() && !r.Header.IsPost() && !r.Header.IsPatch() {
		return nil
	}
	r.unread, r.last = true, true // what follows may be the body, and is no request
	return ErrNoLength
}

// Read reads the body, without its framing. It returns io.EOF only if all of the
// body has come. After any other error the connection ends with the answer.
func (r *Request) Read(p []byte) (n int, err error) {
	if !r.unread {
		return 0, io.EOF
	}
	if !r.begun && r.Length == Chunked {
		r.conn.owner.GoAlone() // it may have millions of chunks
	}
	r.begun = true
	if r.awaitsContinue {
		r.awaitsContinue = false
		_ = r.conn.send([][]byte{[]byte("HTTP/1.1 100 Continue\r\n\r\n")}) // if it fails, so will the read
	}
	if r.Length == Chunked {
		var ended bool
		n, ended, err = r.chunks.read(r.parser.in, p)
		r.unread = !ended
	} else {
		n, err = r.readInput(p[:min(len(p), max(r.leftBytes, 0))])
		r.took(n)
	}
	switch {
	case !r.unread:
		return n, io.EOF
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	}
	r.last = r.last || err != nil
	return n, err
}

// took counts bytes of a body whose length is stated.
func (f *framing) took(n int) {
	f.leftBytes -= n
	f.unread = f.leftBytes > 0
}

// readInput reads what came with the head, and then straight from the
// connection, where bufio would copy anything shorter than its buffer.
func (r *Request) readInput(p []byte) (int, error) {
	if len(r.buffered()) > 0 {
		return r.parser.in.Read(p)
	}
	return (*input)(r.conn).Read(p)
}

// Peek returns the body without reading it, if it is sure to come and fits the parser's buffer.
// It may wait, and returns less if the rest does not come.
func (r *Request) Peek() (body []byte) {
	if r.Untouched() && r.parser != nil && r.skippable() && r.Length <= r.parser.in.Size() {
		body, _ = r.parser.in.Peek(r.Length)
	}
	return body
}

// skippable reports whether the unread body is short and sure to come.
func (r *Request) skippable() bool {
	return r.Length != Chunked && r.leftBytes <= maxSkippedBytes && !r.awaitsContinue
}

// SkipBuffered drops what the parser holds of a body that is not wanted, which ReleaseParser would copy.
func (r *Request) SkipBuffered() {
	if r.parser != nil && r.unread && r.skippable() {
		skipped, _ := r.parser.in.Discard(min(r.parser.in.Buffered(), r.leftBytes))
		r.took(skipped)
	}
}

// SkipBody comes after Answer.EndHead. It disposes of a body that was not wanted, unless
// the connection is to end anyway. It reports false if the rest of the body did not come.
func (r *Request) SkipBody() bool {
	if !r.unread || r.last {
		return true
	}
	_, err := io.Copy(io.Discard, r)
	r.unread = false
	return err == nil
}
