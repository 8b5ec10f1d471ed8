package rollcall

import (
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// A Shortlist has the nodes that a commit asks. The others' marks stand for their answers. The zero value is for a call to all.
type Shortlist struct {
	Nodes []event.Server
	// UpTo is the lowest of those marks.
	UpTo  readgate.Position
	since readgate.Position // as in Findings
}

// IsAll reports whether every node is to be asked.
func (s *Shortlist) IsAll() bool { return s.UpTo == 0 }

// IsEmpty reports whether none is.
func (s *Shortlist) IsEmpty() bool { return !s.IsAll() && len(s.Nodes) == 0 }

// MissesHearsay reports whether a node has not answered. Some other may hear it, even if none did a moment ago, and what it has just told that one is in no mark yet.
func (s *Shortlist) MissesHearsay(found *Findings) bool {
	//sim:plant cut-off-node-tells-nobody false
	return found.Missing && slices.ContainsFunc(s.Nodes, func(server event.Server) bool { return !slices.Contains(found.Servers, server) })
}

// Needs are what a commit must know of each node.
type Needs struct {
	Session readgate.ID
	// Tags are those of its Inquiry.
	Tags []arrival.Tag
	// Changed is a position from which no copy would date it.
	Changed readgate.Position
	// Servers are the nodes whose take-backs could change its verdict.
	Servers []event.Server
	// Witnesses is set if Findings.Undecided and Findings.Unread matter to it.
	Witnesses bool
}

// Shortlist returns the nodes whose marks do not meet a commit's needs. It never waits.
func (r *Roll) Shortlist(n *Needs) Shortlist {
	t, now := r.marking.tally.Load(), time.Now()
	if r.wantMarks(now); t.isOld(now) || t.epoch != r.directory.Map().Epoch || t.flagsAny(n, r.self) {
		return Shortlist{}
	}
	list := Shortlist{UpTo: math.MaxInt64, since: t.since}
	var away []event.Server
	if n.Witnesses {
		away = r.absentees()
	}
	for _, own := range t.reaches {
		server := event.ServerOf(own.node)
		mayKnowMore := slices.Contains(n.Servers, server) || slices.Contains(away, server)
		if own.node == r.self {
			mayKnowMore = mayKnowMore && r.MayTakeBack(n.Session) || r.takeBacks.has(n.Session) || n.Witnesses && r.mayDoubtWitness(n, now)
		}
		//sim:plant late-mark-passes false 1
		if own.upTo < n.Changed || own.upTo == 0 || mayKnowMore {
			list.Nodes = append(list.Nodes, server)
		} else {
			list.UpTo = min(list.UpTo, own.upTo)
		}
	}
	if len(list.Nodes) > max(2, len(t.reaches)/2) || len(list.Nodes) == len(t.reaches) { // many commits share a call to all
		return Shortlist{}
	}
	return list
}

// flagsAny reports whether some other node has flagged a doubt that may bear on a commit.
func (t *tally) flagsAny(n *Needs, self cluster.NodeID) bool {
	for _, tag := range n.Tags {
		if sender, ok := tag.SenderOfNotices(); !ok && t.has(tag.Flag(), self) || ok && n.Witnesses && t.has(arrival.UnreadFlag(sender), self) {
			return true
		}
	}
	//sim:plant mark-hides-other-copy false
	return n.Witnesses && t.has(arrival.UndecidedFlag(n.Session), self)
}

// absentees returns the nodes that have failed to answer this one, whatever the leader has heard from them.
func (r *Roll) absentees() (servers []event.Server) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.others() {
		if p.pace() >= absent {
			servers = append(servers, event.ServerOf(p.node))
		}
	}
	return servers
}

// mayDoubtWitness reports whether the node's own table has anything for a commit that needs witnesses.
func (r *Roll) mayDoubtWitness(n *Needs, now time.Time) bool {
	return len(r.table.Undecided(n.Session)) > 0 || len(r.table.Unread(now, n.Tags)) > 0
}

// Skip returns the findings of an empty shortlist. It is AskFor for a commit of which the node has heard no doubt, and never waits.
func (r *Roll) Skip(list *Shortlist) Findings {
	return Findings{Since: max(list.since, r.knowsSince())}
}
