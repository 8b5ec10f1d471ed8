package world

import (
	"flag"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

var (
	seed  = flag.Uint64("seed", 1, "the seed to run")
	trace = flag.Bool("trace", false, "log everything")
)

// TestSeed is the program that command sim runs. Only a test can open a bubble.
func TestSeed(t *testing.T) {
	if enter == nil {
		t.Skip("command sim builds and runs this")
	}
	// Simulated time stands still while a goroutine spins. Most runs take a second or two.
	const limitSeconds = 90
	if err := syscall.Setrlimit(syscall.RLIMIT_CPU, &syscall.Rlimit{Cur: limitSeconds, Max: limitSeconds}); err != nil {
		t.Fatal(err)
	}
	cryptotest.SetGlobalRandom(t, *seed)
	synctest.Test(t, func(*testing.T) { run(*seed, *trace) })
}
