package rollcall

import (
	"math"
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
)

const (
	// maxSingles is the most nodes that a request asks for want of their marks, before it has waited for those. Among three that is all the others.
	maxSingles = 2
	// witnessLasts is how long a report shows that its node is still a witness.
	witnessLasts = 250 * time.Millisecond
	// toldWithin is how soon a node that has lost touch with the leader tells others of a copy.
	toldWithin = 250 * time.Millisecond
)

// A Shortlist has the nodes that a request asks. The others' marks stand for their answers. The zero value is for a call to all.
type Shortlist struct {
	Nodes []event.Server
	named int // the first so many are asked whatever their marks say
	// isPatient is set once it waits for the marks of nodes that are late; see outwait.
	isPatient bool
	need      need
	// The clock of the leader of askedIn had not passed askedBy at need.asked.
	askedIn uint64
	askedBy time.Duration
	// waits is set while too many marks fall short of that.
	waits bool
	// These are of the marks that stand for answers. upTo is the lowest position that they vouch for, and since is as in Findings.
	era         uint64
	upTo, since readgate.Position
	spared      []event.Server // have served its fetches, which their marks call final
	knownLate   []event.Server // are among Nodes; see withoutKnownLate
	// unheard has the members that have not answered, if those are half or more; see members.go.
	unheard []event.Server
}

// A need is what a mark must have passed to stand for its node's answer: both upTo and looked, or else asked. Its times count as the table's do.
type need struct {
	upTo          readgate.Position
	looked, asked time.Duration
	// witnesses is set if its node must also have reported within witnessLasts.
	witnesses bool
}

const (
	// anyTime is need.looked for a request that has no use for news from after its session's last change.
	anyTime = -1
	// ofNoMark takes its place for one that has none for the nodes that it does not ask.
	ofNoMark = -2
)

// IsAll reports whether every node is to be asked.
func (s *Shortlist) IsAll() bool { return s.need.upTo == 0 }

// IsEmpty reports whether the request need neither ask nor wait.
func (s *Shortlist) IsEmpty() bool { return !s.IsAll() && len(s.Nodes) == 0 && !s.waits }

// Waits reports whether it has to wait for marks.
func (s *Shortlist) Waits() bool { return s.waits }

// Asks reports whether it asks some node directly.
func (s *Shortlist) Asks(server event.Server) bool {
	return s.IsAll() || slices.Contains(s.Nodes, server)
}

// Covers reports whether a request that has asked one shortlist need not ask another.
func (s *Shortlist) Covers(other *Shortlist) bool {
	return !other.IsAll() && other.need.upTo <= s.upTo && other.need.looked <= s.need.looked && (s.need.witnesses || !other.need.witnesses) &&
		!slices.ContainsFunc(other.Nodes, func(server event.Server) bool { return !s.Asks(server) })
}

// add puts some nodes on the list, unless they are there.
func (s *Shortlist) add(servers ...event.Server) {
	for _, server := range servers {
		if !slices.Contains(s.Nodes, server) {
			s.Nodes = append(s.Nodes, server)
		}
	}
}

// Needs are what a request must know of each node.
type Needs struct {
	Session readgate.ID
	// Tags are those of its Inquiry.
	Tags []arrival.Tag
	// Asked is a time after its arrival.
	Asked time.Time
	// Changed is a position from which no copy would date it.
	Changed readgate.Position
	// Servers are the nodes of the fetches that it rests on. Only a take-back matters of the Others, so their flags can stand for them.
	Servers, Others []event.Server
	// Fetched is a position by which all of those had their last records, or 0 if that is not known.
	Fetched readgate.Position
	// Holders are the nodes that the register has named.
	Holders []event.Server
	// Witnesses is set if Findings.Undecided and Findings.Unread matter to it.
	Witnesses bool
	// Renewals is set if an answer may have replaced a stale read since it came.
	Renewals bool
	// Only a mark from after Asked can stand for these: its session's notices; such an answer at a node that is not among
	// its Servers; and the sightings that its Tags are of.
	Notices, OtherRenewals, Sightings bool
	// Upload, unless it is zero, is the tag of sightings that its commit may be the rest of. It needs such marks too.
	Upload arrival.Tag
}

// appendFlags adds those of the doubts that may bear on the request.
func (n *Needs) appendFlags(flags []arrival.Flag) []arrival.Flag {
	if n.Sightings {
		for _, tag := range n.Tags {
			flags = append(flags, tag.SightingFlag())
		}
		return append(flags, arrival.DroppedFlag)
	}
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

// Shortlist returns the nodes that a request must ask. It never waits.
func (r *Roll) Shortlist(n *Needs) Shortlist {
	if !r.hasRegister() {
		return Shortlist{}
	}
	s, self := r.reporter.usableSummary(), event.ServerOf(r.self)
	r.reporter.wantMarks(n.Asked)
	list := Shortlist{need: need{max(1, n.Changed), anyTime, r.table.Since(n.Asked), n.Witnesses}}
	if list.add(n.Holders...); n.Witnesses {
		list.add(r.peersAway()...)
	}
	list.add(list.withoutFinal(n.Servers, n, s, self)...)
	if others := list.withoutFinal(n.Others, n, s, self); len(others) <= maxSingles {
		list.add(others...)
	} else {
		list.need.looked = list.need.asked
	}
	if n.Notices || n.OtherRenewals || n.Sightings || n.Upload != (arrival.Tag{}) {
		list.need.looked = list.need.asked
	}
	if n.Notices || n.Renewals || n.Sightings || r.mayKnowMore(n) {
		list.add(self)
	}
	list.named = len(list.Nodes)
	if r.meet(&list, s); len(list.Nodes) >= r.nodes() { // many requests share that call
		return Shortlist{spared: list.spared}
	}
	return list
}

// withoutFinal returns the other nodes that may yet take back a fetch, among some that have served one.
func (s *Shortlist) withoutFinal(servers []event.Server, n *Needs, marks *summary, self event.Server) (rest []event.Server) {
	for _, server := range servers {
		switch {
		case server.MayBeAny(): // whichever it is has flagged what it has to say
			s.need.looked = s.need.asked
		case server == self, slices.Contains(s.Nodes, server):
		case marks != nil && 0 < n.Fetched && n.Fetched <= marks.finalOf(server) && !n.Renewals && !n.Witnesses: // or else the question may show that the node is no witness
			//sim:probe node of a final fetch spared
			s.spared = append(s.spared, server)
		default:
			rest = append(rest, server)
		}
	}
	return rest
}

// standingOf returns nil for a node that the summary lacks.
func (s *summary) standingOf(server event.Server) *register.Standing {
	for i := range s.Nodes {
		if event.ServerOf(s.Nodes[i].Node) == server {
			return &s.Nodes[i]
		}
	}
	return nil
}

func (s *summary) finalOf(server event.Server) readgate.Position {
	if own := s.standingOf(server); own != nil {
		return own.Final
	}
	return 0
}

// mayKnowMore reports whether this node may know something of a request that is not in its table of copies. No claim covers its own flags.
func (r *Roll) mayKnowMore(n *Needs) bool {
	self := event.ServerOf(r.self)
	mayBeOwn := func(server event.Server) bool { return server == self || server.MayBeAny() }
	hasServed := slices.ContainsFunc(n.Servers, mayBeOwn) || slices.ContainsFunc(n.Others, mayBeOwn)
	return hasServed && r.MayTakeBack(n.Session) || r.takeBacks.has(n.Session) ||
		n.Witnesses && (len(r.table.Undecided(n.Session)) > 0 || len(r.table.Unread(time.Now(), n.Tags)) > 0)
}

// meet has a request ask the nodes whose marks fall short of its need, if those are few, or else wait. The summary may be nil.
func (r *Roll) meet(list *Shortlist, s *summary) {
	if s == nil {
		if list.waits = r.nodes() > 1+maxSingles; !list.waits {
			list.add(append(r.peersAt(prompt), event.ServerOf(r.self))...)
		}
		return
	}
	m := r.measure(list, s)
	if list.waits = len(m.late) > maxSingles; !list.waits {
		list.settle(m)
	}
}

// A measure is what a summary shows of the nodes that a request does not ask.
type measure struct {
	late   []event.Server
	passed int
	// These are of those that have passed, as in Shortlist.
	era         uint64
	upTo, since readgate.Position
}

// measure adds to a shortlist the nodes whose marks fall short and are not worth waiting for.
func (r *Roll) measure(list *Shortlist, s *summary) measure {
	m := measure{era: s.Era, upTo: math.MaxInt64}
	asked, looked := s.ceiling.at(list.need.asked), time.Duration(anyTime)
	if list.askedIn == s.Term {
		asked = min(asked, list.askedBy) // which the leader may have been told to await
	}
	if list.askedIn, list.askedBy = s.Term, asked; list.need.looked != anyTime {
		looked = s.ceiling.at(list.need.looked)
	}
	mostSilence := register.Never
	if list.need.witnesses {
		mostSilence = witnessLasts - (min(asked, s.Now.Time+witnessLasts+1) - s.Now.Time)
	}
	for i := range s.Nodes {
		own := &s.Nodes[i]
		server, isFresh := event.ServerOf(own.Node), own.Looked > asked
		//sim:plant late-mark-passes true 2
		hasPassed := isFresh || own.Filed >= list.need.upTo && own.Looked > looked && own.Silence <= mostSilence
		switch {
		case slices.Contains(list.Nodes, server):
		case hasPassed:
			if m.passed, m.since = m.passed+1, max(m.since, own.Since); !isFresh {
				m.upTo = min(m.upTo, own.Filed)
			}
		case own.Out, own.Node == r.self:
			list.Nodes = append(list.Nodes, server)
		default:
			m.late = append(m.late, server)
		}
	}
	if len(m.late) > 0 && !list.isPatient {
		m.late = r.withoutKnownLate(list, m.late, len(s.Nodes))
	}
	return m
}

// settle has a request rest on the marks that have passed, and ask the other nodes.
func (s *Shortlist) settle(m measure) {
	//sim:plant straggler-is-not-asked insert m.late = nil
	s.Nodes, s.waits, s.era, s.upTo, s.since = append(s.Nodes, m.late...), false, m.era, m.upTo, m.since
}

// withoutKnownLate moves to a shortlist those of some nodes that have missed their time when this one last asked them.
// If over a quarter of all have, the fault may be this node's, and their marks are still waited for.
func (r *Roll) withoutKnownLate(list *Shortlist, late []event.Server, nodes int) []event.Server {
	known := r.peersAt(slow)
	if len(known) > max(maxSingles, nodes/4) {
		return late
	}
	return slices.DeleteFunc(late, func(server event.Server) bool {
		isKnown := slices.Contains(known, server)
		if isKnown {
			list.Nodes, list.knownLate = append(list.Nodes, server), append(slices.Clip(list.knownLate), server)
		}
		return isKnown
	})
}

// needHearsay is for a request that some node has not answered. Another may hear that node, so its mark must be from after
// any copy would have been told of. It reports whether that is more than the request has needed so far.
func (r *Roll) needHearsay(list *Shortlist) bool {
	n := &list.need
	if n.looked == ofNoMark {
		return false
	}
	before := sort.Search(int(time.Second/time.Millisecond), func(millis int) bool {
		return r.sequencer.ReachedBy(r.table.Time(n.asked-toldWithin-time.Duration(millis+1)*time.Millisecond)) < n.upTo
	})
	last := n.looked
	n.looked = max(last, 0, n.asked-time.Duration(before)*time.Millisecond)
	//sim:plant cut-off-node-tells-nobody insert return false
	return n.looked != last
}

// Skip returns the findings of an empty shortlist. It is AskFor for a commit of which the node has heard no doubt, and never waits.
func (r *Roll) Skip(list *Shortlist) Findings {
	return Findings{Since: max(list.since, r.knowsSince())}
}
