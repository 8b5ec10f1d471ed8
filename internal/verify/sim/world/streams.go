package world

import (
	"bytes"
	"net/http"
	"slices"
)

// A node may take a chunked PUT for the rest of another that the session has sent for that shard, and that had no final answer.
// Its final answer to a later one ends that doubt, so that a program which sends its content again gets through.

// streams are one session's chunked PUTs of one shard.
type streams []*stream

// A stream is one of those.
type stream struct {
	at *incarnation
	// dropped reports whether the node has closed its connection.
	dropped         func() bool
	answered, final bool
	// rivals are those that it may be taken for the rest of. Their nodes had finished with the earlier ones when it was sent.
	rivals, earlier streams
	// settledAt has the processes that no longer have a reason to doubt others for it.
	settledAt []*incarnation
}

// noteStream comes as a request is sent.
func (w *world) noteStream(conn *connection, session string, r *request) {
	if !r.chunked || r.method != http.MethodPut {
		return
	}
	write := [2]string{session, r.op.Writes[0].Shard}
	r.stream = &stream{at: conn.process, dropped: func() bool { return conn.Trace().Closed }}
	w.streams[write] = w.streams[write].with(r.stream)
}

func (all streams) with(s *stream) streams {
	for _, other := range all {
		if other.rivals = append(other.rivals, s); other.final || slices.Contains(other.settledAt, s.at) {
			continue
		}
		if s.rivals = append(s.rivals, other); other.answered || other.dropped() {
			s.earlier = append(s.earlier, other)
		}
	}
	return append(all, s)
}

// rightlyDoubted takes in an answer. It reports whether that refuses the stream as the rest of another, and it may have been.
func (s *stream) rightlyDoubted(status int, body []byte) bool {
	if s == nil {
		return false
	}
	if s.answered, s.final = true, status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable; s.final {
		for _, other := range s.earlier {
			other.settledAt = append(other.settledAt, s.at)
		}
	}
	return status == http.StatusBadRequest && bytes.Contains(body, []byte("only the rest of its stream")) && s.rivals != nil
}
