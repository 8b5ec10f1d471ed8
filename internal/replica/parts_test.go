package replica

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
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
