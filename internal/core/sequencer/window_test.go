package sequencer

import (
	"math/rand/v2"
	"testing"

	"readgate"
	"readgate/internal/core/bundle"
)

// As it grows and forgets, a window has the last write and note of just those tags that were written after its horizon.
func TestAWindowHasEveryWriteAfterItsHorizon(t *testing.T) {
	for _, size := range []int{1, 2, 31, 33, 100, 5000} {
		random, w := rand.New(rand.NewPCG(uint64(size), 1)), newWindow[int](size, 0)
		type write struct {
			at   readgate.Position
			note int
		}
		table, at := map[bundle.Tag]write{}, readgate.Position(1)
		someTag := func() bundle.Tag {
			return bundle.Tag{Head: random.Uint64N(1 + random.Uint64N(uint64(4*size))), Tail: uint16(random.IntN(2))}
		}
		for note := range 2000 + 20*size {
			at += readgate.Position(random.IntN(2))
			tag := someTag()
			w.write(tag, at, note)
			table[tag] = write{at, note}
			for _, tag := range []bundle.Tag{tag, someTag(), someTag()} {
				want, got := table[tag], w.after(tag, 0)
				if (got != nil) != (want.at > w.horizon) || got != nil && want != (write{got.at(), got.note}) {
					t.Fatalf("size %d, horizon %d: %+v for %+v", size, w.horizon, got, want)
				}
				asOf := at - readgate.Position(random.Uint64N(uint64(min(at, readgate.Position(2*size)))))
				if w.proves(check{tag, asOf}) != (want.at <= asOf && w.horizon <= asOf) {
					t.Fatalf("size %d, horizon %d: wrong about %+v as of %d", size, w.horizon, want, asOf)
				}
			}
		}
		if w.horizon == 0 {
			t.Errorf("size %d never forgot", size)
		}
	}
}

func (w *window[N]) slots() (n int) {
	for _, p := range w.parts {
		n += len(p.slots)
	}
	return n
}

func TestAWindowHoldsAboutItsSizeAndGrowsOnlyForWhatIsNeeded(t *testing.T) {
	const size, needed = 100_000, 2000
	full, aging := newWindow[struct{}](size, 0), newWindow[struct{}](size, 0)
	for at := readgate.Position(1); at < 3*size; at++ {
		tag := bundle.Tag{Head: rand.Uint64()}
		full.write(tag, at, struct{}{})
		aging.needless = at - min(at, needed)
		aging.write(tag, at, struct{}{})
		if at-full.horizon < min(at, size/2) || aging.horizon > aging.needless {
			t.Fatalf("at %d the horizons are %d and %d", at, full.horizon, aging.horizon)
		}
	}
	if full.slots() > 24*size/10 || aging.slots() > 10*needed {
		t.Errorf("they have %d and %d slots", full.slots(), aging.slots())
	}
}
