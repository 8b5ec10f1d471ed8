package watermark

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestGenerationOnlyRises(t *testing.T) {
	var m Mark
	m.Raise(5)
	if m.Raise(3); m.Get() != 5 {
		t.Fatal(m.Get())
	}
}

func TestAwaitEndsAtTheFirstOfItsThreeCauses(t *testing.T) {
	// The mark rises by one each second, from 0 at half a second.
	for name, c := range map[string]struct {
		awaited           uint64
		timeout, deadline time.Duration
		want              uint64
		after             time.Duration
	}{
		"already there": {0, time.Hour, time.Hour, 0, 0},
		"risen":         {3, time.Hour, time.Hour, 3, 3500 * time.Millisecond},
		"patience":      {9, 2 * time.Second, time.Hour, 1, 2 * time.Second},
		"context":       {9, time.Hour, 3 * time.Second, 2, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var m Mark
			for v := range uint64(5) {
				defer time.AfterFunc(time.Duration(v)*time.Second+time.Second/2, func() { m.Raise(v) }).Stop()
			}
			ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
			defer cancel()
			began := time.Now()
			if got := m.Await(ctx, c.awaited, c.timeout); got != c.want || time.Since(began) != c.after {
				t.Errorf("%s: got %d after %v", name, got, time.Since(began))
			}
		})
	}
}
