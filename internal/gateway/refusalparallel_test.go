package gateway_test

import (
	"testing"
	"testing/synctest"

	"readgate/internal/verify/knownbug"
)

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

func TestAToldVersionOutlastsTheParallelAcceptThatMadeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := newPartsReader(t).script
		script.Run(`owner put money {"n":1}                       => accepted v1
			bob get money                                           => v1 {"n":1}
			bob arrive slow
			bob add money /n 1 scope=commit                         => accepted v2
			bob add money /n 1 version=v1 scope=commit arrival=slow => stale_read money:v1>v2
			ann add money /n 100                                    => accepted v3
			bob put report x scope=commit                           => stale_read money:v2>v3
			bob get money proof=true                                => v3 {"n":102}
			bob put report x scope=commit                           => accepted v4`)
	})
}

func TestARefusalOutlastsAResetThatArrivedBeforeIt(t *testing.T) {
	for name, c := range map[string]struct{ read, refused, stale string }{
		"misfit":        {"get money", "add money /hotel 1 => edit_mismatch", "money"},
		"version":       {"get money", "put money x version=v2 => stale_read money:v2>v1", "money"},
		"unread_target": {"head money", "put money x => unread_target money", "money?exists"},
		"part":          {"get money?pointer:/n", "edit money 7 8 => edit_mismatch", "money?pointer:/n"},
		"out_of_bounds": {"get money", "add money /n -5 min=0 => out_of_bounds money", `money?add:{"pointer":"/n","amount":-5,"min":0}`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				script := newPartsReader(t).script
				script.Run(`owner put money {"n":1} => accepted v1
					owner put other x               => accepted v2`)
				script.Do("bob " + c.read)
				script.Do("ann " + c.read)
				script.Run(`ann ` + c.refused + `
					sleep 500ms
					bob send slow
					sleep 500ms
					bob ` + c.refused + `
					bob reset sent=slow => done
					ann reset           => done
					ann reads           => none
					owner delete money  => accepted v3
					bob put report x    => stale_read ` + c.stale + `:v1>v3
					bob get money       => v3 absent
					bob put report x    => accepted v4`)
			})
		})
	}
}

func TestNoLineToTakeOutlastsAResetThatArrivedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPartsReader(t).script.Run(`owner put board done => accepted v1
			bob get board                     => v1 done
			sleep 500ms
			bob send slow
			sleep 500ms
			bob takeline board open bob key=a => nothing_to_take
			bob reset sent=slow               => done
			owner put board open              => accepted v2
			bob put report x                  => stale_read board?lines:open:v1>v2
			bob takeline board open bob key=b => accepted v3 bob`)
	})
}

func TestAnEditThatDoesNotFitItsPartIsRefusedAfterAnotherPartHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPartsReader(t).script.Run(`owner put money {"n":1,"m":2} => accepted v1
			bob get money?pointer:/n => v1 1
			owner add money /m 1     => accepted v2
			bob edit money 7 8       => edit_mismatch
			bob edit money 1 8       => accepted v3
			owner get money          => v3 {"n":8,"m":3}`)
	})
}

func TestAResetRevivesNoRefusalThatAWriteHasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPartsReader(t).script.Run(`owner put money {"n":1} => accepted v1
			bob get money                 => v1 {"n":1}
			sleep 500ms
			bob send slow
			sleep 500ms
			bob add money /hotel 1        => edit_mismatch
			bob add money /n 1            => accepted v2
			bob reset sent=slow           => done
			bob put report x              => accepted v3
			bob add money /n 1            => accepted v4
			bob get money                 => v4 {"n":3}`)
	})
}

func TestAToldVersionOutlastsTheResetOfAStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPartsReader(t).script.Run(`owner put money 1 => accepted v1
			bob get money              => v1 1
			owner put money 2          => accepted v2
			sleep 500ms
			bob send slow
			sleep 500ms
			bob put money 3 version=v1 => stale_read money:v1>v2
			bob reads                  => money:v1
			bob reset sent=slow        => done
			owner put money 4          => accepted v3
			bob put report x           => stale_read money:v2>v3
			bob get money              => v3 4
			bob put report x           => accepted v4`)
	})
}
