package main

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const defaultNoteDir = "/tmp"

// bootID returns a text that differs each time the host starts.
func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

// birthOf is node.Config.Birth. Here a copy may be given its original's time, but not its number.
func birthOf(path string) string {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return ""
	}
	return fmt.Sprintf("%d.%09d %d", info.Btim.Sec, info.Btim.Nsec, info.Ino)
}
