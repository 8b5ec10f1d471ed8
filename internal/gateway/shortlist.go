package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/gateway/rollcall"
)

// A node's mark stands for its answer to a roll call, as far as copies go; see rollcall/marks.go. It cannot for what a client may do
// just before it commits: cancel a call, or drop an answer. So a commit asks all nodes if a notice could bear on it, and else at least
// those that may yet take back one of its fetches.

// chooseShortlist returns the nodes that the commit's view calls for. It never waits.
func (w *witness) chooseShortlist() rollcall.Shortlist {
	if w.g.Directory.Version() < 9 || w.needsAll() || w.hasHeardDoubts() {
		return rollcall.Shortlist{}
	}
	var tags [4]arrival.Tag
	var room [4]event.Server
	servers := w.servers(room[:0])
	//sim:plant marks-stand-for-take-backs insert servers = nil
	if slices.Contains(servers, event.UnnamedServer) {
		return rollcall.Shortlist{}
	}
	return w.g.roll.Shortlist(&rollcall.Needs{
		Session: w.session, Tags: w.tags(tags[:0], true), Changed: w.lastChange(), Servers: servers, Witnesses: w.view.Forgiven != nil,
	})
}

// needsAll reports whether the commit could meet a notice, or an answer that some node is only now writing.
func (w *witness) needsAll() bool {
	//sim:plant marks-stand-for-notices false 1 2
	return w.view.Cancellable || w.intent.Call.ID != 0 || w.view.Unsettled ||
		w.lastChange() > w.g.Sequencer.ReachedBy(w.g.firstByte(&w.span).Add(-timing.UnwrittenFor))
}

// lastChange returns a position from which no copy would date the commit (see dateBy), or have been planned on a forgiven read.
func (w *witness) lastChange() readgate.Position {
	changed := max(w.view.Changed, w.view.Cutoff, w.view.Renewed.Position)
	if f := w.view.Forgiven; f != nil {
		return max(changed, f.To())
	}
	return changed
}

// servers appends the nodes whose take-backs could change the commit's verdict. That of a settled fetch leaves a stale read in its place.
func (w *witness) servers(servers []event.Server) []event.Server {
	add := func(server event.Server) {
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	for r := range w.view.Sample() {
		isSettled := r.RequestID == 0 && (r.Fetched || r.Server != event.UnnamedServer)
		if r.AsOf != r.Version && !r.IsOffered() && (isSettled || w.permits(r)) {
			add(r.Server)
		}
	}
	for i := range w.view.Grounds {
		add(w.view.Grounds[i].By)
	}
	if w.view.Renewed.Position != 0 && w.g.Proxies().Any() { // any other has had proof
		add(w.view.Renewed.Server)
	}
	return servers
}

// outgrewShortlist reports whether the commit has a new view, which calls for nodes that it has not asked.
func (w *witness) outgrewShortlist() bool {
	if w.shortlist.IsAll() || w.hasOutcome() || w.shortlistFits {
		return false
	}
	w.shortlistFits = true
	next := w.chooseShortlist()
	//sim:plant new-view-keeps-shortlist insert return false
	return next.IsAll() || w.lastChange() > w.shortlist.UpTo ||
		slices.ContainsFunc(next.Nodes, func(s event.Server) bool { return !slices.Contains(w.shortlist.Nodes, s) })
}

// dropShortlist has the commit ask all nodes. It keeps the copies that it has found, since that call may not wait for their witnesses.
func (w *witness) dropShortlist() {
	if !w.shortlist.IsAll() {
		w.shortlist, w.keptCopies = rollcall.Shortlist{}, slices.DeleteFunc(slices.Clone(w.found.Doubts), isHearsay)
	}
}

// isHearsay reports whether a doubt is anything but a copy of which its own witness has told.
func isHearsay(d arrival.Doubt) bool { return !d.Dated || d.Call != 0 }

// askCounts counts commits' roll calls by whom they asked.
type askCounts struct {
	all, some, self, nobody atomic.Int64
	unwitnessed             atomic.Int64
	spell                   atomic.Pointer[spell] // the latest, or nil
}

func (c *askCounts) total() int64 {
	return c.all.Load() + c.some.Load() + c.self.Load() + c.nobody.Load()
}

func (c *askCounts) add(list *rollcall.Shortlist, self event.Server) {
	switch {
	case list.IsAll():
		c.all.Add(1)
	case list.IsEmpty():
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
	// Unwitnessed counts the rejections that only forgiven reads have caused.
	Unwitnessed int64
}

// RollCallsOf returns a gateway's counts since it started.
func RollCallsOf(g *Gateway) RollCalls {
	c := &g.askCounts
	return RollCalls{c.all.Load(), c.some.Load(), c.self.Load(), c.nobody.Load(), g.roll.MarkLag(), c.unwitnessed.Load()}
}
