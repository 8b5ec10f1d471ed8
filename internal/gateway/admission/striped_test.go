package admission

import (
	"math/rand/v2"
	"testing"
)

func TestAStripedCountIsExactNearItsLimit(t *testing.T) {
	const limit = 1 << 20
	var c striped
	var count int64
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 100_000 {
		n := max(-count, random.Int64N(8<<10)-int64(3+i/2000%2*2)<<10) // it rises past the limit and falls to 0 in turn
		count += n
		got := c.add(stripe(random.IntN(stripes)), n, limit)
		if miss := max(got-count, count-got); miss > limit/4 || miss > 0 && count > limit*3/4 {
			t.Fatalf("a count of %d is given as %d", count, got)
		}
	}
}
