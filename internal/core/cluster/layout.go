package cluster

import (
	"cmp"
	"fmt"
	"strconv"

	"readgate/internal/net/wire"
)

// Layout is the rules that say where work is done. They change no verdict.
type Layout struct {
	// Groups is the number of groups in digits, or AutoGroups, or empty for DefaultGroups.
	Groups string
}

// Fields implements wire.Message.
func (l *Layout) Fields(c *wire.Codec) {
	c.String(&l.Groups)
}

const (
	// Groups is the name of the rule that says how many groups store bundles.
	Groups = "groups"
	// AutoGroups lets the cluster's size decide.
	AutoGroups = "auto"
	// DefaultGroups is none. Groups take the payloads off the leader's link, which fills at about 60 nodes, and cost each request
	// two more round trips and a sync. Make it AutoGroups once they have passed the fault tests at that size; see journal/groups-in-the-map.md.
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
	const leastNodesForGroups, nodesPerGroup = 40, 35
	if groups, err := strconv.Atoi(groupsRule.show(&m.Settings)); err == nil {
		return groups
	}
	if m.staying() < leastNodesForGroups {
		return 0
	}
	return min(m.staying()/nodesPerGroup, maxGroups)
}
