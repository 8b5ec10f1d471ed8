package world

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"time"
)

// A node may take a PUT for the rest of a chunked one that the session has sent for that shard, unless it knows of that one's final answer.
// Its final answer to a later chunked one, or its refusal, ends that doubt, so that a program which sends its content again gets through.
// An answer that comes from a used key ends none. Only a request with the key of an upload ends its doubt for that key.

// streams are one session's chunked PUTs of one shard, and its others that have had no answer.
type streams []*stream

const (
	// toldAfter is how long an upload takes before other nodes hear of it. A fault may then keep word of its end from them.
	toldAfter = 50 * time.Millisecond
	// heardWithin is how long that word may take once the fault is over.
	heardWithin = maxStraggle + 2*time.Second
	// doubtedFor is the ten minutes for which a node keeps a doubt, and two in which faults may keep it from hearing.
	doubtedFor = 12 * time.Minute
)

var usedKey = regexp.MustCompile(`key_reused|key_expired|KeyReused|KeyExpired`)

// A stream is one of those. Only a chunked one casts doubt on others.
type stream struct {
	at *incarnation
	// These report whether its node has read any of it, has closed its connection, and has died or may be out of reach.
	reached, dropped, away func() bool
	answered, final        bool
	measured               bool // it has a length, so its node may not have asked the others
	sent                   time.Time
	told                   bool
	// rivals are those that it may be taken for the rest of. Their nodes had finished with the earlier ones when it was sent.
	rivals, earlier streams
	// settledAt has the processes that no longer have a reason to doubt others for it.
	settledAt []*incarnation
	// narrowedAt has those that may still doubt a request with its key.
	narrowedAt []*incarnation
	key        string
}

// noteStream comes as a request is sent.
func (w *world) noteStream(conn *connection, session string, r *request) {
	if r.method != http.MethodPut {
		return
	}
	write := [2]string{session, r.op.Writes[0].Shard}
	r.stream = &stream{at: conn.process, key: r.op.Key, sent: time.Now(), measured: !r.chunked, dropped: func() bool { return conn.Trace().Closed }}
	from := conn.sentBytes
	r.stream.reached = func() bool { _, read := conn.Trace().Reads.Of(from); return read }
	r.stream.away = func() bool {
		return conn.host.incarnation != conn.process || conn.process.node == nil || w.cut || time.Since(w.apartUntil) < heardWithin
	}
	w.streams[write] = w.streams[write].with(r.stream)
}

// apartFor notes that some nodes may not hear each other for a time, which it returns.
func (w *world) apartFor(d time.Duration) time.Duration {
	if until := time.Now().Add(d); until.After(w.apartUntil) {
		w.apartUntil = until
	}
	return d
}

func (all streams) with(s *stream) streams {
	all = slices.DeleteFunc(all, func(other *stream) bool {
		return other.measured && other.answered || s.sent.Sub(other.sent) > doubtedFor
	})
	for _, other := range all {
		if !s.measured { // no node can tell which of two requests in flight was sent first
			other.rivals = append(other.rivals, s)
		}
		if other.measured || other.final && (!other.told || other.at == s.at || !other.away()) || slices.Contains(other.settledAt, s.at) ||
			other.key != s.key && slices.Contains(other.narrowedAt, s.at) {
			continue
		}
		if s.rivals = append(s.rivals, other); other.answered || other.dropped() {
			s.earlier = append(s.earlier, other)
		}
	}
	return append(all, s)
}

// rightlyDoubted takes in an answer. It reports whether that refuses the stream as the rest of another, and it may have been.
func (s *stream) rightlyDoubted(status int, replayed bool, body []byte) bool {
	if s == nil {
		return false
	}
	s.answered, s.final, s.told = true, status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable, time.Since(s.sent) >= toldAfter
	doubted := status == http.StatusBadRequest && bytes.Contains(body, []byte("only the rest of its stream"))
	used := replayed || usedKey.Match(body)
	if doubted || s.final && !s.measured && !used {
		for _, other := range s.earlier {
			if other.key == "" || other.key == s.key {
				other.settledAt = append(other.settledAt, s.at)
			} else {
				other.narrowedAt = append(other.narrowedAt, s.at)
			}
		}
	}
	return doubted && slices.ContainsFunc(s.rivals, func(other *stream) bool { return other.reached() })
}
