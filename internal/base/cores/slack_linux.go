//go:build cgo

package cores

// Go's monitor thread wakes every 20 µs for as long as any goroutine runs after a
// system call that could block, and a node syncs hundreds of times a second. Slack
// lets the kernel stretch those sleeps. A thread inherits it from the one that starts
// it, so it has to be set before Go's runtime starts.

/*
#include <sys/prctl.h>

__attribute__((constructor)) static void loosen_timers(void) {
	prctl(PR_SET_TIMERSLACK, 250000);
}
*/
import "C"
