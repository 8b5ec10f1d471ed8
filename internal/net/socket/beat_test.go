package socket

import (
	"testing"
	"time"
)

func TestPollersThatPauseAtDifferentTimesBeatTogether(t *testing.T) {
	const pause = 4 * time.Millisecond
	beat := time.Unix(1_800_000_000, 0)
	for _, late := range []time.Duration{0, time.Nanosecond, pause / 3, pause - 1} {
		now := beat.Add(late)
		if next := now.Add(untilBeat(now, pause)); !next.Equal(beat.Add(pause)) {
			t.Errorf("a pause begun %v after a beat ends %v after it", late, next.Sub(beat))
		}
	}
}
