package adminapi

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
)

// streamAfterBytes is how much of an answer is held back in the hope of
// sending it whole, with its length.
const streamAfterBytes = 64 << 10

// A responseWriter lets a net/http handler answer an exchange.
type responseWriter struct {
	x         *edge.Exchange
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
	if w.x.Answer.Text.Write(p); w.x.Answer.Text.Len() >= streamAfterBytes {
		w.Flush()
	}
	if w.x.Answer.Broken() {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

// begin starts the answer with the handler's headers, and returns its type.
func (w *responseWriter) begin() (contentType string) {
	w.WriteHeader(http.StatusOK)
	w.x.Begin(w.status)
	audit(w.x, w.request)
	passDateOn(w.request, w.header)
	w.x.Answer.SetAll(w.header, map[string]bool{
		"Cache-Control": true, "Connection": true, "Content-Length": true, "Content-Type": true,
		"Date": true, "Transfer-Encoding": true, "X-Content-Type-Options": true,
	})
	if w.status == http.StatusNoContent || w.status == http.StatusNotModified {
		w.x.Answer.Text.Reset()
		return ""
	}
	if contentType = w.header.Get("Content-Type"); contentType == "" {
		contentType = http.DetectContentType(w.x.Answer.Text.Bytes())
	}
	return contentType
}

// checkToken refuses to show anything more once the request's token has ended. The
// answer to a change is given all the same, since the change has been made.
func (w *responseWriter) checkToken(within time.Duration) error {
	if w.status == http.StatusServiceUnavailable { // which shows nothing, and may have used up the request's time
		return nil
	}
	isProfile := strings.HasPrefix(w.x.Target.Path, "/debug/pprof/") // wanted most of a node that has no quorum
	if !w.x.Req.Header.IsGet() && !w.x.Req.IsHead || w.x.Target.ShowsHealth || isProfile && w.x.Caller.Grant.IsFirst() {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.request.Context(), within)
	defer cancel()
	return w.x.Caller.Grant.Check(ctx)
}

// Flush sends what has been written so far.
func (w *responseWriter) Flush() {
	x := w.x
	if w.checkToken(http1.SendTimeout) != nil {
		w.streaming = true
		x.Answer.Break() // which cuts the answer short, so that the client can tell
		w.onBroken()
		x.Answer.Text.Reset()
		return
	}
	if !w.streaming {
		w.streaming = true
		contentType := w.begin()
		x.Answer.Set("Content-Type", contentType)
		x.Answer.BeginStream()
	}
	ahead := x.Answer.Frame(&x.Answer.Text)
	if x.Transmit(ahead, x.Answer.Text.Bytes()); x.Answer.Broken() {
		w.onBroken()
	}
	x.Answer.Text.Reset()
}

func (w *responseWriter) close() {
	if !w.streaming {
		if err := w.checkToken(w.x.Server().Config().Timeout); err != nil {
			w.x.Refuse(api.ProblemOf(err))
			return
		}
		contentType := w.begin()
		w.x.Send(contentType, w.x.Answer.Text.Bytes())
		return
	}
	if w.Flush(); !w.x.Answer.Broken() {
		w.x.Complete(w.x.Answer.EndStream(), nil)
	}
}
