package check_test

import (
	"net/http"
	"testing"
	"time"

	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestUnreadTargetForAShardThatWasWrittenNeedsAReasonToHaveForgottenIt(t *testing.T) {
	const ms = int64(time.Millisecond)
	for name, c := range map[string]struct {
		options      check.Options
		tookMs       int64
		active, fine bool
	}{
		"a quick commit":              {check.Options{Strict: true}, 10, true, false},
		"one under pressure":          {check.Options{Strict: true, Evicts: true}, 10, true, true},
		"but of an idle session":      {check.Options{Strict: true, Evicts: true}, 10, false, false},
		"a long one":                  {check.Options{Strict: true}, 2000, true, true},
		"a long one, in an idle one":  {check.Options{Strict: true}, 2000, false, false},
		"one that waited in a fault":  {check.Options{Doubt: time.Second}, 2000, false, true},
		"a quick one, despite faults": {check.Options{Doubt: time.Second}, 10, false, false},
	} {
		at := func(o op, startMs, tookMs int64) history.Op {
			o.StartNanos, o.EndNanos = startMs*ms, (startMs+tookMs)*ms
			return o.Op
		}
		ops := []history.Op{at(put("ann", 1, "x"), 1, 1), at(put("ann", 2, "x").fails(http.StatusConflict, "unread_target", "x"), 9000, c.tookMs)}
		if c.active {
			ops = append(ops, at(get("ann", "y", 0), 9001, 1))
		}
		if report := check.Ops(history.Header{}, ops, c.options); report.OK() != c.fine {
			t.Errorf("%s: %v", name, report)
		}
	}
}
