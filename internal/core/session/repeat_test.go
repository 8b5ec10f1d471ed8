package session_test

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

func TestAReadRecordedTwiceCountsOnlyAsFirstRecorded(t *testing.T) {
	var s session.State
	header := &event.Header{MaxReads: 10}
	read := &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: "plan"}, RequestID: 1}, Fetch: true}
	s.Read(header, 2, 1, read)
	s.Read(header, 4, 3, read)
	if view, _ := s.View(4); len(view.Reads) != 1 || view.Reads[0].Version != 1 {
		t.Errorf("the reads that count are %+v, want only version 1", view.Reads)
	}
}
