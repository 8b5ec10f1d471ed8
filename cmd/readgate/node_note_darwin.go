package main

import "golang.org/x/sys/unix"

const defaultNoteDir = "/tmp"

// bootID returns a text that differs each time the host starts.
func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
