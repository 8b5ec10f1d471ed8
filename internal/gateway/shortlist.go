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
	"readgate/internal/replica"
)

// A node's mark stands for its answer to a roll call, as far as copies go; see rollcall/marks.go. It cannot for what a client may do
// just before it commits: cancel a call, or drop an answer. So a commit needs a canvass if a notice could bear on it, and it
// asks the nodes that may yet take back one of its fetches.

// chooseShortlist returns the nodes that the commit's view calls for. It never waits. missed is set if one has not answered it.
func (w *witness) chooseShortlist(missed bool) rollcall.Shortlist {
	recent := w.g.Sequencer.ReachedBy(w.g.firstByte(&w.span).Add(-timing.UnwrittenFor))
	isQuick := w.lastChange() > recent
	if w.g.Directory.Version() < 9 || w.view.Unsettled || isQuick && fetchedElsewhere(w.view, recent, event.ServerOf(w.g.Self)) || w.hasHeardDoubts() {
		return rollcall.Shortlist{}
	}
	var tags [usualTags]arrival.Tag
	var room [2][4]event.Server
	servers, others := w.servers(room[0][:0], room[1][:0])
	//sim:plant marks-stand-for-take-backs insert servers, others = nil, nil
	if slices.ContainsFunc(servers, event.Server.MayBeAny) || slices.ContainsFunc(others, event.Server.MayBeAny) {
		return rollcall.Shortlist{}
	}
	//sim:plant marks-stand-for-notices false 1 2
	notices := w.view.Cancellable || w.intent.Call.ID != 0
	return w.g.roll.Shortlist(&rollcall.Needs{
		Session: w.session, Tags: questionTags(w, tags[:0]), Changed: w.lastChange(), Servers: servers, Others: others, Fetched: max(w.lastChange(), w.view.Latest()),
		Witnesses: w.view.Forgiven != nil, Notices: notices, Renewals: isQuick, Hearsay: missed,
	})
}

// fetchedElsewhere reports whether another node may only now be writing the answer to a fetch from after some position.
func fetchedElsewhere(view *replica.View, after readgate.Position, self event.Server) bool {
	for r := range view.Sample() {
		if r.AsOf > after && isAnswer(r) && r.Server != self {
			return true
		}
	}
	isElsewhere := func(f session.LateFetch) bool {
		return !slices.ContainsFunc(view.Reads, func(r session.Counted) bool { return r.AsOf == f.First && r.Server == self })
	}
	return slices.ContainsFunc(view.Late, isElsewhere) || view.Renewed.Position > after && view.Renewed.Server != self
}

// isAnswer reports whether a read is no write of its session. A listing's version is its own position, as a write's is, but it names its node.
func isAnswer(r *session.Counted) bool { return r.AsOf != r.Version || r.Server != event.UnnamedServer }

// lastChange returns a position from which no copy would date the commit (see dateBy), or have been planned on a forgiven read.
func (w *witness) lastChange() readgate.Position {
	changed := max(w.view.Changed, w.view.Cutoff, w.view.Renewed.Position)
	if f := w.view.Forgiven; f != nil {
		return max(changed, f.To())
	}
	return changed
}

// servers appends the nodes of the fetches that the commit rests on, and the others whose take-backs could change its verdict.
// That of a settled fetch leaves a stale read in its place.
func (w *witness) servers(servers, others []event.Server) (_, _ []event.Server) {
	add := func(to []event.Server, server event.Server) []event.Server {
		if slices.Contains(to, server) {
			return to
		}
		return append(to, server)
	}
	for r := range w.view.Sample() {
		switch {
		case !isAnswer(r) || r.IsOffered():
		case w.permits(r):
			servers = add(servers, r.Server)
		case r.RequestID == 0 && (r.Fetched || r.Server != event.UnnamedServer):
			others = add(others, r.Server)
		}
	}
	for i := range w.view.Grounds {
		servers = add(servers, w.view.Grounds[i].By)
	}
	if w.view.Renewed.Position != 0 && (w.view.Cancellable || w.g.Proxies().Any()) { // any other has had proof
		servers = add(servers, w.view.Renewed.Server)
	}
	return servers, others
}

// outgrewShortlist reports whether the commit has a new view, which calls for nodes that it has not asked.
func (w *witness) outgrewShortlist() bool {
	if w.shortlist.IsAll() || w.hasOutcome() || w.shortlistFits {
		return false
	}
	w.shortlistFits = true
	next := w.chooseShortlist(false)
	//sim:plant new-view-keeps-shortlist insert return false
	if w.shortlist.Covers(&next, w.lastChange(), event.ServerOf(w.g.Self)) {
		return false
	}
	w.outgrown++
	return true
}

// widenShortlist reports whether the commit's findings call for a longer list, and gives it that.
func (w *witness) widenShortlist() bool {
	isOverlapped := func(a rollcall.Answer) bool { return a.Written > w.span.FirstByte() }
	switch list := &w.shortlist; {
	case list.IsAll():
		return false
	case w.found.Flagged,
		slices.ContainsFunc(w.found.Doubts, isHearsay),                                        // whose witness may know better
		list.IsCanvass() && w.view.Forgiven != nil && !w.found.Missing && !w.g.roll.IsLarge(), // see rollcall's mayCanvass
		list.IsCanvass() && slices.ContainsFunc(w.found.Answers, isOverlapped):                // the verdict then depends on the times of all answers
		w.dropShortlist()
	case list.MissesHearsay(&w.found):
		w.dropShortlist()
		w.shortlist = w.chooseShortlist(true)
	default:
		return false
	}
	return true
}

// dropShortlist has the commit ask all nodes. It keeps the copies that it has found, since that call may not wait for their witnesses.
func (w *witness) dropShortlist() {
	if !w.shortlist.IsAll() {
		w.shortlist, w.keptCopies = rollcall.Shortlist{}, slices.DeleteFunc(append(w.keptCopies, w.found.Doubts...), isHearsay)
	}
}

// isHearsay reports whether a doubt is anything but a copy of which its own witness has told.
func isHearsay(d arrival.Doubt) bool { return !d.Dated || d.Call != 0 }

// askCounts counts commits' roll calls by whom they asked.
type askCounts struct {
	all, leader, some, self, nobody atomic.Int64
	unwitnessed                     atomic.Int64
	spell                           atomic.Pointer[spell] // the latest, or nil
}

func (c *askCounts) total() int64 {
	return c.all.Load() + c.leader.Load() + c.some.Load() + c.self.Load() + c.nobody.Load()
}

func (c *askCounts) add(list *rollcall.Shortlist, self event.Server) {
	switch {
	case list.IsAll():
		c.all.Add(1)
	case list.IsCanvass():
		c.leader.Add(1)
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
	// These count the calls that asked every node, the leader for a canvass, some other node, only this one, and none.
	All, Leader, Some, Self, Nobody int64
	// MarkLag is how far in the past the node's latest mark lies, or 0 while no commit wants one.
	MarkLag time.Duration
	// Unwitnessed counts the rejections that only forgiven reads have caused.
	Unwitnessed int64
}

// RollCallsOf returns a gateway's counts since it started.
func RollCallsOf(g *Gateway) RollCalls {
	c := &g.askCounts
	return RollCalls{c.all.Load(), c.leader.Load(), c.some.Load(), c.self.Load(), c.nobody.Load(), g.roll.MarkLag(), c.unwitnessed.Load()}
}
