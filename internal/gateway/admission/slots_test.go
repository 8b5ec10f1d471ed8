package admission_test

import (
	"fmt"
	"testing"

	"readgate/internal/gateway/admission"
	"readgate/internal/verify/knownbug"
)

func TestASessionThatHasUsedItsShareCostsNoOtherARefusal(t *testing.T) {
	node := admission.New(admission.Config{})
	for node.Enter(new(admission.Pass), "", "hog") {
	}
	const sessions = 500_000 // so many that some are all but sure to meet it in a slot
	refused := 0
	for i := range sessions {
		var p admission.Pass
		if !node.Enter(&p, "", fmt.Sprint(i)) {
			refused++
		}
		p.Leave()
	}
	if refused > sessions/1000 {
		t.Errorf("%d of %d other sessions were refused", refused, sessions)
	}
	knownbug.Open(t, "KB20", refused == 0, "%d of %d other sessions were refused", refused, sessions)
}
