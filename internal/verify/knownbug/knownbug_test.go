package knownbug

import "testing"

type recorder struct {
	testing.TB
	failed, logged bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }
func (r *recorder) Logf(string, ...any)   { r.logged = true }

func TestOnlyABugThatHasGoneFailsItsTest(t *testing.T) {
	for _, c := range []struct {
		name                  string
		mark                  func(testing.TB, string, bool, string, ...any)
		holds, failed, logged bool
	}{
		{"open and shows", Open, false, false, true},
		{"open and gone", Open, true, true, false},
		{"by chance and shows", ByChance, false, false, true},
		{"by chance and hides", ByChance, true, false, false},
	} {
		r := &recorder{TB: t}
		c.mark(r, "example", c.holds, "got %d", 200)
		if r.failed != c.failed || r.logged != c.logged {
			t.Errorf("%s: failed %v and logged %v, want %v and %v", c.name, r.failed, r.logged, c.failed, c.logged)
		}
	}
}
