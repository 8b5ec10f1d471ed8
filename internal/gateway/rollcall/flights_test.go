package rollcall

import (
	"slices"
	"testing"

	"readgate"
)

// An acknowledgedUpTo is a link whose client has so many bytes.
type acknowledgedUpTo uint64

func (a acknowledgedUpTo) HasAcknowledged(bytes uint64) bool { return bytes <= uint64(a) }

func TestOnlyASessionsOwnAnswersPastTheAcknowledgedBytesAreInFlight(t *testing.T) {
	var r Roll
	bob, neighbour := readgate.ID{1}, readgate.ID{2} // which share a line
	var flights []*Flight
	for at := range readgate.Position(6) {
		flights = append(flights, BeginFlight(&r, Answer{Session: bob, First: at}, acknowledgedUpTo(100), 100*uint64(at)))
	}
	want := func(wanted ...readgate.Position) {
		t.Helper()
		var got []readgate.Position
		for _, a := range r.flights.appendUnacknowledged(nil, bob) {
			got = append(got, a.First)
		}
		if slices.Sort(got); !slices.Equal(got, wanted) {
			t.Errorf("the answers in flight are %v, not %v", got, wanted)
		}
	}
	want(2, 3, 4, 5)
	for _, at := range []int{5, 0, 3} { // the list's two ends, and its middle
		EndFlight(&r, flights[at])
	}
	BeginFlight(&r, Answer{Session: neighbour, First: 9}, acknowledgedUpTo(0), 1)
	want(2, 4)
}
