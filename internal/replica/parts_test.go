package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

func TestSessionsThatBeganTogetherAreNotWrittenWholeTogether(t *testing.T) {
	// With one read in each round they reach the most parts first, and with many the most bytes.
	for _, reads := range []int{1, 12} {
		const sessions, rounds = 100, 60
		f := newFollower(t, 256<<20, 10_000)
		f.Directory.Speak(9)
		ids := make([]readgate.ID, sessions)
		for i := range ids {
			ids[i] = readgate.SessionID(fmt.Sprint(i))
			f.fork(ids[i], 1000)
		}
		most, all := 0, map[readgate.ID]bool{}
		for round := range rounds {
			f.header.Time += 30 * time.Second
			for _, id := range ids {
				for i := range reads {
					f.fetch(id, fmt.Sprint("library/", i+round%2))
				}
				f.decide(id, event.Accepted, f.header.Position)
			}
			f.checkpoint(f.replica())
			before := len(all)
			for _, id := range ids {
				if f.replica().findSession(id, false, nil).parts.count == 1 {
					all[id] = true
				}
			}
			most = max(most, len(all)-before)
		}
		if f.must(f.Close()); most > sessions/4 || len(all) < sessions {
			t.Errorf("with %d reads in a round, %d of %d sessions were first written whole by one checkpoint", reads, most, len(all))
		}
	}
}

func TestRewritesArePutOffWhileCoresAreScarce(t *testing.T) {
	rewrites := func(scarce bool) (n int) {
		f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
		defer func() { f.must(f.Close()) }()
		f.Directory.Speak(10)
		f.coresAreScarce = func() bool { return scarce }
		f.fork(id, 1000)
		for i := range 10 * maxParts {
			f.fetch(id, fmt.Sprint(i%10))
			if f.checkpoint(f.replica()); f.replica().findSession(id, false, nil).parts.count == 1 {
				n++
			}
		}
		f.compare(id)
		return n
	}
	if usual, fewer := rewrites(false), rewrites(true); fewer == 0 || 2*fewer > usual {
		t.Errorf("it is written whole %d times, and %d with scarce cores", usual, fewer)
	}
}

// comparePast holds what a gateway makes of a session's past to the plain state, and returns the bytes that were sent.
func (f *follower) comparePast(id readgate.ID) int {
	var received pasts
	sent := wire.Marshal(&pasts{nil, f.replica().past(PastRequest{Session: id, AtLeast: f.header.Position})})
	f.must(wire.Unmarshal(sent, &received))
	past := received[1].expanded(&f.squeezer)
	if past == nil {
		return 0
	}
	var got session.State
	var decoded session.Event
	f.must(wire.Unmarshal(past.State, &got))
	f.must(past.Replay(func(h *event.Header, e *event.Event) error {
		f.must(decoded.Decode(e))
		got.Apply(h, &decoded)
		return nil
	}))
	if !bytes.Equal(wire.Marshal(&got), wire.Marshal(f.states[id])) {
		f.t.Fatalf("the past has\n%+v, not\n%+v", got, *f.states[id])
	}
	return len(sent)
}

func TestAPastIsSentAsItIsStored(t *testing.T) {
	for _, version := range []cluster.Version{9, 10} {
		f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
		f.Directory.Speak(version)
		f.fork(id, 1000)
		for i := range 2 * maxParts { // in which it is written whole
			f.fetch(id, fmt.Sprint("new", i))
			f.header.Time += 30 * time.Second
			f.fetch(readgate.SessionID("clock"), "time")
			f.checkpoint(f.replica())
			f.fetch(id, fmt.Sprint("unsaved", i))
			f.replica().catchUp(id)
			wasLoaded, sent, plain := f.replica().cachedSession(id).loaded(), f.comparePast(id), len(wire.Marshal(f.states[id]))
			if asStored := !f.replica().cachedSession(id).loaded() && sent < plain*2/3; sent == 0 || !wasLoaded && asStored != (version == 10) {
				t.Fatalf("in version %d it sends %d bytes of %d, after %d rounds", version, sent, plain, i)
			}
		}
		f.must(f.Close())
	}
}
