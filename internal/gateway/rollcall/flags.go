package rollcall

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
)

const (
	// maxUntaken bounds the changes that the leader has yet to take, beyond those that began their edition.
	maxUntaken = 1 << 17
	// KeepRenewals is how long a session is flagged after an answer that may have replaced a stale read.
	KeepRenewals = timing.KeepReplaced
)

// An edition numbers the changes of a node's flags for one leader; see register.Report. The lock of its reporter guards it.
type edition struct {
	number uint64 // or 0 if a new one is due
	// untaken has the changes from number taken on.
	untaken []arrival.Change
	taken   uint64
	limit   int

	// These have the flags that are not the table's. The ring of answers has been looked at up to answered.
	fleeting []arrival.Flag
	renewals []renewal
	answered int
}

type renewal struct {
	flag  arrival.Flag
	noted time.Duration
}

func (e *edition) end() uint64 { return e.taken + uint64(len(e.untaken)) }

// drop is for the changes before a number, which the leader has.
func (e *edition) drop(before uint64) {
	if e.taken < before && before <= e.end() {
		e.untaken, e.taken = e.untaken[before-e.taken:], before
	}
}

// gatherFlags brings the node's edition up to date. Call it after the mark that is to vouch for them has been made.
func (r *reporter) gatherFlags(now time.Time) {
	e := &r.edition
	fleeting := r.table.Flagger.Fleeting() // first, since these end up in the table
	had, ok := len(e.untaken), e.number != 0 && len(e.untaken) <= e.limit
	if ok {
		e.untaken, ok = r.table.Flagger.Changes(e.untaken, now)
	}
	if !ok {
		//sim:probe all flags reported anew
		r.editions, r.ridden, r.owed = r.editions+1, 0, 0
		*e = edition{number: r.editions, untaken: r.table.Flagger.Begin(now)}
		had, e.limit = len(e.untaken), len(e.untaken)+maxUntaken
	}
	e.replaceFleeting(r.takeBacks.appendFlags(r.inFlight.appendFlags(fleeting)))
	//sim:plant report-hides-renewal skip
	e.noteRenewals(&r.answers, r.table.Since(now)-KeepRenewals)
	raisesFirst(e.untaken[had:])
}

// raisesFirst is for a doubt that has moved from one flag to another. The leader may look between any two changes.
func raisesFirst(changes []arrival.Change) {
	raises := 0
	for i := range changes {
		if !changes[i].Ends {
			changes[raises], changes[i] = changes[i], changes[raises]
			raises++
		}
	}
}

func (e *edition) replaceFleeting(next []arrival.Flag) {
	slices.Sort(next)
	next = slices.Compact(next)
	for _, flag := range next {
		if _, found := slices.BinarySearch(e.fleeting, flag); !found {
			e.untaken = append(e.untaken, arrival.Change{Flag: flag})
		}
	}
	for _, flag := range e.fleeting {
		if _, found := slices.BinarySearch(next, flag); !found {
			e.untaken = append(e.untaken, arrival.Change{Flag: flag, Ends: true})
		}
	}
	e.fleeting = next
}

// noteRenewals flags the sessions whose answers from after a time may have replaced a stale read.
func (e *edition) noteRenewals(all *answers, since time.Duration) {
	for ; len(e.renewals) > 0 && e.renewals[0].noted <= since; e.renewals = e.renewals[1:] {
		e.untaken = append(e.untaken, arrival.Change{Flag: e.renewals[0].flag, Ends: true})
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for e.answered = max(e.answered, all.count-maxAnswers); e.answered < all.count; e.answered++ {
		if a := &all.ring[e.answered%maxAnswers]; a.Renews && a.noted > since {
			flag := arrival.RenewalFlag(a.Session)
			e.renewals, e.untaken = append(e.renewals, renewal{flag, a.noted}), append(e.untaken, arrival.Change{Flag: flag})
		}
	}
}

// appendFlags adds those of the sessions that have any item.
func (b *bySession[T]) appendFlags(flags []arrival.Flag) []arrival.Flag {
	b.mu.Lock()
	defer b.mu.Unlock()
	for session := range b.all {
		flags = append(flags, arrival.Tag{ID: session}.Flag())
	}
	return flags
}
