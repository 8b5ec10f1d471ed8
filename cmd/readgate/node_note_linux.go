package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const defaultNoteDir = "/dev/shm"

// bootID returns a text that differs each time the host starts.
func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

// birthOf is node.Config.Birth. An inode's number would not do: a copy may get the same, and some file systems change it at each mount.
func birthOf(path string) string {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", info.Btime.Sec, info.Btime.Nsec)
}
