package world

import (
	"os"
	"syscall"
	"time"
)

// watchProgress ends a run that hangs, and prints its stacks.
func watchProgress() {
	const (
		// Simulated time stands still while a goroutine spins. This bounds the CPU for one second of it,
		// which usually costs a quarter of a second. The runtime ends the run once the limit is passed.
		spinSeconds = 30
		// A loop of retries lets time pass. It is found by a count, so that a seed has the same outcome on a slow machine.
		// This many take about 90 s of CPU.
		mostWakeups = 12_000_000
		longestRun  = 15 * time.Minute
	)
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_CPU, &limit))
	for began := time.Now(); time.Since(began) < longestRun && *wakeups < mostWakeups; time.Sleep(time.Second) {
		// These are raw system calls, which let no other goroutine run.
		var used syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		limit.Cur = uint64(used.Utime.Sec + used.Stime.Sec + spinSeconds)
		must(0, syscall.Setrlimit(syscall.RLIMIT_CPU, &limit))
	}
	print("FAILED: the run has not ended after ", *wakeups, " wake-ups\n", string(stacks()))
	os.Exit(1)
}
