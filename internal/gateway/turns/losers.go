package turns

import (
	"encoding/binary"
	"sync"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A tag stands for a session. If two share one, that costs a call.
type tag uint64

func tagOf(session readgate.ID) tag { return tag(binary.LittleEndian.Uint64(session[:])) }

// tags is a list of sessions on the wire.
type tags []tag

func (t *tags) Fields(c *wire.Codec) { wire.Ints(c, (*[]tag)(t)) }

// losers is the sessions that a keeper has said are waiting. It keeps each for as long as the keeper may, and up to twice that.
type losers struct {
	mu           sync.RWMutex
	newer, older map[tag]struct{}
	since        time.Time // when newer was empty
}

func (l *losers) add(now time.Time, sessions tags) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) > forgetAfter+retellAfter || len(l.newer) > 4*maxWaiters {
		l.older, l.newer, l.since = l.newer, map[tag]struct{}{}, now
	}
	for _, session := range sessions {
		l.newer[session] = struct{}{}
	}
}

func (l *losers) has(session readgate.ID) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, newer := l.newer[tagOf(session)]
	_, older := l.older[tagOf(session)]
	return newer || older
}
