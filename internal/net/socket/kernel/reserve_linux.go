package kernel

import "golang.org/x/sys/unix"

// Reserve grows the process's table of descriptors at once to hold n, or as many as it may have.
//
// Linux doubles the table when it is full. In a process with threads each doubling waits for
// 10 to 20 ms, so a first burst of a thousand connections would be held up five times.
func Reserve(n int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// It is only slower if this fails.
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(uint64(n), limit.Cur-1))); err == nil {
		_ = unix.Close(fd)
	}
}
