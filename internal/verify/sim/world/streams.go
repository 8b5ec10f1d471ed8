package world

import (
	"bytes"
	"net/http"
	"slices"
	"time"
)

// A node may take a PUT for the rest of a chunked one that the session has sent for that shard, unless it knows of that one's final answer.
// Its final answer to a later chunked one, or its refusal, ends that doubt, so that a program which sends its content again gets through.

// streams are one session's chunked PUTs of one shard, and its others that have had no answer.
type streams []*stream

// toldAfter is how long an upload takes before other nodes hear of it. Word of its end may then be lost.
const toldAfter = 50 * time.Millisecond

// A stream is one of those. Only a chunked one casts doubt on others.
type stream struct {
	at *incarnation
	// dropped reports whether the node has closed its connection.
	dropped         func() bool
	answered, final bool
	measured        bool // it has a length, so its node may not have asked the others
	sent            time.Time
	told            bool
	// rivals are those that it may be taken for the rest of. Their nodes had finished with the earlier ones when it was sent.
	rivals, earlier streams
	// settledAt has the processes that no longer have a reason to doubt others for it.
	settledAt []*incarnation
}

// noteStream comes as a request is sent.
func (w *world) noteStream(conn *connection, session string, r *request) {
	if r.method != http.MethodPut {
		return
	}
	write := [2]string{session, r.op.Writes[0].Shard}
	r.stream = &stream{at: conn.process, sent: time.Now(), measured: !r.chunked, dropped: func() bool { return conn.Trace().Closed }}
	w.streams[write] = w.streams[write].with(r.stream)
}

func (all streams) with(s *stream) streams {
	all = slices.DeleteFunc(all, func(other *stream) bool { return other.measured && other.answered })
	for _, other := range all {
		if !s.measured { // no node can tell which of two requests in flight was sent first
			other.rivals = append(other.rivals, s)
		}
		if other.measured || other.final && (!other.told || other.at == s.at) || slices.Contains(other.settledAt, s.at) {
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
	s.answered, s.final, s.told = true, status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable, time.Since(s.sent) >= toldAfter
	doubted := status == http.StatusBadRequest && bytes.Contains(body, []byte("only the rest of its stream"))
	if doubted || s.final && !s.measured {
		for _, other := range s.earlier {
			other.settledAt = append(other.settledAt, s.at)
		}
	}
	return doubted && s.rivals != nil
}
