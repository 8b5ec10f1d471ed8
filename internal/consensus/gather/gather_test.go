package gather

import (
	"testing"
	"time"
)

func TestAGatewayThatStartsLateJoinsTheOthersRound(t *testing.T) {
	const tick, apart = time.Millisecond, 100 * time.Microsecond
	var g Wait
	start := time.Now()
	for n := range 10 {
		for client := range uint64(3) {
			if client == 2 && n < 3 {
				continue // it joins just behind the others
			}
			now := start.Add(time.Duration(n)*tick + time.Duration(client)*apart)
			g.Add(client, true, now)
			ends := g.Left(now) <= 0
			if n > 4 && ends != (client == 2) { // its second submission shows its tick
				t.Fatalf("in tick %d, whether the round ends with client %d: %v", n, client, ends)
			}
			if ends {
				g.End()
			}
		}
	}
}

func TestALateGatewayHoldsTheOthersUpForOneTickAtMost(t *testing.T) {
	const tick = time.Millisecond
	var g Wait
	start := time.Now()
	g.Add(1, true, start)
	g.Add(2, true, start)
	g.End()
	if g.Add(1, true, start.Add(tick)); g.Left(start.Add(tick)) <= 0 {
		t.Fatal("the round does not wait for the second gateway")
	}
	if g.Add(1, true, start.Add(2*tick)); g.Left(start.Add(2*tick)) > 0 {
		t.Error("the round still waits when the next tick has come")
	}
}
