package delta

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBodyFollowsAnyChangesInFewPiecesAndLittleMemory(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	shared := 0
	for range 200 {
		want := prose(rng, rng.IntN(6000))
		body := Whole(want)
		for range 40 {
			at, before, wasBefore := rng.IntN(len(want)+1), body, want
			want = [][]byte{
				scatter(rng, want, 1), scatter(rng, want, 5), want, want[:at], want[at:],
				slices.Concat(want, prose(rng, 100)), slices.Concat(prose(rng, 100), want),
			}[rng.IntN(7)]
			d, _ := body.Diff(want, math.MaxInt)
			var err error
			if body, err = body.Apply(d); err != nil {
				t.Fatal(err)
			}
			clear(d)
			pieces := body.AppendPieces(nil)
			if !bytes.Equal(bytes.Join(pieces, nil), want) || body.Len() != len(want) || !bytes.Equal(before.AppendTo(nil), wasBefore) {
				t.Fatal("a body has the wrong content")
			}
			if len(pieces) > MaxPieces || len(body.base) > len(want)*4/3+1 {
				t.Fatalf("%d bytes are kept in %d pieces, on a base of %d", len(want), len(pieces), len(body.base))
			}
			if _, flat := body.Flat(); !flat {
				shared++
			}
		}
	}
	if shared < 4000 {
		t.Errorf("only %d of 8,000 changes spared a copy", shared)
	}
}
