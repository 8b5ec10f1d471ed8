package edge

import (
	"iter"
	"time"
)

// A mark is the end of one step in a request's life.
type mark uint8

const (
	takenUp mark = iota
	admitted
	submitted
	ordered
	answerBegun
	marks
)

// stepNames has the step that ends at each mark, and then the last.
var stepNames = [marks + 1]string{"poll", "admission", "prepare", "order", "finish", "write"}

// A trail has the time from a request's first byte to each mark, or 0 for one that it did not pass.
// Most are its batch's, which reads the clock once for all its requests.
type trail [marks]time.Duration

func (x *Exchange) mark(m mark, at time.Time) {
	if x.Event.trail[m] == 0 {
		x.Event.trail[m] = at.Sub(x.conn.Began())
	}
}

// A Step is a part of the time that a request took. Both ends count from Event.Began.
type Step struct {
	Name     string
	From, To time.Duration
}

// Steps returns those that the request took. They follow each other, and make up its Duration.
func (e *Event) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		var from time.Duration
		for m, to := range append(e.trail[:], e.Duration) {
			if to > from && !yield(Step{stepNames[m], from, to}) {
				return
			}
			from = max(from, to)
		}
	}
}
