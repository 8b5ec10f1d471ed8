package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/net/socket"
)

// serve answers a request with 204, and watches that. It asks the client to close if the path is /ask.
func (o *owner) serve(watched chan<- struct{}) {
	p := NewParser()
	if !o.Receive(new(Inbox)) {
		return
	}
	var r Request
	var a Answer
	_ = r.ReadHead(o.Conn, p)
	a.To(&r)
	a.Start(http.StatusNoContent, "", []byte("today"))
	if string(r.Header.RequestURI()) == "/ask" {
		a.AskToClose()
	}
	r.ReleaseParser()
	head := a.EndHead()
	r.LookBehind()
	a.Send([][]byte{head})
	o.Watch(func() {})
	o.Next(a.Finish())
	watched <- struct{}{}
}

// A client has one connection to a server of its own.
type client struct {
	*testing.T
	server         *Server
	socket, stream net.Conn
	in             *bufio.Reader
	watched        chan struct{}
	fates          chan Fate
}

// An unpaced listener's connections are like those of a system that has no epoll.
type unpaced struct{ net.Listener }

// A stalling listener is unpaced too. Its connections run again only once the wait for a reset has passed, as on a busy host.
type stalling struct{ net.Listener }

type stallingConn struct{ *net.TCPConn }

func (l stalling) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return stallingConn{conn.(*net.TCPConn)}, nil
}

func (c stallingConn) SetReadDeadline(deadline time.Time) error {
	if !deadline.IsZero() && time.Until(deadline) <= resetWithin {
		time.Sleep(time.Until(deadline))
	}
	return c.TCPConn.SetReadDeadline(deadline)
}

func TestACloseInGoodOrderCountsHoweverLateTheNodeLooks(t *testing.T) {
	c := connectBy(t, nil, func(ln net.Listener) net.Listener { return stalling{ln} })
	c.send("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	c.read(false)
	_ = c.stream.Close()
	c.want(Taken)
}

// A waiting listener is unpaced too. Its connections call a function before each short wait, such as that for a reset.
type waiting struct {
	net.Listener
	begins func(*net.TCPConn)
}

type waitingConn struct {
	*net.TCPConn
	begins func(*net.TCPConn)
}

func (l waiting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return waitingConn{conn.(*net.TCPConn), l.begins}, nil
}

func (c waitingConn) SetReadDeadline(deadline time.Time) error {
	if !deadline.IsZero() && time.Until(deadline) <= resetWithin {
		c.begins(c.TCPConn)
	}
	return c.TCPConn.SetReadDeadline(deadline)
}

func TestAShutdownHidesNoResetThatFollowsIt(t *testing.T) {
	clients := make(chan net.Conn, 1)
	closeUnread := func(server *net.TCPConn) {
		select {
		case client := <-clients:
			_ = client.Close()
		default:
			return
		}
		raw, _ := server.SyscallConn()
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) { // until the reset has come
			_ = raw.Control(func(fd uintptr) { _, err = unix.Getpeername(int(fd)) })
		}
	}
	c := connectBy(t, nil, func(ln net.Listener) net.Listener { return waiting{ln, closeUnread} })
	c.send("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	clients <- c.socket
	_ = c.socket.(*net.TCPConn).CloseWrite()
	c.want(Reset)
}

func TestALastAnswerThatNeverArrivedIsLostThoughItsClientCloses(t *testing.T) {
	c := connect(t, nil, true)
	conn := c.socket.(*net.TCPConn)
	raw, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if failed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}); failed != nil || err != nil {
		t.Fatal(failed, err)
	}
	_, _ = io.WriteString(conn, "GET /ask HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
	<-c.watched
	_ = conn.CloseWrite()
	select {
	case fate := <-c.fates:
		if fate != Lost {
			t.Errorf("the fate is %v", fate)
		}
	case <-time.After(time.Minute):
		t.Error("the answer has no fate")
	}
}

func connect(t *testing.T, secure *tls.Config, paced bool) *client {
	return connectBy(t, secure, func(ln net.Listener) net.Listener {
		if paced {
			return ln
		}
		return unpaced{ln}
	})
}

func connectBy(t *testing.T, secure *tls.Config, wrap func(net.Listener) net.Listener) *client {
	c := &client{T: t, watched: make(chan struct{}, 8), fates: make(chan Fate, 8)}
	c.server = New(Config{
		Own: func(conn *Conn) Owner { return &owner{conn, c.fates} },
		Pacing: socket.Pacing{Pause: func() time.Duration { return 0 }, Ready: func(owners []any, _ time.Time) {
			for _, o := range owners {
				go o.(*owner).serve(c.watched)
			}
		}},
		TLS: secure, MaxConnections: 1, Logger: slog.New(slog.DiscardHandler),
	})
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if c.socket, err = net.Dial("tcp", ln.Addr().String()); err != nil {
		t.Fatal(err)
	}
	go func() { _ = c.server.Serve(wrap(ln)) }()
	if c.stream = c.socket; secure != nil {
		c.stream = tls.Client(c.socket, &tls.Config{InsecureSkipVerify: true})
	}
	c.in = bufio.NewReader(c.stream)
	t.Cleanup(func() {
		_ = c.socket.Close()
		_ = c.server.Shutdown(context.Background())
		if len(c.fates) > 0 {
			t.Errorf("a further fate was reported: %v", <-c.fates)
		}
	})
	return c
}

// send writes requests at once, and returns when all have been answered.
func (c *client) send(requests ...string) {
	var all string
	for _, request := range requests {
		all += request
	}
	_, _ = io.WriteString(c.stream, all)
	for range requests {
		<-c.watched
	}
	for !socket.Readable(c.socket) {
		time.Sleep(time.Millisecond)
	}
}

func (c *client) read(toldToClose bool) {
	c.Helper()
	if answer, err := http.ReadResponse(c.in, nil); err != nil || answer.Close != toldToClose {
		c.Fatalf("got %+v, %v", answer, err)
	}
}

func (c *client) want(fate Fate) {
	c.Helper()
	if got := <-c.fates; got != fate {
		c.Errorf("the fate is %v, want %v", got, fate)
	}
}

func TestEachWatchedAnswerHasOneFate(t *testing.T) {
	const (
		plain = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
		ask   = "GET /ask HTTP/1.1\r\nHost: h\r\n\r\n"
		last  = "GET /ask HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n"
	)
	histories := map[string]func(*client){
		"a later request": func(c *client) {
			c.send(ask)
			c.read(true)
			c.send(plain)
			c.want(Taken)
			c.read(false)
			_ = c.stream.Close()
			c.want(Taken)
		},
		"a pipelined request": func(c *client) {
			c.send(ask, plain)
			_ = c.socket.Close()
			c.want(Reset)
		},
		"a shutdown": func(c *client) {
			c.send(ask)
			_ = c.server.Shutdown(context.Background())
			c.want(Unknown)
		},
	}
	for name, request := range map[string]string{"plain": plain, "ask": ask, "last": last} {
		histories[name+", read and closed"] = func(c *client) {
			c.send(request)
			c.read(request != plain)
			_ = c.stream.Close()
			c.want(Taken)
		}
		histories[name+", closed unread"] = func(c *client) {
			c.send(request)
			_ = c.socket.Close()
			c.want(Reset)
		}
	}
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	for name, play := range histories {
		for _, secure := range []*tls.Config{nil, keys.TLS} {
			for _, paced := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s, TLS %v, paced %v", name, secure != nil, paced), func(t *testing.T) { play(connect(t, secure, paced)) })
			}
		}
	}
}
