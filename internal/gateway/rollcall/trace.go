package rollcall

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
)

// A roll call does without a slow node, so that one node's fault holds up few agents. But only the node that served a fetch knows
// what became of its answer. So a request that rests on a fetch waits for the node that the fetch names, until that is silent.
//
// A fetch of version 8 names none. All nodes are then asked for it, and the one that remembers its answer is the one.

// traceGap lies between two patient calls, since each may have a node go through all its answers.
const traceGap = 5 * time.Millisecond

// Trace completes the findings of a call that began at some time, and has left out a slow node. It returns once
// the nodes that served some fetches have answered, or no node is left to wait for. It fails only if ctx ends.
func (r *Roll) Trace(ctx context.Context, q Inquiry, began time.Time, fetches []event.Served, found *Findings) error {
	fetches = slices.DeleteFunc(fetches, func(f event.Served) bool {
		return isTraced(f, found.Servers, found.Answers) || slices.Contains(q.Shortlist.spared, f.By)
	})
	if slices.ContainsFunc(fetches, func(f event.Served) bool { return f.By.MayBeAny() }) {
		return r.traceAtAll(ctx, q, began, fetches, found)
	}
	var servers []event.Server
	for _, f := range fetches {
		if !slices.Contains(servers, f.By) {
			servers = append(servers, f.By)
		}
	}
	return r.askPatiently(ctx, q, servers, found)
}

// askPatiently adds the word of some nodes to a request's findings, and waits for each until it is silent.
func (r *Roll) askPatiently(ctx context.Context, q Inquiry, servers []event.Server, found *Findings) error {
	var calls []*call
	for _, server := range servers {
		calls = append(calls, r.join(q, server, patient, nil))
	}
	for _, c := range calls {
		if err := c.done.await(ctx, func() {}); err != nil {
			return err
		}
		c.mu.Lock()
		c.addTo(found, q)
		c.mu.Unlock()
	}
	return nil
}

// traceAtAll is Trace for fetches that do not all name their nodes.
func (r *Roll) traceAtAll(ctx context.Context, q Inquiry, began time.Time, fetches []event.Served, found *Findings) error {
	var unnamed []readgate.Position
	for _, f := range fetches {
		if f.By == event.UnnamedServer {
			unnamed = append(unnamed, f.At)
		}
	}
	c := r.join(q, everyNode, patient, unnamed)
	usual := time.NewTimer(time.Until(began.Add(timing.RollCallWait)))
	defer usual.Stop()
	for overdue, over := false, false; !over; {
		c.mu.Lock()
		fetches = slices.DeleteFunc(fetches, func(f event.Served) bool {
			// An unnamed fetch that a node may have forgotten is likely to be that node's, and its agent is promised a prompt answer.
			return isTraced(f, c.servers, c.answers) || f.By == event.UnnamedServer && overdue && f.At <= c.forgotten
		})
		heard := c.heard
		c.mu.Unlock()
		if len(fetches) == 0 {
			break
		}
		select {
		case <-heard:
		case <-c.done.come:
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

// isTraced reports whether the node that served a fetch is known to be among those that have answered.
func isTraced(f event.Served, answered []event.Server, answers []Answer) bool {
	if f.By == event.UnnamedServer {
		return names(answers, f.At)
	}
	return slices.Contains(answered, f.By)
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
