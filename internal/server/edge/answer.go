package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

// The types of the usual bodies.
const (
	JSONType    = "application/json"
	ProblemType = "application/problem+json"
	TextType    = "text/plain; charset=utf-8"

	maxKeptTextBytes = 16 << 10
)

// everyAnswer has the headers of all answers. An answer from a cache would be a read that nobody
// recorded, and one that a proxy had transformed would differ from the version that was recorded.
const everyAnswer = "Cache-Control: no-store, no-transform\r\nX-Content-Type-Options: nosniff\r\n"

// notTLS returns the answer to plain HTTP on a port that speaks TLS.
func notTLS() []byte {
	const body = `{"title":"Bad Request","status":400,"code":"bad_request","detail":"This port speaks TLS: use an https:// URL."}`
	return fmt.Appendf(nil, "HTTP/1.1 400 Bad Request\r\n%sContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", everyAnswer, ProblemType, len(body), body)
}

// An Answer adds Readgate's headers to an http1.Answer, and makes the bodies that are not a shard's content.
type Answer struct {
	http1.Answer
	// Text is room for a body, which the next answer uses again.
	Text bytes.Buffer
	page *[]byte // from pages
}

// pages holds room for listings, since a usual one is over maxKeptTextBytes.
var pages = sync.Pool{New: func() any { return new([]byte) }}

// SetVersion gives the version of the shard that the answer is about.
func (a *Answer) SetVersion(v readgate.Shown) { a.SetNumber("Shard-Version", uint64(v)) }

// SetReplayed says whether the answer has the outcome of an earlier request.
func (a *Answer) SetReplayed(replayed bool) {
	if replayed {
		a.Set("Idempotent-Replayed", "true")
	}
}

// json returns a value's JSON. It is valid until the next body is made.
func (a *Answer) json(value any) []byte {
	a.Text.Reset()
	// Our own types always encode, given that text is allowed to be anything.
	_ = json.MarshalWrite(&a.Text, value, jsontext.AllowInvalidUTF8(true))
	a.Text.WriteByte('\n')
	return a.Text.Bytes()
}

// Page returns empty room for a long body. Keep in it what is appended, so that a later answer has that room too.
func (a *Answer) Page() *[]byte {
	a.page = pages.Get().(*[]byte)
	*a.page = (*a.page)[:0]
	return a.page
}

// release gives back the memory that is too large to keep for the next answer.
func (a *Answer) release() {
	if a.Text.Cap() > maxKeptTextBytes {
		a.Text = bytes.Buffer{}
	}
	if a.page != nil {
		pages.Put(a.page)
		a.page = nil
	}
}

// Begin starts the answer. Headers may then be added, until Send.
func (x *Exchange) Begin(status int) {
	x.Event.Status = status
	x.Answer.Start(status, everyAnswer, x.budget.date)
	x.Answer.SetNumber("Request-Id", x.Event.ID)
	x.Event.Trail.End(trail.Finish)
}

// Send finishes the answer. The type is empty for a status that has no body.
func (x *Exchange) Send(contentType string, body []byte) {
	if contentType != "" {
		x.Answer.Set("Content-Type", contentType)
		x.Answer.SetNumber("Content-Length", uint64(len(body)))
	}
	sendElsewhere(x)
	askForProof(x)
	x.Complete(x.Answer.EndHead(), body)
}

// SendJSON is Send for a value.
func (x *Exchange) SendJSON(contentType string, value any) { x.Send(contentType, x.Answer.json(value)) }

// Refuse answers with a problem, in the form of the request's protocol. A handler returns its problem instead.
func (x *Exchange) Refuse(p *api.Problem) { x.Front.Refuse(x, p) }

// BeginProblem is Begin for a refusal or a rejection.
func (x *Exchange) BeginProblem(p *api.Problem) {
	x.Begin(p.Status)
	x.Event.Code = p.Code
	x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
	switch {
	case p.Status == http.StatusUnauthorized:
		if h := x.Req.Header; h == nil || len(h.Peek("X-Requested-With")) == 0 { // a browser would keep a script waiting behind a password prompt
			x.Answer.Set("WWW-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
		}
		x.Answer.Set("WWW-Authenticate", `Bearer realm="Readgate"`)
	case p.Status == http.StatusProxyAuthRequired:
		x.Answer.Set("Proxy-Authenticate", `Basic realm="Readgate", charset="UTF-8"`)
	case p.Code == api.UnsupportedEncoding && x.Event.Kind == KindCalls:
		x.Answer.Set("Accept-Encoding", "identity")
	case p.Code == api.UnsupportedEncoding:
		x.Answer.Set("Accept-Encoding", meaning.Codings)
	case p.Code == api.UnsupportedType:
		x.Answer.Set("Accept-Patch", meaning.PatchTypes)
	case Retryable(p.Status):
		x.Answer.Set("Retry-After", strconv.Itoa(x.pass.RetryAfterSeconds()))
	}
}

// Retryable reports whether a status tells the client to send the same request again.
func Retryable(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}
