package sentset

import (
	"testing"

	"readgate/internal/core/event"
)

func sentSetOf(first, requestIDs event.RequestID) event.SentSet {
	l := event.SentSet{First: first}
	for i := range requestIDs {
		l.Add(first + i)
	}
	return l
}

func TestSentFileGivesBackTheLatestWholePage(t *testing.T) {
	memory := make([]byte, FileBytes)
	OpenFile(memory).noteOwn(sentSetOf(10, 1))
	n := OpenFile(memory)
	for requestIDs := range event.RequestID(3) {
		n.noteOwn(sentSetOf(50, requestIDs+1))
	}
	if got := OpenFile(memory).earlier; len(got) != 2 || !got.Has(10) || !got.Has(52) {
		t.Errorf("read %v", got)
	}
	memory[pageHeaderBytes+3]++
	if got := OpenFile(memory).earlier; !got.Has(10) || !got.Has(51) || got.Has(52) {
		t.Errorf("with the last page torn, read %v", got)
	}
}

func TestSentFileKeepsTheLongestSentSetOfEachRecentIncarnation(t *testing.T) {
	memory := make([]byte, FileBytes)
	n := OpenFile(memory)
	const incarnations = 3 * heardSheets
	for incarnation := range event.RequestID(incarnations) {
		for _, requestIDs := range []event.RequestID{1, 3, 2, 2} { // as messages may be reordered
			n.NoteHeard(sentSetOf(100*(incarnation+1), requestIDs))
		}
	}
	got := OpenFile(memory).earlier
	for incarnation := range event.RequestID(heardSheets) {
		if requestID := 100*(incarnations-incarnation) + 2; !got.Has(requestID) {
			t.Errorf("it lacks request ID %d", requestID)
		}
	}
}

func FuzzSentFile(f *testing.F) {
	s := sheet{memory: make([]byte, 64)}
	s.write(sentSetOf(1, 1), nil)
	f.Add(s.memory)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := (&sheet{memory: data}).read(); len(got) > maxEarlierIncarnations {
			t.Errorf("read %d sent sets", len(got))
		}
	})
}
