package socket_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/net/socket"
)

// eachPace runs a test on a paced connection and its client, with and without pauses.
func eachPace(t *testing.T, test func(t *testing.T, c socket.Conn, client net.Conn, ready <-chan any)) {
	for _, pause := range []time.Duration{0, time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			ready := make(chan any, 1)
			plain, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			client, err := net.Dial("tcp", plain.Addr().String())
			must(t, err)
			defer client.Close()
			ln, err := socket.Paced(plain, socket.Pacing{Pause: func() time.Duration { return pause }, Ready: func(owners []any, _ time.Time) { ready <- owners[0] }})
			must(t, err)
			c, err := ln.Accept()
			must(t, errors.Join(err, ln.Close())) // a connection outlives its listener
			defer c.Close()
			if _, err := ln.Accept(); !errors.Is(err, net.ErrClosed) || c.RemoteAddr().String() != client.LocalAddr().String() {
				t.Fatalf("accepted %v, and then %v", c.RemoteAddr(), err)
			}
			test(t, c.(socket.Conn), client, ready)
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestClosedListenerStillYieldsTheConnectionsThatHadCome(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	client, err := net.Dial("tcp", plain.Addr().String())
	must(t, err)
	_, err = client.Write([]byte("request"))
	raw, rawErr := plain.(*net.TCPListener).SyscallConn()
	must(t, errors.Join(err, rawErr, client.Close()))
	must(t, raw.Control(func(fd uintptr) {
		for n := 0; n <= 0; { // until the kernel has the connection
			n, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
		}
	}))
	ln, err := socket.Paced(plain, socket.Pacing{Pause: func() time.Duration { return 0 }})
	must(t, err)
	must(t, ln.Close())
	c, err := ln.Accept()
	must(t, err)
	defer c.Close()
	if got, err := io.ReadAll(c); err != nil || string(got) != "request" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestNoConnectionIsMadeBetweenAListenersLastAcceptAndItsClose(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	// A second descriptor keeps the socket listening, as if the close were slow to come.
	kept, err := plain.(*net.TCPListener).File()
	must(t, err)
	defer kept.Close()
	ln, err := socket.Paced(plain, socket.Pacing{Pause: func() time.Duration { return 0 }})
	must(t, err)
	must(t, ln.Close())
	if client, err := net.DialTimeout("tcp", ln.Addr().String(), 200*time.Millisecond); err == nil {
		must(t, client.Close())
		t.Error("a client got a connection that nobody will accept")
	}
}

func TestPacedConnEchoesMoreThanItsSocketHolds(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, _ <-chan any) {
		want := bytes.Repeat([]byte("0123456789a"), 1<<19)
		go func() {
			_, _ = client.Write(want)
			_ = client.(*net.TCPConn).CloseWrite()
		}()
		go func() {
			_, _ = io.Copy(c, c)
			_ = c.Close()
		}()
		if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
	})
}

func TestParkedConnIsReadyWhenAReadWouldNotWait(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(c, client net.Conn)
		want  error
	}{
		"bytes":    {func(_, client net.Conn) { _, _ = client.Write([]byte("x")) }, nil},
		"the end":  {func(_, client net.Conn) { _ = client.Close() }, io.EOF},
		"a close":  {func(c, _ net.Conn) { _ = c.Close() }, net.ErrClosed},
		"deadline": {nil, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			eachPace(t, func(t *testing.T, conn socket.Conn, client net.Conn, ready <-chan any) {
				conn.SetNonBlocking(true)
				if c.cause == nil {
					must(t, conn.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
				}
				if conn.Park("owner"); c.cause != nil {
					c.cause(conn, client)
				}
				for owner := range ready {
					_, err := conn.Read(make([]byte, 8))
					if errors.Is(err, socket.ErrWouldWait) {
						conn.Park(owner)
						continue
					}
					if owner != "owner" || !errors.Is(err, c.want) {
						t.Errorf("%v read %v, want %v", owner, err, c.want)
					}
					return
				}
			})
		})
	}
}

func TestBytesThatAFullBufferLeftUnreadEndAParking(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, ready <-chan any) {
		_, err := client.Write([]byte("ab"))
		must(t, err)
		got := make([]byte, 2)
		_, err = c.Read(got[:1])
		must(t, err)
		c.Park(nil)
		<-ready
		if _, err := c.Read(got[1:]); err != nil || string(got) != "ab" {
			t.Errorf("read %q, %v", got, err)
		}
	})
}

func TestHangingUpIsSeenBehindUnreadBytes(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, _ <-chan any) {
		hungUp := func() bool { return socket.HungUp(c) }
		if _, err := client.Write([]byte("x")); err != nil || hungUp() {
			t.Fatalf("hung up too soon: %v", err)
		}
		for must(t, client.Close()); !hungUp(); {
			time.Sleep(time.Millisecond)
		}
		if got, err := io.ReadAll(c); err != nil || string(got) != "x" {
			t.Errorf("read %q, %v", got, err)
		}
	})
}

func TestCopyToDiscardTakesEveryByte(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, _ <-chan any) {
		const sent = 5 << 20
		go func() {
			_, _ = client.Write(make([]byte, sent)) // the count shows a failure
			_ = client.Close()
		}()
		if n, err := io.Copy(io.Discard, c); n != sent || err != nil {
			t.Errorf("it discarded %d bytes, and got %v", n, err)
		}
	})
}

func TestConnThatIsParkedUntilOverOutlastsTheEndOfItsStreamButNotAReset(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, ready <-chan any) {
		_, err := c.Write([]byte("unread"))
		must(t, errors.Join(err, client.(*net.TCPConn).CloseWrite()))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the stream ended with %v", err)
		}
		must(t, c.ParkUntilOver(c))
		must(t, client.Close())
		for <-ready; c.ParkUntilOver(c) == nil; {
			<-ready
		}
		if _, reset := socket.Ending(c); !reset {
			t.Error("it is over without a reset")
		}
	})
}

func TestResetIsNeverTakenForTheEndOfTheStream(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, ready <-chan any) {
		must(t, errors.Join(client.(*net.TCPConn).SetLinger(0), client.Close()))
		for !socket.Readable(c) {
			time.Sleep(time.Millisecond)
		}
		c.Park(c) // which looks at the socket
		<-ready
		for range 2 {
			if _, err := c.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
				t.Errorf("a read got %v", err)
			}
		}
	})
}

func TestSmallWriteDoesNotWaitOnceThereIsRoom(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, client net.Conn, _ <-chan any) {
		socket.LimitUnsent(c)
		waited := false
		c.OnWait(func() {
			if !waited {
				waited = true
				go func() { _, _ = io.Copy(io.Discard, client) }()
			}
		})
		for !waited { // the client's kernel makes room by itself at first
			c.SetNonBlocking(true)
			for err := error(nil); !errors.Is(err, socket.ErrWouldWait); _, err = c.Write(make([]byte, 64<<10)) {
				must(t, err)
			}
			c.SetNonBlocking(false)
			must(t, c.AwaitRoom())
			c.SetNonBlocking(true)
			_, err := c.Write(make([]byte, 4<<10))
			must(t, err)
		}
	})
}

func TestWrittenBytesCountAsTheAcknowledgedOnesDo(t *testing.T) {
	eachPace(t, func(t *testing.T, c socket.Conn, _ net.Conn, _ <-chan any) {
		for _, text := range []string{"plan", "budget"} {
			_, err := io.WriteString(c, text)
			must(t, err)
		}
		for socket.FlightOf(c).Unacknowledged {
			time.Sleep(time.Millisecond)
		}
		if written, acknowledged := socket.WrittenBytes(c), socket.AcknowledgedBytes(c); written != 10 || acknowledged != 10 {
			t.Errorf("%d bytes count as written, and %d as acknowledged", written, acknowledged)
		}
	})
}
