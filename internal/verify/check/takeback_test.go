package check_test

import (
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
