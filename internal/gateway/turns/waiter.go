package turns

import (
	"slices"
	"time"
)

const (
	// A shard takes turns from crowdOn writers who keep losing on it until fewer
	// than crowdOff are left. Below that a race is faster, and wastes little.
	crowdOn  = 10
	crowdOff = 5
	// starvingLosses in a row earn a session a turn however few it competes with.
	starvingLosses = 8
	// A session's inputs are the shards that it reads and does not write. After outpacedLosses
	// in a row on them, they are taken to change faster than it thinks.
	outpacedLosses = 3

	// A turn lasts for a multiple of the think time, and leaseSlack for the requests.
	leaseSlack = 100 * time.Millisecond
	maxLease   = 2 * time.Minute
	// A writer that will commit late looks like one that never will. So a shard is reserved
	// for longer than maxUnprovenLease only for a writer that has overrun a turn alone, and then committed.
	maxUnprovenLease = 50 * time.Second
	// A shard's think time is an average over about paceWeight attempts.
	paceWeight = 8
	// A waiter is not overdue until more than minPassed others have won.
	minPassed = 4
	// unknownThink stands in for a shard's think time until one has been seen.
	unknownThink = 250 * time.Millisecond
	// A single long attempt may have been a wait for a silent node. Until a second bears
	// it out, it counts for unprovenThink, or unprovenFactor times the usual, at most.
	unprovenThink, unprovenFactor = time.Second, 3
	// A session that wastes maxWasted turns loses its place.
	maxWasted = 3

	// A turn guards reads only for a session that thinks for maxGuardedThink or less.
	// The shard then rests restFactor times as long, so its writers lose 5% at most.
	maxGuardedThink = 2 * time.Second
	restFactor      = 19

	// A session counts toward a crowd for minActive at least after it was last seen.
	minActive = 2 * time.Second
)

// A phase is how far a waiter is through its attempt.
type phase uint8

const (
	rejected phase = iota // its next read may be held
	thinking              // it has read, and has no turn
	holding               // it has read, and has the turn
)

// A waiter is a session that has lost and has not won since.
type waiter struct {
	session string
	place   uint64 // lower is older; never 0
	// writes and reads are its claims: what a turn would reserve for it, and guard.
	writes, reads []*shard
	holds         line

	listed bool      // in Queues.present
	gone   bool      // it has been removed
	told   time.Time // when the gateways were last told of it

	phase          phase
	losses, wasted int
	inputLosses    int              // its latest losses in a row in which an input was stale
	gauge          *shard           // whose accepts are those that have passed it
	joinedAt       int              // the accepts that the gauge would have had when it joined
	patient        bool             // its client waits for longer than usual
	away           bool             // its rejection has been answered, and it has not read since
	timed          bool             // the think time of its latest attempt has been measured
	overran        bool             // it has overrun a turn alone, and committed afterwards
	crossed        int              // its turns alone that a light write has ended
	returned       bool             // it has tried again, so it is no passer-by
	think          time.Duration    // the longest seen, as far as it is believed
	longest        [2]time.Duration // its longest attempt, and its second longest
	joined, seen   time.Time
	answered       time.Time // when it could start to think; zero once it has committed

	// Of its latest turn.
	began, until time.Time
	shared       bool
	lapsed       bool // it had the turn alone, and that ran out
	firm         bool // see firm.go
	guards       []*shard
}

// A shard is kept while a waiter claims it, and while it rests.
type shard struct {
	name    string
	claims  int
	queue   int // the waiters that write it and were seen lately, as of the last census
	crowded bool
	think   time.Duration // a moving average
	timed   int           // the attempts in it, up to paceWeight
	first   time.Duration // the first of those

	// A frugal shard has turns however few its losers are, and spends no attempt on a quicker accept.
	frugal    bool
	frugalTil time.Time
	patient   bool // one of its waiters is patient, as of the last census
	due       int  // the waiters that have had their rejections, and are yet to read
	announced bool // the gateways have had time to hear that it is hot

	declared bool // see declared.go

	// What the present turn alone has cost others. See recoveryFactor.
	disturbed   bool // it has held up a light write, or what may be a merge
	outlasted   bool // it has outlasted another session's hold
	recoversTil time.Time
	yieldsTil   time.Time // it has no firm turn until then

	// It has writers, or guards, or neither. Several writers are a heat.
	writers           []*waiter
	guards            int
	guarded, restsTil time.Time

	// awaited is the oldest waiter, if it is overdue. It is seldom on hold just when a
	// turn ends, so no other turn begins while it is due back.
	awaited *waiter
	// nextGuarded is the oldest of its writers that need their inputs guarded. Guards are
	// scarce and only one of these writers can use each, so they take them in order.
	nextGuarded *waiter

	turns, lapses, accepts int

	commits line // that would write it
	held    line // of the waiters that write it
	wanting line // the reads that need it for their turns, and are blocked

	// What the last census found.
	crowd        int
	hot, counted bool
	live         bool // it is in Queues.live

	// Of the dispatch that is under way.
	wokenFor uint64
	filling  bool // a heat has begun
	lanes    int  // that are left in it
}

// resting reports whether the shard has to make up for some turn.
func (s *shard) resting(now time.Time) bool {
	return now.Before(s.restsTil) || now.Before(s.recoversTil) || now.Before(s.yieldsTil)
}

func (w *waiter) claims() []*shard { return slices.Concat(w.writes, w.reads) }

// committed learns a think time from a commit's arrival.
func (w *waiter) committed(now time.Time) {
	if w.answered.IsZero() {
		return
	}
	w.learn(now.Sub(w.answered))
	w.answered, w.timed, w.overran = time.Time{}, true, w.overran || w.lapsed
}

// learn takes the time of one attempt.
func (w *waiter) learn(took time.Duration) {
	w.longest = [2]time.Duration{max(w.longest[0], took), max(w.longest[1], min(w.longest[0], took))}
	w.think = min(w.longest[0], max(unprovenThink, unprovenFactor*w.longest[1], unprovenFactor*w.pace()))
	for _, s := range w.writes {
		s.learn(took)
	}
}

// learn takes the time of one attempt. One idler must not make all turns long.
func (s *shard) learn(took time.Duration) {
	switch s.timed = min(s.timed+1, paceWeight); s.timed {
	case 1:
		s.first, s.think = took, min(took, unknownThink)
	case 2:
		s.think = min(took, s.first)
	default:
		s.think += (min(took, 4*s.pace()) - s.think) / time.Duration(s.timed)
	}
}

// passed returns how many others have won since the waiter joined.
func (w *waiter) passed() int {
	if w.gauge == nil {
		return 0
	}
	return w.gauge.accepts - w.joinedAt
}

// countFrom makes passed go on from a number, after the waiter's claims have changed.
func (w *waiter) countFrom(passed int) {
	if w.gauge = w.busiest(); w.gauge != nil {
		w.joinedAt = w.gauge.accepts - passed
	}
}

// ticket may be called on nil.
func (w *waiter) ticket() (t Ticket) {
	if w != nil {
		t.Place, t.Pace, t.Passed = w.place, w.pace(), w.passed()
		for _, s := range w.writes {
			t.Writes = append(t.Writes, s.name)
		}
	}
	return t
}

// pace is how long a turn usually takes on the slowest of the waiter's shards.
func (w *waiter) pace() (pace time.Duration) {
	for _, s := range w.writes {
		pace = max(pace, s.pace())
	}
	return pace
}

// lease is how long a turn lasts if the waiter does not commit.
func (w *waiter) lease() time.Duration {
	lease := max(w.think*3/2, 2*w.pace())
	if w.patient || w.pace() >= costlyThink { // a model's calls vary widely
		lease = max(w.longest[0]*2, 3*w.pace())
	}
	return min(lease+leaseSlack, maxLease)
}

// present reports whether the waiter was seen lately.
func (w *waiter) present(now time.Time) bool {
	return w.phase == holding || now.Sub(w.seen) < minActive || now.Sub(w.seen) < w.lease()
}

// active reports whether the waiter is likely to try again.
func (w *waiter) active(now time.Time) bool { return w.returned && w.present(now) }

// deserves reports whether the waiter should be given a turn, rather than left to race.
func (w *waiter) deserves(now time.Time) bool {
	return w.starving(now) || !w.outpaced() && slices.ContainsFunc(w.writes, (*shard).queued)
}

// outpaced reports whether the waiter's inputs change so often that a turn is of no use
// to it unless they are guarded. Such a turn would only keep other writers waiting.
func (w *waiter) outpaced() bool { return w.inputLosses >= outpacedLosses }

// needsGuard reports whether the waiter has earned a turn that guards its inputs.
func (w *waiter) needsGuard() bool {
	return w.losses >= starvingLosses && w.outpaced() && w.think <= maxGuardedThink
}

// starving reports whether the waiter keeps losing, and a turn now would end that.
func (w *waiter) starving(now time.Time) bool {
	if !w.outpaced() {
		return w.losses >= starvingLosses
	}
	yields := slices.ContainsFunc(w.writes, func(s *shard) bool {
		return s.nextGuarded != nil && s.nextGuarded.place < w.place && s.nextGuarded.guardable(now)
	})
	return w.needsGuard() && w.guardable(now) && !yields
}

// awaitable reports whether the waiter's shard would stand idle for about a turn at
// most, if it were kept for the waiter.
func (w *waiter) awaitable(now time.Time) bool {
	return len(w.writes) == 1 && w.phase != holding && !w.slow() && !w.outpaced() && now.Sub(w.seen) < w.lease()
}

// guardable reports whether a turn that began now could guard the waiter's reads.
// Readers share a guard, but only those who come soon after the first.
func (w *waiter) guardable(now time.Time) bool {
	return !slices.ContainsFunc(w.reads, func(s *shard) bool {
		return now.Before(s.restsTil) || s.guards > 0 && now.Sub(s.guarded) > w.think
	})
}

// begin gives the waiter its turn on all of its shards.
func (w *waiter) begin(now time.Time, guards []*shard, shared bool) {
	lease := w.lease()
	if !shared && !w.overran {
		lease = min(lease, maxUnprovenLease)
	}
	w.phase, w.began, w.until, w.guards, w.shared, w.lapsed = holding, now, now.Add(lease), guards, shared, false
	w.firm = !shared && w.needsFirmTurn()
	for _, s := range w.writes {
		s.writers = append(s.writers, w)
		s.turns++
	}
	for _, s := range guards {
		if s.guards++; s.guards == 1 {
			s.guarded = now
		}
		s.turns++
	}
}

// end ends the turn that the waiter has.
func (w *waiter) end(now time.Time) {
	w.lapsed = !w.shared && !now.Before(w.until)
	satOn := w.lapsed && w.outlastsHolds(now)
	for _, s := range w.writes {
		s.writers = slices.DeleteFunc(s.writers, func(other *waiter) bool { return other == w })
		if s.charge(now, now.Sub(w.began), satOn); w.firm {
			s.yieldsTil = now.Add(restFactor * now.Sub(w.began))
		}
	}
	for _, s := range w.guards {
		if s.guards--; s.guards == 0 {
			s.restsTil = now.Add(restFactor * now.Sub(s.guarded))
		}
	}
	w.phase, w.guards = thinking, nil
}

// pace is how long a turn on the shard usually takes.
func (s *shard) pace() time.Duration {
	if s.think == 0 {
		return unknownThink
	}
	return s.think
}

func (s *shard) taken() bool { return len(s.writers) > 0 || s.guards > 0 }
