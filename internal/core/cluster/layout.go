package cluster

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/wire"
)

// Layout is the rules that say where work is done. They change no verdict.
type Layout struct {
	// Groups is the number of groups in digits, or AutoGroups, or empty for DefaultGroups.
	Groups string
	// LeaderZone, unless it is empty, is where the leader should be.
	LeaderZone string
	// StopGrace is how long a node that has stopped cleanly keeps its partitions, or 0 for DefaultStopGrace.
	StopGrace time.Duration
}

// Fields implements wire.Message.
func (l *Layout) Fields(c *wire.Codec) {
	c.String(&l.Groups)
	c.String(&l.LeaderZone)
	wire.Int(c, &l.StopGrace)
}

const (
	// Groups is the name of the rule that says how many groups store bundles.
	Groups = "groups"
	// AutoGroups lets the cluster's size decide.
	AutoGroups = "auto"
	// DefaultGroups is none. Groups take the payloads off the leader's link, and cost each request two more round trips and a sync.
	// They gained 9% on 60 servers and doubled the rate on 120, so choose AutoGroups from 40 nodes on; see journal/many-servers.md.
	// Make that the default once 10,000 seeds have passed with groups, and found each attack in journal/groups.md.
	DefaultGroups = "0"

	maxGroups = 64
)

var groupsRule = rule{Groups, func(s *Settings) string { return cmp.Or(s.Rules.Layout.Groups, DefaultGroups) }, func(s *Settings, text string) error {
	if text != AutoGroups {
		groups, err := strconv.Atoi(text)
		if err != nil || groups < 0 || groups > maxGroups {
			return fmt.Errorf("give a number from 0 to %d, or %s", maxGroups, AutoGroups)
		}
		text = strconv.Itoa(groups)
	}
	s.Rules.Layout.Groups = text
	return nil
}}

// WantedGroups returns how many groups should be open. Nodes that are down count toward the
// cluster's size, so only a join or a removal changes the automatic number.
func (m *Map) WantedGroups() int {
	const leastNodesForGroups, nodesPerGroup = 40, 30
	if groups, err := strconv.Atoi(groupsRule.show(&m.Settings)); err == nil {
		return groups
	}
	if m.staying() < leastNodesForGroups {
		return 0
	}
	return min(m.staying()/nodesPerGroup, maxGroups)
}

// LeaderZone is the name of the rule that says where the leader should be.
const LeaderZone = "leader-zone"

const maxZoneBytes = 253

var leaderZoneRule = rule{LeaderZone, func(s *Settings) string { return s.Rules.Layout.LeaderZone }, func(s *Settings, text string) error {
	if len(text) > maxZoneBytes {
		return fmt.Errorf("a zone's name has at most %d bytes", maxZoneBytes)
	}
	s.Rules.Layout.LeaderZone = text
	return nil
}}

// InLeaderZone reports whether a node is in a zone that the operator has chosen for the leader.
func (m *Map) InLeaderZone(n *Node) bool {
	return n.Zone != "" && n.Zone == m.Settings.Rules.Layout.LeaderZone
}

// LeadRank is the lower, the better a node is placed to lead. The operator's wishes come first.
func (m *Map) LeadRank(id NodeID) (rank int) {
	n := m.Node(id)
	if n == nil || n.Drained() {
		return 4
	}
	if !m.InLeaderZone(n) {
		rank += 2
	}
	if m.standsIn(n) {
		rank++
	}
	return rank
}

// StopGrace is the name of the rule that says how long a node that has stopped cleanly keeps its partitions.
const StopGrace = "stop-grace"

// DefaultStopGrace covers a reboot, or a pod whose image and volume come to another machine.
const DefaultStopGrace = 5 * time.Minute

const maxStopGraceHours = 24

// Grace returns that time.
func (l *Layout) Grace() time.Duration { return cmp.Or(l.StopGrace, DefaultStopGrace) }

var stopGraceRule = rule{StopGrace, func(s *Settings) string { return s.Rules.Layout.Grace().String() }, func(s *Settings, text string) error {
	grace, err := time.ParseDuration(text)
	if err != nil || grace < timing.GoneAfter || grace > maxStopGraceHours*time.Hour {
		return fmt.Errorf("give a time from %v, which any silent node gets, to %dh, such as 10m", timing.GoneAfter, maxStopGraceHours)
	}
	s.Rules.Layout.StopGrace = grace
	return nil
}}
