package memory

import "testing"

func TestNodesShareHalfOfTheMachine(t *testing.T) {
	for _, c := range []struct {
		totalBytes uint64
		nodes      int
		want       int64
	}{
		{128 << 30, 3, MaxDefaultBytes},
		{12 << 30, 3, 2 << 30},
		{4 << 30, 1, 2 << 30},
		{1 << 30, 24, MinBytes},
	} {
		if got := share(c.totalBytes, c.nodes); got != c.want {
			t.Errorf("%d nodes in %d bytes get %d each, want %d", c.nodes, c.totalBytes, got, c.want)
		}
	}
}

func TestCacheGetsWhatTheRestOfTheHeapLeaves(t *testing.T) {
	for _, c := range []struct{ cached, live, want int64 }{{500, 600, 600}, {500, 900, 300}, {0, 800, -100}, {500, 400, 700}} {
		if got := roomFor(c.cached, c.live, 1000); got != c.want {
			t.Errorf("with %d of %d live bytes it may hold %d, want %d", c.cached, c.live, got, c.want)
		}
	}
}
