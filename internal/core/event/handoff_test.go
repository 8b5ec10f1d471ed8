package event

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/net/wire"
)

func TestAForkIsShorterInVersion9AndCopiesTheSame(t *testing.T) {
	h := &Handoff{Inherited: 7, Copies: []Copy{{Subject: readgate.Subject{Name: "a/", Listing: true}, Empty: true}}}
	for i := range readgate.Position(900) {
		h.Copies = append(h.Copies, Copy{Subject: readgate.Subject{Name: fmt.Sprintf("library/reports/%05d.md", 7*i)}, Version: 1<<30 + i*i, AsOf: 1<<31 + i})
	}
	h.Copies = append(h.Copies, Copy{Subject: readgate.Subject{Name: "plan", Question: "q"}, Answer: "a", Reserve: &Reserve{Call: 3}})
	split := *h
	split.Plain, split.Copies = SplitCopies(h.Copies)
	split.IsBaseline = true
	var bytes []int
	var got Decision
	for _, h := range []*Handoff{&split, h} {
		encoded := wire.Marshal(&Decision{Effect: Copied, Handoff: h})
		if err := wire.Unmarshal(encoded, &got); err != nil || !reflect.DeepEqual(got.Handoff, h) {
			t.Errorf("it is read back with %v, or differs", err)
		}
		bytes = append(bytes, len(encoded))
	}
	if 2*bytes[0] > bytes[1] {
		t.Errorf("it takes %v bytes", bytes)
	}
	if copies, ok := split.AllCopies(); !ok || !slices.Equal(copies, h.Copies) || split.Plain.Len() != 900 {
		t.Error("it has other copies")
	}
}

func TestPlainCopiesKeepAnyNames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var copies []Copy
		for i, name := range slices.Sorted(slices.Values(rapid.SliceOf(rapid.StringOfN(rapid.RuneFrom([]rune("aab")), 0, 12, -1)).Draw(t, "names"))) {
			copies = append(copies, Copy{Subject: readgate.Subject{Name: name}, Version: readgate.Position(i % 3), AsOf: readgate.Position(i)})
		}
		var h Handoff
		h.Plain, h.Copies = SplitCopies(copies)
		if got, ok := h.AllCopies(); !ok || !slices.Equal(got, copies) {
			t.Fatalf("got %v", got)
		}
	})
}

func FuzzPlainCopies(f *testing.F) {
	f.Add([]byte{2, 0, 8, 1, 1, 'a', 0, 8, 0, 0, 'b'})
	f.Add([]byte{2, 0, 8, 1, 1, 'b', 0, 8, 0, 0, 'a'})
	f.Add([]byte{2, 0, 8, 1, 1, 'a', 1, 0, 0, 0})
	f.Add([]byte{2, 0, 8, 1, 1, 'a'})
	f.Fuzz(func(t *testing.T, list []byte) {
		var names []string
		ok := PlainCopies(list).Each(func(r *PlainCopy) { names = append(names, string(r.Name)) })
		if ok && len(names) != PlainCopies(list).Len() || !slices.IsSorted(names) || len(slices.Compact(names)) != len(names) {
			t.Errorf("it shows %q, and reports %v", names, ok)
		}
	})
}
