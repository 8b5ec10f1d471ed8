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

// cutOffAll lets an hour pass, and prunes every session.
func (s *script) cutOffAll() {
	s.header.Time += time.Hour
	s.next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: s.header.Position})
}

// forgetAll also shrinks their records, and expires every key.
func (s *script) forgetAll() {
	s.cutOffAll()
	s.save()
	s.replica().dropOutcomes(s.header.Time)
	s.must(s.expireKeys(s.replica(), s.header.Time))
	s.audit()
}

// records counts what the database has in each table.
func (s *loneStore) records() map[table]int {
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
	onlyTombstones := func(marks int) {
		t.Helper()
		s.forgetAll()
		s.fileTombstones()
		s.audit()
		want := map[table]int{checkpoints: 1, cutoffs: 1, sessionPages: 1, outcomePages: 1, allKeysListed: 1, tombstoneRecords: 1}
		found, err := s.replica().tombstones.Read(allMarks)
		if got := s.records(); !maps.Equal(got, want) || len(found) != marks || err != nil {
			t.Errorf("the tables have %v records, not %v, and there are %d tombstones, not %d: %v", got, want, len(found), marks, err)
		}
	}
	onlyTombstones(len(lengths) + attempts)

	// A reset takes the place of a tombstone until the name is pruned again.
	again := readgate.SessionID("1")
	s.attempt(again, event.Reset)
	s.attempt(again, event.Accepted)
	onlyTombstones(len(lengths) + attempts + 2)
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
	s.attempt(pruned, event.Reset)
	for range 2 {
		for _, session := range []readgate.ID{emptied, pruned} {
			if past := s.replica().past(PastRequest{Session: session}); past.KeysListed {
				t.Fatalf("it takes %v for all the keys of a name whose record has gone", past.Keys)
			}
		}
		s.forgetAll() // which forgets the empty session
	}
}

func TestASessionStopsListingItsKeysOnceTheyAreTooManyToSend(t *testing.T) {
	s, name := newScript(t), readgate.SessionID("busy")
	first := s.keyOfAttempt(name, event.AcceptedOnly)
	for i := range 2 * maxListedKeys / 1024 {
		s.must(s.replica().with(func() {
			busy := s.replica().session(name, false)
			busy.keys.hashes, busy.keys.last = append(busy.keys.hashes, make([]byte, 1024*keyHashBytes)...), readgate.Position(i+10)
			s.replica().saveSession(name, busy)
		}))
	}
	s.audit()
	s.replica().dropOutcomes(time.Hour)
	s.expect(name, first, "pruned false, 0 reads, expired true, outcome false")
	if lists := s.records()[usedKeys]; lists > 0 || s.replica().past(PastRequest{Session: name}).KeysListed {
		t.Errorf("it has %d lists, or takes its keys for listed", lists)
	}
}
