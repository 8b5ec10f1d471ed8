package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/register"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
	"readgate/internal/replica"
)

// A node's mark stands for its answer to a roll call, as far as copies go; see package register. It cannot for what a client may do
// just before it commits: cancel a call, break off an upload, or drop an answer. So a commit needs marks from after its arrival if a notice or an upload
// could bear on it, and it asks the nodes that may yet take back one of its fetches.

// An inquest is a commit's state in its roll calls.
type inquest struct {
	// shortlist has the nodes that it has asked, and shortlistFits is set until its next view.
	shortlist     rollcall.Shortlist
	shortlistFits bool
	firstAsked    time.Time
	keptCopies    []arrival.Doubt // see keepCopies
	// holders are the nodes that the leader has named, in so many failedClaims. isSentBack is set until it has asked them.
	holders        []event.Server
	failedClaims   uint8
	isSentBack     bool
	mayBeUploading bool // some node has word of an upload of which its short body could be the rest
}

// needsRoom is the memory of a rollcall.Needs.
type needsRoom struct {
	tags            [usualTags]arrival.Tag
	servers, others [4]event.Server
}

// needs returns what the commit's view calls for.
func (w *witness) needs(room *needsRoom) rollcall.Needs {
	n := rollcall.Needs{
		Session: w.session, Tags: questionTags(w, room.tags[:0]), Asked: w.firstAsked, Changed: w.lastChange(),
		Fetched: max(w.lastChange(), w.view.Latest()), Holders: w.holders, Witnesses: w.view.Forgiven != nil,
	}
	if w.short != nil {
		n.Upload = w.short.Tag()
	}
	//sim:plant marks-stand-for-notices false 1 2
	n.Notices = w.view.Cancellable || w.intent.Call.ID != 0
	n.Servers, n.Others = w.servers(room.servers[:0], room.others[:0])
	recent := recentOf(w)
	if n.Renewals = n.Changed > recent || w.view.Unsettled; n.Renewals {
		v := w.view // which has lost a fetch if a later one has replaced it, or an accept has ended it
		n.Servers = appendWriters(n.Servers, v, recent)
		n.OtherRenewals = v.Renewed.Position != 0 || v.Unsettled || len(v.Late) > 0 || v.Progress > recent
	}
	//sim:plant marks-stand-for-take-backs insert n.Servers, n.Others = nil, nil
	return n
}

// recentOf returns a position after which a fetch may have been answered after a commit's first byte.
func recentOf(w *witness) readgate.Position {
	return w.g.Sequencer.ReachedBy(w.g.firstByte(&w.span).Add(-timing.UnwrittenFor))
}

// chooseShortlist returns the nodes that the commit's view calls for. It never waits.
func (w *witness) chooseShortlist() rollcall.Shortlist {
	var room needsRoom
	n := w.needs(&room)
	hasOutlivedFlags := n.OtherRenewals && time.Since(w.g.firstByte(&w.span)) > rollcall.KeepRenewals-timing.AskTimeout
	if hasOutlivedFlags && w.view.Progress > recentOf(w) || w.failedClaims >= rollcall.MaxClaims {
		return rollcall.Shortlist{}
	}
	return w.g.roll.Shortlist(&n)
}

// claimOnDoubts returns what the leader is to check of the nodes that the commit has not asked. It is good until the next call.
func (w *witness) claimOnDoubts() register.Claim {
	if w.intent.Policy == judge.Force {
		return register.Claim{}
	}
	var room needsRoom
	n, list := w.needs(&room), &w.shortlist
	if w.asked.IsZero() { // only what has been told of could bear on it
		n.Witnesses, n.Renewals, list = false, false, nil
	}
	w.g.roll.Claim(&w.room.claim, &n, list)
	return w.room.claim
}

// heedFlags has a commit whose claim has failed ask again.
func heedFlags(w *witness, named []int) {
	w.holders, w.failedClaims, w.isSentBack = w.g.roll.Heed(&w.room.claim, named, w.holders), w.failedClaims+1, true
	w.mayBeUploading = slices.Contains(named, register.UnaskedIsHeld)
}

// appendWriters adds the nodes that may only now be writing the answer to a fetch: one from after some position, or one that is not settled.
func appendWriters(servers []event.Server, view *replica.View, after readgate.Position) []event.Server {
	for r := range view.Sample() {
		isLate := slices.ContainsFunc(view.Late, func(f session.LateFetch) bool { return f.First == r.AsOf })
		if isAnswer(r) && (r.AsOf > after || isLate || view.Unsettled && r.RequestID != 0) {
			servers = withServer(servers, r.Server)
		}
	}
	if view.Renewed.Position > after {
		servers = withServer(servers, view.Renewed.Server)
	}
	return servers
}

func withServer(servers []event.Server, server event.Server) []event.Server {
	if slices.Contains(servers, server) {
		return servers
	}
	return append(servers, server)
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
	for r := range w.view.Sample() {
		switch {
		case !isAnswer(r) || r.IsOffered():
		case w.permits(r):
			servers = withServer(servers, r.Server)
		case r.RequestID == 0 && (r.Fetched || r.Server != event.UnnamedServer):
			others = withServer(others, r.Server)
		}
	}
	for i := range w.view.Grounds {
		servers = withServer(servers, w.view.Grounds[i].By)
	}
	if w.view.Renewed.Position != 0 && (w.view.Cancellable || w.g.Proxies().Any()) { // any other has had proof
		servers = withServer(servers, w.view.Renewed.Server)
	}
	return servers, others
}

// outgrewShortlist reports whether the commit has a new view, which calls for nodes that it has not asked.
func (w *witness) outgrewShortlist() bool {
	if w.shortlist.IsAll() || w.hasOutcome() || w.shortlistFits {
		return false
	}
	w.shortlistFits = true
	next := w.chooseShortlist()
	//sim:plant new-view-keeps-shortlist insert return false
	return !w.shortlist.Covers(&next)
}

// keepCopies comes before the commit asks again, since that call may not wait for the witnesses of the copies that it has found.
func keepCopies(w *witness) {
	if !w.shortlist.IsAll() {
		w.keptCopies = slices.DeleteFunc(slices.Clone(w.found.Doubts), func(d arrival.Doubt) bool { return !d.Dated || d.Call != 0 })
	}
}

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
	case list.Waits():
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
	// These count the calls that asked every node, that waited for marks from the leader, that asked some other node, only this one, and none.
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
