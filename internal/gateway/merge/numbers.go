package merge

import (
	"math"
	"slices"
	"strconv"
)

// integers returns the values of a text under Numbers, by their keys.
func (t *Text) integers() map[uint64]int64 {
	values := map[uint64]int64{}
	for _, s := range t.parsed().spans {
		if s.digits > 0 {
			values[s.key] = s.value
		}
	}
	return values
}

// mayBeTime reports whether an integer reads as a Unix time from 2017 to 2049, in seconds, milliseconds or microseconds.
// A time is no amount: a hundredth of it is half a year, and two writers' differences must not be added. No name can show that it is none.
func mayBeTime(n int64) bool {
	return slices.ContainsFunc([]int64{n, n / 1e3, n / 1e6}, func(seconds int64) bool { return 15e8 <= seconds && seconds < 25e8 })
}

// near reports whether an integer is within the slack of what a session takes it to be.
func (d *Declaration) near(believed, actual int64) bool {
	if mayBeTime(believed) || mayBeTime(actual) {
		return actual == believed
	}
	return math.Abs(float64(actual-believed)) <= d.Slack*math.Abs(float64(believed))
}

// allNear reports whether each integer of the current text, which has the same members, is near the one that was read.
func (t *Text) allNear(current *Text) bool {
	actual := current.integers()
	return !slices.ContainsFunc(t.spans, func(s span) bool { return s.digits > 0 && !t.near(s.value, actual[s.key]) })
}

// addDifferences adds to each integer what the PUT has added. The sum must be near what the PUT says, so no merge overdraws.
func (p *plan) addDifferences(base, sent *Text, change Change) error {
	if !change.Empty() {
		return errNotIntegers
	}
	was, wanted, now := base.integers(), sent.integers(), p.current.integers()
	for i := range p.current.spans {
		s := &p.current.spans[i]
		step := wanted[s.key] - was[s.key]
		if step == 0 {
			continue
		} else if len(p.rewritten)*(len(was)+len(base.fixed)) > maxComparedIntegers {
			return errTooMany
		} else if !base.near(wanted[s.key], s.value+step) || sumCrosses(s.key, was, wanted, now, base.fixed) {
			return errOverdrawn
		}
		p.rewritten[i] = strconv.AppendInt(slices.Clip(p.current.content[s.start:s.digits]), s.value+step, 10)
	}
	return nil
}

// maxComparedIntegers bounds the pairs that one merge gives to sumCrosses.
const maxComparedIntegers = 1 << 20

// sumCrosses reports whether the sum would take an integer past another number, which may be its limit, though no writer has taken it there.
func sumCrosses(key uint64, was, wanted, now map[uint64]int64, fixed []float64) bool {
	for other := range was {
		if closesGap(was[other]-was[key], wanted[other]-wanted[key], now[other]-now[key]) {
			return true
		}
	}
	return slices.ContainsFunc(fixed, func(n float64) bool {
		return closesGap(n-float64(was[key]), n-float64(wanted[key]), n-float64(now[key]))
	})
}

// closesGap reports whether two changes of a gap turn its sign together, and neither does alone.
func closesGap[N int64 | float64](before, mine, theirs N) bool {
	if before < 0 {
		before, mine, theirs = -before, -mine, -theirs
	}
	return before > 0 && mine >= 0 && theirs >= 0 && mine+theirs-before < 0
}

// changesUnsettled reports whether a PUT changes an integer that has another value in some other text than in its base.
func changesUnsettled(base, sent, other *Text) bool {
	wanted, others := sent.integers(), other.integers()
	for key, value := range base.integers() {
		if wanted[key] != value && others[key] != value {
			return true
		}
	}
	return false
}
