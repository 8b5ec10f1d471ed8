package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
	"readgate/internal/net/socket"
	"readgate/internal/server/api"
	"readgate/internal/storage/delta"
)

const (
	jsonType    = "application/json"
	problemType = "application/problem+json"
	textType    = "text/plain; charset=utf-8"

	maxKeptTextBytes = 16 << 10
)

// appendStatus starts an answer. A cached one would be a read that nobody
// recorded, and a transformed one not the version that was.
func appendStatus(head []byte, status int) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	return append(head, "\r\nCache-Control: no-store, no-transform\r\nX-Content-Type-Options: nosniff\r\n"...)
}

func appendHeader[T string | []byte](head []byte, name string, value T) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

func appendNumber(head []byte, before string, n uint64, after string) []byte {
	return append(strconv.AppendUint(append(head, before...), n, 10), after...)
}

// begin starts the answer. Headers may then be added, until send.
func (x *exchange) begin(status int) {
	x.event.Status = status
	x.head = appendHeader(appendStatus(x.head[:0], status), "Date", x.date)
}

func (x *exchange) set(name, value string) { x.head = appendHeader(x.head, name, value) }

func (x *exchange) setVersion(v readgate.Position) {
	x.head = appendNumber(x.head, "Shard-Version: ", uint64(v), "\r\n")
}

func (x *exchange) setETag(v readgate.Position) {
	x.head = appendNumber(x.head, `ETag: "`, uint64(v), "\"\r\n")
}

func (x *exchange) setReplayed(replayed bool) {
	if replayed {
		x.set("Idempotent-Replayed", "true")
	}
}

// endHead decides the fate of the connection, and tells the client.
func (x *exchange) endHead() {
	x.last = x.last || x.server.draining.Load() || x.unread && !x.skippable()
	if x.last {
		x.set("Connection", "close")
	} else if !x.isHTTP11 {
		x.set("Connection", "keep-alive")
	}
	x.head = append(x.head, "\r\n"...)
}

// send finishes the answer. The type is empty for a status that has no body.
func (x *exchange) send(contentType string, body []byte) { x.sendBody(contentType, delta.Whole(body)) }

func (x *exchange) sendBody(contentType string, body delta.Body) {
	if contentType != "" {
		x.set("Content-Type", contentType)
		x.head = appendNumber(x.head, "Content-Length: ", uint64(body.Len()), "\r\n")
	}
	x.endHead()
	x.complete(x.head, body)
}

// complete writes the end of the answer. If that shows a read, it leaves that to the
// batch, which then announces it.
func (x *exchange) complete(head []byte, body delta.Body) {
	if !x.caller.Unsettled() {
		x.lookBehind()
		x.transmit(head, body)
		return
	}
	if !x.isHead && body.Len() > 0 && socket.MayStall(x.conn.socket, body.Len()) {
		head, body, x.begunToSend = x.transmitAllButLastByte(head, body), delta.Body{}, true
	}
	x.head, x.content = head, body
}

// transmit writes part of the answer, and notes if the client cannot have it.
func (x *exchange) transmit(head []byte, body delta.Body) {
	x.sendParts(x.partsOf(head, body), body.Len())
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
func (x *exchange) transmitAllButLastByte(head []byte, body delta.Body) (last []byte) {
	parts := x.partsOf(head, body)
	first, rest := cutParts(parts, len(head)+body.Len()-1-min(trailingSpace(parts), body.Len()-1))
	last = slices.Concat(rest...)
	used := x.server.clock.Timeout - time.Until(x.deadline())
	x.sendParts(first, body.Len())
	x.setDeadline(x.server.clock.Before(used).Deadline) // a slow download does not use up the gateway's time
	return last
}

func (x *exchange) partsOf(head []byte, body delta.Body) [][]byte {
	b := x.batch
	clear(b.parts)
	b.parts = append(b.parts[:0], head)
	if !x.isHead {
		b.parts = body.AppendPieces(b.parts)
		x.event.SentBytes += body.Len()
	}
	return b.parts
}

func (x *exchange) sendJSON(contentType string, value any) {
	x.text.Reset()
	// Our own types always encode, given that text is allowed to be anything.
	_ = json.MarshalWrite(&x.text, value, jsontext.AllowInvalidUTF8(true))
	x.text.WriteByte('\n')
	x.send(contentType, x.text.Bytes())
}

func (x *exchange) refuse(p *api.Problem) {
	if x.toolErrors != nil {
		x.sendToolErrors(p)
		return
	}
	x.beginProblem(p)
	x.sendJSON(problemType, p)
}

func (x *exchange) beginProblem(p *api.Problem) {
	x.begin(p.Status)
	x.event.Code = p.Code
	x.setReplayed(x.caller.Outcome.Replayed)
	switch {
	case p.Status == http.StatusUnauthorized:
		x.set("WWW-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
		x.set("WWW-Authenticate", `Bearer realm="Readgate"`)
	case p.Status == http.StatusProxyAuthRequired:
		x.set("Proxy-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
	case retryable(p.Status):
		x.set("Retry-After", "1")
	}
}

func retryable(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}
