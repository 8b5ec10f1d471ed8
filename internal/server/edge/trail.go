package edge

import (
	"iter"
	"time"

	"readgate/internal/base/trail"
)

// A Step is a part of the time that a request took. Both ends count from Event.Began.
type Step struct {
	Name     string
	From, To time.Duration
}

// Steps returns those that the request took, end to end. One that it took several times has their sum.
func (e *Event) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		var from time.Duration
		for s, spent := range e.Trail.Spent {
			if spent > 0 && !yield(Step{trail.Step(s).String(), from, from + spent}) {
				return
			}
			from += spent
		}
	}
}
