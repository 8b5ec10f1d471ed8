package admission

import (
	"math"
	"time"
)

// Requests may be late because something that all nodes share is full, such as the leader or the links, or for a cause
// that load does not change, such as a slow disk. One node cannot tell which: if it alone holds work back, the others
// take its share, and its requests get no quicker. So the nodes try that together. By the time of day, each widens its
// window for half a second and narrows it for the next half, and compares how long its requests take.
//
// If their time follows the window, they only queue, and the window shrinks. If it does not, the window grows.
// This needs no message. A node whose clock is wrong only holds less back. See journal/overload.md.

const (
	// swayHalf is how long the window is wide, and then narrow. swayRatio is that between the two.
	swayHalf, swayRatio = 500 * time.Millisecond, 1.5
	// Slow requests let reads go stale, so the slower they are, the more rate is worth giving up to make them quicker.
	// When they take evenTrade, a hundredth of the rate is worth a hundredth of their time.
	evenTrade = 250 * time.Millisecond
	// swayEvening is added in each cycle. It evens out the nodes' windows.
	swayEvening = minWindow / 8
)

var swayGain, firstCut = knob("GAIN", 0.5), knob("CUT", 2.5)

// A sway sets the window of a node whose requests have been late, until none has to wait. Its pool's lock guards it.
type sway struct {
	middle float64 // of the window
	half   int64   // the present one, since 1970
	whole  bool    // it has swayed since this cycle began
	roomy  bool    // nobody was waiting when the window last narrowed
	// times has the requests that have ended in this cycle: by the half in which they began, and with commits apart from the rest.
	times [2][2]struct{ seconds, count float64 }
}

// The halves of a cycle.
const (
	wide = iota
	narrow
)

func halfAt(t time.Time) int64 { return t.UnixNano() / int64(swayHalf) }

func (s *sway) size() float64 {
	if s.half%2 == wide {
		return s.middle * math.Sqrt(swayRatio)
	}
	return s.middle / math.Sqrt(swayRatio)
}

// note counts a request that has ended, and is told whether others wait. It reports whether the window should go on swaying.
func (s *sway) note(began time.Time, r role, waiters bool) bool {
	now := time.Now()
	if half := halfAt(now); half != s.half {
		if half/2 == s.half/2 {
			s.roomy = !waiters
		} else if roomy := s.roomy; s.judge() > 0 && roomy {
			return false
		}
		s.half = half
	}
	kind := 0
	if r == committing {
		kind = 1
	}
	t := &s.times[halfAt(began)%2][kind]
	t.seconds, t.count = t.seconds+now.Sub(began).Seconds(), t.count+1
	return true
}

// judge ends a cycle.
func (s *sway) judge() (step float64) {
	// Both halves are given the same mix, since the narrow one has more commits, and those are slower anyway.
	var inWide, inNarrow, count float64
	for kind, w := range s.times[wide] {
		if n := s.times[narrow][kind]; w.count > 0 && n.count > 0 {
			both := w.count + n.count
			inWide, inNarrow, count = inWide+both*w.seconds/w.count, inNarrow+both*n.seconds/n.count, count+both
		}
	}
	if s.whole && inWide > 0 && inNarrow > 0 {
		follows := math.Log(inWide/inNarrow) / math.Log(swayRatio)
		enough := 1 / (1 + (inWide+inNarrow)/2/count/evenTrade.Seconds())
		step = swayGain * min(max(1-follows/enough, -1), 1)
		s.middle = s.middle*math.Exp(step) + swayEvening
		logf(s, "middle %5.0f follows %.2f enough %.2f takes %.0f roomy %v", s.middle/1024, follows, enough, 500*(inWide+inNarrow)/count, s.roomy)
	}
	*s = sway{middle: min(max(s.middle, minWindow), maxLightWorkInAll), half: s.half, whole: true}
	return step
}
