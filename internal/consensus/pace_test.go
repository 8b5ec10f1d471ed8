package consensus

import (
	"testing"
	"time"

	"readgate/internal/base/timing"
)

func TestOnlyManyBusyGatewaysAreAskedForALongerTick(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		gateways    uint64
		every, want time.Duration
	}{{3, ms, 0}, {9, ms, 0}, {60, 3 * ms, 6 * ms}, {200, ms, timing.MaxAskedTick}, {60, 100 * ms, 0}} {
		var p pace
		began := time.Now()
		for now := began; now.Sub(began) < 5*timing.PaceWindow; now = now.Add(max(c.every, p.tick)) {
			for client := range c.gateways {
				p.count(client, now)
			}
			if now.Sub(began) > 2*timing.PaceWindow && p.tick != c.want {
				t.Fatalf("%d gateways that submit every %v are asked for %v, want %v", c.gateways, c.every, p.tick, c.want)
			}
		}
	}
}
