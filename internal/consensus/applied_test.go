package consensus

import "testing"

func TestCutPointsStayFewAndSpreadOut(t *testing.T) {
	const last = 20 * maxCutPoints
	a := new(applied)
	for a.index = 1; a.index <= last; a.index++ {
		a.addCutPoint()
	}
	if len(a.cutPoints) != maxCutPoints {
		t.Errorf("%d points are kept, want %d", len(a.cutPoints), maxCutPoints)
	}
	var before uint64
	for _, point := range a.cutPoints {
		index := point.GetMetadata().GetIndex()
		if index-before > 3*last/maxCutPoints {
			t.Errorf("the log cannot be cut between %d and %d", before, index)
		}
		before = index
	}
}
