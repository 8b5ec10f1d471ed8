package world

import (
	"bytes"
	"net/http"
)

// A node may take a chunked PUT for the rest of another that the session has sent for that shard, and that had no final answer.

// streams counts one session's chunked PUTs of one shard.
type streams struct{ sent, answered int }

// A stream is one of those.
type stream struct {
	among *streams
	// answeredBefore is how many had had a final answer when it was sent.
	answeredBefore int
}

// noteStream comes as a request is sent.
func (w *world) noteStream(session string, r *request) {
	if !r.chunked || r.method != http.MethodPut {
		return
	}
	write := [2]string{session, r.op.Writes[0].Shard}
	if w.streams[write] == nil {
		w.streams[write] = new(streams)
	}
	r.stream = stream{w.streams[write], w.streams[write].answered}
	r.stream.among.sent++
}

// rightlyDoubted takes in an answer. It reports whether that refuses the stream as the rest of another, and there was another.
func (s stream) rightlyDoubted(status int, body []byte) bool {
	if s.among == nil || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		return false
	}
	s.among.answered++
	return status == http.StatusBadRequest && bytes.Contains(body, []byte("only the rest of its stream")) && s.among.sent-1 > s.answeredBefore
}
