package monitor

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/waste"
)

// A question and its report travel as JSON, so nodes of different releases
// ignore what they do not know.
type question struct {
	Seconds int    `json:"seconds"`
	Filter  Filter `json:"filter"`
	// Failing, if set, asks only for Unlisted. It has the position of each session's latest accept or reset.
	Failing map[string]readgate.Position `json:"failing,omitempty"`
	// ObservedUnder, if set, asks only for the Waste of observe mode, under that version of the rules.
	ObservedUnder *uint64 `json:"observed_under,omitzero"`
	// Sessions, if set, asks only for those.
	Sessions *SessionQuery `json:"sessions,omitzero"`
	// Route, if set, asks only for that.
	Route bool `json:"route,omitzero"`
	// Purge is the position of the latest that the asker knows of.
	Purge readgate.Position `json:"purge,omitzero"`
}

// A report is what one node has seen.
type report struct {
	Usage   node.Usage   `json:"usage"`
	Reasons node.Reasons `json:"reasons"`
	Lacking []int        `json:"lacking"` // partitions
	// Hears has the node itself, and those that it has just heard. It is nil before version 10.
	Hears []cluster.NodeID `json:"hears,omitempty"`
	// Seconds is newest first, and the first ended AgeMillis ago. They are matched with other nodes'
	// by age and not by the time of day, so a wrong clock shifts them by half a second at most.
	Seconds   []sample  `json:"seconds"`
	AgeMillis int64     `json:"age_ms"`
	Refusals  []Refusal `json:"refusals"`
	// Lately has the last healthSeconds, newest first.
	Lately       []Rates     `json:"lately"`
	Rejections   []Rejection `json:"rejections"`
	Since        time.Time   `json:"since"` // from which the node has all its rejections
	Started      time.Time   `json:"started"`
	Abridged     int         `json:"abridged"`
	Troubles     []Trouble   `json:"troubles"`
	TroubleCount int         `json:"trouble_count"`
	// Unlisted has failures in a row that are too few for the node to list their session.
	Unlisted []Trouble    `json:"unlisted,omitempty"`
	Waste    waste.Report `json:"waste"`
	Sessions *Sessions    `json:"sessions,omitzero"`
	Route    *route       `json:"route,omitzero"`

	received time.Time // by the clock of the node that asked
}

func (m *Monitor) answer(encoded []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(encoded, &q); err != nil {
		return nil, err
	}
	node.HearOfPurge(m.node, q.Purge)
	if len(q.Failing) > 0 {
		return json.Marshal(report{Unlisted: m.troubles.unlisted(q.Failing)})
	}
	if q.Route {
		return json.Marshal(report{Route: m.route()})
	}
	if q.Sessions != nil {
		return json.Marshal(report{Sessions: m.sessions(q.Sessions)})
	}
	if q.ObservedUnder != nil {
		return json.Marshal(report{Waste: m.waste.Observed(*q.ObservedUnder)})
	}
	troubles := m.troubles.list(q.Filter)
	status := m.node.Status()
	r := report{Started: m.started, Usage: status.Usage, Reasons: status.Reasons, Lacking: m.node.Lacking(), Troubles: mostPressing(troubles), TroubleCount: len(troubles)}
	if m.node.Gateway().Directory.Version() >= 10 {
		r.Hears = node.Hears(m.node)
	}
	r.Rejections, r.Since, r.Abridged = m.rejections.find(q.Filter)
	if q.Filter == (Filter{}) {
		r.Waste, r.Refusals = m.waste.Recent(), m.refusals.list()
	}
	seconds, age := m.timeline.latest(max(q.Seconds, healthSeconds))
	r.Seconds, r.AgeMillis = seconds[:min(len(seconds), max(q.Seconds, 0))], age.Milliseconds()
	for _, s := range seconds[:min(len(seconds), healthSeconds)] {
		r.Lately = append(r.Lately, s.Rates)
	}
	return json.Marshal(r)
}

func ask(ctx context.Context, n *node.Node, address string, q question) (*report, error) {
	encoded, err := json.Marshal(q)
	if err == nil {
		encoded, err = n.Survey(ctx, address, encoded)
	}
	if err != nil {
		return nil, err
	}
	r := report{received: time.Now()}
	return &r, json.Unmarshal(encoded, &r)
}

// An Overview is the whole cluster, as far as one node can reach it.
type Overview struct {
	Time      time.Time         `json:"time"`
	Node      cluster.NodeID    `json:"node"` // that made it
	Leader    cluster.NodeID    `json:"leader"`
	Term      uint64            `json:"term"`
	Position  readgate.Position `json:"position"`
	Condition Condition         `json:"condition"`

	Nodes      []Node       `json:"nodes"`
	Partitions []Partition  `json:"partitions"`
	Seconds    []Second     `json:"seconds"` // newest first
	Waste      waste.Report `json:"waste"`
	Refusals   []Refusal    `json:"refusals"`
	Findings
}

// Findings are what the nodes have seen of sessions.
type Findings struct {
	Rejections []Rejection `json:"rejections"` // newest first
	// Abridged counts the kept rejections that had too many causes to keep, so that a search by name may miss them.
	Abridged int       `json:"abridged,omitzero"`
	Troubles []Trouble `json:"troubles"`
	// TroubleCount is a lower bound, since nodes may see the same sessions.
	TroubleCount int `json:"trouble_count"`
	// The lists may lack what happened before Since, when a node started or ran
	// out of room, and all that the Silent nodes have seen.
	Since  time.Time        `json:"since"`
	Silent []cluster.NodeID `json:"silent"`
	// Started is the latest start of a node. A count that began earlier lacks that node's share.
	Started time.Time `json:"started"`
}

// A Node is one node of an Overview. If it did not answer, it is not Up and
// has no figures.
type Node struct {
	node.Summary
	Usage   *node.Usage  `json:"usage"`
	Reasons node.Reasons `json:"reasons,omitempty"`
	Rates   Rates        `json:"rates"` // of the last second
	// Needed is set if the cluster cannot spare it just now.
	Needed bool `json:"needed,omitzero"`
	// StillSeconds is set if its process has stood still for long, of the last healthSeconds. Its requests waited meanwhile.
	StillSeconds int64 `json:"still_seconds,omitzero"`
}

// A Second is all the nodes' requests in one second.
type Second struct {
	Unix int64 `json:"unix"` // of its start
	// Nodes counts those whose share it has. One that is silent, or has restarted since, gives none.
	Nodes   int  `json:"nodes"`
	Partial bool `json:"partial,omitzero"` // if those are not all
	Rates
	ReadP50Millis   float64 `json:"read_p50_ms"`
	ReadP99Millis   float64 `json:"read_p99_ms"`
	CommitP50Millis float64 `json:"commit_p50_ms"`
	CommitP99Millis float64 `json:"commit_p99_ms"`
}

// Survey asks every node for its last seconds and its lists. It needs no
// leader, and leaves out a node that does not answer within a second.
func Survey(ctx context.Context, n *node.Node, seconds int, filter Filter) *Overview {
	purge := LookForPurge(ctx, n)
	status := n.Status()
	o := &Overview{Time: time.Now(), Node: status.Node, Leader: status.Leader, Term: status.Term, Position: status.Position}
	reports := askEach(ctx, n, status.Nodes, question{Seconds: seconds + 1, Filter: filter, Purge: purge}) // some may have ended a second more than others
	var answered []node.Summary

	lacking, unspared := map[cluster.NodeID][]int{}, needed(n.Map(), status.Nodes, reports)
	for i, r := range reports {
		status.Nodes[i].Up = r != nil
		o.Nodes = append(o.Nodes, describe(status.Nodes[i], r))
		if r == nil {
			o.Silent, o.Nodes[i].Reasons = append(o.Silent, status.Nodes[i].ID), unverifiedWipe(status.Nodes[i].ID, purge)
			continue
		}
		answered, o.Nodes[i].Needed = append(answered, status.Nodes[i]), unspared[status.Nodes[i].ID]
		o.Abridged += r.Abridged
		if r.Started.After(o.Started) {
			o.Started = r.Started
		}
		if r.Since.After(o.Since) {
			o.Since = r.Since
		}
		lacking[status.Nodes[i].ID], status.Nodes[i].Up = r.Lacking, !r.Reasons.Has(node.DiskStalled)
	}
	o.Partitions = Partitions(n.Map(), status.Nodes, lacking)
	reports = slices.DeleteFunc(reports, func(r *report) bool { return r == nil })
	o.Seconds, o.Rejections = mergeSeconds(reports, len(o.Nodes)), mergeRejections(reports)
	o.Seconds = o.Seconds[:min(len(o.Seconds), seconds)]
	o.Waste, o.Refusals = mergeWaste(n, reports), mergeRefusals(reports)
	o.Troubles, o.TroubleCount = mergeTroubles(reports)
	completeStreaks(ctx, n, answered, o.Troubles)
	o.Condition = conditionOf(o, reports)
	return o
}

// askEach returns each node's report, or nil if it gives none.
func askEach(ctx context.Context, n *node.Node, nodes []node.Summary, q question) []*report {
	reports := make([]*report, len(nodes))
	var asking sync.WaitGroup
	for i, peer := range nodes {
		asking.Go(func() {
			if r, err := ask(ctx, n, peer.Address, q); err == nil {
				reports[i] = r
			}
		})
	}
	asking.Wait()
	return reports
}

// completeStreaks adds the failures of the sessions that one node lists, on the nodes that have seen too few to do so.
func completeStreaks(ctx context.Context, n *node.Node, nodes []node.Summary, troubles []Trouble) {
	failing, listed := map[string]readgate.Position{}, map[string]*Trouble{}
	for i := range troubles {
		if t := &troubles[i]; t.Code != "" {
			failing[t.Session], listed[t.Session] = max(failing[t.Session], t.After), t
		}
	}
	if len(failing) == 0 {
		return
	}
	for _, r := range askEach(ctx, n, nodes, question{Failing: failing}) {
		if r != nil {
			for _, few := range r.Unlisted {
				listed[few.Session].merge(few)
			}
		}
	}
}

func describe(summary node.Summary, r *report) Node {
	n := Node{Summary: summary}
	if r != nil {
		n.Usage, n.Reasons = &r.Usage, r.Reasons
		var stillMillis int64
		for _, rates := range r.Lately {
			stillMillis += rates.StillMillis
		}
		if stillMillis >= notableStill.Milliseconds() {
			n.StillSeconds = stillMillis / 1000
		}
		if len(r.Seconds) > 0 {
			n.Rates = r.Seconds[0].Rates
		}
	}
	return n
}

// mergeSeconds starts from the latest second that has ended on all nodes which answered.
func mergeSeconds(reports []*report, nodes int) (seconds []Second) {
	sums, shares, latest := map[int64]*sample{}, map[int64]int{}, int64(math.MaxInt64)
	for _, r := range reports {
		newest := r.received.Add(-time.Duration(r.AgeMillis)*time.Millisecond).Round(time.Second).Unix() - 1
		for age := range r.Seconds {
			unix := newest - int64(age)
			if shares[unix]++; sums[unix] == nil {
				sums[unix] = new(sample)
			}
			sums[unix].add(1, &r.Seconds[age])
			latest = min(latest, newest)
		}
	}
	for unix := latest; sums[unix] != nil; unix-- {
		s := sums[unix]
		seconds = append(seconds, Second{
			Unix: unix, Nodes: shares[unix], Partial: shares[unix] < nodes, Rates: s.Rates,
			ReadP50Millis: s.ReadWaits.quantileMillis(0.5, s.ReadMicros), ReadP99Millis: s.ReadWaits.quantileMillis(0.99, s.ReadMicros),
			CommitP50Millis: s.CommitWaits.quantileMillis(0.5, s.CommitMicros), CommitP99Millis: s.CommitWaits.quantileMillis(0.99, s.CommitMicros),
		})
	}
	return seconds
}

func mergeRejections(reports []*report) (all []Rejection) {
	for _, r := range reports {
		all = append(all, r.Rejections...)
	}
	slices.SortStableFunc(all, func(a, b Rejection) int { return cmp.Or(cmp.Compare(b.Position, a.Position), b.Time.Compare(a.Time)) })
	return all[:min(len(all), maxRows)]
}

// mergeTroubles lists a trouble once, however many nodes see it.
func mergeTroubles(reports []*report) (all []Trouble, count int) {
	type key struct {
		session string
		reason  Reason
	}
	index, mostOnOneNode := map[key]int{}, 0
	for _, r := range reports {
		mostOnOneNode = max(mostOnOneNode, r.TroubleCount)
		for _, t := range r.Troubles {
			t.Remedy = t.Reason.Remedy()
			i, seen := index[key{t.Session, t.Reason}]
			if seen {
				all[i].merge(t)
			} else {
				index[key{t.Session, t.Reason}], all = len(all), append(all, t)
			}
		}
	}
	return mostPressing(all), max(len(all), mostOnOneNode)
}

func (t *Trouble) merge(other Trouble) {
	if t.Reason == NearReadLimit {
		t.Count = max(t.Count, other.Count) // both counted the same reads
	} else {
		t.Count += other.Count
	}
	if other.Since.Before(t.Since) {
		t.Since = other.Since
	}
	if other.Last.After(t.Last) {
		t.Last, t.Code, t.Cause = other.Last, other.Code, other.Cause
	}
}
