package check_test

import (
	"testing"

	"readgate/internal/verify/check"
)

func TestAVersionInTheFeedCountsLikeAHeadAndNeedNotBeCurrent(t *testing.T) {
	after := func(shown, commit op) []op {
		shown.InFeed = true
		return []op{put("bob", 1, "x").sent(1000, 1), put("bob", 2, "x").sent(2000, 1), shown.sent(3000, 1), commit.sent(4000, 1)}
	}
	checkTimed(t, check.StaleAccepted, map[string]timedCase{
		"a current one":           {options: calm, fine: true, script: after(head("ann", "x", 2), put("ann", 3, "y"))},
		"an old one that rejects": {options: calm, fine: true, script: after(head("ann", "x", 1), put("ann", 3, "y").stale("x", 1, 2))},
		"an old one that did not": {options: calm, script: after(head("ann", "x", 1), put("ann", 3, "y"))},
	})
	checkTimed(t, check.UnreadAccepted, map[string]timedCase{"one that permits": {options: calm, script: after(head("ann", "x", 2), put("ann", 3, "x"))}})
}
