package edge

import (
	"bytes"
	"slices"

	"readgate/internal/gateway/admission"
)

// unsent is what deliver has to write of an answer that shows reads.
type unsent struct {
	head  []byte
	body  []byte
	begun bool // the rest has been written, and head has only the answer's last byte
}

// Complete writes the end of the answer. If that shows a read, it leaves that to the
// batch, which then announces it.
func (x *Exchange) Complete(head, body []byte) {
	if !x.Caller.Delivery.Pending() {
		x.Req.LookBehind()
		x.Transmit(head, body)
		return
	}
	//sim:plant pipelined-during-download insert x.Req.LookBehind()
	if !x.Req.IsHead && len(body) > 0 && x.Answer.MayStall(len(body)) {
		x.unsent = unsent{head: x.transmitAllButLastByte(head, body), begun: true}
	} else {
		x.unsent = unsent{head: head, body: body}
	}
}

// Transmit writes part of the answer, and notes if the client cannot have it.
func (x *Exchange) Transmit(head, body []byte) {
	x.sendParts(x.partsOf(head, body), len(body))
}

// maxTrailingSpace bounds what is held back with the last byte.
const maxTrailingSpace = 4 << 10

// trailingSpace counts the white space at the end of parts. A decoder of JSON is done without it.
func trailingSpace(parts [][]byte) (n int) {
	for _, part := range slices.Backward(parts) {
		kept := len(bytes.TrimRight(part, " \t\r\n"))
		if n += len(part) - kept; kept > 0 {
			break
		}
	}
	return min(n, maxTrailingSpace)
}

// transmitAllButLastByte holds back the last byte that is no white space, and what follows it.
// It returns once the socket has room for those, so that their write does not wait for the client.
func (x *Exchange) transmitAllButLastByte(head, body []byte) (last []byte) {
	parts := x.partsOf(head, body)
	first, rest := cutParts(parts, len(head)+len(body)-1-min(trailingSpace(parts), len(body)-1))
	last = slices.Concat(rest...)
	x.budget.exclude(func() {
		x.sendParts(first, len(body))
		//sim:plant stalled-answer-outlives-accept skip
		x.Answer.AwaitRoom()
	})
	return last
}

func (x *Exchange) partsOf(head, body []byte) [][]byte {
	b := x.batch
	clear(b.parts)
	b.parts = append(b.parts[:0], head)
	if !x.Req.IsHead && len(body) > 0 {
		b.parts = append(b.parts, body)
		x.Event.SentBytes += len(body)
	}
	return b.parts
}

// sendParts writes parts, of which bodyBytes are the body, and notes if the client cannot have
// them. The node's work on the request is done, and what is left depends on the client.
func (x *Exchange) sendParts(parts [][]byte, bodyBytes int) {
	x.pass.Rest()
	if bodyBytes <= admission.SmallBytes {
		x.Answer.Send(parts)
		return
	}
	x.GoAlone()
	x.pass.Holding(max(bodyBytes, x.pass.Held()))
	transfer := x.conn.watchTransfer()
	defer transfer.End()
	for rest := parts; len(rest) > 0 && !x.Answer.Broken(); transfer.Step() {
		var step [][]byte
		step, rest = cutParts(rest, admission.StepBytes)
		x.Answer.Send(step)
	}
}

// cutParts returns the first n bytes of parts, and the rest.
func cutParts(parts [][]byte, n int) (first, rest [][]byte) {
	for len(parts) > 0 && len(parts[0]) <= n {
		n -= len(parts[0])
		first, parts = append(first, parts[0]), parts[1:]
	}
	if len(parts) > 0 {
		first, parts[0] = append(first, parts[0][:n]), parts[0][n:]
	}
	return first, parts
}
