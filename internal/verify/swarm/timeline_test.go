package swarm

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/verify/history"
)

func TestRoundingMovesNoWaitPastAPromisedTime(t *testing.T) {
	for wait := time.Millisecond; wait < 5*time.Second; wait += wait / 200 {
		var h Histogram
		h.add(wait)
		h.add(time.Minute)
		exact, rounded := h.quantileMillis(0.5), h.coarse().quantileMillis(0.5)
		if rounded < exact || rounded > exact*1.13 || h.coarse().quantileMillis(1) != h.quantileMillis(1) ||
			(exact <= PromisedReadP99Millis) != (rounded <= PromisedReadP99Millis) || (exact <= PromisedCommitP99Millis) != (rounded <= PromisedCommitP99Millis) {
			t.Fatalf("%v ms became %v", exact, rounded)
		}
	}
}

// timelineOf writes 20 s of a part whose two nodes each accept a commit in every slot. A wait of 0 leaves that commit out.
func timelineOf(t *testing.T, part int, wait func(node int, at time.Duration) time.Duration) string {
	var text bytes.Buffer
	for second := range 20 {
		nodes := make([]Tally, 2)
		for at := time.Duration(second) * time.Second; at < time.Duration(second+1)*time.Second; at += slot {
			for node := range nodes {
				if w := wait(node, at); w > 0 {
					nodes[node].commit(&request{op: history.Op{Status: http.StatusOK}}, at, w)
				}
			}
		}
		line := timelineSecond{Start: time.Unix(1e9, 0), Second: second, Part: part, Offered: 200, Groups: map[string][]Tally{"agents": nodes}}
		if err := json.NewEncoder(&text).Encode(line); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "timeline")
	if err := os.WriteFile(path, append(text.Bytes(), `{"start": "20`...), 0o600); err != nil { // it is still being written
		t.Fatal(err)
	}
	return path
}

func TestAReviewJudgesEachWindowOfTheChosenNodes(t *testing.T) {
	const quick, slow = 5 * time.Millisecond, 300 * time.Millisecond
	waits := func(odd time.Duration, when func(node int, at time.Duration) bool) func(int, time.Duration) time.Duration {
		return func(node int, at time.Duration) time.Duration {
			return map[bool]time.Duration{false: quick, true: odd}[when(node, at)]
		}
	}
	slowSecond := waits(slow, func(node int, at time.Duration) bool { return node == 1 && at/time.Second == 12 })
	for name, c := range map[string]struct {
		review Review
		wait   func(int, time.Duration) time.Duration
		want   string
	}{
		"a slow second":        {Review{}, slowSecond, "1 of 2 windows"},
		"on a node left out":   {Review{ExceptNodes: []int{1}}, slowSecond, ""},
		"on another node":      {Review{ExceptNodes: []int{0}}, slowSecond, "1 of 2 windows"},
		"in a second left out": {Review{ExceptSeconds: []int{12}}, slowSecond, ""},
		"one wait of 5 s":      {Review{}, waits(5*time.Second, func(_ int, at time.Duration) bool { return at == 0 }), "1 of 2 windows"},
		"too few attempts":     {Review{}, waits(0, func(_ int, at time.Duration) bool { return at/slot%10 == 0 }), "90.0% of the offered"},
		"a gap across windows": {Review{ExceptSeconds: []int{10}}, waits(0, func(_ int, at time.Duration) bool { return (at - 10*time.Second).Abs() < 400*time.Millisecond }), "1 of 2 windows"},
		"a group that is not":  {Review{Group: "agent"}, slowSecond, "no group agent"},
	} {
		c.review.WindowSeconds = 10
		var out strings.Builder
		err := c.review.Add(timelineOf(t, 0, c.wait))
		if err == nil {
			err = c.review.Add(timelineOf(t, 1, c.wait))
		}
		if err == nil {
			err = c.review.WriteText(&out)
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q\n%s", name, err, c.want, &out)
		}
	}
}

func TestATimelineHasAllThatTheReportHas(t *testing.T) {
	var timeline bytes.Buffer
	var report *Report
	server := newStore()
	config := Config{Workload: tiny(t, "duration=2s", "group.agents.agents=2"), Cluster: Cluster{Nodes: []Member{serve(t, server), serve(t, server)}}, Timeline: &timeline}
	record(t, config, func(s *Swarm) (err error) {
		report, err = s.Run(time.Time{})
		return err
	})
	var sum, want Tally
	var seconds []int
	for lines := json.NewDecoder(&timeline); lines.More(); {
		var line timelineSecond
		if err := lines.Decode(&line); err != nil {
			t.Fatal(err)
		}
		seconds = append(seconds, line.Second)
		for _, node := range line.Groups["agents"] {
			sum.add(&node)
		}
	}
	for _, second := range report.Groups["agents"].Tallies {
		want.add(&second)
	}
	if !slices.Equal(seconds, []int{0, 1}) || total(sum.ReadWaits) != total(want.ReadWaits) || total(sum.CommitWaits) != total(want.CommitWaits) {
		t.Errorf("seconds %v have %d and %d waits, and the report %d and %d", seconds, total(sum.ReadWaits), total(sum.CommitWaits), total(want.ReadWaits), total(want.CommitWaits))
	}
}
