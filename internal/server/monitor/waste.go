package monitor

import (
	"cmp"
	"context"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/edge"
	"readgate/internal/server/waste"
)

const (
	// maxWasteful bounds the cluster's ranking of shards.
	maxWasteful = 20
	// listWithin bounds the search for the shards that an advised command would cover.
	listWithin = 500 * time.Millisecond
	// A rejection that comes this close to the end of its client's patience was held in vain.
	patienceSlack = 1500 * time.Millisecond
)

// noteWaste counts a commit that was not replayed, if it lost to other sessions or would have.
func (m *Monitor) noteWaste(e *edge.Event, after precedent, gap time.Duration) {
	o, rules := &e.Outcome, &m.node.Map().Settings.Rules // there is a map, since there is a verdict
	loss := waste.Loss{Session: e.Session, Repeat: after == sameRead, Stale: o.Stale, Writes: e.Writes, Observed: o.Observed != 0, Rules: rules.Version, Merges: &rules.Merges}
	if o.Verdict == readgate.NotYourTurn {
		loss.Reserved = o.Shards
	}
	patience := max(cmp.Or(e.Patience, rules.Patience), timing.AnswerWithin)
	// If the client is known to be patient, a second loss calls for more only if the fetch between may have been held that long.
	lostAgain := after == otherLoss && (patience == timing.AnswerWithin || gap > patience-patienceSlack)
	loss.NoTurn = lostAgain || o.Verdict == readgate.NotYourTurn || !loss.Observed && e.Duration > patience-patienceSlack
	m.waste.Add(&loss)
}

// Waste returns this node's recent share of it, for the first few subjects and holders.
func (m *Monitor) Waste(top int) waste.Report {
	return waste.Merge(top, settingsOf(m.node), m.waste.Recent())
}

func settingsOf(n *node.Node) *cluster.Settings {
	if m := n.Map(); m != nil {
		return &m.Settings
	}
	return new(cluster.Settings)
}

func mergeWaste(n *node.Node, reports []*report) waste.Report {
	var all []waste.Report
	for _, r := range reports {
		if r != nil {
			all = append(all, r.Waste)
		}
	}
	settings := settingsOf(n)
	sum := waste.Merge(maxWasteful, settings, all...)
	ctx, cancel := context.WithTimeout(context.Background(), listWithin)
	defer cancel()
	sum.AddCommands(settings, func(prefix string, limit int) ([]string, bool) {
		g := n.Gateway()
		shards, more, err := g.Partitions.Names(ctx, prefix, "", limit, g.Directory.Stamp().Position)
		return shards, err == nil && !more
	})
	return sum
}

// ObservedWaste ranks the shards for which commits would have been rejected, in observe mode under
// one version of the rules. It lacks the share of the silent nodes, and of any from before its last start.
func ObservedWaste(ctx context.Context, n *node.Node, rules uint64) (_ waste.Report, silent []cluster.NodeID) {
	nodes := n.Status().Nodes
	reports := askEach(ctx, n, nodes, question{ObservedUnder: &rules})
	for i, r := range reports {
		if r == nil {
			silent = append(silent, nodes[i].ID)
		}
	}
	return mergeWaste(n, reports), silent
}
