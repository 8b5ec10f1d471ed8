package event

import (
	"testing"

	"readgate"
	"readgate/internal/net/wire"
)

func TestAnOutlineAgreesWithItsDecision(t *testing.T) {
	for effect := Rejected; effect <= Copied; effect++ {
		for _, internal := range []bool{false, true} {
			d := Decision{Effect: effect, View: 1 << 50, Written: []string{"a", "", "b"}[:effect%4], Key: readgate.ShardID("k"), Outcome: wire.Marshal(&Outcome{Internal: internal}), Dated: true}
			accepted, key, keyed := OutlineDecision(wire.Marshal(&d))
			if accepted != (effect == Accepted || effect == AcceptedOnly) || key != d.Key || keyed == internal {
				t.Errorf("%+v gives %t, %x and %t", d, accepted, key, keyed)
			}
		}
	}
}
