package replica

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

func (f *follower) viewAt(id readgate.ID, at readgate.Position) (*View, error) {
	return (&viewQuery{ViewRequest: ViewRequest{Session: id, Key: readgate.ID{1}, Fenced: true, At: at}}).answer(f.replica())
}

func TestLoadedSessionsStayWithinTheirBudget(t *testing.T) {
	const memoryBytes = 16 << 20
	for name, load := range map[string]struct{ sessions, reads, nameBytes int }{
		"large sessions": {40, 2000, 0}, "small sessions": {1500, 28, 0}, "long names": {40, 500, 500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollower(t, memoryBytes, 10_000)
			defer func() { f.must(f.Close()) }()
			for i := range load.sessions * load.reads {
				f.fetch(readgate.SessionID(fmt.Sprint(i/load.reads)), fmt.Sprint(i%load.reads, strings.Repeat("x", load.nameBytes)))
			}
			f.must(f.Close())
			f.open()
			for id := range f.states {
				f.decide(id, event.Accepted, f.header.Position)
				f.view(id, false)
			}
			r, bytes := f.replica(), 0
			for _, it := range r.sessions.items {
				if it.value.loaded() {
					bytes += max(it.value.MemoryBytes(), load.reads*load.nameBytes)
				}
			}
			if budget := memoryBytes / loadedShare; bytes > budget || bytes < budget/2 {
				t.Errorf("loaded sessions take %d bytes of %d", bytes, budget)
			}
			for id := range f.states {
				f.compare(id)
			}
			if f.audit(); f.loadedBytes.Load() != 0 || cap(r.scratch.codec.Buffer()) > maxScratchBytes {
				t.Errorf("after a checkpoint %d bytes are charged, and %d kept for encoding", f.loadedBytes.Load(), cap(r.scratch.codec.Buffer()))
			}
		})
	}
}

func TestACommitThatWaitsIsJudgedAfterItsSessionIsWrittenWhole(t *testing.T) {
	f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	for i := range 1000 {
		f.fetch(id, fmt.Sprint(i))
	}
	arrival := f.header.Position
	f.decide(id, event.Rejected, arrival) // a parallel commit
	f.must(f.Close())
	f.open()
	if v, err := f.viewAt(id, arrival); err != nil || len(v.Reads) != 1000 {
		t.Errorf("it sees %v", err)
	}
}

// However a session has been stored and unloaded, a view from any earlier position is right or refused.
func TestAnUnloadedSessionGivesNoWrongView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, id := newFollower(t, 4<<10, 100), readgate.SessionID("agent")
		defer func() { f.must(f.Close()) }()
		var reads []*event.Read
		for i := range 30 {
			reads = append(reads, f.fetch(id, fmt.Sprint(i)))
		}
		recent := func(t *rapid.T) readgate.Position {
			return f.header.Position - readgate.Position(rapid.IntRange(0, 12).Draw(t, "back"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"read": func(t *rapid.T) {
				reads = append(reads, f.fetch(id, fmt.Sprint(rapid.IntRange(0, 2).Draw(t, "shard"))))
			},
			"settle": func(t *rapid.T) {
				kind := rapid.SampledFrom([]event.Kind{event.KindDelivered, event.KindLate, event.KindBroken}).Draw(t, "kind")
				f.next(kind, id, &reads[len(reads)-1-rapid.IntRange(0, 3).Draw(t, "read")].Receipt)
			},
			"decide": func(t *rapid.T) {
				f.decide(id, rapid.SampledFrom([]event.Effect{event.Accepted, event.Rejected}).Draw(t, "effect"), recent(t))
			},
			"rewrite": func(*rapid.T) {
				if s := f.replica().session(id, false); s.parts != nil {
					s.parts.rewrite, s.dirty, *f.replica().sessions.put(id) = true, true, s
				}
				f.audit()
			},
			"view": func(t *rapid.T) {
				at := recent(t)
				got, err := f.viewAt(id, at)
				if errors.Is(err, ErrGone) {
					return
				}
				want, _ := f.states[id].View(at)
				sameRead := func(a, b session.Counted) bool { a.Crowd = b.Crowd; return reflect.DeepEqual(a, b) }
				if f.must(err); !slices.EqualFunc(got.Reads, want.Reads, sameRead) || got.Unsettled != want.Unsettled {
					t.Fatalf("at %d it shows %+v, not %+v", at, got.View, want)
				}
			},
		})
	})
}

func TestIdleSessionsAreEvictedBeforeOneWithACommitInFlight(t *testing.T) {
	const memoryBytes, idle = 1 << 20, 1000
	f, id := newFollower(t, memoryBytes, 100), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	for i := range idle {
		f.fetch(readgate.SessionID(fmt.Sprint(i)), "0")
	}
	f.audit()
	f.header.Time += 2 * timing.KeepEnded
	f.fetch(id, "0")
	arrival := f.header.Position
	f.decide(id, event.Accepted, arrival) // a parallel commit
	f.audit()
	if v, err := f.viewAt(id, arrival); err != nil || len(v.Reads) != 1 {
		t.Errorf("the commit sees %+v: %v", v, err)
	}
	bytes := 0
	for _, it := range f.replica().sessions.items {
		bytes += it.value.MemoryBytes()
	}
	if budget := memoryBytes / sessionShare; bytes > budget || bytes < budget/2 {
		t.Errorf("sessions take %d bytes of %d", bytes, budget)
	}
}

func TestAnActiveSessionMayTakeMoreThanItsReplicasShare(t *testing.T) {
	const memoryBytes, reads = 16 << 20, 1000
	f, id := newFollower(t, memoryBytes, 10_000), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	f.held.Add(255)
	for i := range reads {
		f.fetch(id, fmt.Sprint(i))
	}
	arrival := f.header.Position
	f.decide(id, event.Accepted, arrival) // a parallel commit
	f.audit()
	if v, err := f.viewAt(id, arrival); err != nil || len(v.Reads) != reads {
		t.Errorf("after a checkpoint the commit sees %v", err)
	}
	for i := range 40 * reads {
		f.fetch(readgate.SessionID(fmt.Sprint(i/reads)), fmt.Sprint(i%reads))
	}
	f.audit()
	bytes := 0
	for _, it := range f.replica().sessions.items {
		bytes += it.value.MemoryBytes()
	}
	if budget := memoryBytes / sessionShare; bytes > budget || int64(bytes) != f.keptBytes.Load() {
		t.Errorf("sessions take %d bytes of %d, and %d are charged", bytes, budget, f.keptBytes.Load())
	}
}

func TestASessionThatDoesNotFitIsLoadedOnceForABurstOfQuestions(t *testing.T) {
	const sessions, atOnce = 60, 3
	f := newFollower(t, 16<<20, 10_000)
	defer func() { f.must(f.Close()) }()
	f.Directory.Speak(9)
	var ids []readgate.ID
	for i := range sessions {
		ids = append(ids, readgate.SessionID(fmt.Sprint(i)))
		f.fork(ids[i], 1000)
	}
	f.must(f.Close())
	f.open()
	round := func() (loads int) {
		for some := range slices.Chunk(ids, atOnce) {
			for i := range 7 * atOnce {
				id := some[i%atOnce]
				read := f.fetch(id, fmt.Sprint(i))
				if s := f.replica().cachedSession(id); s == nil || !s.loaded() {
					loads++
				}
				_, err := f.replica().stake(&StakeRequest{Session: id, Subject: read.Subject, RequestID: read.RequestID, At: f.header.Position})
				f.must(err)
			}
		}
		return loads
	}
	if first, second := round(), round(); first != sessions || second == 0 || second > sessions*3/4 {
		t.Errorf("%d sessions took %d loads, and then %d", sessions, first, second)
	}
}
