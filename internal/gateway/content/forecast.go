package content

import (
	"math/bits"
	"sync/atomic"

	"readgate"
)

// A Forecast says what a read of another node's shard is likely to need, from what earlier
// reads did. No fixed rule could: how soon a cached version is replaced depends on the number
// of shards and on who writes them. A wrong forecast costs time, never a wrong answer.
type Forecast struct {
	// replaced is the share of cached versions that were no longer current, for each order of
	// magnitude of the positions since they had last been confirmed.
	replaced [65]share
	// forgotten is the share of reads without a guess whose shards had last been written
	// before the sequencer's window. The sequencer sends such a read back.
	forgotten share
}

// AgeClass returns the order of magnitude of the age of a version that was confirmed at one position.
func AgeClass(confirmed, now readgate.Position) uint8 {
	return uint8(bits.Len64(uint64(now - min(confirmed, now))))
}

// WorthChecking reports whether to ask about a cached version before the sequencer has said that
// it is out of date. Asking in vain costs a share of a packet, and asking late costs the read a wait.
func (f *Forecast) WorthChecking(age uint8) bool { return f.replaced[age].exceeds(1.0 / 8) }

// NeedsGuess reports whether a read without a guess would probably be sent back.
func (f *Forecast) NeedsGuess() bool { return f.forgotten.exceeds(1.0 / 2) }

// NoteGuess takes in whether a cached version of some AgeClass had been replaced.
func (f *Forecast) NoteGuess(age uint8, replaced bool) { f.replaced[age].observe(replaced) }

// NoteUnguessed takes in whether a read without a guess found a shard that the sequencer had forgotten.
func (f *Forecast) NoteUnguessed(forgotten bool) { f.forgotten.observe(forgotten) }

// A share is a moving average of how often something was so. A race loses one observation at worst.
type share struct{ parts atomic.Int32 }

const (
	wholeShare = 1 << 20
	// shareMemory is about the number of observations that count.
	shareMemory = 64
)

func (s *share) observe(so bool) {
	parts := s.parts.Load()
	if so {
		parts += wholeShare / shareMemory
	}
	s.parts.Store(parts - parts/shareMemory)
}

func (s *share) exceeds(fraction float64) bool { return float64(s.parts.Load()) > fraction*wholeShare }
