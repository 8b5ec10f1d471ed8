package delta

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"readgate"
)

func prose(rng *rand.Rand, n int) []byte {
	words := strings.Fields("the a of to and in is that it for plan agent shard reads commit version should never after before session every node log test fix open done with")
	var text []byte
	for len(text) < n {
		text = append(append(text, words[rng.IntN(len(words))]...), ' ')
	}
	return text[:n]
}

func jsonList(rng *rand.Rand, n int) (text []byte) {
	for id := 0; len(text) < n; id++ {
		text = fmt.Appendf(text, `{"id": %d, "status": "open", "assignee": null, "labels": ["backend"], "points": %d},`+"\n", id, rng.IntN(9))
	}
	return text
}

// scatter replaces up to 40 bytes with up to 40 others, at n places.
func scatter(rng *rand.Rand, text []byte, n int) []byte {
	for range n {
		at := rng.IntN(len(text) + 1)
		text = slices.Concat(text[:at], prose(rng, rng.IntN(41)), text[min(len(text), at+rng.IntN(41)):])
	}
	return text
}

func applied(base []byte, deltas ...[]byte) ([]byte, error) {
	size := len(base)
	if len(deltas) > 0 {
		last, _ := Parse(deltas[len(deltas)-1])
		size = last.Size
	}
	target := make([]byte, size)
	if err := Apply(target, base, deltas...); err != nil {
		return nil, err
	}
	return target, nil
}

func mustMake(t testing.TB, base, target []byte, maxBytes int) []byte {
	t.Helper()
	d, ok := Make(base, target, maxBytes)
	if !ok || len(d) > maxBytes {
		t.Fatalf("Make gave %d bytes, %v; want at most %d", len(d), ok, maxBytes)
	}
	if got, err := applied(base, d); err != nil || !bytes.Equal(got, target) {
		t.Fatalf("Apply did not give the target back: %v", err)
	}
	return d
}

func TestDeltasAreSmall(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	base, added := prose(rng, 15000), prose(rng, 1000)
	largest := prose(rng, readgate.MaxShardBytes)
	for name, c := range map[string]struct {
		base, target []byte
		maxBytes     int
	}{
		"both empty":                {nil, nil, 3},
		"unchanged":                 {base, base, 10},
		"emptied":                   {base, nil, 10},
		"from nothing":              {nil, added, 1020},
		"append":                    {base, slices.Concat(base, added), 1020},
		"prepend":                   {base, slices.Concat(added, base), 1020},
		"append and drop the start": {base, slices.Concat(base[1000:], added), 1030},
		"two long cuts":             {base, slices.Concat(base[:1000], base[5000:9000], base[14000:]), 30},
		"a moved passage":           {base, slices.Concat(base[14000:], base[:14000]), 1030},
		"the largest shard":         {largest, scatter(rng, largest[:len(largest)-1000], 20), 1000},
	} {
		t.Run(name, func(t *testing.T) { mustMake(t, c.base, c.target, c.maxBytes) })
	}
}

func TestScatteredEditsCostLittleMoreThanTheirText(t *testing.T) {
	for name, text := range map[string]func(*rand.Rand, int) []byte{"prose": prose, "JSON": jsonList} {
		rng := rand.New(rand.NewPCG(2, 2))
		const trials, edits = 500, 10
		total := 0
		for range trials {
			base := text(rng, 15000)
			total += len(mustMake(t, base, scatter(rng, base, edits), 4096))
		}
		// An edit inserts 20 bytes on average.
		if perEdit := total / trials / edits; perEdit > 35 {
			t.Errorf("%s: %d bytes an edit", name, perEdit)
		}
	}
}

func TestMakeKeepsToItsLimits(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	base := prose(rng, 15000)
	target := scatter(rng, base, 1)
	exact := len(mustMake(t, base, target, math.MaxInt))
	mustMake(t, base, target, exact)
	for _, maxBytes := range []int{exact - 1, 0, -1, math.MinInt} {
		if _, ok := Make(base, target, maxBytes); ok {
			t.Errorf("a delta of %d bytes passed a limit of %d", exact, maxBytes)
		}
	}
	if _, ok := Make(base, prose(rng, 15000), 4096); ok {
		t.Error("a rewrite passed")
	}
	if _, ok := Make(nil, make([]byte, readgate.MaxShardBytes+1), math.MaxInt); ok {
		t.Error("a target larger than a shard passed")
	}
}

func chain(t testing.TB, length int) (base, last []byte, deltas [][]byte) {
	rng := rand.New(rand.NewPCG(4, 4))
	base = prose(rng, 15000)
	last = base
	for range length {
		next := scatter(rng, last, 1)
		deltas, last = append(deltas, mustMake(t, last, next, 4096)), next
	}
	return base, last, deltas
}

func TestChains(t *testing.T) {
	for _, length := range []int{0, 1, 16, 500} {
		base, want, deltas := chain(t, length)
		got, err := applied(base, deltas...)
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("a chain of %d gave a wrong body: %v", length, err)
		}
	}
}

func TestAWrongBaseOrDeltaGivesNoBody(t *testing.T) {
	base, want, deltas := chain(t, 1)
	d := deltas[0]
	other := bytes.Clone(base)
	other[0]++
	if _, err := applied(other, d); !errors.Is(err, ErrMismatch) {
		t.Errorf("another base: %v", err)
	}
	for i := range d {
		if _, err := applied(base, d[:i]); !errors.Is(err, ErrMismatch) {
			t.Errorf("cut at %d: %v", i, err)
		}
		flipped := bytes.Clone(d)
		flipped[i] ^= 2
		if got, err := applied(base, flipped); err == nil && !bytes.Equal(got, want) {
			t.Errorf("a flip at %d gave a wrong body", i)
		}
	}
}

func FuzzMake(f *testing.F) {
	rng := rand.New(rand.NewPCG(5, 5))
	base := jsonList(rng, 600)
	f.Add(base, scatter(rng, base, 3), 200)
	f.Fuzz(func(t *testing.T, base, target []byte, maxBytes int) {
		mustMake(t, base, target, math.MaxInt)
		if _, ok := Make(base, target, maxBytes); ok {
			mustMake(t, base, target, maxBytes)
		}
	})
}

func FuzzApply(f *testing.F) {
	a, b, c := []byte("one two three"), []byte("one 2 three"), []byte("one 2 three four")
	f.Add(a, mustMake(f, a, b, 99), mustMake(f, b, c, 99))
	f.Fuzz(func(t *testing.T, base, first, second []byte) {
		got, _ := applied(base, first, second)
		if len(got) > len(base)+len(first)+len(second) {
			t.Errorf("%d bytes out of nowhere", len(got))
		}
	})
}

func BenchmarkMake(b *testing.B) {
	rng := rand.New(rand.NewPCG(6, 6))
	base := prose(rng, 15000)
	for _, c := range []struct {
		name   string
		target []byte
	}{
		{"1 edit", scatter(rng, base, 1)},
		{"5 edits", scatter(rng, base, 5)},
		{"50 edits", scatter(rng, base, 50)},
		{"append", slices.Concat(base, prose(rng, 300))},
		{"rewrite", prose(rng, 15000)},
	} {
		b.Run(c.name, func(b *testing.B) {
			var d []byte
			for b.Loop() {
				d, _ = Make(base, c.target, 4096)
			}
			b.ReportMetric(float64(len(d)), "delta-bytes")
		})
	}
}

func BenchmarkApply(b *testing.B) {
	for _, length := range []int{1, 16, 64} {
		base, last, deltas := chain(b, length)
		b.Run(fmt.Sprint(length, " deltas"), func(b *testing.B) {
			for b.Loop() {
				if err := Apply(last, base, deltas...); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
