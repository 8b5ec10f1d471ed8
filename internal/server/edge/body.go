package edge

import (
	"errors"
	"io"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

// trustedBodyBytes is the most that is set aside on a Content-Length's word alone. Once a
// client has sent that much it gets room for all the rest, since uploads that each waited
// for a little more could fill the memory with none of them able to finish.
const trustedBodyBytes = admission.SmallBytes

// ReadChecked returns the decoded body of a request whose head has been checked, if it has the digests that the head gives.
func (x *Exchange) ReadChecked(request *meaning.Request, limitBytes int) ([]byte, *api.Problem) {
	body, p := x.ReadBody(limitBytes)
	if p != nil || !request.HasDigests() && !request.IsCompressed() {
		return body, p
	}
	x.BeforeLongWork()
	if p = request.CheckDigests(body); p == nil && request.IsCompressed() { // a digest is of the bytes as they were sent
		p = x.decompress(request, limitBytes)
	}
	return x.body.bytes(), p
}

// ReadBody returns the request's body, which is valid until it is answered. If it fails, x.body has what came.
func (x *Exchange) ReadBody(limitBytes int) ([]byte, *api.Problem) {
	length := x.Req.Length
	if !x.Req.Unread() {
		if err := x.Req.CheckLength(); err != nil { // a write that gives no length would otherwise empty the shard
			return nil, unreadable(err)
		}
		return nil, x.checkEnd()
	}
	if length > limitBytes {
		return nil, TooLarge(limitBytes)
	}
	if x.Event.Kind == KindCommit {
		x.change.upload.enter(x)
		x.pass.Committing()
	}
	if p := x.growBody(min(max(length, 1024), trustedBodyBytes), 0); p != nil {
		return nil, p
	}
	if x.Req.AwaitsContinue() {
		// A client that has been told to continue knows that its request has arrived.
		x.GoAlone()
		x.Arrive()
		if err := x.Caller.Arrival.Await(x.Ctx); err != nil {
			return nil, api.ProblemOf(err)
		}
	}
	if length == http1.Chunked {
		length = limitBytes + 1
	}
	p := x.fill(length)
	if p == nil && len(x.body.bytes()) > limitBytes {
		p = TooLarge(limitBytes)
	}
	if p != nil {
		x.Req.MakeLast()
		return nil, p
	}
	if p := x.checkEnd(); p != nil {
		return nil, p
	}
	if len(x.body.bytes()) <= admission.SmallBytes {
		x.Caller.Arrival.Uploaded()
	}
	return x.body.bytes(), x.confirmToken()
}

// checkEnd refuses a write whose framing is seen to have cut its body short. A post that is cut does not parse.
func (x *Exchange) checkEnd() *api.Problem {
	if x.Event.Kind != KindCommit {
		return nil
	}
	if err := x.Req.CheckEnd(); err != nil {
		return unreadable(err)
	}
	return nil
}

// TooLarge refuses a body that is over a limit.
func TooLarge(limitBytes int) *api.Problem {
	return api.Problemf(readgate.TooLarge, "The body is over the limit of %d bytes and nothing was written: split it into smaller shards or commits.", limitBytes)
}

// fill reads the body until it ends, or n bytes have come.
func (x *Exchange) fill(n int) *api.Problem {
	var transfer *admission.Transfer
	defer func() { transfer.End() }()
	x.budget.pause()
	defer x.budget.start()
	for body := x.body.bytes(); len(body) < n; body = x.body.bytes() {
		if len(body) == cap(body) {
			transfer.End() // a wait for memory is not the client's doing
			transfer = nil
			x.budget.start()
			p := x.growBody(2*cap(body), n)
			if x.budget.pause(); p != nil {
				return p
			}
			continue
		}
		if transfer == nil && cap(body) > trustedBodyBytes {
			transfer = x.conn.watchTransfer()
		}
		// No read goes past the end of a step, so that each step is seen.
		step := (len(body)/admission.StepBytes + 1) * admission.StepBytes
		read, err := x.Req.Read(body[len(body):min(n, cap(body), step)])
		x.body.extend(read)
		x.change.upload.noteBody(x, x.body.bytes(), len(body)+read)
		if transfer != nil && len(body)+read == step {
			transfer.Step()
		}
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			x.change.upload.Stage = arrival.Stopped
			return unreadable(err)
		}
	}
	if transfer != nil {
		x.pass.Holding(cap(x.body.bytes())) // a chunked body may have needed less
	}
	return nil
}

// growBody moves the body to a buffer of n bytes or more, on its way to mostBytes at most.
func (x *Exchange) growBody(n, mostBytes int) *api.Problem {
	chunked := x.Req.Length == http1.Chunked
	if n > trustedBodyBytes && !chunked {
		n = mostBytes
	}
	var err error
	switch room := roomFor(n); {
	case n <= trustedBodyBytes:
		err = x.pass.Hold(x.Ctx, room, nil)
	case chunked && x.pass.HoldSoFar(room):
	default:
		x.GoAlone()
		err = x.pass.HoldUpload(x.Ctx, max(room, mostBytes), room, x.Arrive)
	}
	if err != nil {
		return api.ProblemOf(err)
	}
	x.body.grow(n)
	return nil
}
