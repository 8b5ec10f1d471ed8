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

func TestTheHeapsReserveRisesAtOnceAndFallsSlowly(t *testing.T) {
	for _, c := range []struct{ last, live, want int64 }{{0, 600, 1200}, {1000, 900, 1800}, {2560, 100, 2550}} {
		if got := reserve(c.last, c.live); got != c.want {
			t.Errorf("after %d, with %d live bytes, it is %d, want %d", c.last, c.live, got, c.want)
		}
	}
}
