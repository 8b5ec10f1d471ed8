package api

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/aymanbagabas/go-udiff"
)

// The texts have few different lines, so that a change can often be placed in several ways.
func TestADiffFitsTheWholeText(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	lines := func(most int) string {
		choices := []string{"\n", "a\n", "é\n", "a longer line, of which a few fill a block\n", "no end"}
		var text strings.Builder
		for range rng.IntN(most) {
			text.WriteString(choices[rng.IntN(len(choices))])
		}
		return text.String()
	}
	for range 20_000 {
		head, tail := lines(40), lines(40)
		before, after := head+lines(4)+tail, head+lines(4)+tail
		diff, err := diffLines("a", "b", []byte(before), []byte(after))
		if err != nil {
			t.Fatal(err)
		}
		if got := applyDiff(t, before, diff); got != after {
			t.Fatalf("%q became %q and not %q, by\n%s", before, got, after, diff)
		}
	}
}

// applyDiff applies a diff, and checks each hunk's place and context.
func applyDiff(t *testing.T, text string, diff udiff.UnifiedDiff) string {
	old := slices.Collect(strings.Lines(text))
	var made []string
	at := 0
	for _, hunk := range diff.Hunks {
		made, at = append(made, old[at:hunk.FromLine-1]...), hunk.FromLine-1
		changed := func(l udiff.Line) bool { return l.Kind != udiff.Equal }
		fits := hunk.ToLine == len(made)+1 && (at == 0 || slices.IndexFunc(hunk.Lines, changed) >= udiff.DefaultContextLines)
		for _, l := range hunk.Lines {
			if l.Kind != udiff.Insert {
				fits = fits && old[at] == l.Content
				at++
			}
			if l.Kind != udiff.Delete {
				made = append(made, l.Content)
			}
		}
		if !fits || at < len(old) && slices.ContainsFunc(hunk.Lines[len(hunk.Lines)-udiff.DefaultContextLines:], changed) {
			t.Fatalf("a hunk does not fit %q:\n%s", text, diff)
		}
	}
	return strings.Join(append(made, old[at:]...), "")
}

func TestCommonLinesAreNotCompared(t *testing.T) {
	line := strings.Repeat("x", 63) + "\n"
	half := strings.Repeat(line, 50)
	head, tail := commonLines([]byte(half+"a"+line+half), []byte(half+"b"+line+half))
	if string(head) != half || string(tail) != half {
		t.Errorf("found %d and %d common bytes, not %d", len(head), len(tail), len(half))
	}
}
