package admission_test

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/gateway/admission"
	"readgate/internal/verify/knownbug"
)

// manySessions is so many that some are all but sure to have a hash that leads to another's slot.
const manySessions = 500_000

func TestASessionThatHasUsedItsShareCostsNoOtherARefusal(t *testing.T) {
	node := admission.New(admission.Config{})
	for node.Enter(new(admission.Pass), "", "hog") {
	}
	for i := range manySessions {
		var p admission.Pass
		if !node.Enter(&p, "", fmt.Sprint(i)) {
			t.Fatalf("session %d was refused", i)
		}
		p.Leave()
	}
	if node.Enter(new(admission.Pass), "", "hog") {
		t.Error("the hog has been given another share")
	}
}

func TestNoSessionWaitsForTheDebtOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := admission.New(admission.Config{})
		waits := func(session string) bool {
			var p admission.Pass
			node.Enter(&p, "", session)
			defer p.Leave()
			began := time.Now()
			return p.AwaitDebt(t.Context(), func() {}) != nil || time.Since(began) > 0
		}
		var debtor admission.Pass
		node.Enter(&debtor, "", "debtor")
		debtor.Logged(1 << 20)
		debtor.Leave()
		for i := range manySessions {
			if waits(fmt.Sprint(i)) {
				t.Fatalf("session %d waited", i)
			}
		}
		if !waits("debtor") {
			t.Error("the debtor did not wait")
		}
	})
}

// On a busy node, thousands of requests can have been cut off, and not yet have run to their ends.
func TestRequestsThatWereCutOffCostNoOtherARefusal(t *testing.T) {
	node := admission.New(admission.Config{})
	for i := range 10_000 {
		if p := new(admission.Pass); node.Enter(p, "", fmt.Sprint("trickler", i)) {
			node.BeginStall(new(admission.Stall), p, io.NopCloser(nil))
		}
	}
	knownbug.Open(t, "KB20", node.Enter(new(admission.Pass), "", "bystander"), "a bystander was refused")
}
