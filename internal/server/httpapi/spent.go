package httpapi

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/base/recent"
)

// retryWithin is longer than libraries wait before they retry by themselves.
const retryWithin = 2 * time.Minute

// spentStreams has the streamed writes that have had no final answer, so that their clients may send them again.
//
// A stream can be read only once, so a library that retries by itself sends no content the second time. Most then send an
// empty chunked body, which package meaning refuses. Node.js sends Content-Length: 0, exactly as if the shard were to be
// emptied. Unless the headers give the library away, only a server that saw the first copy can tell the difference.
type spentStreams struct {
	mu    sync.Mutex
	since recent.Map[uint64, time.Time]
}

// A stream says which write a request is. Its session is empty if that is not known.
type stream struct{ session, path string }

func (s stream) id() uint64 { return xxh3.HashStringSeed(s.path, xxh3.HashString(s.session)) }

func (s *spentStreams) add(write stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since.Put(write.id(), time.Now())
}

func (s *spentStreams) remove(write stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since.Delete(write.id())
}

// mayHave reports whether an empty write may be the retry of a streamed one.
func (s *spentStreams) mayHave(write stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, first := range [...]stream{write, {path: write.path}} {
		if at, ok := s.since.Get(first.id()); ok && time.Since(at) < retryWithin {
			return true
		}
	}
	return false
}
