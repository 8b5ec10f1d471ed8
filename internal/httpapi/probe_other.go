//go:build !linux

package httpapi

import "golang.org/x/sys/unix"

const pollHangUp = unix.POLLHUP
