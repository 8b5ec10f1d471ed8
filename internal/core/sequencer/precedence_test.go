package sequencer

import (
	"testing"
	"time"

	"readgate/internal/core/bundle"
)

func TestASlowCommitGetsALongerLease(t *testing.T) {
	var p precedence
	key, board := bundle.Tag{Head: 1}, bundle.Tag{Head: 2}
	for _, step := range []struct {
		millis          time.Duration
		comes, reserved bool
	}{{0, true, true}, {101, false, false}, {300, true, true}, {899, false, true}, {901, false, false}, {1301, false, false}} {
		now := step.millis * time.Millisecond
		if p.expire(now); step.comes {
			p.reserve(key, board, now)
		}
		if reserved := p.byShard[board] != nil; reserved != step.reserved {
			t.Errorf("at %v the board is reserved: %t", now, reserved)
		}
	}
	if len(p.byKey) > 0 || p.issued != 1 {
		t.Errorf("%d tickets are left, of %d", len(p.byKey), p.issued)
	}
}
