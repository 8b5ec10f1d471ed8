package replica

import (
	"fmt"
	"math"
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

// With a full filter every name and key may have a tombstone, and only the database can tell.
func TestAnswersAreRightOnceTheTombstonesFilterIsFull(t *testing.T) {
	const sessions = 300
	s := newScript(t)
	name := func(kind string, i int) readgate.ID { return readgate.SessionID(fmt.Sprint(kind, i)) }
	attempt := func(session readgate.ID) (key readgate.ID) {
		key = readgate.KeyID(session, fmt.Sprint(s.header.Position))
		s.attempt(session, event.Accepted)
		return key
	}
	var expired, held []readgate.ID
	for i := range sessions {
		expired = append(expired, attempt(name("pruned", i)))
	}
	s.forgetAll()
	for i := range sessions {
		held = append(held, attempt(name("live", i)))
	}
	expect := func(session, key readgate.ID, want string) {
		t.Helper()
		v, err := (&viewQuery{ViewRequest: ViewRequest{Session: session, Key: key}}).answer(s.replica())
		s.must(err)
		if got := fmt.Sprintf("pruned %v, %d reads, expired %v, outcome %v", v.Pruned, len(v.Reads), v.Expired, v.Outcome != nil); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	for range 2 { // the filter is made afresh at a start
		if s.save(); s.replica().tombstones.bitmap[0] != math.MaxUint64 {
			t.Fatal("the filter is not full")
		}
		for i := range sessions {
			expect(name("pruned", i), expired[i], "pruned true, 0 reads, expired true, outcome false")
			expect(name("live", i), held[i], "pruned false, 1 reads, expired false, outcome true")
			expect(name("live", i), name("key", i), "pruned false, 1 reads, expired false, outcome false")
			expect(name("new", i), name("key", i), "pruned false, 0 reads, expired false, outcome false")
		}
		s.must(s.Close())
		s.open()
	}
}
