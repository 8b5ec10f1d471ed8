package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"readgate/internal/node"
)

// healthSeconds is how long a request that the cluster failed counts against its condition.
const healthSeconds = 30

// Some agent always gets a request wrong. It counts against the condition once more than one in refusedShare is refused.
const refusedShare = 10

// A process has stood still if a timer is minStill late, and that counts against the condition once it comes to notableStill.
const minStill, notableStill = 500 * time.Millisecond, 3 * time.Second

// A Condition is the cluster's state in a few words.
type Condition struct {
	Severity Severity `json:"severity"`
	Text     string   `json:"text"`
}

// A Severity says how much a Condition matters to agents.
type Severity string

// The severities.
const (
	Fine       Severity = "fine"
	Recovering Severity = "recovering"
	Impaired   Severity = "impaired"
	Down       Severity = "down"
)

// conditionOf names the worst that is true of the cluster. It judges by the answers
// that agents got as well as by the nodes, which can all be up and still serve nobody.
func conditionOf(o *Overview, reports []*report) Condition {
	var failed, refused, answered int64
	var seconds [healthSeconds]Rates
	for _, r := range reports {
		for age, rates := range r.Lately[:min(len(r.Lately), healthSeconds)] {
			failed, refused, answered = failed+rates.Failed, refused+rates.Refused, answered+rates.Answered
			seconds[age].Failed += rates.Failed
			seconds[age].Answered += rates.Answered
		}
	}
	latest := slices.IndexFunc(seconds[:], func(r Rates) bool { return r.Answered > 0 })
	mostFail := latest >= 0 && 2*seconds[latest].Failed > seconds[latest].Answered
	failures := fmt.Sprintf("%d of %d requests got 429 or 503 in the last %d s", failed, answered, healthSeconds)
	silence := fmt.Sprintf("No answer from %d of %d nodes", len(o.Silent), len(o.Nodes))
	if len(o.Silent) == 1 {
		silence = fmt.Sprintf("No answer from node %d", o.Silent[0])
	}
	var reasons node.Reasons
	serving := 0
	for _, r := range reports {
		if reasons = append(reasons, r.Reasons...); len(r.Reasons.With(node.Unserving)) == 0 {
			serving++
		}
	}
	faults := slices.DeleteFunc(slices.Clone(reasons), func(r node.Reason) bool { return r.Code.Passes() || r.Code == node.Wiping })
	still := slices.IndexFunc(o.Nodes, func(n Node) bool { return n.StillSeconds > 0 })
	switch {
	case o.Leader < 0:
		return Condition{Down, "No leader"}
	case slices.ContainsFunc(o.Partitions, func(p Partition) bool { return p.Health == NoMajority }):
		return Condition{Down, silence}
	case serving == 0 && len(reasons) > 0:
		return Condition{Down, reasons.With(node.Unserving)[0].Text}
	case mostFail:
		return Condition{Down, failures}
	case len(o.Silent) > 0:
		return Condition{Impaired, silence}
	case len(faults) > 0:
		return Condition{Impaired, faults[0].Text}
	case still >= 0:
		return Condition{Impaired, fmt.Sprintf("Node %d stood still for at least %d of the last %d s", o.Nodes[still].ID, o.Nodes[still].StillSeconds, healthSeconds)}
	case failed > 0:
		return Condition{Impaired, failures}
	case refused*refusedShare > answered:
		return Condition{Impaired, fmt.Sprintf("%d of %d requests were refused in the last %d s", refused, answered, healthSeconds)}
	case len(reasons) > 0 && reasons[0].Code == node.Wiping:
		return Condition{Recovering, reasons[0].Text}
	case len(reasons) > 0, slices.ContainsFunc(reports, func(r *report) bool { return r.Usage.MissingBlobs > 0 }):
		return Condition{Recovering, "Catching up"}
	}
	if holders := o.Waste.Holders; len(holders) > 0 && holders[0].WastesMost() {
		h := holders[0]
		return Condition{Impaired, fmt.Sprintf("%s wasted %d of %d attempts in the last 4 to 5 minutes", cmp.Or(h.Name, "Agents"), h.Wasted-h.Observed, h.Wasted+h.Accepted)}
	}
	return Condition{Fine, "Healthy"}
}
