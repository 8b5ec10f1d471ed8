//go:build !linux

package kernel

import "golang.org/x/sys/unix"

const pollHangUp = unix.POLLHUP

func pollNow(fd *unix.PollFd) (int, error) { return unix.Poll([]unix.PollFd{*fd}, 0) }
