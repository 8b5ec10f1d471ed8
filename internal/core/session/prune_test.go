package session

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestAResetMendsAPrunedSessionOnlyWithEveryLaterRead(t *testing.T) {
	const maxReads = 4 * keptWhenPruned
	for _, before := range []int{maxReads - 1, maxReads + 1, 2 * maxReads} {
		for _, after := range []int{2, keptWhenPruned, keptWhenPruned + 1, 3 * keptWhenPruned} {
			var s State
			h, now := event.Header{MaxReads: maxReads}, readgate.Position(0)
			for range before + after {
				now++
				s.Read(&h, now, 0, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: fmt.Sprint(now)}}, Fetch: true})
			}
			if v, _ := s.View(now); !v.Pruned || len(v.Reads) > 0 || s.subjects > 2*keptWhenPruned {
				t.Fatalf("after %d reads it has %d, and shows %+v", now, s.subjects, v)
			}
			var stored State
			if err := wire.Unmarshal(wire.Marshal(&s), &stored); err != nil {
				t.Fatal(err)
			}
			stored.Decide(&h, now+1, &event.Decision{Effect: event.Reset, View: readgate.Position(before), Dated: true})
			v, _ := stored.View(now + 1)
			if mends := after <= keptWhenPruned; v.Pruned == mends || v.Unmended == mends || mends && len(v.Reads) != after {
				t.Errorf("%d reads before the reset and %d after: pruned %t, unmended %t, %d reads", before, after, v.Pruned, v.Unmended, len(v.Reads))
			}
		}
	}
}

func TestAPrunedSessionOfFormat6HasLostEveryRead(t *testing.T) {
	s := Lost()
	s.active.Position, s.changed = 9, 9
	encoded := wire.Marshal(&s)
	const groupBytes = 3 // its number and two fields
	var old State
	if err := wire.Unmarshal(encoded[:len(encoded)-groupBytes], &old); err != nil || !old.Pruned() || old.NewestLost() != 9 {
		t.Errorf("%+v: %v", old, err)
	}
}
