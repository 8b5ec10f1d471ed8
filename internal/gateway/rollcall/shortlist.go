package rollcall

import (
	"context"
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
)

// A Shortlist has the nodes that a commit asks. The others' marks, or a canvass, stand for their answers. The zero value is for a call to all.
type Shortlist struct {
	Nodes []event.Server
	// UpTo is the lowest position that those vouch for.
	UpTo   readgate.Position
	since  readgate.Position // as in Findings
	spared []event.Server    // have served its fetches, which their marks call final
	motion *motion           // nil unless it needs a canvass
}

// IsAll reports whether every node is to be asked.
func (s *Shortlist) IsAll() bool { return s.UpTo == 0 }

// IsEmpty reports whether none is.
func (s *Shortlist) IsEmpty() bool { return !s.IsAll() && len(s.Nodes) == 0 && !s.IsCanvass() }

// IsCanvass reports whether the others give their word through the leader.
func (s *Shortlist) IsCanvass() bool { return s.motion != nil }

// Asks reports whether a commit at the node self asks some node directly.
func (s *Shortlist) Asks(server, self event.Server) bool {
	return s.IsAll() || slices.Contains(s.Nodes, server) || server == self && s.IsCanvass() && s.motion.needsInput()
}

// Covers reports whether a commit that has asked one shortlist need not ask another. That may want marks up to some position.
func (s *Shortlist) Covers(other *Shortlist, upTo readgate.Position, self event.Server) bool {
	if other.IsCanvass() && (!s.IsCanvass() || !s.motion.covers(other.motion)) {
		return false
	}
	return !other.IsAll() && upTo <= s.UpTo && !slices.ContainsFunc(other.Nodes, func(server event.Server) bool { return !s.Asks(server, self) })
}

// add puts some nodes on the list, unless they are there or are the commit's own.
func (s *Shortlist) add(servers []event.Server, self event.Server) {
	for _, server := range servers {
		if server != self && !slices.Contains(s.Nodes, server) {
			s.Nodes = append(s.Nodes, server)
		}
	}
}

// isLong reports whether a call to all is cheaper, since many commits share that.
func (s *Shortlist) isLong(nodes int) bool {
	return len(s.Nodes) > max(2, nodes/2) || len(s.Nodes) == nodes
}

// MissesHearsay reports whether a node has not answered. Some other may hear it, even if none did a moment ago, and what it has just told that one is in no mark yet.
func (s *Shortlist) MissesHearsay(found *Findings) bool {
	//sim:plant cut-off-node-tells-nobody false
	return found.Missing && !s.IsCanvass() && slices.ContainsFunc(s.Nodes, func(server event.Server) bool { return !slices.Contains(found.Servers, server) })
}

// Needs are what a commit must know of each node.
type Needs struct {
	Session readgate.ID
	// Tags are those of its Inquiry.
	Tags []arrival.Tag
	// Changed is a position from which no copy would date it.
	Changed readgate.Position
	// Servers are the nodes of the fetches that it rests on. Only a take-back matters of the Others, so a canvass can stand for them.
	Servers, Others []event.Server
	// Fetched is a position by which all of those had their last records, or 0 if that is not known.
	Fetched readgate.Position
	// Witnesses is set if Findings.Undecided and Findings.Unread matter to it.
	Witnesses bool
	// No mark can stand for these: its session's notices, the answers that may have replaced a stale read since it came, and news from a node that has not answered it.
	Notices, Renewals, Hearsay bool
}

// appendFlags adds those of the doubts that may bear on the commit.
func (n *Needs) appendFlags(flags []arrival.Flag) []arrival.Flag {
	for _, tag := range n.Tags {
		sender, isOfSender := tag.SenderOfNotices()
		if !isOfSender || n.Notices {
			flags = append(flags, tag.Flag())
		}
		if isOfSender && n.Witnesses {
			flags = append(flags, arrival.UnreadFlag(sender))
		}
	}
	//sim:plant mark-hides-other-copy false
	if n.Witnesses {
		flags = append(flags, arrival.UndecidedFlag(n.Session))
	}
	if n.Renewals {
		flags = append(flags, arrival.RenewalFlag(n.Session))
	}
	return flags
}

// maxSingles is the most nodes that a commit asks one by one, if a canvass can stand for them.
const maxSingles = 2

// Shortlist returns the nodes that a commit must ask. It never waits.
func (r *Roll) Shortlist(n *Needs) Shortlist {
	needsInput := n.Notices || n.Renewals
	if (needsInput || n.Hearsay) && !r.mayCanvass(n) {
		return Shortlist{}
	}
	var room [8]arrival.Flag
	t, now, flags := r.marking.tally.Load(), time.Now(), n.appendFlags(room[:0])
	r.wantMarks(now)
	isUseless := t.isOld(now) || t.epoch != r.directory.Map().Epoch || t.hasAny(flags, r.self)
	if isUseless && !r.IsLarge() { // an old tally is the first sign of a lost leader
		return Shortlist{}
	}
	if needsInput || isUseless {
		return r.canvassedInFull(n, flags)
	}
	var shared Shortlist
	list := r.unmarked(t, n, now)
	switch away := r.awayAmong(list.Nodes); {
	case len(list.Nodes)-away > maxSingles:
		shared = r.canvassedInFull(n, flags)
	case away > 0 || n.Hearsay:
		shared = r.canvassed(n, list, motion{}, flags)
	}
	if shared.IsCanvass() || n.Hearsay || list.isLong(len(t.reaches)) {
		return shared
	}
	return list // also if a node is away, since a call to all would give that no time to answer
}

// canvassedInFull returns a shortlist that rests on no marks.
func (r *Roll) canvassedInFull(n *Needs, flags []arrival.Flag) Shortlist {
	upTo := max(1, n.Changed, r.sequencer.ReachedBy(time.Now().Add(-markBehind))) // as far as a mark would go, for the sake of a later view
	list, m := Shortlist{UpTo: upTo}, motion{upTo: upTo}
	if list.add(n.Servers, event.ServerOf(r.self)); n.Renewals {
		m.age = 1 // until its call knows better
	}
	return r.canvassed(n, list, m, flags)
}

// canvassed gives a shortlist a motion, and the nodes for which no canvass would wait. It returns all if that is cheaper.
func (r *Roll) canvassed(n *Needs, list Shortlist, m motion, flags []arrival.Flag) Shortlist {
	if !r.mayCanvass(n) {
		return Shortlist{}
	} else if list.add(r.peersAt(slow), event.ServerOf(r.self)); list.isLong(r.nodes()) {
		return Shortlist{}
	}
	list.motion = &motion{m.upTo, m.age, slices.Clone(flags)}
	return list
}

// unmarked returns the nodes whose marks do not meet a commit's needs.
func (r *Roll) unmarked(t *tally, n *Needs, now time.Time) Shortlist {
	list := Shortlist{UpTo: math.MaxInt64, since: t.since}
	var away []event.Server
	if n.Witnesses {
		away = r.peersAt(absent)
	}
	for _, own := range t.reaches {
		server := event.ServerOf(own.node)
		mayKnowMore := slices.Contains(n.Servers, server) || slices.Contains(n.Others, server) || slices.Contains(away, server)
		switch {
		case own.node == r.self:
			mayKnowMore = mayKnowMore && r.MayTakeBack(n.Session) || r.takeBacks.has(n.Session) || n.Witnesses && r.mayDoubtWitness(n, now)
		case mayKnowMore && 0 < n.Fetched && n.Fetched <= own.final && !n.Witnesses: // or else the question may show that the node is no witness
			//sim:probe node of a final fetch spared
			mayKnowMore, list.spared = false, append(list.spared, server)
		}
		//sim:plant late-mark-passes false 1
		if own.upTo < n.Changed || own.upTo == 0 || mayKnowMore {
			list.Nodes = append(list.Nodes, server)
		} else {
			list.UpTo = min(list.UpTo, own.upTo)
		}
	}
	return list
}

// awayAmong returns how many of some nodes have failed to answer this one, and so are likely to again.
func (r *Roll) awayAmong(servers []event.Server) int {
	if len(servers) == 0 {
		return 0
	}
	return len(slices.DeleteFunc(r.peersAt(absent), func(away event.Server) bool { return !slices.Contains(servers, away) }))
}

// peersAt returns the nodes that have some pace or a worse one, whatever the leader has heard from them.
func (r *Roll) peersAt(least pace) (servers []event.Server) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.others() {
		if p.pace() >= least {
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

// Grow adds the nodes of some fetches to the needs, and notices if they matter. It reports whether any of that is new.
func (n *Needs) Grow(fetches []event.Served, notices bool) (grew bool) {
	grew, n.Notices = notices && !n.Notices, n.Notices || notices
	for _, f := range fetches {
		if !slices.Contains(n.Servers, f.By) {
			grew, n.Servers = true, append(n.Servers, f.By)
		}
	}
	return grew
}

// AskOfFetches is AskFor for a request that commits nothing, so that only take-backs and notices bear on it. It chooses the shortlist.
func (r *Roll) AskOfFetches(ctx context.Context, q *Inquiry, n *Needs) (Findings, error) {
	self := event.ServerOf(r.self)
	q.Shortlist = Shortlist{UpTo: math.MaxInt64}
	if q.Shortlist.add(n.Servers, self); r.MayTakeBack(n.Session) {
		q.Shortlist.Nodes = append(q.Shortlist.Nodes, self)
	}
	if r.directory.Version() < 9 || slices.ContainsFunc(n.Servers, event.Server.MayBeAny) || q.Shortlist.isLong(r.nodes()) {
		q.Shortlist = Shortlist{}
	} else if n.Notices {
		q.Shortlist = r.Shortlist(n)
	}
	found, err := r.AskFor(ctx, q)
	if err != nil || q.Shortlist.IsAll() || !found.Flagged && found.Doubts == nil {
		return found, err
	}
	q.Shortlist = Shortlist{}
	return r.AskFor(ctx, q)
}
