package rollcall

import (
	"time"

	"readgate/internal/core/arrival"
)

// An outbox has at most maxKept words, each for keepFor.
const (
	maxKept = 1 << 14
	keepFor = 10 * time.Minute
)

// An outbox has the latest that a node has to tell, numbered in order.
type outbox struct {
	dropped int // the number of the first
	kept    []word
}

// A word tells of a doubt, or that the copy with its tag ends.
type word struct {
	arrival.Doubt
	ends, isForAll bool
	since          time.Time
}

func (w *word) isEnd() bool { return w.ends || w.Logged || w.Sighting.Stage >= arrival.Whole }

func (o *outbox) add(w word) {
	o.kept = append(o.kept, w)
	o.trim()
}

func (o *outbox) trim() {
	for len(o.kept) > maxKept || len(o.kept) > 0 && time.Since(o.kept[0].since) > keepFor {
		o.kept, o.dropped = o.kept[1:], o.dropped+1
	}
}

func (o *outbox) end() int { return o.dropped + len(o.kept) }

// from returns the words from a number on, as far as they are kept.
func (o *outbox) from(number int) []word { return o.kept[max(0, number-o.dropped):] }
