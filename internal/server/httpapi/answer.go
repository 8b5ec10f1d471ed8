package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
	"readgate/internal/server/s3api"
)

const (
	jsonType    = "application/json"
	problemType = "application/problem+json"
	textType    = "text/plain; charset=utf-8"

	maxKeptTextBytes = 16 << 10
)

// everyAnswer has the headers of all answers. An answer from a cache would be a read that nobody
// recorded, and one that a proxy had transformed would differ from the version that was recorded.
const everyAnswer = "Cache-Control: no-store, no-transform\r\nX-Content-Type-Options: nosniff\r\n"

// notTLS returns the answer to plain HTTP on a port that speaks TLS.
func notTLS() []byte {
	const body = `{"title":"Bad Request","status":400,"code":"bad_request","detail":"This port speaks TLS: use an https:// URL."}`
	return fmt.Appendf(nil, "HTTP/1.1 400 Bad Request\r\n%sContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", everyAnswer, problemType, len(body), body)
}

// An answer adds Readgate's headers to an http1.Answer, and makes the bodies that are not a shard's content.
type answer struct {
	http1.Answer
	text bytes.Buffer
	page *[]byte // from pages
}

// pages holds room for listings, since a usual one is over maxKeptTextBytes.
var pages = sync.Pool{New: func() any { return new([]byte) }}

func (a *answer) setVersion(v readgate.Shown) { a.SetNumber("Shard-Version", uint64(v)) }

func (a *answer) setReplayed(replayed bool) {
	if replayed {
		a.Set("Idempotent-Replayed", "true")
	}
}

// json returns a value's JSON. Like the results of accepted and listing, it is valid until the next body is made.
func (a *answer) json(value any) []byte {
	a.text.Reset()
	// Our own types always encode, given that text is allowed to be anything.
	_ = json.MarshalWrite(&a.text, value, jsontext.AllowInvalidUTF8(true))
	a.text.WriteByte('\n')
	return a.text.Bytes()
}

func (a *answer) accepted(position readgate.Position) []byte {
	a.text.Reset()
	a.text.Grow(64)
	return append(strconv.AppendUint(append(a.text.AvailableBuffer(), `{"position":`...), uint64(position), 10), "}\n"...)
}

func (a *answer) listing(l api.Listing) []byte {
	a.page = pages.Get().(*[]byte)
	*a.page = append(l.AppendJSON((*a.page)[:0]), '\n')
	return *a.page
}

// release gives back the memory that is too large to keep for the next answer.
func (a *answer) release() {
	if a.text.Cap() > maxKeptTextBytes {
		a.text = bytes.Buffer{}
	}
	if a.page != nil {
		pages.Put(a.page)
		a.page = nil
	}
}

// begin starts the answer. Headers may then be added, until send.
func (x *exchange) begin(status int) {
	x.event.Status = status
	x.answer.Start(status, everyAnswer, x.budget.date)
	x.answer.SetNumber("Request-Id", x.event.ID)
	x.event.trail[answerBegun] = time.Since(x.conn.Began())
}

// send finishes the answer. The type is empty for a status that has no body.
func (x *exchange) send(contentType string, body []byte) {
	if contentType != "" {
		x.answer.Set("Content-Type", contentType)
		x.answer.SetNumber("Content-Length", uint64(len(body)))
	}
	if x.caller.Delivery.NeedsProof() {
		x.answer.AskToClose()
	}
	x.complete(x.answer.EndHead(), body)
}

func (x *exchange) sendJSON(contentType string, value any) { x.send(contentType, x.answer.json(value)) }

func (x *exchange) refuse(p *api.Problem) {
	if x.post.toolErrors != nil {
		x.sendToolErrors(p)
		return
	}
	if x.isPresigned() {
		p = forBearer(p)
	}
	if x.target.s3 != nil {
		x.send(s3api.ContentType, x.beginS3Error(p))
		return
	}
	x.beginProblem(p)
	x.sendJSON(problemType, p)
}

func (x *exchange) beginProblem(p *api.Problem) {
	x.begin(p.Status)
	x.event.Code = p.Code
	x.answer.setReplayed(x.caller.Outcome.Replayed)
	switch {
	case p.Status == http.StatusUnauthorized:
		if h := x.req.Header; h == nil || len(h.Peek("X-Requested-With")) == 0 { // a browser would keep a script waiting behind a password prompt
			x.answer.Set("WWW-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
		}
		x.answer.Set("WWW-Authenticate", `Bearer realm="Readgate"`)
	case p.Status == http.StatusProxyAuthRequired:
		x.answer.Set("Proxy-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
	case p.Code == api.UnsupportedEncoding && x.event.Kind == KindMCP:
		x.answer.Set("Accept-Encoding", "identity")
	case p.Code == api.UnsupportedEncoding:
		x.answer.Set("Accept-Encoding", meaning.Codings)
	case p.Code == api.UnsupportedType:
		x.answer.Set("Accept-Patch", meaning.PatchTypes)
	case retryable(p.Status):
		x.answer.Set("Retry-After", "1")
	}
}

func retryable(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}
