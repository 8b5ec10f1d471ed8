package check_test

import (
	"maps"
	"net/http"
	"testing"

	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestAReportCountsTheAnswersThatNeededEachExcuse(t *testing.T) {
	const notReplaced, notPermitted, inDoubt = "an answered fetch replaced no read", "an answered fetch permitted no write", "a request's arrival was in doubt"
	stale := []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), put("ann", 2, "y").sent(3000, 1), put("bob", 3, "x").sent(4000, 1)}
	fetch, rejected := get("ann", "x", 3).sent(5000, 1), put("ann", 0, "z").stale("x", 1, 3)
	unread := put("ann", 0, "x").fails(http.StatusConflict, "unread_target", "x")
	for name, c := range map[string]struct {
		options check.Options
		then    []op
		want    map[string]int
	}{
		"a rejection that was needed": {faulty, []op{rejected.sent(6000, 1)}, nil},
		"two after a fetch":           {check.Options{}, []op{fetch, rejected.sent(6000, 1), rejected.sent(7000, 1)}, map[string]int{notReplaced: 2, check.AnyExcuse: 2}},
		"unread after a fetch":        {check.Options{}, []op{fetch, unread.sent(6000, 1)}, map[string]int{notPermitted: 1, check.AnyExcuse: 1}},
		"a rejection after a reset":   {faulty, []op{reset("ann").sent(5000, 1), rejected.sent(6000, 1)}, map[string]int{inDoubt: 1, check.AnyExcuse: 1}},
		"one that two excuses cover": {check.Options{Evicts: true}, []op{fetch, unread.sent(6000, 200), get("ann", "w", 0).sent(6100, 1)},
			map[string]int{"the reads at a commit's arrival were no longer known": 1, check.AnyExcuse: 1}},
		"a violation is not excused": {calm, []op{fetch, rejected.sent(6000, 1)}, nil},
		"nor does it hide an excuse": {check.Options{}, []op{fetch, rejected.sent(6000, 1), get("ann", "x", 1).sent(7000, 1)},
			map[string]int{notReplaced: 1, check.AnyExcuse: 1}},
	} {
		var ops []history.Op
		for _, o := range append(c.then, stale...) {
			ops = append(ops, o.Op)
		}
		if report := check.Ops(history.Header{}, ops, c.options); !maps.Equal(report.Excused, c.want) {
			t.Errorf("%s: %v", name, report)
		}
	}
}
