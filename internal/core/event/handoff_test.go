package event

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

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
	copies := slices.Clone(split.Copies[:1])
	for r := range split.Plain.All() {
		copies = append(copies, Copy{Subject: readgate.Subject{Name: string(r.Name)}, Version: r.Version, AsOf: r.AsOf})
	}
	if !slices.Equal(append(copies, split.Copies[1:]...), h.Copies) || split.Plain.Len() != 900 {
		t.Error("it has other copies")
	}
}

func TestPlainCopiesOutOfOrderAreMalformed(t *testing.T) {
	for _, list := range []PlainCopies{{2, 0, 1, 'b', 0, 0, 0, 1, 'a', 0, 0}, {2, 0, 1, 'a', 0, 0, 1, 0, 0, 0}, {2, 0, 1, 'a', 0, 0}} {
		if wire.Unmarshal(wire.Marshal(&list), new(PlainCopies)) == nil {
			t.Errorf("%v is taken", list)
		}
	}
}
