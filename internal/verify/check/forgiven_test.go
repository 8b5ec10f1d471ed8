package check_test

import (
	"fmt"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
)

func TestAForgivenReadOutlastsOnlyAWriteThatWasNotJudgedByIt(t *testing.T) {
	fetch, write, rejected := get("ann", "x", 3).sent(5000, 1), put("ann", 4, "x").sent(6000, 1), put("ann", 0, "y").stale("x", 1, 4)
	after := func(between ...op) []op {
		return append(between, put("ann", 1, "x").sent(1000, 1), get("bob", "x", 1).sent(2000, 1), put("bob", 3, "x").sent(3000, 1), rejected.key("k").sent(9000, 1))
	}
	away, gone := check.Options{Evicts: true}, get("ann", "x", 0).sent(5000, 1)
	gone.Version = 3
	refused := []op{put("bob", 1, "x").sent(1000, 1), put("ann", 0, "x").unread("x").sent(2000, 1), remove("bob", 3, "x").sent(3000, 1), gone,
		put("ann", 99, "x").sent(6000, 1), put("ann", 0, "y").stale("x", 1, 99).key("k").sent(9000, 1)}
	refreshed := []op{put("ann", 2, "log").sent(2900, 1)}
	for i := range int64(31) {
		shard, at, version := fmt.Sprint("z", i), 10*i, readgate.Position(10+i)
		refreshed = append(refreshed, get("ann", shard, 0).sent(2100+at, 1), put("cy", version, shard).sent(4000+at, 1), get("ann", shard, version).sent(5100+at, 1))
	}
	for name, c := range map[string]timedCase{
		"a write without a key":  {options: away, fine: true, script: after(fetch, write)},
		"and a rejection":        {options: away, fine: true, script: after(fetch, write, rejected.sent(7000, 1))},
		"and a fetch after that": {options: away, script: after(fetch, write, rejected.sent(7000, 1), get("ann", "x", 4).sent(8000, 1))},
		"a rejection for another shard": {options: away, script: after(fetch, write, get("ann", "z", 0).sent(6200, 1), put("cy", 5, "z").sent(6400, 1),
			put("ann", 0, "y").stale("z", 0, 5).sent(7000, 1), get("ann", "z", 5).sent(7500, 1), get("ann", "x", 4).sent(8000, 1))},
		"a refusal's read":          {options: away, script: refused},
		"one in a full list":        {options: away, fine: true, script: slices.Concat(refused, refreshed)},
		"a write with a key":        {options: away, script: after(fetch, write.key("w"))},
		"no fault":                  {options: calm, script: after(fetch, write)},
		"a reset":                   {options: away, script: after(fetch, write, reset("ann").sent(7000, 1))},
		"an accept in scope commit": {options: away, scope: readgate.ScopeCommit, script: after(fetch, write)},
	} {
		checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{name: c})
	}
}
