package httpapi

import (
	"testing"
	"time"
)

func TestTickFollowsTheLoad(t *testing.T) {
	for name, load := range map[string]struct {
		requests, conns int64
		want            time.Duration
	}{
		"no requests":                        {0, 0, 0},
		"agents that think":                  {27_000, 1700, maxTick},
		"a tenth as many":                    {2700, 170, maxTick},
		"agents that think a fifth as long":  {102_000, 1700, 2 * time.Millisecond},
		"agents that never think":            {60_000, 60, 0},
		"one agent with a connection a time": {500, 500, 0},
	} {
		if got := tickFor(load.requests, load.conns, time.Second).Round(10 * time.Microsecond); got != load.want {
			t.Errorf("%s: got %v, want %v", name, got, load.want)
		}
	}
}
