package edit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"readgate"
)

func TestIndexedEditsMatchPlainOnes(t *testing.T) {
	random, applied := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 3000 {
		letters := "aaaaaabc"[round%7:]
		text := func(n int) []byte {
			b := make([]byte, n)
			for i := range b {
				b[i] = letters[random.IntN(len(letters))]
			}
			return b
		}
		original := text(1 + random.IntN(1+round%4*400))
		plain, indexed := plainDraft(bytes.Clone(original)), newIndexedDraft(original)
		for range 40 {
			passage := text(1 + random.IntN(12))
			if len(plain) > 0 && random.IntN(4) > 0 {
				from := random.IntN(len(plain))
				passage = bytes.Clone(plain[from:min(len(plain), from+1+random.IntN(40))])
			}
			want, got := plain.Find(passage), indexed.Find(passage)
			if min(len(got), 2) != len(want) || len(want) == 1 && got[0] != want[0] {
				t.Fatalf("%q is at %v in %q, but the index says %v", passage, want, plain, got)
			}
			if len(want) == 1 {
				replacement := text(random.IntN(10))
				plain.Replace(want[0], want[0]+len(passage), replacement)
				indexed.Replace(want[0], want[0]+len(passage), replacement)
				applied++
			}
		}
		if !bytes.Equal(indexed.Bytes(), plain) {
			t.Fatalf("got %q, want %q", indexed.Bytes(), plain)
		}
	}
	if applied < 10_000 {
		t.Errorf("only %d edits fitted", applied)
	}
}

// repetitive returns a text that is slow to search, and edits that each fit it once.
func repetitive(size, count int) (text []byte, edits []readgate.Replacement) {
	filler := strings.Repeat("a", size/count-8)
	for i := range count {
		text = fmt.Appendf(text, "%s<%05d>", filler, i)
		edits = append(edits, readgate.Replacement{Old: fmt.Sprintf("%s<%05d>", filler[:70], i), New: fmt.Sprintf("%s[%05d]", filler[:70], i)})
	}
	return text, edits
}

func TestManyEditsInFourLargeShardsAreWithinTheLimit(t *testing.T) {
	text, edits := repetitive(readgate.MaxShardBytes, 1000)
	if searched, indexed := SearchedBytes(len(text), edits); !indexed || 4*searched > MaxSearchedBytes {
		t.Errorf("each goes through %d bytes; indexed: %v", searched, indexed)
	}
	want := strings.NewReplacer("<", "[", ">", "]").Replace(string(text))
	if got, err := Apply(t.Context(), "a", text, edits); err != nil || string(got) != want {
		t.Errorf("the result differs, with the error %v", err)
	}
}

func TestEditsStopWhenTheirRequestEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Apply(ctx, "a", []byte("x"), []readgate.Replacement{{Old: "x"}}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkManyEdits(b *testing.B) {
	text, edits := repetitive(readgate.MaxShardBytes, 1000)
	for b.Loop() {
		_, _ = Apply(b.Context(), "a", text, edits)
	}
}

// The first edit removes the many places of each later passage, which the index then cannot find.
func TestEditsThatDefeatTheIndexAreBounded(t *testing.T) {
	var passages string
	var edits []readgate.Replacement
	for i := range 900 {
		passages += fmt.Sprintf("<%03d>", i)
		edits = append(edits, readgate.Replacement{Old: fmt.Sprintf("<%03d>", i), New: "x"})
	}
	copies := "[" + strings.Repeat(passages, 256) + "]"
	text := copies + strings.Repeat("a", 2<<20) + passages
	_, err := Apply(t.Context(), "a", []byte(text), append([]readgate.Replacement{{Old: copies}}, edits...))
	if r, _ := errors.AsType[*readgate.Refusal](err); r == nil || r.Code != readgate.TooLarge {
		t.Errorf("got %v", err)
	}
}
