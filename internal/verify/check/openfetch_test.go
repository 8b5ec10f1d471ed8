package check_test

import (
	"testing"

	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func TestNoParallelFetchExcusesNamingAReplacedRead(t *testing.T) {
	fetch := get("ann", "x", 2)
	for name, parallel := range map[string]op{
		"in flight":              fetch.sent(45, 30),
		"answered":               fetch.sent(45, 10),
		"begun after the second": fetch.sent(55, 20),
		"of another shard":       get("ann", "q", 0).sent(45, 30),
	} {
		var ops []history.Op
		for _, o := range []op{
			put("bob", 1, "x").sent(1, 1), get("ann", "x", 1).sent(10, 1), get("bob", "x", 1).sent(12, 1), put("bob", 2, "x").sent(20, 1),
			put("ann", 3, "y").stale("x", 1, 2).sent(30, 1), fetch.sent(50, 1), put("ann", 4, "y").stale("x", 1, 2).sent(60, 20), parallel,
		} {
			ops = append(ops, o.Op)
		}
		if found := check.Ops(history.Header{}, ops, calm).Found; found[check.UnjustifiedRejection] == 0 {
			t.Errorf("beside a fetch that is %s, the checker found %v", name, found)
		}
	}
}
