//go:build cgo

package cores

/*
#include <string.h>
#include <sys/prctl.h>

// The slack is that of slack_linux.go. Only glibc shows a constructor the arguments.
#ifdef __GLIBC__
__attribute__((constructor)) static void loosen_timers(int argc, char **argv) {
	if (argc > 1 && strcmp(argv[1], "node") == 0) {
		prctl(PR_SET_TIMERSLACK, 2000000);
	}
}
#endif
*/
import "C"

// A build with cgo cannot make a system call on all of its threads. But a thread inherits its
// slack from the one that starts it, so it is enough to set it before Go's runtime starts.
