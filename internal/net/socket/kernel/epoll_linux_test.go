package kernel

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Go forgets a descriptor's events when a wait on it begins. So if the gate still holds an event
// then, and input has come since the last poll, the poller would sleep through that input.
func TestInputThatComesAsThePollerGoesToSleepWakesIt(t *testing.T) {
	e, err := NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	defer e.Interrupt()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err = errors.Join(err, e.Add(pair[0])); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	e.Poll(make([]Event, 1))
	_ = e.gateConn.Control(func(fd uintptr) {
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, e.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	})
	if _, err := unix.Write(pair[1], []byte("x")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(50 * time.Millisecond) // for Go to take the gate's event. If it has not, the test only shows less
	defer time.AfterFunc(time.Minute, e.Interrupt).Stop()
	if e.Await() != nil {
		t.Error("the poller slept on")
	}
}
