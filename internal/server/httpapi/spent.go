package httpapi

import (
	"bytes"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

const (
	// retryWithin is longer than libraries wait before they retry by themselves.
	retryWithin = 2 * time.Minute
	// startBytes is how much of a stream's start is compared with its retry's.
	startBytes = 1024
	// useUpWithin is how long a refusal waits for a stream that keeps coming.
	useUpWithin = time.Second
)

// spentStreams has the streamed writes that have had no final answer, so that their clients may send them again.
//
// A stream can be read only once, so a library that retries by itself sends only what is left of it. If that is nothing, most
// send an empty chunked body, which package meaning refuses. Node.js sends Content-Length: 0, exactly as if the shard were to
// be emptied. Any other rest looks like a shorter text. Only a server that saw the first copy can tell the difference.
type spentStreams struct {
	mu   sync.Mutex
	seen recent.Map[uint64, streamCopy]
}

// A stream says which write a request is. Its session is empty if that is not known.
type stream struct{ session, path string }

func (s stream) id() uint64 { return xxh3.HashStringSeed(s.path, xxh3.HashString(s.session)) }

// A streamCopy is what a node has seen of one streamed write. The zero value stands for none.
type streamCopy struct {
	at    time.Time
	start uint64 // the hash of its first bytes
	bytes uint16 // how many those are
	ended bool   // all of it came, so that nothing is left of the stream
}

// mayHaveLeft reports whether a body may be the rest of the copy's stream. One that starts as the copy
// did has been rewound, unless the text repeats that start, so that a rest could begin with it too.
func (c streamCopy) mayHaveLeft(body []byte) bool {
	if c.at.IsZero() || c.ended || len(body) == 0 {
		return false
	}
	start := body[:min(len(body), int(c.bytes))]
	return xxh3.Hash(start) != c.start || bytes.Contains(body[1:], start)
}

func (s *spentStreams) add(write stream, c streamCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen.Put(write.id(), c)
}

func (s *spentStreams) remove(write stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen.Delete(write.id())
}

// latest returns the copy of a write that a request may be the retry of.
func (s *spentStreams) latest(write stream) (streamCopy, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c, ok := s.seen.Get(write.id()); ok && time.Since(c.at) < retryWithin {
		return c, true
	}
	return streamCopy{}, false
}

// mayHave reports whether an empty write may be the retry of a streamed one.
func (s *spentStreams) mayHave(write stream) bool {
	_, own := s.latest(write)
	_, nameless := s.latest(stream{path: write.path})
	return own || nameless
}

func (x *exchange) stream() stream { return stream{x.caller.Session, x.target.path} }

// noteStream comes before a shard's content is read. It reports whether that is empty, and may be so because a stream is used up.
func (x *exchange) noteStream() (mayBeSpent bool) {
	if x.req.Length == http1.Chunked {
		earlier, _ := x.server.spent.latest(x.stream())
		x.change.earlier = &earlier
		x.noteStart(nil)
	}
	return x.req.Length == 0 && (new(meaning.Request{Header: x.req.Header}).HidesSpentStream() || x.server.spent.mayHave(x.stream()))
}

// noteStart takes in what has come of a streamed body.
func (x *exchange) noteStart(body []byte) {
	start := body[:min(len(body), startBytes)]
	x.server.spent.add(x.stream(), streamCopy{time.Now(), xxh3.Hash(start), uint16(len(start)), !x.req.Unread()})
}

// checkStart refuses a body that may be only the rest of a stream. No library retries
// after that answer, so the next body is the program's own doing, and is not doubted.
func (x *exchange) checkStart(body []byte) (p *api.Problem) {
	if x.change.earlier != nil && x.change.earlier.mayHaveLeft(body) {
		p = meaning.RestOfStream()
		x.forgetStream(p)
	}
	return p
}

// useUpStream comes before a streamed commit gets 429 or 503. A client that is answered early stops in the middle
// of its stream, so the rest is read and dropped. A retry that is not rewound is then empty, which other nodes see too.
func (x *exchange) useUpStream() {
	if x.target.s3 == nil && !strings.HasPrefix(x.target.path, shardsPath) {
		return // the rest of any other commit does not parse
	}
	came := x.body.bytes()
	start := bytes.Clone(came[:min(len(came), startBytes)])
	if x.noteStart(start); !x.req.Unread() || x.req.AwaitsContinue() {
		return
	}
	x.GoAlone()
	x.filing.noteWait(x)
	piece, began := make([]byte, 4<<10), time.Now()
	for left := readgate.MaxShardBytes; left >= 0 && time.Since(began) < useUpWithin; {
		n, err := x.req.Read(piece)
		start, left = append(start, piece[:min(n, startBytes-len(start))]...), left-n
		if err != nil {
			break
		}
	}
	x.noteStart(start)
}

// forgetStream notes that a streamed body will not be sent again, if its client is about to get a final answer.
func (x *exchange) forgetStream(p *api.Problem) {
	if x.req.Length == http1.Chunked && (p == nil || !retryable(p.Status)) && !x.conn.HungUp() {
		x.server.spent.remove(x.stream())
	}
}
