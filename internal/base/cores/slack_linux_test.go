package cores

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEveryThreadHasSlack(t *testing.T) {
	const threads = 16
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
			if ns, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || ns != 250_000 {
				t.Errorf("a thread has %d ns of slack: %v", ns, err)
			}
		})
	}
	done.Wait()
}
