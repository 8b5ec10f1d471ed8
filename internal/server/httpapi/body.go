package httpapi

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"net/http/httputil"
	"sync"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

const (
	chunked = -1 // fasthttp's ContentLength of such a body

	// trustedBodyBytes is the most that is set aside on a Content-Length's word alone. Once a
	// client has sent that much it gets room for all the rest, since uploads that each waited
	// for a little more could fill the memory with none of them able to finish.
	trustedBodyBytes = admission.SmallBytes
	// maxSkippedBytes is the longest unwanted body that is read and dropped,
	// so that shedding load does not set off a storm of new connections.
	maxSkippedBytes = 256 << 10
)

// buffers[i] holds slices with a capacity of 1<<i bytes.
var buffers [bits.UintSize]sync.Pool

// readBody returns the request's body, which is valid until it is answered. If it fails, x.body has what came.
func (x *exchange) readBody(limitBytes int) ([]byte, *api.Problem) {
	length := x.length
	if encoding := x.header.ContentEncoding(); len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
		return nil, api.Problemf(api.UnsupportedEncoding, "Content-Encoding %.40q is not supported: send the body uncompressed.", encoding)
	}
	if !x.unread {
		return nil, x.checkLength()
	}
	if length > limitBytes {
		return nil, tooLarge(limitBytes)
	}
	if x.event.Kind == KindCommit {
		x.pass.Committing()
		if x.pass.Hopeless(x.ctx, admission.CommitWork+length) {
			return nil, overloaded
		}
	}
	if p := x.growBody(min(max(length, 1024), trustedBodyBytes), 0); p != nil {
		return nil, p
	}
	if x.awaitsContinue {
		// A client that has been told to continue knows that its request has arrived.
		x.arrive()
		if err := x.caller.Arrival.Await(x.ctx); err != nil {
			return nil, api.ProblemOf(err)
		}
	}
	x.askForBody()
	var p *api.Problem
	if length == chunked {
		p = x.readChunks(limitBytes)
	} else {
		p = x.fill((*unbuffered)(x), length)
	}
	if p == nil && len(*x.body) < length {
		p = x.unreadable(io.ErrUnexpectedEOF)
	}
	if p != nil {
		x.last = true
		return nil, p
	}
	x.unread = false
	x.restartClock()
	return *x.body, x.confirmToken()
}

// askForBody comes before a body is read, or read on.
func (x *exchange) askForBody() {
	if x.awaitsContinue {
		x.awaitsContinue = false
		_ = x.conn.send([][]byte{[]byte("HTTP/1.1 100 Continue\r\n\r\n")}) // if it fails, so will the read
	}
	if x.length == chunked && x.chunks == nil {
		x.leaveBatch() // its framing may be any length
		x.chunks = httputil.NewChunkedReader(x.in)
	}
}

func tooLarge(limitBytes int) *api.Problem {
	return api.Problemf(readgate.TooLarge, "The body is over the limit of %d bytes and nothing was written: split it into smaller shards or commits.", limitBytes)
}

// skippable reports whether the unread body is short and sure to come.
func (x *exchange) skippable() bool {
	return x.length != chunked && x.length <= maxSkippedBytes && !x.awaitsContinue
}

// fill reads into the body until it has n bytes or r ends.
func (x *exchange) fill(r io.Reader, n int) *api.Problem {
	var transfer *admission.Transfer
	defer func() { transfer.End() }()
	for len(*x.body) < n {
		if len(*x.body) == cap(*x.body) {
			transfer.End() // a wait for memory is not the client's doing
			transfer = nil
			if p := x.growBody(2*cap(*x.body), n); p != nil {
				return p
			}
		}
		if transfer == nil && cap(*x.body) > trustedBodyBytes {
			transfer = x.watchTransfer()
		}
		body := *x.body
		// A read of a chunk returns only when it is full, so a longer one would hide the steps.
		step := (len(body)/admission.StepBytes + 1) * admission.StepBytes
		read, err := r.Read(body[len(body):min(n, cap(body), step)])
		*x.body = body[:len(body)+read]
		if transfer != nil && len(*x.body) == step {
			transfer.Step()
		}
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return x.unreadable(err)
		}
	}
	if transfer != nil {
		x.pass.Holding(cap(*x.body)) // a chunked body may have needed less
	}
	return nil
}

func (x *exchange) readChunks(limitBytes int) *api.Problem {
	if p := x.fill(x.chunks, limitBytes+1); p != nil {
		return p
	}
	if len(*x.body) > limitBytes {
		return tooLarge(limitBytes)
	}
	return x.skipTrailers()
}

func (x *exchange) skipTrailers() *api.Problem {
	for {
		line, err := x.in.ReadSlice('\n')
		if err != nil {
			return x.unreadable(err)
		}
		if len(bytes.TrimRight(line, "\r\n")) == 0 {
			return nil
		}
	}
}

// growBody moves the body to a buffer of n bytes or more, on its way to mostBytes at most.
func (x *exchange) growBody(n, mostBytes int) *api.Problem {
	if n > trustedBodyBytes && x.length != chunked {
		n = mostBytes
	}
	class := bits.Len(uint(n - 1))
	var err error
	switch {
	case n <= trustedBodyBytes:
		err = x.pass.Hold(x.ctx, 1<<class, nil)
	case x.length == chunked && x.pass.HoldSoFar(1<<class):
	default:
		x.restartClock() // the part that has come may have taken long
		err = x.pass.HoldUpload(x.ctx, max(1<<class, mostBytes), 1<<class, x.arrive)
	}
	if err != nil {
		return api.ProblemOf(err)
	}
	larger, ok := buffers[class].Get().(*[]byte)
	if !ok {
		larger = new(make([]byte, 0, 1<<class))
	}
	if x.body != nil {
		*larger = append(*larger, *x.body...)
		x.releaseBody()
	}
	x.body = larger
	return nil
}

func (x *exchange) releaseBody() {
	if x.body == nil {
		return
	}
	size := cap(*x.body)
	*x.body = (*x.body)[:0]
	buffers[bits.TrailingZeros(uint(size))].Put(x.body)
	x.body = nil
}

// An unbuffered reads what came with the headers, and then straight from the
// connection, where bufio would copy anything shorter than its buffer.
type unbuffered exchange

func (u *unbuffered) Read(p []byte) (int, error) {
	if u.in.Buffered() > 0 {
		return u.in.Read(p)
	}
	return u.conn.Read(p)
}
