package submit

import (
	"maps"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A gateway submits straight to the leader until a relay has passed a trial: a barrier, in a stream of its own,
// that has been through that relay, its group's disks and the leader. When the relay fails it, the gateway is back with
// the leader at once, and tries the next meanwhile. So requests wait out one silence at most, however many relays are down,
// and a commit without a key never goes to disks that no barrier has just been through.
//
// The simpler way is to send to the next relay at once. But a zone takes a holder of every
// group with it, and a slow disk stays slow, so requests would pay for each try.

// A way leads to the leader through a relay. The zero way leads there straight.
type way struct {
	group   cluster.GroupID
	address string
}

func (w way) relayed() bool { return w.address != "" }

// A watched way is one that is in use.
type watched struct {
	way
	// These are for how long its relay has owed verdicts, and said nothing, or sent none.
	silent, fruitless time.Duration
}

// hear notes a message from some node.
func (w *watched) hear(from string, verdicts bool) {
	if from != w.address {
		return
	}
	if w.silent = 0; verdicts {
		w.fruitless = 0
	}
}

// overdue counts one review at which verdicts were owed, and reports whether the relay has failed.
// One that speaks and yet brings no verdicts may be cut off from the leader.
func (w *watched) overdue(patience time.Duration) bool {
	w.silent, w.fruitless = w.silent+timing.SubmitReview, w.fruitless+timing.SubmitReview
	return w.relayed() && (w.silent >= patience || w.fruitless >= timing.ResendAfter)
}

// A route chooses the way that submissions take. It counts time in reviews,
// so that a pause of this process is not taken for the relay's. The zero value goes straight to the leader.
type route struct {
	ways         []way // the best first
	taken, trial watched
	trials       uint64 // the number of the last
	shunned      map[way]time.Duration
	failures     map[way]int // in a row
	clock        time.Duration
	term         uint64
	links        links
}

// offer says which relays there are.
func (r *route) offer(ways []way) {
	r.ways = ways
	maps.DeleteFunc(r.failures, func(w way, _ int) bool { return !slices.Contains(ways, w) })
	r.leave(func(w way) bool { return !slices.Contains(ways, w) })
}

// follow notes the leader's term. An election is no relay's fault, and a new leader should not get every gateway's payloads.
func (r *route) follow(term uint64) {
	if term != r.term {
		r.term, r.taken.fruitless = term, 0
	}
}

// review is called once in timing.SubmitReview, and told whether verdicts are owed. It reports whether a new trial is to be sent.
func (r *route) review(owed bool) (try bool) {
	r.clock += timing.SubmitReview
	maps.DeleteFunc(r.shunned, func(_ way, until time.Duration) bool { return until <= r.clock })
	if !owed {
		r.taken = watched{way: r.taken.way}
	} else if r.taken.overdue(r.links.patience()) {
		r.shun(r.taken.way)
	}
	if r.trial.overdue(r.links.patience()) {
		r.shun(r.trial.way)
	}
	best := slices.IndexFunc(r.ways, func(w way) bool { return r.shunned[w] == 0 })
	if best < 0 || r.ways[best] == r.taken.way || r.trial.relayed() {
		return false
	}
	r.trial, r.trials = watched{way: r.ways[best]}, r.trials+1
	return true
}

// pass takes the verdict on a trial.
func (r *route) pass(number uint64) {
	if number == r.trials && r.trial.relayed() {
		r.taken, r.trial, r.links.relayed = watched{way: r.trial.way}, watched{}, 0
		delete(r.failures, r.taken.way)
	}
}

// lose notes that a node cannot be reached.
func (r *route) lose(address string) {
	for _, w := range []way{r.taken.way, r.trial.way} {
		if w.relayed() && w.address == address {
			r.shun(w)
		}
	}
}

// maxDoublings is how often the time for which a relay is shunned doubles. Each trial leaves a bundle on its holders,
// so trials at a steady pace could keep them too full to pass one.
const maxDoublings = 3

func (r *route) shun(failed way) {
	if r.shunned == nil {
		r.shunned, r.failures = map[way]time.Duration{}, map[way]int{}
	}
	r.shunned[failed] = r.clock + timing.ShunRelay<<min(r.failures[failed], maxDoublings)
	r.failures[failed]++
	r.leave(func(w way) bool { return w == failed })
}

func (r *route) leave(unfit func(way) bool) {
	for _, w := range []*watched{&r.taken, &r.trial} {
		if unfit(w.way) {
			*w = watched{}
		}
	}
}
