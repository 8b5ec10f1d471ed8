//go:build cgo

package cores

// This does what slack_linux.go does. With cgo, Go cannot make a system call on all of its
// threads. But a thread inherits its slack from the one that starts it, so it is enough to
// set it before Go's runtime starts.

/*
#include <sys/prctl.h>

__attribute__((constructor)) static void loosen_timers(void) {
	prctl(PR_SET_TIMERSLACK, 250000);
}
*/
import "C"
