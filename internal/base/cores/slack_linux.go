//go:build !cgo

package cores

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Go's monitor thread wakes every 20 µs for as long as any goroutine runs after a
// system call that could block, and a node makes thousands of those a second. Slack
// lets the kernel stretch its sleeps, which saves 5% of the CPU; see journal/cores.md.
func init() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, 250_000, 0) // without it the node is only slower
}
