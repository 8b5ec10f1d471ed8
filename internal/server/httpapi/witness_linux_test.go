package httpapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
)

func TestNodeHasSeenEveryResetThatCameBeforeARollCall(t *testing.T) {
	s, g := serveWatched(t)
	for try := range 50 {
		began := time.Now()
		w := s.dial(head(fmt.Sprintf("GET /s/eve-%d/v1/shards/budget", try)))
		w.answer().ok()
		w.reset()
		g.Arrivals().AwaitEntered(context.Background())
		seen := len(g.takenBack) > 0
		if <-g.settled; time.Since(began) < timing.MaxBlindSpell { // or the node may have stalled, and is not waited for
			equal(t, "whether the answer has been taken back", seen, true)
		}
		for len(g.takenBack) > 0 {
			<-g.takenBack
		}
	}
}

// The request behind the fetch never ends, so the connection does not go back to the poller.
func TestRollCallFindsAResetBehindAPipelinedRequest(t *testing.T) {
	for name, behind := range map[string]string{
		"half a head": "GET /s/eve/v1/sha",
		"half a body": head("PUT /s/ida/v1/shards/other", "Content-Length: 9") + "half",
		"a long poll": head("GET /s/ida/v1/changes?prefix=quiet/&since=1&wait=3s"),
	} {
		t.Run(name, func(t *testing.T) {
			s, g := serveWatched(t)
			for try := range 20 {
				began := time.Now()
				w := s.dial(head(fmt.Sprintf("GET /s/eve-%d/v1/shards/budget", try)) + behind)
				delivered := <-g.settled
				time.Sleep(time.Duration(try) * time.Millisecond)
				equal(t, "the error of closing", w.Close(), nil)
				g.Arrivals().NoticesInHand(t.Context(), []arrival.Tag{{ID: readgate.SessionID(fmt.Sprint("eve-", try))}})
				if seen := len(g.takenBack) > 0; delivered && time.Since(began) < timing.MaxBlindSpell {
					equal(t, "whether the answer has been taken back", seen, true)
				}
				for len(g.takenBack) > 0 {
					<-g.takenBack
				}
			}
		})
	}
}
