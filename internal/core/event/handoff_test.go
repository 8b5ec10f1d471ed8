package event

import (
	"fmt"
	"reflect"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

func TestAForkIsShorterInVersion9AndCopiesTheSame(t *testing.T) {
	h := &Handoff{Inherited: 7, Copies: []Copy{{Subject: readgate.Subject{Name: "a/", Listing: true}, Empty: true}}}
	for i := range readgate.Position(900) {
		h.Copies = append(h.Copies, Copy{Subject: readgate.Subject{Name: fmt.Sprintf("library/reports/%05d.md", 7*i)}, Version: 1<<30 + i*i, AsOf: 1<<31 + i})
	}
	h.Copies = append(h.Copies, Copy{Subject: readgate.Subject{Name: "plan", Question: "q"}, Answer: "a", Reserve: &Reserve{Call: 3}})
	bytes := map[cluster.Version]int{}
	var got Decision
	for _, version := range []cluster.Version{9, 0} {
		encoded := wire.Marshal(&Decision{Effect: Copied, Handoff: h, Version: version})
		if err := wire.Unmarshal(encoded, &got); err != nil || !reflect.DeepEqual(got.Handoff, h) {
			t.Errorf("version %d is read back with %v, or differs", version, err)
		}
		bytes[version] = len(encoded)
	}
	if 2*bytes[9] > bytes[0] {
		t.Errorf("it takes %v bytes", bytes)
	}
}
