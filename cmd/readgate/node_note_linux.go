package main

import "os"

const defaultNoteDir = "/dev/shm"

// bootID returns a text that differs each time the host starts.
func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
