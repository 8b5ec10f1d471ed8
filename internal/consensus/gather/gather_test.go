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
