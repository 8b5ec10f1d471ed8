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

// near reports whether an integer is within the slack of what a session takes it to be.
func (d *Declaration) near(believed, actual int64) bool {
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
	was, wanted := base.integers(), sent.integers()
	for i := range p.current.spans {
		s := &p.current.spans[i]
		if step := wanted[s.key] - was[s.key]; step != 0 {
			if !base.near(wanted[s.key], s.value+step) {
				return errOverdrawn
			}
			p.rewritten[i] = strconv.AppendInt(slices.Clip(p.current.content[s.start:s.digits]), s.value+step, 10)
		}
	}
	return nil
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
