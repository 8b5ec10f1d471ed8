package check_test

import (
	"slices"
	"testing"

	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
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
	rejectedAfter := func(ops ...op) []op {
		written := ops[len(ops)-1].Writes[0].Shard
		return append(ops, put("bob", 1, "x").sent(1000, 1), put("ann", 9, written, "y").unread(written).sent(9000, 1).notBefore(8990))
	}
	fetchAt := func(ms int64) op { return get("ann", "x", 1).sent(ms, 1) }
	failedAt := func(ms int64) op { return get("ann", "x", 1).unavailable().sent(ms, 1) }
	fetch, standIn := fetchAt(2000), failedAt(2000)
	first, second := edit("ann", 2, "x").sent(2100, 1).notBefore(2090), edit("ann", 3, "x").sent(6000, 1).notBefore(5990)
	slowCopy := put("ann", 2, "z").changing(history.Change{From: "x"}).sent(5000, 900).pendingAt(5020)
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"an edit and a reset":              {options: faulty, fine: true, script: rejectedAfter(fetch, standIn, first)},
		"two edits and a reset":            {options: faulty, fine: true, script: rejectedAfter(fetch, standIn, first, second)},
		"a take-back that was held up":     {options: faulty, fine: true, script: rejectedAfter(fetch, standIn, second)},
		"with no fault":                    {options: calm, script: rejectedAfter(fetch, standIn, first)},
		"an edit and no reset":             {options: faulty, script: rejectedAfter(fetch, first)},
		"a late edit and no reset":         {options: faulty, script: rejectedAfter(fetch, second)},
		"two edits and no reset":           {options: faulty, script: rejectedAfter(fetch, first, second)},
		"another fetch that failed":        {options: faulty, script: rejectedAfter(fetch, failedAt(3000), second)},
		"a put before the edit":            {options: faulty, script: rejectedAfter(fetch, standIn, put("ann", 2, "x").sent(2100, 1).notBefore(2090), second)},
		"a copy and a reset":               {options: faulty, fine: true, script: rejectedAfter(fetch, standIn, slowCopy)},
		"a fetch after the copy's arrival": {options: faulty, script: rejectedAfter(fetch, fetchAt(5500), failedAt(5500), slowCopy)},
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
