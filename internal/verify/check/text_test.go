package check_test

import (
	"testing"

	"readgate/internal/verify/check"
)

func textWorld(seed uint64) *world {
	return &world{seed: seed, newServer: newTextModel, requests: 400, sessions: 1 + int(seed%4), threads: 1 + int(seed/4%2)}
}

func TestFaultlessTextModelPassesStrictly(t *testing.T) {
	for seed := range seeds() / 5 {
		if r := textWorld(seed).check(check.Options{Strict: true}); !r.OK() || r.Accepted == 0 {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestTextModelPassesUnderFaults(t *testing.T) {
	for seed := range seeds() / 5 {
		w := textWorld(seed)
		w.faultPercent = []int{1, 3, 10, 20, 30}[seed%5]
		if r := w.check(check.Options{}); !r.OK() {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestBugsInPartsAndBlindWritesAreFound(t *testing.T) {
	for planted, want := range map[bug]check.Kind{
		"loses an append":                     check.WrongContent,
		"checks no read of a blind commit":    check.StaleAccepted,
		"takes a blind commit for a decision": check.StaleAccepted,
		"widens a read":                       check.UnreadAccepted,
		"adds twice":                          check.WrongContent,
		"ignores a bound":                     check.MisfitAccepted,
		"imagines a broken bound":             check.UnjustifiedRejection,
		"forgets the read of out_of_bounds":   check.StaleAccepted,
		"gives a line out twice":              check.MisfitAccepted,
		"gives a shard out twice":             check.WrongTake,
		"garbles what it moves":               check.WrongTake,
		"overlooks a task":                    check.WrongTake,
		"forgets the read of nothing_to_take": check.StaleAccepted,
		"forgets the read of a take":          check.StaleAccepted,
		"cuts a part short":                   check.WrongPart,
		"overlooks a changed part":            check.StaleAccepted,
		"lets any part replace a read":        check.StaleAccepted,
		"edits outside a part":                check.UnreadAccepted,
		"compares a part's versions":          check.UnjustifiedRejection,
	} {
		caught := false
		for seed := uint64(0); seed < 60 && !caught; seed++ {
			w := world{seed: seed, bug: planted, newServer: newTextModel, sessions: 3, threads: 1, requests: 1000, faultPercent: int(seed % 2)}
			caught = w.check(check.Options{Strict: w.faultPercent == 0}).Found[want] > 0
		}
		if !caught {
			t.Errorf("a server that %s was never caught", planted)
		}
	}
}
