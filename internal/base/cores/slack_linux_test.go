package cores

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test runs again in a process whose first argument is that of a node.
func TestEveryThreadOfANodeHasSlackUntilItGivesThatUp(t *testing.T) {
	if !slices.Contains(os.Args, "node") {
		if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name(), "node").CombinedOutput(); err != nil {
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
			if a, _ := attributesOf(0); a.Runtime != 0 { // Linux has turns from 6.12 on
				var during unix.SchedAttr
				Lengthy(func() { during, _ = attributesOf(0) })
				if after, _ := attributesOf(0); during.Runtime != uint64(longTurn) || after.Runtime != uint64(turn) {
					t.Errorf("its turns were %d ns for lengthy work, and then %d", during.Runtime, after.Runtime)
				}
			}
			TightenTimers()
			if ns, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(ns) != usualSlack {
				t.Errorf("it has kept %d ns: %v", ns, err)
			}
		})
	}
	done.Wait()
}

func TestAProgramKeepsItsNameWhenItStartsAgain(t *testing.T) {
	if filepath.Base(os.Args[0]) == "linked" {
		LoosenTimers()
		name, err := os.ReadFile("/proc/self/comm")
		fmt.Println(strings.TrimSpace(string(name)), hasSlack(), err)
		return
	}
	program, err := os.Executable()
	link := filepath.Join(t.TempDir(), "linked")
	if err != nil || os.Symlink(program, link) != nil {
		t.Fatal("the link could not be made:", err)
	}
	out, err := exec.CommandContext(t.Context(), link, "-test.v", "-test.run="+t.Name()).CombinedOutput()
	if starts := strings.Count(string(out), "=== RUN"); err != nil || starts != 2 || !strings.Contains(string(out), "linked true <nil>") {
		t.Errorf("it started %d times, ended with %v, and printed:\n%s", starts, err, out)
	}
}
