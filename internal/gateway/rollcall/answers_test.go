package rollcall

import (
	"testing"

	"readgate"
)

func TestSessionCountsAsWatchedUntilItsLastAnswerHasMetItsFate(t *testing.T) {
	ann, bob := readgate.ID{15: 1}, readgate.ID{15: 2} // who share a line
	for _, answers := range []int{1, 13, 40} {
		r := &Roll{watched: new(watched)}
		for range answers {
			r.BeginWatch(ann)
		}
		r.BeginWatch(bob)
		for left := answers; left > 0; left-- {
			if !r.MayTakeBack(ann) {
				t.Fatalf("ann is not watched with %d of %d answers left", left, answers)
			}
			r.EndWatch(ann)
		}
		if !r.MayTakeBack(bob) {
			t.Errorf("bob is not watched after %d answers of ann's", answers)
		}
		if r.EndWatch(bob); r.MayTakeBack(ann) || r.MayTakeBack(bob) {
			t.Errorf("a watch is left after %d answers", answers)
		}
	}
}
