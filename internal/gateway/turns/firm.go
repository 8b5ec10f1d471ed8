package turns

// A light write waits for a turn alone only as long as it can be held, and then goes ahead. So a writer of the whole
// shard who thinks for longer would never get through. Once light writes have ended some of its turns, it gets a firm one,
// in which they are told to try again. The shard then has no firm turn for restFactor times as long, so they lose 5% of the time at most.
const crossingsBeforeFirm = 2

// noteCrossing takes note of an accept by another than the shard's present writers.
func (s *shard) noteCrossing() {
	if s.reserved() && s.disturbed {
		s.writers[0].crossed++
	}
}

func (w *waiter) needsFirmTurn() bool { return w.crossed >= crossingsBeforeFirm }
