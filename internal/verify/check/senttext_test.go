package check_test

import (
	"testing"

	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestAPutIsUnreadOnlyAfterAMergeAndAFetch(t *testing.T) {
	merge, fetch := sends("ann", 3, "log", "a, c"), sees("ann", "log", 3, "a, b, c")
	for name, c := range map[string]struct {
		want   check.Kind
		script []op
	}{
		"after both":            {"", race("log", "a", "a, b", merge, fetch, sends("ann", 4, "log", "a, c, d").unread("log"))},
		"from the fetched text": {check.UnjustifiedRejection, race("log", "a", "a, b", merge, fetch, sends("ann", 4, "log", "a, b, c, d").unread("log"))},
		"after one more fetch": {check.UnjustifiedRejection, race("log", "a", "a, b",
			merge, fetch, sends("ann", 4, "log", "a, c, d").unread("log"), fetch, sends("ann", 5, "log", "a, c, e").unread("log"))},
		"with no fetch":     {check.UnjustifiedRejection, race("log", "a", "a, b", merge, sends("ann", 4, "log", "a, c, d").unread("log"))},
		"with no merge":     {check.UnjustifiedRejection, race("log", "a", "a, b", sees("bob", "log", 2, "a, b"), sends("bob", 3, "log", "a, b, d").unread("log"))},
		"after a new write": {check.UnjustifiedRejection, race("log", "a", "a, b", merge, fetch, sends("ann", 4, "log", "a, b, c, d"), sends("ann", 5, "log", "a").unread("log"))},
	} {
		r := check.Ops(history.Header{Declared: declared}, schedule(c.script), check.Options{Strict: true})
		if r.OK() != (c.want == "") || !r.OK() && r.Found[c.want] == 0 {
			t.Errorf("%s: want %q, got\n%v", name, c.want, r)
		}
	}
}
