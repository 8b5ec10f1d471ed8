package check_test

import (
	"testing"

	"readgate"
	"readgate/internal/verify/check"
)

func (o op) restingOn(v readgate.Position) op {
	o.Writes[0].Named, o.Writes[0].RestsOn = true, v
	return o
}

func TestAWriteIsHeldToTheVersionThatItNames(t *testing.T) {
	write := func() op { return put("ann", 3, "x") }
	for name, c := range map[string]struct {
		last op
		want []check.Kind
	}{
		"accepted on the current one": {last: write().restingOn(2)},
		"accepted on an older one":    {write().restingOn(1), []check.Kind{check.StaleAccepted}},
		"accepted on an absence":      {write().restingOn(0), []check.Kind{check.StaleAccepted}},
		"rejected for an older one":   {last: write().restingOn(1).stale("x", 1, 2)},
		"rejected for another":        {write().restingOn(2).stale("x", 1, 2), []check.Kind{check.UnjustifiedRejection}},
	} {
		report := play(readgate.ScopeSession, both(put("ann", 2, "x"), c.last))
		if len(report.Violations) != len(c.want) || len(c.want) > 0 && report.Found[c.want[0]] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}
