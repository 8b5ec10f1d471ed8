package gateway_test

import (
	"testing"
	"testing/synctest"

	"readgate/internal/verify/knownbug"
)

func TestAParallelWriteReplacesAFindingThatItMakesUntrue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`owner put money {"n":1}     => accepted v1
			bob arrive fill
			bob add money /n -5 min=0        => out_of_bounds money
			bob add money /n 10 arrival=fill => accepted v2`)
		got := script.Do("bob append log x")
		knownbug.Open(t, "sibling-stales-finding", got == "accepted v3", "got %s", got)
	})
}

func TestAnEarlierAgentsRefusalDoesNotBindTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`ann put lock x           => accepted v1
			bob arrive slow
			bob reset                   => done
			bob put lock y arrival=slow => unread_target lock
			ann delete lock             => accepted v2`)
		got := script.Do("bob put notes x")
		knownbug.Open(t, "late-refusal-binds-next-agent", got == "accepted v3", "got %s", got)
	})
}

func TestAParallelWriteReplacesARefusalsReadOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`owner put money {"n":1}    => accepted v1
			bob arrive good
			bob add money /z 1              => edit_mismatch
			bob add money /n 1 arrival=good => accepted v2`)
		got := script.Do("bob append log x")
		knownbug.Open(t, "sibling-stales-refusal", got == "accepted v3" && script.Do("bob reads") == "none", "got %s", got)
	})
}
