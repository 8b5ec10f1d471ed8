package wait

import (
	"context"
	"time"
)

// A Backoff counts the tries in a row that have changed nothing. The first few are free, and then each has a longer pause.
type Backoff int

const (
	freeTries           = 4
	pauseStep, maxPause = 200 * time.Microsecond, 4 * time.Millisecond
)

// Note counts a try, or begins afresh if that has got somewhere.
func (b *Backoff) Note(inVain bool) {
	if *b++; !inVain {
		*b = 0
	}
}

// Pause comes before a try. If it has to wait, it first calls beforeWaiting.
func (b Backoff) Pause(ctx context.Context, beforeWaiting func()) {
	if b > freeTries {
		beforeWaiting()
		For(ctx, min(time.Duration(b-freeTries)*pauseStep, maxPause))
	}
}
