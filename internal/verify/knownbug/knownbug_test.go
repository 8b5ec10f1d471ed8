package knownbug

import "testing"

type recorder struct {
	testing.TB
	failed, logged bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }
func (r *recorder) Logf(string, ...any)   { r.logged = true }

func TestOnlyABugThatHasGoneFailsItsTest(t *testing.T) {
	for _, holds := range []bool{false, true} {
		r := &recorder{TB: t}
		Open(r, "example", holds, "got %d", 200)
		if r.failed != holds || r.logged == holds {
			t.Errorf("if the promise holds (%t), the test failed (%t) and logged (%t)", holds, r.failed, r.logged)
		}
	}
}
