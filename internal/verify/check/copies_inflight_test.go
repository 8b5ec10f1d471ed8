package check_test

import (
	"testing"
	"time"

	"readgate/internal/verify/check"
)

func TestACopyInFlightDatesOneThatWasSentBeforeIt(t *testing.T) {
	copied := func(atMs int64) []op {
		rejected := put("ann", 0, "y").key("k").stale("x", 0, 1)
		return []op{
			get("ann", "x", 0).sent(1000, 1), put("bob", 1, "x").sent(2000, 1), reset("ann").sent(3000, 1).notBefore(2990),
			rejected.sent(4000, 20).notBefore(3990), rejected.replayed().sent(atMs, 20).notBefore(2500),
		}
	}
	faults := check.Options{Doubt: time.Minute}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"the copy's span begins before the reset": {options: faults, fine: true, script: copied(4001)},
		"it was sent after the answer":            {options: faults, script: copied(4100)},
	})
}

func TestALaterCopyDoesNotExcuseForgettingAnIdleSessionsReads(t *testing.T) {
	wrote, unread := put("ann", 1, "x").sent(1000, 1), put("ann", 2, "x").key("k").unread("x")
	judged := unread.sent(99_000, 200).notBefore(98_990)
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"a later copy with no known span": {options: faulty, script: []op{wrote, judged, unread.replayed().sent(99_010, 200)}},
		"a read in that copy's span":      {options: faulty, fine: true, script: []op{wrote, get("ann", "y", 0).sent(90_000, 1), judged, unread.replayed().sent(99_010, 200)}},
		"an earlier copy":                 {options: faulty, fine: true, script: []op{wrote, judged, unread.replayed().sent(98_995, 300)}},
	})
}
