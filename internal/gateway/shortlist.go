package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A node's mark stands for its answer to a roll call, as far as copies go; see rollcall/marks.go. It cannot for what a client may do
// just before it commits: cancel a call, or drop an answer. So a commit asks all nodes if a notice could bear on it, and else at least
// those that served the fetches whose take-back would. Nor does a mark show that its node is still there, which decides whether
// forgiven reads count.

// chooseShortlist returns the nodes that the commit's first roll call is to ask.
func (w *witness) chooseShortlist(tags []arrival.Tag) rollcall.Shortlist {
	if w.g.Directory.Version() < 9 || w.needsAll() || w.hasHeardDoubts() {
		return rollcall.Shortlist{}
	}
	servers := w.servers()
	if slices.Contains(servers, event.UnnamedServer) {
		return rollcall.Shortlist{}
	}
	return w.g.roll.Shortlist(tags, w.lastChange(), servers)
}

// needsAll reports whether the commit could meet a notice, a node that has just been lost, or an answer that some node is only now writing.
func (w *witness) needsAll() bool {
	//sim:plant marks-stand-for-notices false 1 2
	return w.view.Cancellable || w.intent.Call.ID != 0 || w.mayLackWitness() || w.view.Unsettled ||
		w.lastChange() > w.g.Sequencer.ReachedBy(w.g.firstByte(&w.span).Add(-timing.UnwrittenFor))
}

// mayLackWitness reports whether it matters to the commit that every node answers; see lacksWitness.
func (w *witness) mayLackWitness() bool {
	//sim:plant marks-stand-for-witnesses false
	return w.view.Forgiven != nil
}

// lastChange returns a position from which no copy would date the commit; see dateBy.
func (w *witness) lastChange() readgate.Position {
	return max(w.view.Changed, w.view.Cutoff, w.view.Renewed.Position)
}

// servers returns the nodes whose take-backs could change the commit's verdict. That of a settled fetch leaves a stale read in its place.
func (w *witness) servers() (servers []event.Server) {
	settled := func(r *session.Counted) bool {
		return r.RequestID == 0 && (r.Fetched || r.Server != event.UnnamedServer)
	}
	all := func(string) bool { return true }
	for _, fetch := range slices.Concat(w.restsOn(), answeredAmong(w.view.Reads, settled), groundsOf(&w.view.View, all)) {
		//sim:plant marks-stand-for-take-backs false
		if !slices.Contains(servers, fetch.By) {
			servers = append(servers, fetch.By)
		}
	}
	return servers
}

// outgrewShortlist reports whether the commit has a new view, which calls for nodes that it has not asked.
func (w *witness) outgrewShortlist() bool {
	if w.shortlist.IsAll() || w.hasOutcome() || w.shortlistFits {
		return false
	}
	unasked := func(s event.Server) bool { return !slices.Contains(w.shortlist.Nodes, s) }
	return w.needsAll() || w.lastChange() > w.shortlist.UpTo || slices.ContainsFunc(w.servers(), unasked)
}

// askCounts counts commits' roll calls by whom they asked.
type askCounts struct{ all, some, self, nobody atomic.Int64 }

func (c *askCounts) add(list *rollcall.Shortlist, self event.Server) {
	switch {
	case list.IsAll():
		c.all.Add(1)
	case len(list.Nodes) == 0:
		c.nobody.Add(1)
	case len(list.Nodes) == 1 && list.Nodes[0] == self:
		c.self.Add(1)
	default:
		c.some.Add(1)
	}
}

// RollCalls is what the node's commits have needed of the other nodes.
type RollCalls struct {
	// These count the calls that asked every node, some other node, only this one, and none.
	All, Some, Self, Nobody int64
	// MarkLag is how far in the past the node's latest mark lies, or 0 while no commit wants one.
	MarkLag time.Duration
}

// RollCallsOf returns a gateway's counts since it started.
func RollCallsOf(g *Gateway) RollCalls {
	c := &g.askCounts
	return RollCalls{c.all.Load(), c.some.Load(), c.self.Load(), c.nobody.Load(), g.roll.MarkLag()}
}
