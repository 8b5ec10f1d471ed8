package socket

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Go forgets a descriptor's events when a wait on it begins. So if the gate still holds an event
// then, and input has come since the last poll, the poller would sleep through that input.
// The poller has no pulse here, which would hide that.
func TestInputThatComesAsThePollerGoesToSleepWakesIt(t *testing.T) {
	var (
		p             *poller
		first, second descriptor
		peers         [2]int
	)
	send := func(peer int) {
		if _, err := unix.Write(peer, []byte("x")); err != nil {
			t.Error(err)
		}
	}
	woken := make(chan struct{})
	afterPoll := func(owners []any) {
		if owners[0] == &second {
			close(woken)
			return
		}
		gate, _ := p.gate.SyscallConn()
		_ = gate.Control(func(fd uintptr) {
			_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		})
		send(peers[1])
		time.Sleep(50 * time.Millisecond) // for Go to take the gate's event. If it has not, the test only shows less
	}
	p, err := openPoller(Pacing{Pause: func() time.Duration { return 0 }, Ready: afterPoll})
	if err != nil {
		t.Fatal(err)
	}
	for i, d := range []*descriptor{&first, &second} {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err = errors.Join(err, p.watch(d, pair[0])); err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		defer unix.Close(pair[1])
		peers[i] = pair[1]
		p.hurry()
		d.in.exhausted = true
		d.Park(d)
	}
	send(peers[0])
	go p.run()
	select {
	case <-woken:
	case <-time.After(time.Minute):
		t.Error("the poller slept on")
	}
}
