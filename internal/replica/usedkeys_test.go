package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A script gives one replica the events of some sessions, one after the other.
type script struct {
	*loneStore
	header event.Header
	keys   map[readgate.ID][]event.KeyHash
}

func newScript(t *testing.T) *script {
	s := &script{newLoneStore(t), event.Header{MaxReads: 10_000}, map[readgate.ID][]event.KeyHash{}}
	t.Cleanup(func() { s.must(s.Close()) })
	return s
}

func (s *script) next(kind event.Kind, owner readgate.ID, body wire.Message) {
	s.header.Position++
	s.happen(&s.header, event.New(kind, owner, body))
}

// attempt reads a new shard, and then decides under a new key.
func (s *script) attempt(session readgate.ID, effect event.Effect) {
	name := fmt.Sprint(s.header.Position)
	s.next(event.KindRead, session, readOf(name, s.header.Position+1))
	key := readgate.KeyID(session, name)
	s.next(event.KindDecision, session, &event.Decision{Effect: effect, View: s.header.Position, Key: key, Outcome: wire.Marshal(new(event.Outcome))})
	s.keys[session] = append(s.keys[session], event.HashOfKey(key))
}

// forgetAll lets an hour pass, prunes every session and expires every key.
func (s *script) forgetAll() {
	s.header.Time += time.Hour
	s.next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: s.header.Position})
	s.save()
	s.replica().dropOutcomes(s.header.Time)
	s.must(s.expireKeys(s.replica(), s.header.Time))
	s.audit()
}

// records counts what the database has in each table.
func (s *script) records() map[table]int {
	counts := map[table]int{}
	lower, upper := bounds(0)
	s.must(pebbledb.Scan(s.db, lower, upper, func(key, _ []byte) bool {
		counts[table(key[1])]++
		return true
	}))
	return counts
}

func TestOnlyTombstonesRemainOfPrunedSessionsAndExpiredKeys(t *testing.T) {
	s := newScript(t)
	// The longer sessions get several lists of keys, and several parts.
	lengths, attempts := []int{1, 2, maxLatestKeys, maxLatestKeys + 1, 10 * maxLatestKeys}, 0
	for _, length := range lengths {
		for i := range length {
			s.attempt(readgate.SessionID(fmt.Sprint(length)), event.Accepted)
			if attempts++; i%10 == 9 {
				s.save()
			}
		}
	}
	s.save()
	if before := s.records(); before[usedKeys] < 2 || before[sessionParts] <= len(lengths) {
		t.Fatalf("there is too little to delete: %v", before)
	}
	s.forgetAll()
	want := map[table]int{checkpoints: 1, cutoffs: 1, sessionPages: 1, outcomePages: 1, allKeysListed: 1, prunedNames: len(lengths), expiredKeys: attempts}
	if got := s.records(); !maps.Equal(got, want) {
		t.Errorf("the tables have %v records, not %v", got, want)
	}

	// A reset takes the place of a tombstone until the name is pruned again.
	again := readgate.SessionID("1")
	s.attempt(again, event.Reset)
	s.attempt(again, event.Accepted)
	s.forgetAll()
	want[expiredKeys] += 2
	if got := s.records(); !maps.Equal(got, want) {
		t.Errorf("after a second pruning the tables have %v records, not %v", got, want)
	}
}

func TestAPastHasEveryKeyOrSaysThatItHasNot(t *testing.T) {
	s := newScript(t)
	emptied, pruned := readgate.SessionID("emptied"), readgate.SessionID("pruned")
	hasAll := func(session readgate.ID) {
		t.Helper()
		if past := s.replica().past(PastRequest{Session: session}); !past.KeysListed || !slices.Equal(past.Keys, s.keys[session]) {
			t.Fatalf("it lists %v (%v), not %v", past.Keys, past.KeysListed, s.keys[session])
		}
	}
	for i := range 3 * maxLatestKeys {
		s.attempt(emptied, event.AcceptedOnly)
		s.attempt(pruned, event.Accepted)
		if i%10 == 0 {
			s.must(s.Close())
			s.open()
		}
		hasAll(emptied)
		hasAll(pruned)
	}
	s.forgetAll()
	hasAll(emptied)
	s.attempt(pruned, event.Reset)
	for range 2 {
		if past := s.replica().past(PastRequest{Session: pruned}); past.KeysListed {
			t.Fatalf("it takes %v for all the keys of a name that was pruned", past.Keys)
		}
		s.forgetAll() // which forgets the empty session
	}
}
