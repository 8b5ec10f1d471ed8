package monitor

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/server/httpapi"
)

// A session is blocked once carried reads have caused this many rejections in a
// row. An agent that ignores what a rejection names meets the first limit; one
// that fetches it, but has come to hold more than it can keep current, the second.
const (
	blockedBySameRead = 3
	blockedByAnyRead  = 10
)

const (
	maxStreaks  = 10_000
	forgetAfter = 5 * time.Minute // without a rejection
	warnEvery   = 30 * time.Second
)

// Remedy is what an operator can do about blocked sessions.
const Remedy = "give each task a session name of its own; or, if the agents start from scratch after each accepted commit, " +
	"declare scope commit (--read-scope commit, on the nodes or on the agents' token)"

// A Blocked is a session that carried reads keep from committing.
type Blocked struct {
	Session    string    `json:"session"`
	Rejections int       `json:"rejections"` // in a row
	Since      time.Time `json:"since"`
	Last       time.Time `json:"last"`
	Cause      Cause     `json:"cause"` // the oldest carried read in the last of them
}

// A streak is a run of one session's rejections for carried reads, on this node.
type streak struct {
	// ended is all that an accept touches. The rest is guarded by streaks.mu.
	ended atomic.Bool

	Blocked
	repeats int  // of Cause
	blocked bool // once set, until the streak ends
}

type streaks struct {
	logger *slog.Logger
	warn   rate.Sometimes

	// bySession is read without mu, and changed only with it.
	bySession sync.Map // of string to *streak
	mu        sync.Mutex
	size      int
	total     int64 // of streaks that came to be blocked
}

func (s *streaks) init(logger *slog.Logger) { s.logger, s.warn.Interval = logger, warnEvery }

func (s *streaks) of(session string) *streak {
	value, _ := s.bySession.Load(session)
	st, _ := value.(*streak)
	return st
}

func (s *streaks) end(session string) {
	if st := s.of(session); st != nil {
		st.ended.Store(true)
	}
}

// add takes note of a rejection.
func (s *streaks) add(e *httpapi.Event) {
	read := oldestCarried(e.Outcome.Stale)
	if read == nil {
		s.end(e.Session)
		return
	}
	if b, blocked := s.extend(e.Session, causeOf(read), e.Began); blocked {
		s.warn.Do(func() {
			_, count, _ := s.list(0)
			s.logger.Warn("reads from before its last accepted commit keep blocking a session",
				"session", b.Session, "read", b.Cause.Name, "rejections", b.Rejections, "blocked_sessions", count, "remedy", Remedy)
		})
	}
}

func oldestCarried(stale []readgate.Stale) (oldest *readgate.Stale) {
	for i := range stale {
		if s := &stale[i]; s.Carried && (oldest == nil || s.Version < oldest.Version) {
			oldest = s
		}
	}
	return oldest
}

func (s *streaks) extend(session string, cause Cause, now time.Time) (_ Blocked, blocked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.of(session)
	if st == nil {
		if s.size == maxStreaks {
			return Blocked{}, false
		}
		s.size++
	}
	if st == nil || st.ended.Load() {
		st = &streak{Blocked: Blocked{Session: strings.Clone(session), Since: now}}
		s.bySession.Store(st.Session, st)
	}
	if old := st.Cause; old.Name != cause.Name || old.Listing != cause.Listing || old.Read != cause.Read {
		st.repeats = 0
	}
	st.Cause, st.Last = cause, now
	st.Rejections++
	st.repeats++
	if !st.blocked && (st.repeats >= blockedBySameRead || st.Rejections >= blockedByAnyRead) {
		st.blocked = true
		s.total++
	}
	return st.Blocked, st.blocked
}

// sweep makes room by dropping the streaks that have ended or gone quiet.
func (s *streaks) sweep(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for session, value := range s.bySession.Range {
		if st := value.(*streak); st.ended.Load() || now.Sub(st.Last) >= forgetAfter {
			s.bySession.Delete(session)
			s.size--
		}
	}
}

// list returns up to n blocked sessions, how many there are, and how many there have been.
func (s *streaks) list(n int) (worst []Blocked, count int, total int64) {
	s.mu.Lock()
	for _, value := range s.bySession.Range {
		if st := value.(*streak); st.blocked && !st.ended.Load() {
			worst = append(worst, st.Blocked)
		}
	}
	total = s.total
	s.mu.Unlock()
	return longestBlocked(worst, n), len(worst), total
}

// longestBlocked sorts sessions by how long they have been blocked, and returns the first n.
func longestBlocked(sessions []Blocked, n int) []Blocked {
	slices.SortFunc(sessions, func(a, b Blocked) int { return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Session, b.Session)) })
	return sessions[:min(n, len(sessions))]
}

// BlockedSessions returns how many sessions this node sees blocked, and how
// many times one has come to be.
func (m *Monitor) BlockedSessions() (now int, ever int64) {
	_, now, ever = m.streaks.list(0)
	return now, ever
}
