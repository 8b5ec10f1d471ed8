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

func TestEachRelaysGatewaysAreCountedApart(t *testing.T) {
	const ms = time.Millisecond
	all, began := paces{}, time.Now()
	from := func(relay uint64, at time.Time) *pace {
		p := &parcel{received: at}
		p.Bundle.Relay = relay
		return all.of(p)
	}
	now := began
	for ; now.Sub(began) < 3*timing.PaceWindow; now = now.Add(5 * ms) {
		for relay, gateways := range []uint64{2, 20, 40} {
			for client := range gateways {
				from(uint64(relay), now).count(client, now)
			}
		}
	}
	for relay, want := range []time.Duration{0, 2 * ms, 4 * ms} {
		if got := from(uint64(relay), now).tick; got != want {
			t.Errorf("the gateways of relay %d are asked for %v, want %v", relay, got, want)
		}
	}
	if from(7, now.Add(time.Minute)); len(all) != 1 {
		t.Errorf("%d relays are remembered, though only one is in use", len(all))
	}
}
