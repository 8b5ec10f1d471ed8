//go:build !linux

package kernel

import "golang.org/x/sys/unix"

const pollHangUp = unix.POLLHUP
