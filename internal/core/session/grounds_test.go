package session

import (
	"testing"

	"pgregory.net/rapid"

	"readgate/internal/core/event"
)

func TestNoWriteOutlivesTheFetchesThatItRestsOn(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		a := newAgent()
		a.now = 10
		version, calls := a.now, event.CallID(0)
		var undos []func()
		for range rapid.IntRange(1, 6).Draw(r, "fetches") {
			if calls++; rapid.Bool().Draw(r, "cancellable") {
				call := calls
				a.deliver(a.call(call, version))
				undos = append(undos, func() { a.cancel(call) })
			} else {
				undos = append(undos, a.fetch("plan", version))
			}
		}
		for range rapid.IntRange(1, 3).Draw(r, "appends") {
			a.now++
			a.Decide(&a.header, a.now, &event.Decision{Effect: event.Accepted, View: a.now - 1, Written: []string{"plan"}, Bases: []string{"plan"}, Remembered: true})
			if version = a.now; rapid.Bool().Draw(r, "stored") {
				a.reload(t)
			}
		}
		if a.cancel(99); !a.mayWrite("plan", version) {
			r.Fatalf("another call's notice has undone the write: %+v", a.view().Reads)
		}
		for _, undo := range rapid.Permutation(undos).Draw(r, "order") {
			undo()
		}
		if a.reload(t); a.mayWrite("plan", version) {
			r.Fatalf("the plan may be written: %+v", a.view().Reads)
		}
		if a.fetch("plan", version); !a.mayWrite("plan", version) {
			r.Fatalf("a new fetch does not help: %+v", a.view().Reads)
		}
	})
}
