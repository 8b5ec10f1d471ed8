package cores

import (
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
func LoosenTimers() {
	// With cgo this fails, and slack_cgo_linux.go has done it. Without slack a node is only slower.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
