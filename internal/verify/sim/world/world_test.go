package world

import (
	"flag"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

var (
	seed  = flag.Uint64("seed", 1, "the seed to run")
	name  = flag.String("race", "", "the race to play, for which the seed is only a schedule")
	nodes = flag.Int("census", 0, "count messages among so many nodes")
	audit = flag.Bool("audit", false, "audit the skips, whatever the seed")
	trace = flag.Bool("trace", false, "log everything")
)

// TestSeed is the program that command sim runs. Only a test can open a bubble.
func TestSeed(t *testing.T) {
	if enter == nil {
		t.Skip("command sim builds and runs this")
	}
	cryptotest.SetGlobalRandom(t, *seed)
	synctest.Test(t, func(*testing.T) {
		go watchProgress()
		if *name != "" {
			runRace(*name, *seed, *trace)
		} else if *nodes > 0 {
			runCensus(*nodes, *seed, *trace)
		}
		run(*seed, *audit, *trace)
	})
}
