package cores

import "testing"

func steady(g *governor, used, delayed float64, samples int) int {
	for range samples {
		g.observe(used, delayed)
	}
	return g.cores
}

func TestCoresFollowTheLoad(t *testing.T) {
	g := &governor{cores: 32, limit: 32}
	for _, step := range []struct {
		why           string
		used, delayed float64
		samples, want int
	}{
		{"a moment's calm changes nothing", 2.5, 0, calmSamples - 1, 32},
		{"a second's does", 2.5, 0, 1, 5},
		{"a steady load keeps its cores", 2.5, 0, 100, 5},
		{"a rise is met in one sample", 4.9, 0, 1, 8},
		{"waiting goroutines count though the process gets little time", 0.5, 0.5, 1, 12},
		{"the limit holds", 100, 1, 100, 32},
		{"an idle node keeps four", 0, 0, 100, minCores},
	} {
		if got := steady(g, step.used, step.delayed, step.samples); got != step.want {
			t.Fatalf("%s: %d cores, want %d", step.why, got, step.want)
		}
	}
}

func TestOneCoreStaysOne(t *testing.T) {
	if got := steady(&governor{cores: 1, limit: 1}, 0, 0, 100); got != 1 {
		t.Fatalf("%d cores", got)
	}
}
