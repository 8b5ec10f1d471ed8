package cores

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how much later than asked the kernel may end a thread's sleep.
const timerSlack = 2 * time.Millisecond

// LoosenTimers lets the process's threads sleep longer than they ask to.
//
// Go's monitor thread wakes every 20 µs for as long as any goroutine runs after a system
// call that could block, and a node makes thousands of those a second. On a virtual machine
// each of those wake-ups is dear, and the slack saves 8% of the CPU under load. The price is
// that a timer may be late on an idle core, and that a core is taken back later
// from a slow sync. See journal/cores.md.
//
// A thread inherits its slack from the one that starts it, and the monitor is already running. So LoosenTimers
// starts the program again in this process. Call it before the program has read any input or caught any signal.
func LoosenTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasSlack() {
		return
	}
	// Without slack a node is only slower. A real-time thread gets none, and must not start again for ever.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	// os.Executable would give a link's target, and so rename the process, or the dynamic loader if that started it.
	if program, err := exec.LookPath(os.Args[0]); err == nil && isRunning(program) && hasSlack() {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

func hasSlack() bool {
	nanos, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanos) == timerSlack
}

// isRunning reports whether a file is this process's program.
func isRunning(path string) bool {
	named, _ := os.Stat(path) // SameFile is false for a nil
	running, _ := os.Stat("/proc/self/exe")
	return os.SameFile(named, running)
}
