package turns

// A light write, such as a blind append, waits for another session's turn alone only as long as it can be held, and
// then goes ahead. So a writer of the whole shard who thinks for longer would never get through. Once light writes
// have ended crossingsBeforeFirm of its turns, it gets a firm turn, during which they are told to try again. The
// shard then has no firm turn for restFactor times as long, so light writes lose 5% of the time at most.
const crossingsBeforeFirm = 2

// noteCrossing is called when a commit to the shard is accepted. If a turn alone has held up a
// light write, it counts this as one that the write has ended.
func (s *shard) noteCrossing() {
	if s.reserved() && s.disturbed {
		s.writers[0].crossed++
	}
}

func (w *waiter) needsFirmTurn() bool { return w.crossed >= crossingsBeforeFirm }
