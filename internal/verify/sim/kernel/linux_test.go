//go:build linux

package kernel_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	linux "readgate/internal/net/socket/kernel"
	model "readgate/internal/verify/sim/kernel"
)

// A system is Linux, or the model of it.
type system struct {
	listen                                                      func(*testing.T) (net.Listener, func() client)
	adopt                                                       func(net.Listener) (int, error)
	accept                                                      func(int) (int, netip.AddrPort, error)
	close, closeWrite                                           func(int) error
	receive                                                     func(int, []byte) (int, syscall.Errno)
	send                                                        func(int, [][]byte) syscall.Errno
	info                                                        func(int) (linux.Info, bool)
	readable, writable, hungUp, over, unacknowledged, takeReset func(int) bool
}

type client interface {
	io.Reader
	Send([]byte)
	AwaitInput() bool
	Close()
	CloseWrite()
	Reset()
	LoseInput(time.Duration)
}

var startModel = sync.OnceFunc(model.Start)

var systems = map[string]system{
	"linux": {
		listenOnLinux, linux.Adopt, linux.Accept, linux.Close, linux.CloseWrite, linux.Receive, linux.Send, linux.InfoOf,
		linux.Readable, linux.Writable, linux.HungUp, linux.Over, linux.Unacknowledged, linux.TakeReset,
	},
	"model": {
		listenInModel, model.Adopt, model.Accept, model.Close, model.CloseWrite, model.Receive, model.Send, model.InfoOf,
		model.Readable, model.Writable, model.HungUp, model.Over, model.Unacknowledged, model.TakeReset,
	},
}

func listenInModel(*testing.T) (net.Listener, func() client) {
	startModel()
	ln := model.Listen()
	return ln, func() client {
		c := ln.Dial(netip.IPv6Loopback(), time.Microsecond, 64<<10)
		c.Deadline = time.Now().Add(time.Hour)
		return c
	}
}

func listenOnLinux(t *testing.T) (net.Listener, func() client) {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	return ln, func() client {
		c, err := net.DialTCP("tcp", nil, ln.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		raw, _ := c.SyscallConn()
		return &linuxClient{c, raw}
	}
}

type linuxClient struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (c *linuxClient) Send(p []byte) { _, _ = c.Write(p) }
func (c *linuxClient) Close()        { _ = c.TCPConn.Close() }
func (c *linuxClient) CloseWrite()   { _ = c.TCPConn.CloseWrite() }
func (c *linuxClient) Reset()        { _, _ = c.SetLinger(0), c.TCPConn.Close() }

func (c *linuxClient) AwaitInput() bool {
	return c.raw.Read(func(fd uintptr) bool { return linux.Readable(int(fd)) }) == nil
}

// LoseInput lasts for ever.
func (c *linuxClient) LoseInput(time.Duration) {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
}

// A server has one connection.
type server struct {
	*testing.T
	system
	fd int
}

func (s *server) await(test func(int) bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !test(s.fd); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("it never came about")
		}
	}
}

func not(test func(int) bool) func(int) bool { return func(fd int) bool { return !test(fd) } }

func (s *server) want(test func(int) bool) {
	if s.Helper(); !test(s.fd) {
		s.Error("it is not so")
	}
}

// reads makes one read for each result that it wants: some text, "" for the end of the stream, or an error.
func (s *server) reads(results ...any) {
	s.Helper()
	for _, want := range results {
		p := make([]byte, 100)
		if n, errno := s.receive(s.fd, p); want != errno && (want != string(p[:n]) || errno != 0) {
			s.Errorf("read %q, %v; want %q", p[:n], errno, want)
		}
	}
}

func (s *server) answer() syscall.Errno { return s.send(s.fd, [][]byte{[]byte("plan")}) }

var histories = map[string]func(*server, client){
	"a close after all has been read": func(s *server, c client) {
		_ = s.answer()
		_, _ = io.ReadFull(c, make([]byte, 4))
		c.Close()
		s.await(s.hungUp)
		s.reads("", "")
		s.want(not(s.unacknowledged))
		s.want(not(s.over))
		s.want(not(s.takeReset))
	},
	"a close with input unread is a reset, which is reported once": func(s *server, c client) {
		_ = s.answer()
		c.AwaitInput()
		c.Close()
		s.await(s.over)
		s.reads(syscall.ECONNRESET, "")
		s.want(not(s.takeReset))
	},
	"what came before a reset can be read": func(s *server, c client) {
		c.Send([]byte("GET"))
		s.await(s.readable)
		c.Reset()
		s.await(s.over)
		s.reads("GET", syscall.ECONNRESET)
		s.want(func(int) bool { return s.answer() == syscall.EPIPE })
	},
	"a reset after the end of the stream": func(s *server, c client) {
		_ = s.answer()
		c.AwaitInput()
		c.CloseWrite()
		s.await(s.hungUp)
		c.Close()
		s.await(s.over)
		s.reads("")
		s.want(s.takeReset)
	},
	"no reset after both streams have ended": func(s *server, c client) {
		_, _ = s.answer(), s.closeWrite(s.fd)
		s.await(func(fd int) bool { info, _ := s.info(fd); return info.AcknowledgedBytes > 4 })
		c.CloseWrite()
		s.await(s.over)
		c.Close()
		time.Sleep(10 * time.Millisecond) // if that is too short, the test only shows less
		s.want(not(s.takeReset))
	},
	"a write to a client that has gone succeeds, and brings a reset": func(s *server, c client) {
		c.Close()
		s.await(s.hungUp)
		s.want(func(int) bool { return s.answer() == 0 })
		s.await(s.over)
		s.want(s.unacknowledged)
		s.want(s.takeReset)
	},
	"a lost answer": func(s *server, c client) {
		c.LoseInput(time.Hour)
		_ = s.answer()
		s.await(func(fd int) bool { info, _ := s.info(fd); return info.BackingOff })
		_ = s.closeWrite(s.fd)
		c.Close()
		s.await(s.over)
		s.want(s.unacknowledged)
		s.want(not(s.takeReset))
	},
	"the end of the server's stream is no lost answer": func(s *server, c client) {
		c.LoseInput(time.Hour)
		_ = s.closeWrite(s.fd)
		s.want(not(s.unacknowledged))
		c.Close()
		s.await(s.over)
		s.want(not(s.unacknowledged))
	},
	"a client that does not read fills the socket": func(s *server, c client) {
		s.await(func(fd int) bool {
			return s.send(fd, [][]byte{make([]byte, 1<<20)}) == syscall.EAGAIN && !s.writable(fd)
		})
		go func() { _, _ = io.Copy(io.Discard, c) }()
		s.await(s.writable)
		s.await(not(s.unacknowledged))
	},
	"the end of a stream counts as a byte": func(s *server, c client) {
		c.Send([]byte("GET"))
		s.await(s.readable)
		c.Close()
		s.await(s.hungUp)
		if info, _ := s.info(s.fd); info.Established || info.BytesIn != 4 || info.PacketsIn == 0 {
			s.Errorf("%+v", info)
		}
	},
}

func TestTheModelReportsWhatLinuxDoes(t *testing.T) {
	for name, play := range histories {
		for systemName, system := range systems {
			t.Run(fmt.Sprint(name, "/", systemName), func(t *testing.T) {
				ln, dial := system.listen(t)
				listening, err := system.adopt(ln)
				if err != nil {
					t.Fatal(err)
				}
				s, c := &server{T: t, system: system}, dial()
				defer c.Close()
				s.await(func(int) bool {
					s.fd, _, err = s.accept(listening)
					return !errors.Is(err, syscall.EAGAIN)
				})
				play(s, c)
				if err := cmp.Or(err, s.close(s.fd), s.close(listening)); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
