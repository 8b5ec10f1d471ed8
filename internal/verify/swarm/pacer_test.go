package swarm

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallIsChargedToEveryAttemptThatItHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Swarm{Config: Config{Workload: &Workload{Duration: 100 * time.Second, Load: 2}}, start: time.Now()}
		p := newPacer(s, &Group{Agents: 10, Rate: 50, Think: 100 * time.Millisecond}, rand.New(rand.NewPCG(1, 2)))
		var waits Histogram
		for p.awaitAttempt() {
			if waits.add(p.late); total(waits) == 100 {
				time.Sleep(10 * time.Second) // one slow answer
			}
			p.awaitCommit()
		}
		// Ten attempts a second were due, so the stall held up a tenth of them.
		if n := total(waits); n < 950 || n > 1050 {
			t.Errorf("%d attempts, want about 1000", n)
		}
		if p85, p95 := waits.quantileMillis(0.85), waits.quantileMillis(0.95); p85 > 1 || p95 < 4000 || p95 > 6000 {
			t.Errorf("p85 is %g ms and p95 %g ms, want 0 and about 5000", p85, p95)
		}
	})
}
