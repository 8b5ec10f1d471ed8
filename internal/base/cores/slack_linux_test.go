package cores

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test runs again in a process whose first argument is that of a node.
func TestEveryThreadOfANodeHasSlack(t *testing.T) {
	if !slices.Contains(os.Args, "node") {
		if out, err := exec.CommandContext(t.Context(), os.Args[0], "node").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	LoosenTimers()
	const threads = 16
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
			if ns, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(ns) != timerSlack {
				t.Errorf("a thread has %d ns of slack: %v", ns, err)
			}
		})
	}
	done.Wait()
}
