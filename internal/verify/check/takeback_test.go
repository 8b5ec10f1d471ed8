package check_test

import (
	"slices"
	"testing"

	"readgate/internal/verify/check"
)

func TestOnlyAFetchThatMayHaveBeenTakenBackIsNamedWithVersion0(t *testing.T) {
	after := func(fetch op) []op {
		return []op{put("bob", 1, "x").sent(1000, 1), fetch, put("ann", 2, "y").stale("x", 0, 1).sent(9000, 1)}
	}
	fetch := get("ann", "x", 1)
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"a quick one":             {options: faulty, script: after(fetch.sent(2000, 1))},
		"a dropped one":           {options: calm, fine: true, script: after(fetch.unseen().sent(2000, 1))},
		"a slow one":              {options: faulty, fine: true, script: after(fetch.sent(2000, 900))},
		"a slow one, of no fault": {options: calm, script: after(fetch.sent(2000, 900))},
	})
}

func TestOnlyAWriteThatRestsOnADroppedFetchLosesItsRight(t *testing.T) {
	after := func(second, write op) []op {
		return []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), second.sent(3000, 1), write.sent(4000, 1), put("ann", 3, "x").unread("x").sent(9000, 1)}
	}
	fetch := get("ann", "x", 1)
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"an edit after a fetch":         {options: calm, script: after(fetch, edit("ann", 2, "x"))},
		"an edit after a dropped fetch": {options: calm, fine: true, script: after(fetch.unseen(), edit("ann", 2, "x"))},
		"a put after a dropped fetch":   {options: calm, script: after(fetch.unseen(), put("ann", 2, "x"))},
	})
}

func TestAWriteCanOutrunTheResetOfItsFetchsConnection(t *testing.T) {
	editAt := func(ms int64) []op {
		return []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), edit("ann", 2, "x").sent(ms, 1), put("ann", 3, "x").unread("x").sent(9000, 1).notBefore(8990)}
	}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"just after it":  {options: faulty, fine: true, script: editAt(2100)},
		"a second later": {options: faulty, script: editAt(3100)},
		"with no fault":  {options: calm, script: editAt(2100)},
	})
}

func TestADroppedFetchThatWasReplacedIsNoGround(t *testing.T) {
	fetch := get("ann", "x", 1)
	before := []op{put("bob", 1, "x").sent(1000, 1), fetch.unseen().sent(2000, 1)}
	after := []op{fetch.sent(60000, 1), edit("ann", 3, "x").sent(62000, 1), put("ann", 4, "x").unread("x").sent(99000, 1)}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"with a decision between the fetches": {options: calm, script: slices.Concat(before, []op{put("ann", 2, "y").sent(30000, 1)}, after)},
		"with none":                           {options: calm, fine: true, script: slices.Concat(before, after)},
	})
}
