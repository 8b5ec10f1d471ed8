package world

import (
	"os"
	"syscall"
	"time"
)

// watchProgress ends a run that hangs. The runtime prints the stacks once a limit on CPU is passed.
func watchProgress() {
	const (
		// Simulated time stands still while a goroutine spins. This bounds the CPU for one second of it.
		spinSeconds = 30
		// A loop of retries lets it pass. A run costs about 10 s, and a long one with many hosts about 50.
		runSeconds = 90
		longestRun = 15 * time.Minute
	)
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_CPU, &limit))
	for range longestRun / time.Second {
		// These are raw system calls, which let no other goroutine run.
		var used syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		limit.Cur = uint64(min(used.Utime.Sec+used.Stime.Sec+spinSeconds, runSeconds))
		must(0, syscall.Setrlimit(syscall.RLIMIT_CPU, &limit))
		time.Sleep(time.Second)
	}
	print("FAILED: the run does not end\n", string(stacks()))
	os.Exit(1)
}
