package admission

import (
	"fmt"
	"testing"
)

func TestHoldsForTurnsGetShorterAsTheyFillTheNode(t *testing.T) {
	const room = 64
	c := New(Config{MemoryBytes: 4 * room * requestBytes})
	for range 2 {
		var got [PatientHold + 1]int
		var ends []func()
		for i := range room {
			p := new(Pass)
			c.Enter(p, "", fmt.Sprint(i))
			hold, end := p.BeginTurnHold(PatientHold)
			got[hold]++
			ends = append(ends, end, p.Leave)
		}
		if want := [...]int{NoHold: room / 2, UsualHold: room / 4, PatientHold: room / 4}; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
		for _, end := range ends {
			end()
		}
	}
}

func TestHoldsForTurnsLeaveBuffersToOthers(t *testing.T) {
	c := New(Config{})
	const room = 16
	size := int(c.buffers.node.limit / room)
	var got [PatientHold + 1]int
	for i := range room {
		p := new(Pass)
		c.Enter(p, "", fmt.Sprint(i))
		p.Holding(size)
		hold, _ := p.BeginTurnHold(PatientHold)
		got[hold]++
	}
	if want := [...]int{NoHold: room / 2, UsualHold: room / 4, PatientHold: room / 4}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	small := new(Pass)
	c.Enter(small, "", "small")
	if hold, _ := small.BeginTurnHold(PatientHold); hold != PatientHold {
		t.Errorf("a request with no buffer got the hold %d", hold)
	}
}
