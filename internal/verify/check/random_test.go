package check_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

var seedsFlag = flag.Uint64("seeds", 1500, "random histories of each sort")

// seeds gives the race detector a tenth, since all histories take the same steps in parallel.
func seeds() uint64 {
	if testing.Short() {
		return *seedsFlag / 10
	}
	return *seedsFlag
}

func smallWorld(seed uint64) *world {
	return &world{
		seed: seed, scope: readgate.Scope(seed % 2), requests: 400,
		sessions: 1 + int(seed/2%4), names: 2 + int(seed/8%7), threads: 1 + int(seed/56%3),
	}
}

func (w *world) check(options check.Options) *check.Report {
	var ops []history.Op
	w.run(func(op *history.Op) { ops = append(ops, *op) })
	return check.Ops(history.Header{Scope: w.scope}, ops, options)
}

// files runs the world and records each op in the file that pick chooses, by a
// clock that is as far off as that file's header allows.
func (w *world) files(t *testing.T, offsets []int64, pick func(*history.Op) int) (paths []string) {
	ops := make([][]history.Op, len(offsets))
	w.run(func(op *history.Op) {
		i, skewed := pick(op), *op
		skewed.StartNanos, skewed.EndNanos = op.StartNanos+offsets[i], op.EndNanos+offsets[i]
		if op.PendingNanos != 0 {
			skewed.PendingNanos += offsets[i]
		}
		ops[i] = append(ops[i], skewed)
	})
	for i, offset := range offsets {
		h := history.Header{Scope: w.scope, ClockUncertainty: time.Duration(offset).Abs()}
		paths = append(paths, writeFile(t, h, slices.Values(ops[i])))
	}
	return paths
}

func TestFaultlessModelPassesStrictly(t *testing.T) {
	for seed := range seeds() {
		if r := smallWorld(seed).check(check.Options{Strict: true}); !r.OK() || r.Needless > 0 || r.Accepted == 0 {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestModelPassesUnderFaults(t *testing.T) {
	for seed := range seeds() {
		w := smallWorld(seed)
		w.faultPercent = []int{1, 3, 10, 20, 30}[seed%5]
		if r := w.check(check.Options{}); !r.OK() {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestModelPassesOnSkewedClocks(t *testing.T) {
	for seed := range seeds() / 5 {
		w := smallWorld(seed)
		w.faultPercent = int(seed % 5)
		paths := w.files(t, []int64{-500, 0, 900}, func(op *history.Op) int {
			if op.Session == "agent0" && seed%3 == 0 { // it roams between machines
				return w.rand.IntN(3)
			}
			return int(op.Session[len(op.Session)-1]) % 3
		})
		if r, err := check.Files(t.Context(), paths, check.Options{}); err != nil || !r.OK() {
			t.Fatalf("seed %d: %v\n%v", seed, err, r)
		}
	}
}

// findEach plants each bug in copies of a world, and wants the checker to report its kind in at least one.
func findEach(t *testing.T, template world, options check.Options, bugs map[bug]check.Kind) {
	for planted, want := range bugs {
		found, runs := 0, uint64(0)
		for ; runs < 40 && (found == 0 || !testing.Short()); runs++ {
			w := template
			w.seed, w.scope, w.bug = runs, readgate.Scope(runs%2), planted
			found += min(w.check(options).Found[want], 1)
		}
		if t.Logf("%s: %d of %d runs", planted, found, runs); found == 0 {
			t.Errorf("a server that %s was never caught", planted)
		}
	}
}

// Doubt must not blind the checker: each bug has to show in spite of faults.
func TestPlantedBugsAreFound(t *testing.T) {
	findEach(t, world{sessions: 3, names: 6, threads: 1, requests: 2000, faultPercent: 1}, check.Options{}, map[bug]check.Kind{
		"serves an old version":        check.WentBackward,
		"garbles content":              check.WrongContent,
		"loses a write":                check.LostCommit,
		"skips a read record":          check.StaleAccepted,
		"skips a listing's record":     check.StaleAccepted,
		"records no refusal":           check.StaleAccepted,
		"lets a re-read overwrite":     check.StaleAccepted,
		"takes a HEAD for a GET":       check.StaleAccepted,
		"retires reads on a rejection": check.StaleAccepted,
		"keeps reads in scope commit":  check.UnjustifiedRejection,
		"names one stale read":         check.IncompleteRejection,
		"allows a blind write":         check.UnreadAccepted,
		"drops a name":                 check.WrongListing,
		"forgets a key":                check.TwoOutcomes,
	})
}

// These take several clients in one session.
func TestBugsInParallelRequestsAreFound(t *testing.T) {
	findEach(t, world{sessions: 2, names: 4, threads: 3, requests: 4000}, check.Options{Strict: true}, map[bug]check.Kind{
		"takes the last byte for the arrival": check.UnreadAccepted,
		"trusts a cancelled fetch":            check.UnreadAccepted,
		"overwrites a parallel commit":        check.StaleAccepted,
		"spares others' commits":              check.StaleAccepted,
		"rejects parallel commits":            check.SelfRejected,
	})
}

// It takes two creates or deletes during one listing, so this world is a crowded one.
func TestListingAtTwoPositionsIsFoundThoughEachNameIsRight(t *testing.T) {
	const runs = 20
	found := 0
	for seed := range uint64(runs) {
		w := &world{seed: seed, scope: readgate.ScopeCommit, bug: "lists at two positions", sessions: 40, names: 8, threads: 1, requests: 10_000}
		r := w.check(check.Options{})
		if r.Found[check.WrongListing] > 0 {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
		found += min(r.Found[check.TornListing], 1)
	}
	if t.Logf("%d of %d runs", found, runs); found == 0 {
		t.Error("it was never caught")
	}
}

func TestCrowdedModelPasses(t *testing.T) {
	for seed := range seeds() / 50 {
		w := &world{seed: seed, scope: readgate.ScopeCommit, sessions: 40, names: 8, threads: 1, requests: 10_000, faultPercent: int(seed % 2)}
		if r := w.check(check.Options{}); !r.OK() {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestLostReplacementsAreNeedlessUnlessStrict(t *testing.T) {
	w := world{bug: "never replaces", sessions: 3, names: 6, threads: 1, requests: 2000}
	again := w
	if r := w.check(check.Options{}); !r.OK() || r.Needless == 0 {
		t.Errorf("want needless rejections alone, got\n%v", r)
	}
	if r := again.check(check.Options{Strict: true}); r.Found[check.UnjustifiedRejection] == 0 {
		t.Errorf("want a violation, got\n%v", r)
	}
}
