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

func TestAToldVersionOutlastsTheParallelAcceptThatMadeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`owner put money {"n":1}                       => accepted v1
			bob get money                                           => v1 {"n":1}
			bob arrive slow
			bob add money /n 1 scope=commit                         => accepted v2
			bob add money /n 1 version=v1 scope=commit arrival=slow => stale_read money:v1>v2
			ann add money /n 100                                    => accepted v3`)
		got := script.Do("bob put report x scope=commit")
		knownbug.Open(t, "sibling-hides-told-version", got == "stale_read money:v2>v3", "got %s", got)
	})
}

func TestARefusalOutlastsAResetThatArrivedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`owner put money {"n":1} => accepted v1
			bob get money                 => v1 {"n":1}
			sleep 500ms
			bob send slow
			sleep 500ms
			bob add money /hotel 1        => edit_mismatch
			bob reset sent=slow           => done
			owner put money {"hotel":1}   => accepted v2`)
		got := script.Do("bob put report x")
		knownbug.Open(t, "slow-reset-hides-refusal", got == "stale_read money:v1>v2", "got %s", got)
	})
}
