package rollcall

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
)

// A roll call does without a slow node, so that one node's fault holds up few agents. But only the node that served a fetch knows
// what became of its answer. So a request that rests on a fetch traces that to its node, and waits until that is silent.

// traceGap lies between two calls that trace fetches, since each may have a node go through all its answers.
const traceGap = 5 * time.Millisecond

// Trace completes the findings of a call that began at some time, and has left out a slow node. It returns once the fetches that
// have records at some positions have been named by their nodes, or no node is left to wait for. It fails only if ctx ends.
func (r *Roll) Trace(ctx context.Context, q Inquiry, began time.Time, fetches []readgate.Position, found *Findings) error {
	if fetches = slices.DeleteFunc(fetches, found.Names); len(fetches) == 0 {
		return nil
	}
	c := r.join(q, true, fetches)
	usual := time.NewTimer(time.Until(began.Add(timing.RollCallWait)))
	defer usual.Stop()
	for overdue, over := false, false; !over; {
		c.mu.Lock()
		// A fetch that a node may have forgotten is likely to be that node's, and its agent is promised a prompt answer.
		fetches = slices.DeleteFunc(fetches, func(at readgate.Position) bool { return names(c.answers, at) || overdue && at <= c.forgotten })
		heard := c.heard
		c.mu.Unlock()
		if len(fetches) == 0 {
			break
		}
		select {
		case <-heard:
		case <-c.done:
			over = true
		case <-usual.C:
			overdue = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addTo(found, q)
	return nil
}

// Names reports whether some node has told of the answer to a fetch that has a record at a position.
func (f *Findings) Names(at readgate.Position) bool { return names(f.Answers, at) }

func names(answers []Answer, at readgate.Position) bool {
	return slices.ContainsFunc(answers, func(a Answer) bool { return a.First == at || a.Last == at })
}

// appendOlder adds the answers to some sessions' fetches that writtenAfter has left out. It returns about where the ring now begins.
func (all *answers) appendOlder(found []Answer, since time.Duration, sessions map[readgate.ID]bool, fetches []readgate.Position) (_ []Answer, forgotten readgate.Position) {
	fetches = slices.Sorted(slices.Values(fetches))
	traced := func(at readgate.Position) bool {
		_, is := slices.BinarySearch(fetches, at)
		return is
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := range all.ring {
		if a := &all.ring[i]; a.Last >= fetches[0] && a.noted <= since && (traced(a.First) || a.Last != a.First && traced(a.Last)) && sessions[a.Session] {
			found = append(found, a.Answer)
		}
	}
	if all.count > maxAnswers {
		forgotten = all.ring[all.count%maxAnswers].Last
	}
	return found, forgotten
}
