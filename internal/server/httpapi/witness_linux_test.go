package httpapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"readgate/internal/base/timing"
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
