package world

import (
	"regexp"
	"slices"
	"sync"
	"time"
)

// elections is what the world knows of Raft's terms, from the nodes' logs.
type elections struct {
	winners map[string]bool // the terms that have one
	// onRole, if set, runs in a node's process when it becomes a candidate or a leader, before it acts on that.
	onRole func(h *host, leads bool)
}

var roleLine = regexp.MustCompile(`role has changed" .*role=State(Candidate|Leader) term=(\d+)`)

// noteRole takes a line of a node's log, and fails the run if a term has been won twice.
func (w *world) noteRole(line []byte) {
	found := roleLine.FindSubmatch(line)
	if found == nil {
		return
	}
	running := enter(nil)
	enter(running)
	i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.incarnation != nil && &h.incarnation.process == running })
	if i < 0 { // a replaced host
		return
	}
	e, h, leads, term := &w.elections, w.hosts[i], string(found[1]) == "Leader", string(found[2])
	if leads {
		// A vouch or a disaster may put the terms back.
		if e.winners[term] && !w.vouched && (!w.endsInDisaster || !w.tormented) {
			w.failf("%v has won term %s, which had been won before", h, term)
		}
		e.winners[term] = true
	}
	if e.onRole != nil {
		e.onRole(h, leads)
	}
}

// killCandidate stalls the disk of the next node that stands for election, and restarts
// that node before the stall ends.
func (w *world) killCandidate() {
	if w.elections.onRole != nil {
		return
	}
	var candidate *host
	stood := make(chan struct{}, 1)
	w.elections.onRole = func(h *host, leads bool) {
		if candidate == nil && !leads {
			candidate, h.disk.stalledUntil = h, time.Now().Add(3*time.Second)
			tell(stood)
		} else if h == candidate && leads && time.Now().Before(h.disk.stalledUntil) {
			w.failf("%v has won a term that is not on its disk, so it could win it again", h)
		}
	}
	defer func() { w.elections.onRole = nil }()
	var cause sync.WaitGroup
	defer cause.Wait()
	cause.Go(pick(w.moveLead, w.moveLead, w.pause))
	select {
	case <-stood:
	case <-time.After(2 * time.Second):
		return
	}
	time.Sleep(spread(10*time.Millisecond, 2*time.Second))
	w.logf("%v is killed as a candidate", candidate)
	w.reach("candidate killed")
	candidate.kill()
	candidate.disk.stalledUntil = time.Time{}
	candidate.start()
}
