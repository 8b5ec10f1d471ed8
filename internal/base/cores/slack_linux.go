package cores

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// timerSlack is how much later than asked the kernel may end a thread's sleep, and usualSlack what Linux allows by default.
	timerSlack, usualSlack = 2 * time.Millisecond, 50 * time.Microsecond
	// turn is how long a thread may keep a core for which another waits. It is the least that Linux allows, since a read passes
	// through ten threads, and a sync sleeps three times. longTurn is about Linux's default; see Lengthy.
	turn, longTurn = 100 * time.Microsecond, 3 * time.Millisecond
)

// LoosenTimers lets the process's threads sleep longer than they ask to.
//
// Go's monitor thread wakes every 20 µs for as long as any goroutine runs after a system
// call that could block, and a node makes thousands of those a second. On a virtual machine
// each of those wake-ups is dear, and the slack saves 8% of the CPU under load. The price is
// that a core is taken back later from a slow sync. See journal/cores.md, and TightenTimers for the other threads.
// It also asks for short turns on a core, which Linux heeds from 6.12 on. They give the process no more CPU.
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
	if attributes, ok := attributesOf(0); ok {
		setTurn(0, attributes, turn)
	}
	// os.Executable would give a link's target, and so rename the process, or the dynamic loader if that started it.
	if program, err := exec.LookPath(os.Args[0]); err == nil && isRunning(program) && hasSlack() {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

// TightenTimers takes the slack from the calling thread. Call it often from work that every thread takes its turn at.
//
// Only the monitor is meant to have slack, but only a thread itself may change its own. A thread that has
// found a goroutine to steal first sleeps for 3 µs, and Go wakes no other meanwhile. With slack, that holds up the hand-over.
func TightenTimers() {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0) // it is only slower if this fails
}

// Lengthy runs work that keeps a core for a millisecond or so, on a thread that has long turns meanwhile. Linux lets a thread
// with a shorter turn take the core as soon as it wakes. So a round of Raft, which many requests wait for, goes before that work.
// On a full host that gave 4% more answers; see journal/waits.md.
func Lengthy(work func()) {
	// Work that blocks leaves its thread with long turns, until it ends on any thread, or other such work has had that one.
	thread := unix.Gettid()
	if attributes, ok := attributesOf(thread); ok {
		setTurn(thread, attributes, longTurn)
		defer setTurn(thread, attributes, turn)
	}
	work()
}

// attributesOf reports false for a thread that does not take turns as usual. Neither call can block, so Go need not hear of them.
func attributesOf(thread int) (a unix.SchedAttr, ok bool) {
	_, _, errno := syscall.RawSyscall6(unix.SYS_SCHED_GETATTR, uintptr(thread), uintptr(unsafe.Pointer(&a)), unix.SizeofSchedAttr, 0, 0, 0)
	return a, errno == 0 && a.Policy == unix.SCHED_NORMAL
}

func setTurn(thread int, a unix.SchedAttr, turn time.Duration) {
	a.Runtime = uint64(turn)
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(thread), uintptr(unsafe.Pointer(&a)), 0) // it is only slower if this fails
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
