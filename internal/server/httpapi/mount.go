package httpapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
	"readgate/internal/server/urltext"
)

// Mount serves h to admins at a pattern of http.ServeMux. Call it before Serve.
//
// h sees the path without /t/{token}, so pages should link relatively. The
// request's body has arrived whole and is at most MaxCommitBytes. The answer
// may be streamed and flushed. The context has no deadline; it ends when a
// write fails or the server shuts down. The answer to a GET is sent only while its token lasts.
func (s *Server) Mount(pattern string, h http.Handler) { s.admin.Handle(pattern, h) }

func (x *exchange) serveAdmin() *api.Problem {
	ctx := access.WithGrant(x.server.streams, x.caller.Grant)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, hungUpKey{}, x.conn.HungUp))
	defer cancel()
	r, p := x.standardRequest(ctx)
	if p != nil {
		return p
	}
	_, pattern := x.server.admin.Handler(r)
	if pattern == "" {
		x.event.Kind = KindOther
		return api.Problemf(api.NoRoute, "Nothing answers %.20s at this path: shards are under /v1/shards/, and /v1/openapi.json describes the rest.", r.Method)
	}
	asLauncher := x.caller.Grant.Reset && slices.Contains(x.server.forLaunchers, pattern)
	if !x.mayOperate() && !asLauncher {
		return api.Problemf(api.Forbidden, "This path is for operators: use an admin token, or keep to /v1/shards/ and /v1/commits.")
	}
	x.conn.SetUnhurried(x.mayOperate()) // a restore sends several batches at once, over any link
	defer x.conn.SetUnhurried(false)
	if p := x.attachBody(r); p != nil {
		return p
	}
	x.serveAudited(r, cancel)
	return nil
}

// standardRequest returns the request as net/http has it, less its credentials and body.
func (x *exchange) standardRequest(ctx context.Context) (*http.Request, *api.Problem) {
	path, p := urltext.Unescape(x.target.path)
	if p != nil {
		return nil, p
	}
	query, p := urltext.StandardQuery(x.target.query)
	if p != nil {
		return nil, p
	}
	r := &http.Request{
		Method: string(x.req.Header.Method()),
		URL:    &url.URL{Path: path, RawPath: x.target.path, RawQuery: query},
		Proto:  "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header:     make(http.Header),
		Host:       string(x.req.Header.Host()),
		RemoteAddr: x.conn.RemoteAddr().String(),
	}
	r.RequestURI = r.URL.RequestURI()
	for name, value := range x.req.Header.All() {
		r.Header.Add(string(name), string(value))
	}
	key, p := x.idempotencyKey()
	if p != nil {
		return nil, p
	}
	r.Header.Set("Idempotency-Key", key)
	r.Header.Del("Authorization")
	r.Header.Del("Proxy-Authorization")
	return r.WithContext(ctx), nil
}

func (x *exchange) attachBody(r *http.Request) *api.Problem {
	request := meaning.Request{Header: x.req.Header}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		if p := request.CheckHead(); p != nil {
			return p
		}
	}
	body, p := x.readChecked(&request, readgate.MaxCommitBytes)
	if p == nil && r.Method == http.MethodPut {
		_, p = request.CheckContent(body)
	}
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return p
}

func (x *exchange) serveStandard(h http.Handler, r *http.Request, onBroken func()) {
	defer func() {
		// As in net/http, a panic cuts the answer short, so that the client can tell.
		if cause := recover(); cause != nil {
			x.answer.Break()
			if cause != http.ErrAbortHandler { //nolint:errorlint // compared as net/http does
				x.server.cfg.Logger.Error("handler panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	x.answer.text.Reset()
	w := &responseWriter{x: x, request: r, header: make(http.Header), onBroken: onBroken}
	h.ServeHTTP(w, r)
	w.close()
}

// streamAfterBytes is how much of an answer is held back in the hope of
// sending it whole, with its length.
const streamAfterBytes = 64 << 10

// A responseWriter lets a net/http handler answer an exchange.
type responseWriter struct {
	x         *exchange
	request   *http.Request
	header    http.Header
	status    int
	streaming bool // the head has been sent
	onBroken  func()
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *responseWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.x.answer.text.Write(p); w.x.answer.text.Len() >= streamAfterBytes {
		w.Flush()
	}
	if w.x.answer.Broken() {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

// begin starts the answer with the handler's headers, and returns its type.
func (w *responseWriter) begin() (contentType string) {
	w.WriteHeader(http.StatusOK)
	w.x.begin(w.status)
	w.x.audit(w.request)
	w.x.answer.SetAll(w.header, map[string]bool{
		"Cache-Control": true, "Connection": true, "Content-Length": true, "Content-Type": true,
		"Date": true, "Transfer-Encoding": true, "X-Content-Type-Options": true,
	})
	if w.status == http.StatusNoContent || w.status == http.StatusNotModified {
		w.x.answer.text.Reset()
		return ""
	}
	if contentType = w.header.Get("Content-Type"); contentType == "" {
		contentType = http.DetectContentType(w.x.answer.text.Bytes())
	}
	return contentType
}

// checkToken refuses to show anything more once the request's token has ended. The
// answer to a change is given all the same, since the change has been made.
func (w *responseWriter) checkToken(within time.Duration) error {
	if w.status == http.StatusServiceUnavailable { // which shows nothing, and may have used up the request's time
		return nil
	}
	isProfile := strings.HasPrefix(w.x.target.path, "/debug/pprof/") // wanted most of a node that has no quorum
	if !w.x.req.Header.IsGet() && !w.x.req.IsHead || showsHealth(w.x.target.path) || isProfile && w.x.caller.Grant.IsFirst() {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.request.Context(), within)
	defer cancel()
	return w.x.caller.Grant.Check(ctx)
}

// Flush sends what has been written so far.
func (w *responseWriter) Flush() {
	x := w.x
	if w.checkToken(http1.SendTimeout) != nil {
		w.streaming = true
		x.answer.Break() // which cuts the answer short, so that the client can tell
		w.onBroken()
		x.answer.text.Reset()
		return
	}
	if !w.streaming {
		w.streaming = true
		contentType := w.begin()
		x.answer.Set("Content-Type", contentType)
		x.answer.BeginStream()
	}
	ahead := x.answer.Frame(&x.answer.text)
	if x.transmit(ahead, x.answer.text.Bytes()); x.answer.Broken() {
		w.onBroken()
	}
	x.answer.text.Reset()
}

func (w *responseWriter) close() {
	if !w.streaming {
		if err := w.checkToken(w.x.server.clock.Timeout); err != nil {
			w.x.refuse(api.ProblemOf(err))
			return
		}
		contentType := w.begin()
		w.x.send(contentType, w.x.answer.text.Bytes())
		return
	}
	if w.Flush(); !w.x.answer.Broken() {
		w.x.complete(w.x.answer.EndStream(), nil)
	}
}
