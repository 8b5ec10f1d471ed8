package schedule

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
)

func TestTickFollowsTheLoad(t *testing.T) {
	for name, load := range map[string]struct {
		requests, conns int64
		want            time.Duration
	}{
		"no requests":                        {0, 0, 0},
		"agents that think":                  {27_000, 1700, timing.MaxTick},
		"twice as many":                      {54_000, 3400, fullTick},
		"a tenth as many":                    {2700, 170, timing.MaxTick},
		"agents that think a fifth as long":  {102_000, 1700, 2 * time.Millisecond},
		"a node with a few more of those":    {106_000, 1700, 2 * time.Millisecond},
		"agents that never think":            {60_000, 60, 0},
		"one agent with a connection a time": {500, 500, 0},
	} {
		if got := tickFor(load.requests, load.conns, time.Second); got != load.want {
			t.Errorf("%s: got %v, want %v", name, got, load.want)
		}
	}
}

func TestTickIsShortWhileCoresAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type host struct{ idle, spare float64 }
		for h, want := range map[host]time.Duration{
			{0.9, 0.9}: time.Millisecond, {0.55, 0.6}: 2 * time.Millisecond, {0.1, 0.4}: timing.MaxTick,
			{0.45, 1.8}: time.Millisecond, {0.35, 1.4}: 2 * time.Millisecond, {0.45, 0.45}: timing.MaxTick, // three nodes on 12 cores, and twelve
		} {
			ticker := Ticker{Agree: func(tick time.Duration) time.Duration { return tick }, Idle: func() float64 { return h.idle }, Spare: func() float64 { return h.spare }}
			ticker.Tick()
			ticker.CountRequests(2700)
			for range 170 {
				ticker.CountConn(new(Window))
			}
			if time.Sleep(tickWindow); ticker.Tick() != want {
				t.Errorf("on a host with %+v: got %v, want %v", h, ticker.Tick(), want)
			}
			if ticker.Long() != (want == timing.MaxTick) {
				t.Errorf("whether %v is long: got %t", want, ticker.Long())
			}
		}
	})
}

func TestIdleCoresShortenTheTickOnlyWhileRoundsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticker := Ticker{Agree: func(tick time.Duration) time.Duration { return tick }, Idle: func() float64 { return 0.9 }, Spare: func() float64 { return 4 }}
		ticker.Tick()
		const ms = time.Millisecond
		for _, step := range []struct{ round, want time.Duration }{{3 * ms, ms}, {13 * ms, timing.MaxTick}, {8 * ms, 2 * ms}, {5 * ms, ms}} {
			ticker.CountRequests(8000)
			for range 1000 {
				ticker.CountConn(new(Window))
				ticker.CountRound(step.round)
			}
			if time.Sleep(tickWindow); ticker.Tick() != step.want {
				t.Errorf("after rounds of %v: got %v, want %v", step.round, ticker.Tick(), step.want)
			}
		}
	})
}
