package monitor

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// A session keeps failing once this many of its commits in a row have failed. An
// agent that ignores what it is told meets the first limit; one that acts on it,
// and still cannot get through, meets the second.
const (
	failingBySameCause = 3
	failingByAnyCause  = 10
)

const (
	// A name looks shared once this many signs of it have come within forgetAfter.
	sharedBySigns = 4
	// A readgate.Crowd of the first size is one sign, and one of the second is enough by itself.
	smallestCrowd, certainCrowd = 3, 5

	maxFollowed = 20_000
	forgetAfter = 5 * time.Minute
	warnEvery   = 30 * time.Second
)

// A Trouble is a session that an operator should look at.
type Trouble struct {
	Session string        `json:"session"`
	Reason  Reason        `json:"reason"`
	Remedy  string        `json:"remedy"`
	Code    readgate.Code `json:"code"` // of the latest failure, if the session keeps failing
	// Count is of the failures in a row, the signs of a shared name, or the distinct reads.
	Count int       `json:"count"`
	Since time.Time `json:"since"`
	Last  time.Time `json:"last"`
	Cause Cause     `json:"cause"`
	// After is the position of the latest accept or reset of a session that keeps failing.
	After readgate.Position `json:"after,omitzero"`
}

// A followed session is one of which this node has lately seen something amiss.
type followed struct {
	name string
	// recovered is all that an accept touches. It ends the streak.
	recovered atomic.Bool

	// The rest is guarded by troubles.mu.
	streak  streak
	shared  signs
	room    gateway.Room // if it is low
	lowAt   time.Time    // when it was first seen to be
	last    time.Time    // of any news
	checked time.Time    // when a replica was last asked
}

// A streak is a run of failed commits with no accept between them.
//
// The accept may have gone through another node. So a streak that has grown long
// enough is listed only once a replica of the session has confirmed it.
type streak struct {
	Trouble
	began     readgate.Position
	latest    []moment // of its last few failures, oldest first
	repeats   int      // of its latest cause
	replays   int      // in a row
	confirmed bool
}

type moment struct {
	position readgate.Position
	time     time.Time
}

func (s *streak) long() bool {
	return s.confirmed || s.repeats >= failingBySameCause || s.Count >= failingByAnyCause
}

func (s *streak) extend(r *Rejection) {
	cause := r.cause()
	if s.Code != r.Code || s.Cause.Name != cause.Name || s.Cause.Listing != cause.Listing || s.Cause.Read != cause.Read {
		s.repeats = 0
	}
	if s.Count == 0 {
		s.began, s.Since = r.Position, r.Time
	}
	s.Count++
	s.repeats++
	s.replays++
	if !r.Replayed {
		s.replays = 0
	}
	s.Reason, s.Code, s.Cause, s.Last = s.reasonFor(r), r.Code, cause.clone(), r.Time
	s.latest = append(s.latest[max(0, len(s.latest)+1-failingByAnyCause):], moment{r.Position, r.Time})
}

// confirm drops the failures from before the session's latest accept or reset, and
// reports whether the streak has just come to be listed.
func (s *streak) confirm(progress readgate.Position) bool {
	if s.After = progress; progress > s.began {
		s.latest = slices.DeleteFunc(s.latest, func(m moment) bool { return m.position < progress })
		s.Count, s.repeats, s.confirmed = len(s.latest), min(s.repeats, len(s.latest)), false
		if s.Count > 0 {
			s.began, s.Since = s.latest[0].position, s.latest[0].time
		}
	}
	if s.confirmed || !s.long() {
		return false
	}
	s.confirmed = true
	return true
}

// signs are the recent signs that several agents use one name.
type signs struct {
	Trouble
	latest  []time.Time       // oldest first
	version readgate.Position // of the latest
	enough  bool              // once set, until the signs stop
}

// add notes that the session collided with itself over a version of a shard, and reports
// whether the name has just come to look shared. A version is a sign only once, however
// often a blind retry runs into it.
func (s *signs) add(shard string, version readgate.Position, decisive bool, now time.Time) bool {
	if version == s.version {
		return false
	}
	s.version = version
	if s.Count == 0 {
		s.Since = now
	}
	s.Count++
	s.Reason, s.Cause, s.Last = SharedName, Cause{Name: strings.Clone(shard)}, now
	s.latest = append(s.latest[max(0, len(s.latest)+1-sharedBySigns):], now)
	frequent := len(s.latest) == sharedBySigns && now.Sub(s.latest[0]) <= forgetAfter
	if s.enough || !frequent && !decisive {
		return false
	}
	s.enough = true
	return true
}

// troubles follows the sessions that fail, look shared or near their limit on reads.
type troubles struct {
	logger *slog.Logger
	warn   map[Reason]*rate.Sometimes

	// bySession is read without mu, and changed only with it.
	bySession sync.Map // of string to *followed
	mu        sync.Mutex
	size      int
	ever      map[Reason]int64 // times that a session came to be listed
}

func (t *troubles) init(logger *slog.Logger) {
	t.logger, t.ever, t.warn = logger, map[Reason]int64{}, map[Reason]*rate.Sometimes{}
	for _, reason := range Reasons {
		t.warn[reason] = &rate.Sometimes{Interval: warnEvery}
	}
}

func (t *troubles) of(session string) *followed {
	value, _ := t.bySession.Load(session)
	f, _ := value.(*followed)
	return f
}

// recovered takes note of an accept or a reset, with no lock.
func (t *troubles) recovered(session string) {
	if f := t.of(session); f != nil {
		f.recovered.Store(true)
	}
}

// update changes what is known of a session, unless too many are followed already.
func (t *troubles) update(session string, change func(*followed)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.of(session)
	if f == nil {
		if t.size == maxFollowed {
			return
		}
		t.size++
		f = &followed{name: strings.Clone(session)}
		t.bySession.Store(f.name, f)
	}
	f.expire(time.Now())
	change(f)
}

// expire forgets whatever has ended or gone quiet.
func (f *followed) expire(now time.Time) {
	if f.recovered.Swap(false) || now.Sub(f.streak.Last) >= forgetAfter {
		f.streak = streak{}
	}
	if now.Sub(f.shared.Last) >= forgetAfter {
		f.shared = signs{}
	}
	if now.Sub(f.last) >= forgetAfter {
		f.room = gateway.Room{}
	}
}

// listed returns what an operator is shown of the session.
func (f *followed) listed() (list []Trouble) {
	if f.streak.confirmed && !f.recovered.Load() {
		list = append(list, f.streak.Trouble)
	}
	if f.shared.enough {
		list = append(list, f.shared.Trouble)
	}
	if f.room.Low() {
		list = append(list, Trouble{Reason: NearReadLimit, Count: f.room.Used, Since: f.lowAt, Last: f.checked})
	}
	for i := range list {
		list[i].Session = f.name
	}
	return list
}

// A precedent is what came just before a session's failure.
type precedent uint8

const (
	noLoss    precedent = iota
	otherLoss           // it had lost to others, and has read anew
	sameRead            // it had been rejected for the same read
)

// failed takes note of a commit that began at some time. One that began before the
// last failure was answered is no retry, but a parallel call, and does not count again. gap is how long after that it began.
func (t *troubles) failed(r *Rejection, began time.Time) (after precedent, gap time.Duration) {
	t.update(r.Session, func(f *followed) {
		if !began.Before(f.streak.Last) {
			before := f.streak.Reason
			gap = began.Sub(f.streak.Last)
			f.streak.extend(r)
			if f.last = r.Time; r.Code == api.StaleRead && f.streak.repeats-f.streak.replays > 1 {
				after = sameRead
			} else if before == Contention && f.streak.Reason == Contention {
				after = otherLoss
			}
		}
	})
	return after, gap
}

func (t *troubles) looksShared(session, shard string, version readgate.Position, decisive bool) {
	t.update(session, func(f *followed) {
		f.last = time.Now()
		if f.shared.add(shard, version, decisive, f.last) {
			t.announce(f, SharedName, shard)
		}
	})
}

// learn takes in what a replica has said of a session. active says that the session
// has just been seen to read.
func (t *troubles) learn(session string, vitals gateway.Vitals, active bool) {
	if t.of(session) == nil && !vitals.Room.Low() {
		return
	}
	t.update(session, func(f *followed) {
		f.checked = time.Now()
		if active {
			f.last = f.checked
		}
		wasLow := f.room.Low()
		f.room = vitals.Room
		if f.room.Low() && !wasLow {
			f.lowAt = f.checked
			t.announce(f, NearReadLimit, "")
		}
		if f.streak.confirm(vitals.Progress) {
			t.announce(f, f.streak.Reason, f.streak.Cause.Name)
		}
	})
}

func (t *troubles) announce(f *followed, reason Reason, shard string) {
	t.ever[reason]++
	if reason == Contention {
		return // a busy cluster always has some
	}
	t.warn[reason].Do(func() {
		t.logger.Warn("a session needs attention", "session", f.name, "reason", reason, "shard", shard, "remedy", reason.Remedy())
	})
}

// sweep forgets the sessions that need no more watching. It returns up to n of those
// about which a replica should be asked, the longest unchecked first.
func (t *troubles) sweep(now time.Time, n int) (due []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var doubtful, minor []*followed
	drop := func(f *followed) {
		t.bySession.Delete(f.name)
		t.size--
	}
	for _, value := range t.bySession.Range {
		f := value.(*followed)
		f.expire(now)
		switch {
		case f.streak.long() || f.room.Low():
			doubtful = append(doubtful, f)
		case f.streak.Count == 0 && f.shared.Count == 0:
			drop(f)
		case !f.shared.enough:
			minor = append(minor, f)
		}
	}
	// Under load, sessions that failed once and then ended, or went on through another
	// node, would fill the table and leave no room for one that is stuck.
	if t.size > maxFollowed*3/4 {
		slices.SortFunc(minor, func(a, b *followed) int {
			return cmp.Or(cmp.Compare(a.streak.repeats+a.shared.Count, b.streak.repeats+b.shared.Count), a.last.Compare(b.last))
		})
		for _, f := range minor[:min(len(minor), maxFollowed/4)] {
			drop(f)
		}
	}
	slices.SortFunc(doubtful, func(a, b *followed) int { return a.checked.Compare(b.checked) })
	for _, f := range doubtful[:min(len(doubtful), n)] {
		due = append(due, f.name)
	}
	return due
}

// list returns every trouble that passes a filter.
func (t *troubles) list(filter Filter) (list []Trouble) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, value := range t.bySession.Range {
		for _, trouble := range value.(*followed).listed() {
			if filter.passes(trouble.Session, trouble.Cause) {
				list = append(list, trouble)
			}
		}
	}
	return list
}

// unlisted returns the sessions' streaks that are not listed, each without the failures from before a position.
func (t *troubles) unlisted(after map[string]readgate.Position) (list []Trouble) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for session, progress := range after {
		if f := t.of(session); f != nil && !f.streak.confirmed && !f.recovered.Load() {
			s := f.streak
			s.Session, s.latest = session, slices.Clone(s.latest)
			if s.confirm(progress); s.Count > 0 {
				list = append(list, s.Trouble)
			}
		}
	}
	return list
}

// mostPressing sorts troubles and returns the first maxRows. The reasons take turns,
// each with its oldest trouble first, so that a common reason cannot hide a rare one.
func mostPressing(list []Trouble) []Trouble {
	byAge := func(a, b Trouble) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Session, b.Session), cmp.Compare(a.Reason, b.Reason))
	}
	slices.SortFunc(list, byAge)
	var rounds [maxRows][]Trouble
	taken := map[Reason]int{}
	for _, t := range list {
		if round := taken[t.Reason]; round < maxRows {
			rounds[round] = append(rounds[round], t)
		}
		taken[t.Reason]++
	}
	return slices.Concat(rounds[:]...)[:min(len(list), maxRows)]
}

// Troubled returns, by reason, how many sessions this node lists now, and how many
// times it has begun to list one.
func (m *Monitor) Troubled() (now, ever map[Reason]int64) {
	now = map[Reason]int64{}
	for _, t := range m.troubles.list(Filter{}) {
		now[t.Reason]++
	}
	m.troubles.mu.Lock()
	defer m.troubles.mu.Unlock()
	return now, maps.Clone(m.troubles.ever)
}
