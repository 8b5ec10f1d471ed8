package session

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

// Commits take a read's version for the shard's head at AsOf, so a later AsOf would hide a write between the search and its record.
func TestAHitIsKnownToBeCurrentOnlyWhereItWasFound(t *testing.T) {
	const version, found, rewritten, recorded = 2, 5, 7, 9
	a := newAgent()
	a.header.Barrier, a.now = found, recorded
	a.Read(&a.header, recorded, rewritten, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: "plan"}}, FoundAt: found, Version: version})
	if reads := a.view().Reads; len(reads) != 1 || reads[0].Version != version || reads[0].AsOf != found {
		t.Errorf("the reads are %+v", reads)
	}
}
