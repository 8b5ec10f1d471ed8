// Package hosts decides which process speaks for a node. Two may have its number: a host that was given
// up for dead and its replacement, or a directory and its copy. Each can come to run the same member ID.
//
// So every heartbeat, reply and Raft message names its sender's tenure. A voter stores the latest that
// it has granted for each other voter, and refuses earlier ones. Its reply counts toward a proof only
// once that is on its disk, so whoever resumes a member ID by proof has shut every other process
// out of every majority. Replies and Raft messages pass the grants on, so whoever learns of a
// commit from a voter refuses the same processes, and so does every later voter. A process that is
// refused may take a later tenure, but has to prove its disk again.
//
// That is safe whichever tenures a voter grants. To keep a working host in its place, it grants a later
// one only to the address that it expects, or once the node has been silent, and only to a process
// that runs Raft or is about to have its proof.
//
// The package sends nothing and stores nothing. Package consensus does both, and acts on what is decided here.
package hosts

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A Directory is what a Register needs to know of the cluster.
type Directory interface {
	Map() *cluster.Map
	Leader() (cluster.Leader, bool)
}

// A Register is what one process knows of the others. Any goroutine may ask it about the roster and the bars.
// Its other methods are for one goroutine at a time.
type Register struct {
	self      cluster.Node
	directory Directory
	logger    *slog.Logger

	roster atomic.Pointer[cluster.Roster]
	kept   atomic.Pointer[cluster.Roster] // the kept bars, if the roster lacks any, until a leader commits

	started   time.Time
	admitted  map[cluster.NodeID]Sighting
	stalled   map[cluster.NodeID]Sighting // the last heartbeat of each that reported a stalled disk
	uncounted map[cluster.NodeID]Sighting // the last reply of each that did not count toward a proof

	twins, shunned rate.Sometimes // for the log
}

// New starts from the roster on the node's disk. kept is what KnownBars returned to an earlier process, which may have had another disk.
func New(self cluster.Node, directory Directory, logger *slog.Logger, stored, kept cluster.Roster) *Register {
	r := &Register{
		self: self, directory: directory, logger: logger,
		admitted: map[cluster.NodeID]Sighting{}, stalled: map[cluster.NodeID]Sighting{}, uncounted: map[cluster.NodeID]Sighting{},
		twins: rate.Sometimes{Interval: time.Minute}, shunned: rate.Sometimes{Interval: time.Minute},
	}
	r.roster.Store(&stored)
	if _, news := stored.Merged(kept); news {
		r.kept.Store(&kept)
	}
	return r
}

// Listen notes that the process hears its peers from now on.
func (r *Register) Listen() { r.started = time.Now() }

// Listened returns the time since Listen.
func (r *Register) Listened() time.Duration { return time.Since(r.started) }

// Roster returns the grants, seats and bars. The caller must not change it.
func (r *Register) Roster() *cluster.Roster { return r.roster.Load() }

// SetRoster replaces the roster with one that has grown.
func (r *Register) SetRoster(roster cluster.Roster) { r.roster.Store(&roster) }

// Granted returns the latest tenure that a node is known to have been granted.
func (r *Register) Granted(node cluster.NodeID) cluster.Tenure { return r.Roster().Granted(node) }

// A Speaker is the sender of a message.
type Speaker struct {
	Node     cluster.NodeID
	Host     cluster.HostID // 0 if the message does not say
	Address  string
	Tenure   cluster.Tenure
	MemberID cluster.MemberID
	Wants    bool // its tenure granted, as one that runs Raft does
}

// Admits reports whether to take a message. own is the tenure of this process.
func (r *Register) Admits(s Speaker, own cluster.Tenure) bool {
	granted := r.Granted(s.Node)
	//sim:plant unfenced-twin insert granted = 0
	//sim:plant swap-beside-a-twin insert granted = 0
	switch {
	case s.Node == r.self.ID:
		return s.Address == r.self.Address && s.Tenure == own
	case s.Tenure < granted, r.Barring(s.Node, s.Host) != "", r.shuns(s), r.givesWay(s):
		return false
	case s.Tenure != granted && r.occupied(s):
		if live, heard := r.admitted[s.Node]; heard { // or else the node may only have moved
			r.twins.Do(func() {
				r.logger.Warn("ignoring a second host with a live node's number", "node", s.Node, "at", s.Address, "live", live.Address)
			})
		}
		return false
	}
	return true
}

// occupied reports whether a speaker's node may be alive at another address. A node that this
// process has not heard from has as long to be heard as one that falls silent. The expected address
// goes first, unless the other has the tenure and this speaker will not take it over.
// A host whose disk has stalled keeps nobody out. Without a leader, nor does a tenure whose holder's replies do not count.
func (r *Register) occupied(s Speaker) bool {
	last, sighted := r.admitted[s.Node]
	if last.Address == s.Address || r.stalled[s.Node].justAt(last.Address) {
		return false
	}
	expected, recorded := r.Expects(s.Node, s.Address)
	if sighted {
		_, led := r.directory.Leader()
		holds := last.holds && (led || !r.uncounted[s.Node].justAt(last.Address))
		return (!expected || holds && !s.Wants) && time.Since(last.At) < timing.LiveWithin
	}
	return recorded && !expected && r.Listened() < timing.LiveWithin
}

// givesWay reports whether a speaker's disk has stalled, and another host with its number is being heard.
func (r *Register) givesWay(s Speaker) bool {
	last := r.admitted[s.Node]
	return last.Address != s.Address && time.Since(last.At) < timing.SilentAfter && r.stalled[s.Node].justAt(s.Address)
}

// Expects reports whether the cluster has recorded a node at an address, and whether at any.
func (r *Register) Expects(id cluster.NodeID, address string) (expected, recorded bool) {
	if seat := r.Roster().Seat(id); seat != nil {
		return seat.Address == address, true
	}
	known := r.directory.Map()
	if known == nil || known.Node(id) == nil {
		return false, false
	}
	return known.Node(id).Address == address, true
}
