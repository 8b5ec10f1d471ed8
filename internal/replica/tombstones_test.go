package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// fileTombstones puts them all in files, since a lone store has no memory for pending ones.
func (s *loneStore) fileTombstones() { s.must(s.tombstones.Tidy(context.Background())) }

// loseTombstones deletes their files, and lets the replica find that out.
func (s *loneStore) loseTombstones() {
	s.fileTombstones()
	dir := s.Env.In(TombstonesDir).Dir
	names, err := s.Env.FS.List(dir)
	s.must(err)
	for _, name := range names {
		s.must(s.Env.FS.Remove(s.Env.FS.PathJoin(dir, name)))
	}
	s.hasAllTombstones()
}

// hasAllTombstones reads them all, and makes a hole of the first damage that it meets.
func (s *loneStore) hasAllTombstones() bool {
	_, err := s.replica().tombstones.Read(allMarks)
	s.fileTombstones()
	return err == nil
}

var allMarks = tombstone.Span{Range: tombstone.Range{Last: 1<<64 - 1}}

func (s *loneStore) mendFrom(peer *loneStore) {
	for set := s.replica().tombstones; !s.hasAllTombstones(); {
		for _, hole := range set.Holes() {
			page, err := (&marksQuery{span: hole.Span}).answer(peer.replica())
			s.must(err)
			set.Mend(hole, page.part, page.marks)
		}
	}
}

func (s *loneStore) describe(session, key readgate.ID) string {
	v, err := (&viewQuery{ViewRequest: ViewRequest{Session: session, Key: key}}).answer(s.replica())
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("pruned %v, %d reads, expired %v, outcome %v", v.Pruned, len(v.Reads), v.Expired, v.Outcome != nil)
}

func (s *loneStore) expect(session, key readgate.ID, want string) {
	s.t.Helper()
	if got := s.describe(session, key); got != want {
		s.t.Fatalf("got %s, want %s", got, want)
	}
}

func nameOf(kind string, i int) readgate.ID { return readgate.SessionID(fmt.Sprint(kind, i)) }

func (s *script) keyOfAttempt(session readgate.ID, effect event.Effect) readgate.ID {
	key := readgate.KeyID(session, fmt.Sprint(s.header.Position))
	s.attempt(session, effect)
	return key
}

func TestAnswersAreRightWhenTombstonesAreInFiles(t *testing.T) {
	const sessions = 500 // whose tombstones are too many for the filters
	s := newScript(t)
	var expired, ofEmptied, held []readgate.ID
	for i := range sessions {
		expired = append(expired, s.keyOfAttempt(nameOf("pruned", i), event.Accepted))
		ofEmptied = append(ofEmptied, s.keyOfAttempt(nameOf("emptied", i), event.AcceptedOnly))
	}
	s.forgetAll()
	for i := range sessions {
		held = append(held, s.keyOfAttempt(nameOf("live", i), event.Accepted))
	}
	for range 2 {
		s.save()
		s.fileTombstones()
		for i := range sessions {
			s.expect(nameOf("pruned", i), expired[i], "pruned true, 0 reads, expired true, outcome false")
			s.expect(nameOf("emptied", i), ofEmptied[i], "pruned false, 0 reads, expired true, outcome false")
			s.expect(nameOf("live", i), held[i], "pruned false, 1 reads, expired false, outcome true")
			s.expect(nameOf("live", i), nameOf("key", i), "pruned false, 1 reads, expired false, outcome false")
		}
		before := s.TombstoneUsage().Reads
		for i := range sessions {
			s.expect(nameOf("new", i), nameOf("key", i), "pruned false, 0 reads, expired false, outcome false")
		}
		if reads := s.TombstoneUsage().Reads - before; reads != sessions {
			t.Fatalf("%d new names with new keys took %d reads", sessions, reads)
		}
		s.must(s.Close())
		s.open()
	}
}

func TestAResetRevivesOnlyItsOwnNameAndOnlyUntilThatIsPruned(t *testing.T) {
	s := newScript(t)
	name := nameOf("agent", 0)
	twin := name // it has the same tombstones
	twin[7]++
	pruned := func(wantName, wantTwin bool) {
		t.Helper()
		for range 2 {
			if gotName, gotTwin := s.view(name, false).Pruned, s.view(twin, false).Pruned; gotName != wantName || gotTwin != wantTwin {
				t.Fatalf("pruned: the name %v, its twin %v", gotName, gotTwin)
			}
			s.fileTombstones()
			s.must(s.Close())
			s.open()
		}
	}
	s.attempt(name, event.Reset)
	s.forgetAll()
	if pruned(false, false); s.records()[revivedNames] != 0 {
		t.Fatal("a reset of a name with no tombstone has left a record")
	}
	s.attempt(twin, event.Accepted)
	for range 2 {
		s.attempt(name, event.Accepted)
		s.forgetAll()
		pruned(true, true)
		s.attempt(name, event.Reset)
		pruned(false, true)
		s.forgetAll() // which forgets the empty session
		pruned(false, true)
	}
}

func TestLostTombstonesAreNotAbsentAndComeFromAPeerThatHasYetToMakeThem(t *testing.T) {
	s, peer := newScript(t), newScript(t)
	pruned, emptied := nameOf("pruned", 0), nameOf("emptied", 0)
	var key readgate.ID
	for _, each := range []*script{s, peer} {
		each.attempt(pruned, event.Accepted)
		key = each.keyOfAttempt(emptied, event.AcceptedOnly)
	}
	s.forgetAll()
	peer.cutOffAll()
	s.loseTombstones()
	s.must(s.Close())
	s.open()
	if s.expect(pruned, key, route.ErrNotHere.Error()); s.replica().past(PastRequest{Session: pruned}) != nil || s.replica().tombstones.Whole() {
		t.Fatal("it answers for what it has lost")
	}
	s.mendFrom(peer.loneStore)
	s.expect(pruned, nameOf("key", 0), "pruned true, 0 reads, expired false, outcome false")
	s.expect(emptied, key, "pruned false, 0 reads, expired true, outcome false")
}

// asFormat6 gives the store's partition the records of an earlier format in place of its set.
func (s *loneStore) asFormat6(records map[string][]byte) {
	replicas := s.replicas()
	s.must(s.Close())
	db, err := openDatabase(s.Env, s.DatabaseBytes)
	s.must(err)
	for _, r := range replicas {
		s.must(db.DeleteRange(r.key(tombstoneRecords), r.key(tombstoneRecords+1), pebble.NoSync))
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		s.must(db.Set([]byte(key), records[key], pebble.NoSync))
	}
	s.must(errors.Join(new(pebbledb.Flusher).Flush(s.Env.In(DatabaseDir), db), db.Close()))
}

func TestEveryOldTombstoneOutlivesAPowerCutAtAnyPointOfItsMove(t *testing.T) {
	const each = 20
	files := vfs.NewCrashableMem()
	s := newLoneStore(t)
	s.must(s.Close())
	s.Env.FS = files
	s.must(Found(s.Env, 0, s.Directory.Map()))
	s.open()
	r, old := s.replica(), map[string][]byte{}
	for i := range each {
		old[string(r.idKey(oldPrunedNames, nameOf("pruned", i)))] = nil
		old[string(r.idKey(oldExpiredKeys, nameOf("expired", i)))] = nil
		old[string(r.usedKeysKey(nameOf("emptied", i), 1))] = []byte("hash")
		old[string(r.idKey(outcomes, nameOf("held", i)))] = wire.Marshal(&heldOutcome{outcome: wire.Marshal(new(event.Outcome))})
	}
	s.asFormat6(old)

	cuts := make(chan *vfs.MemFS, 1000)
	s.Env.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cuts <- files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, uint64(len(cuts))))})
		}
		return nil
	}))
	s.open()
	s.must(s.Close())
	cuts <- files
	for len(cuts) > 0 {
		s.Env.FS = <-cuts
		s.open()
		s.must(s.expireKeys(s.replica(), 1))
		for i := range each {
			s.expect(nameOf("pruned", i), nameOf("held", i), "pruned true, 0 reads, expired true, outcome false")
			s.expect(nameOf("emptied", i), nameOf("held", i), "pruned false, 0 reads, expired true, outcome false")
			s.expect(nameOf("with no list", i), nameOf("expired", i), "pruned false, 0 reads, expired true, outcome false")
			if s.replica().past(PastRequest{Session: nameOf("emptied", i)}).KeysListed {
				t.Fatal("a list of keys has gone without a trace")
			}
		}
		if left := s.records(); left[oldPrunedNames]+left[oldExpiredKeys]+left[usedKeys] > 0 {
			t.Fatalf("records are left: %v", left)
		}
		s.must(s.Close())
	}
}

// A compaction under a snapshot keeps the values that a purge has replaced, in a file that the wipe then takes for clean.
func TestAMendHoldsNoSnapshotOfTheDatabase(t *testing.T) {
	s, visits := newScript(t), 0
	s.attempt(nameOf("ann", 0), event.Accepted)
	s.checkpoint(s.replica())
	s.must(s.replica().eachStoredSession(func(readgate.ID) {
		if visits++; s.db.Metrics().Snapshots.Count > 0 {
			t.Error("a snapshot is open")
		}
	}))
	if visits != 1 {
		t.Errorf("%d sessions were visited", visits)
	}
}
