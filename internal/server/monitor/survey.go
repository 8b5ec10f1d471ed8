package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// A question and its report travel as JSON, so nodes of different releases
// ignore what they do not know.
type question struct {
	Seconds int `json:"seconds"`
}

// A report is what one node has seen.
type report struct {
	Usage node.Usage `json:"usage"`
	// Seconds is newest first. They are matched with other nodes' by age and
	// not by the time of day, so a wrong clock shifts them by a second at most.
	Seconds      []sample    `json:"seconds"`
	Rejections   []Rejection `json:"rejections"`
	Blocked      []Blocked   `json:"blocked"`
	BlockedCount int         `json:"blocked_count"`
}

func (m *Monitor) answer(encoded []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(encoded, &q); err != nil {
		return nil, err
	}
	r := report{Usage: m.node.Status().Usage, Seconds: m.timeline.latest(q.Seconds), Rejections: m.rejections.latest()}
	r.Blocked, r.BlockedCount, _ = m.streaks.list(maxRows)
	return json.Marshal(r)
}

func (m *Monitor) ask(ctx context.Context, address string, q question) (*report, error) {
	encoded, err := json.Marshal(q)
	if err == nil {
		encoded, err = m.node.Survey(ctx, address, encoded)
	}
	if err != nil {
		return nil, err
	}
	var r report
	return &r, json.Unmarshal(encoded, &r)
}

// An Overview is the whole cluster, as far as one node can reach it.
type Overview struct {
	Time     time.Time         `json:"time"`
	Node     cluster.NodeID    `json:"node"` // that made it
	Leader   cluster.NodeID    `json:"leader"`
	Term     uint64            `json:"term"`
	Position readgate.Position `json:"position"`

	Nodes      []Node      `json:"nodes"`
	Partitions []Partition `json:"partitions"`
	Seconds    []Second    `json:"seconds"`    // newest first
	Rejections []Rejection `json:"rejections"` // newest first
	Blocked    []Blocked   `json:"blocked"`
	// BlockedCount is a lower bound, since nodes may see the same sessions.
	BlockedCount int `json:"blocked_count"`
}

// A Node is one node of an Overview. If it did not answer, it is not Up and
// has no figures.
type Node struct {
	node.Member
	Usage *node.Usage `json:"usage"`
	Rates Rates       `json:"rates"` // of the last second
}

// A Second is all the nodes' requests in one second.
type Second struct {
	Unix int64 `json:"unix"`
	Rates
	ReadP50Millis   float64 `json:"read_p50_ms"`
	ReadP99Millis   float64 `json:"read_p99_ms"`
	CommitP50Millis float64 `json:"commit_p50_ms"`
	CommitP99Millis float64 `json:"commit_p99_ms"`
}

// Survey asks every node for its last seconds and its lists. It needs no
// leader, and leaves out a node that does not answer within a second.
func (m *Monitor) Survey(ctx context.Context, seconds int) *Overview {
	status := m.node.Status()
	o := &Overview{Time: time.Now(), Node: status.Node, Leader: status.Leader, Term: status.Term, Position: status.Position}
	reports := make([]*report, len(status.Nodes))
	var asking sync.WaitGroup
	for i, member := range status.Nodes {
		asking.Go(func() {
			if r, err := m.ask(ctx, member.Address, question{seconds}); err == nil {
				reports[i] = r
			}
		})
	}
	asking.Wait()

	for i, r := range reports {
		status.Nodes[i].Up = r != nil
		o.Nodes = append(o.Nodes, describe(status.Nodes[i], r))
	}
	o.Partitions = Partitions(m.node.Map(), status.Nodes)
	reports = slices.DeleteFunc(reports, func(r *report) bool { return r == nil })
	o.Seconds, o.Rejections = mergeSeconds(reports, o.Time), mergeRejections(reports)
	o.Blocked, o.BlockedCount = mergeBlocked(reports)
	return o
}

func describe(member node.Member, r *report) Node {
	n := Node{Member: member}
	if r != nil {
		n.Usage = &r.Usage
		if len(r.Seconds) > 0 {
			n.Rates = r.Seconds[0].Rates
		}
	}
	return n
}

func mergeSeconds(reports []*report, now time.Time) (seconds []Second) {
	var sums []sample
	for _, r := range reports {
		for age := range r.Seconds {
			if age == len(sums) {
				sums = append(sums, sample{})
			}
			sums[age].add(1, &r.Seconds[age])
		}
	}
	for age := range sums {
		s := &sums[age]
		seconds = append(seconds, Second{
			Unix: now.Unix() - int64(age), Rates: s.Rates,
			ReadP50Millis: s.ReadWaits.quantileMillis(0.5), ReadP99Millis: s.ReadWaits.quantileMillis(0.99),
			CommitP50Millis: s.CommitWaits.quantileMillis(0.5), CommitP99Millis: s.CommitWaits.quantileMillis(0.99),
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

// mergeBlocked lists a session once, however many nodes see it blocked.
func mergeBlocked(reports []*report) (all []Blocked, count int) {
	index, mostOnOneNode := map[string]int{}, 0
	for _, r := range reports {
		mostOnOneNode = max(mostOnOneNode, r.BlockedCount)
		for _, b := range r.Blocked {
			i, seen := index[b.Session]
			if !seen {
				index[b.Session], all = len(all), append(all, b)
				continue
			}
			merged := &all[i]
			merged.Rejections += b.Rejections
			if b.Since.Before(merged.Since) {
				merged.Since = b.Since
			}
			if b.Last.After(merged.Last) {
				merged.Last, merged.Cause = b.Last, b.Cause
			}
		}
	}
	return longestBlocked(all, maxRows), max(len(all), mostOnOneNode)
}
