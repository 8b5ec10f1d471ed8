package delta

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func inPlace(base, d []byte, sum Checksum) ([]byte, error) {
	p, err := Parse(d)
	if err != nil {
		return nil, err
	}
	content := append(make([]byte, 0, max(len(base), p.Size)), base...)
	return content[:p.Size], p.InPlace(content, sum)
}

func TestAnyChangeCanBeMadeInPlace(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	for range 200 {
		base := prose(rng, rng.IntN(6000))
		for range 200 {
			at := rng.IntN(len(base) + 1)
			want := [][]byte{
				scatter(rng, base, 1), scatter(rng, base, 20), base, base[:at], base[at:],
				slices.Concat(base, prose(rng, 100)), slices.Concat(prose(rng, 100), base),
			}[rng.IntN(7)]
			d, _ := Make(base, want, math.MaxInt)
			if got, err := inPlace(base, d, []Checksum{0, ChecksumOf(base)}[rng.IntN(2)]); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the content is wrong: %v", err)
			}
			if p, _ := Parse(d); p.Appends(len(base)) && !bytes.HasPrefix(want, base) {
				t.Fatal("a change passes for an append")
			}
			base = want
		}
	}
}

func TestASplicesChecksumIsThatOfItsTargetAndRefusesAnotherBase(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	for range 200 {
		base, text := prose(rng, minDerivedBytes+rng.IntN(50_000)), prose(rng, 1+rng.IntN(30))
		at := 1 + rng.IntN(len(base)-len(text))
		s := []Splice{{at, at + len(text), text}, {at, at + 1, text}, {len(base), len(base), text}, {at, at + rng.IntN(len(base)-at), text}}[rng.IntN(4)]
		want := slices.Concat(base[:s.From], text, base[s.To:])
		got, sum, d := s.Apply(slices.Clone(base), ChecksumOf(base))
		if !bytes.Equal(got, want) || sum != ChecksumOf(want) {
			t.Fatalf("a splice from %d to %d of %d has the wrong content or checksum", s.From, s.To, len(base))
		}
		if got, err := inPlace(base, d, ChecksumOf(base)); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("its delta does not make the same: %v", err)
		}
		base[0]++
		if _, err := inPlace(base, d, ChecksumOf(base)); err == nil {
			t.Fatal("its delta fits another base")
		}
	}
}

func TestAChainAllocatesNothing(t *testing.T) {
	base, last, deltas := chain(t, 16)
	if n := testing.AllocsPerRun(10, func() { _ = Apply(last, base, deltas...) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
