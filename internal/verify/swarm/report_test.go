package swarm

import (
	"encoding/json"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"readgate/internal/verify/history"
)

// savePart saves the report of one writer, with accepts at the given times,
// each of which took a hundredth of that time.
func savePart(t *testing.T, part int, accepts ...time.Duration) string {
	g := &GroupReport{Agents: 1, Tallies: make([]Tally, 3), WritersByAccepts: map[int]int64{len(accepts): 1}}
	for _, at := range accepts {
		g.Tallies[at/time.Second].commit(&request{op: history.Op{Status: http.StatusOK}}, at, at/100)
	}
	text, _ := json.Marshal(Report{
		Version: reportVersion, WarmupSeconds: 1, Seconds: 2, Parts: []int{part}, OfParts: 3, Groups: map[string]*GroupReport{"g": g},
	})
	path := filepath.Join(t.TempDir(), "report.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	const ms = time.Millisecond
	first := savePart(t, 0, 1100*ms, 2900*ms)
	r, err := Merge(first, savePart(t, 1, 1500*ms, 2200*ms), savePart(t, 2))
	if err != nil {
		t.Fatal(err)
	}
	s := r.Total
	if s.Agents != 3 || s.AcceptsPerSecond != 2 || s.LongestGapMillis != 700 ||
		s.Commit.P50Millis < 15 || s.Commit.P50Millis > 15*bucketGrowth ||
		s.Fairness.Starved != 1 || math.Abs(s.Fairness.Jain-2.0/3) > 1e-9 {
		t.Errorf("got %+v", s)
	}
	if _, err := Merge(first, first); err == nil {
		t.Error("one part was counted twice")
	}
}
