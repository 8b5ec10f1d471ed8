package check_test

import (
	"net/http"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
)

func TestARefusalIsARead(t *testing.T) {
	unread, misfit := put("ann", 0, "x").unread("x"), edit("ann", 0, "x").fails(http.StatusUnprocessableEntity, "edit_mismatch")
	created, deleted := put("bob", 1, "x"), remove("bob", 2, "x")
	for name, c := range map[string]struct {
		script []op
		want   check.Kind
		fine   bool
	}{
		"accepted once the shard has gone":  {script: []op{created, unread, deleted, put("ann", 3, "y")}, want: check.StaleAccepted},
		"rejected once it has":              {script: []op{created, unread, deleted, put("ann", 0, "y").stale("x", 1, 2)}, fine: true},
		"accepted while it is there":        {script: []op{created, unread, put("bob", 2, "x"), put("ann", 3, "y")}, fine: true},
		"accepted with a write of it":       {script: []op{created, unread, deleted, put("ann", 3, "x")}, fine: true},
		"accepted after a fetch":            {script: []op{created, unread, get("ann", "x", 1), put("ann", 2, "x"), put("ann", 3, "y")}, fine: true},
		"accepted once an edit might fit":   {script: []op{created, deleted, misfit, put("bob", 3, "x"), put("ann", 4, "y")}, want: check.StaleAccepted},
		"rejected for what it was not told": {script: []op{created, deleted, misfit, put("bob", 3, "x"), put("ann", 0, "y").stale("x", 1, 3)}, want: check.UnjustifiedRejection},
	} {
		if report := play(readgate.ScopeSession, c.script); report.OK() != c.fine || !c.fine && report.Found[c.want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}
