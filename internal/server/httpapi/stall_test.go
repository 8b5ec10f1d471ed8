package httpapi

import (
	"testing"
	"testing/synctest"
)

func TestABacklogLastsUntilTheRequestsFromBeforeItsFlushAreTakenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		want := func(when string, pending bool) {
			t.Helper()
			if synctest.Wait(); b.cleared.Load() != nil != pending {
				t.Errorf("%s, a backlog is pending: %v", when, !pending)
			}
		}
		before := b.add(1)
		want("before a stall", false)
		b.stalled(func() { b.add(1) })
		want("after its flush", true)
		b.stalled(func() {})
		want("after a second", true)
		later := b.add(1)
		defer later.Done()
		before.Done()
		want("with one request left", true)
		before.Done()
		want("with only a later request left", false)
	})
}
