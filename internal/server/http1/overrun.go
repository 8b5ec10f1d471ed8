package http1

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
)

// ErrOverrun is the error of a body that goes on after its stated length, or its last chunk.
var ErrOverrun = errors.New("what follows the request's body is no request")

// requestStart matches a request's line, or as much of one as has come. Any word could be a method, but so could
// the end of a text. So only a word in capitals, as all registered methods are, passes without the rest of its line.
var requestStart = regexp.MustCompile(`^(?:[A-Z][A-Z_-]*(?:$| +(?:/|\S*$|\S+ +(?:H|HT|HTT|HTTP)?$))|[\w-]+ +\S+ +HTTP/)`)

// CheckEnd is for a body that has been read. It returns ErrOverrun if bytes have come behind that which cannot begin
// a request, since they are the rest of what the client meant to send. It uses up no input, and does not wait.
func (r *Request) CheckEnd() error {
	c := r.conn
	if c.paced != nil { // on another socket, TLS would wait for the rest of a record
		ended := c.ended
		c.LookAhead() // which takes only what LookBehind would
		c.ended = ended
	}
	if r.Buffered() == 0 {
		return nil
	}
	blank := "\r\n"
	if r.Length == Chunked {
		blank += "0" // a stream whose last piece is empty may end twice, and has lost nothing
	}
	start := func(b []byte) []byte { return b[:min(len(b), lookAheadBytes)] }
	behind := bytes.TrimLeft(start(slices.Concat(start(r.buffered()), start(c.pending))), blank)
	if len(behind) == 0 || requestStart.Match(behind) {
		return nil
	}
	r.overrun, r.last = true, true
	return ErrOverrun
}
