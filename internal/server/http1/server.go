// Package http1 speaks HTTP/1.1 to clients: it has the connections, TLS, the parsing of a
// request's head, and the framing of bodies. It knows nothing of what a request means.
//
// Its user needs facts that other servers do not give, so it reports them:
//
//   - when a request's first byte may have come, at the earliest ([Conn.Arrived]);
//   - whether the next request was pipelined behind it ([Conn.Followed]);
//   - whether the answer's last byte was written ([Answer.Broken]);
//   - whether the client has hung up ([Conn.HasLeft]);
//   - what became of an answer after it was written ([Fate]).
//
// A connection has no goroutine between requests. When one has input, its [Owner] is handed to
// Config.Pacing.Ready. The user then takes it through these steps, on any goroutines, one at a time:
//
//	Conn.Receive, Request.ReadHead, Request.Read, Request.ReleaseParser,
//	Answer.Start, Answer.EndHead, Answer.Send, Conn.Watch, Answer.Finish, Conn.Next
//
// Each step is plain blocking code, and calls Owner.GoAlone before it blocks. So one
// goroutine can serve many connections in turn, with one [Parser].
//
// fasthttp parses the headers, but the loop around it is ours. Its server
// neither tells a handler how the write went nor asks before it buffers a body.
package http1

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/networks"
	"readgate/internal/net/socket"
)

// maxSurplusConnections bounds those that are kept past the limit, just long enough to be told so.
const maxSurplusConnections = 1000

// Config is what a Server is made from.
type Config struct {
	// Own returns the owner of a new connection.
	Own func(*Conn) Owner
	// Pacing's Ready is given the owners of the connections that have input.
	Pacing socket.Pacing
	// Run, if set, stands in for the go statement, for handshakes and other work that needs a deep stack. A worker has that already.
	Run func(func())
	// Listening, if set, is called when Serve has taken over a listener.
	Listening func(onLoopback bool)

	TLS *tls.Config // nil for plain HTTP
	// NotTLS is the whole answer to a client that sends plain HTTP where TLS is expected.
	NotTLS []byte

	// Balancers are the peers that may begin a connection with a header of the PROXY protocol.
	Balancers networks.List

	MaxConnections int
	// Drain is how long Shutdown leaves idle connections open.
	Drain  time.Duration
	Logger *slog.Logger
}

// A Server accepts connections, and ends them when it is shut down.
type Server struct {
	cfg       Config
	checks    checks
	greetings chan struct{} // see greeting

	draining atomic.Bool    // each answer ends its connection
	closing  atomic.Bool    // idle connections end too
	serving  sync.WaitGroup // counts listeners, connections and calls of Go
	running  context.Context
	stop     context.CancelFunc

	mu        sync.Mutex // guards the fields below, and the start of draining and of closing
	listeners []net.Listener
	fullAt    int       // the number of connections that left no room, as of the last one
	conns     list.List // of *Conn. A map would order them by address, and a seed of the simulation would not repeat
}

// forHTTP1 returns a configuration with this server's own settings, also in any that it gives for one client.
func forHTTP1(given *tls.Config) *tls.Config {
	config := given.Clone()
	config.NextProtos = []string{"http/1.1"}
	config.DynamicRecordSizingDisabled = true // a client has no use for part of an answer
	if given.GetConfigForClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			own, err := given.GetConfigForClient(hello)
			if own == nil {
				return nil, err
			}
			return forHTTP1(own), err
		}
	}
	return config
}

// New returns a server that is ready for Serve.
func New(cfg Config) *Server {
	if cfg.TLS != nil {
		cfg.TLS = forHTTP1(cfg.TLS)
	}
	if cfg.Run == nil {
		cfg.Run = func(f func()) { go f() }
	}
	s := &Server{cfg: cfg, greetings: newGreetings(), checks: checks{began: time.Now(), run: cfg.Run}}
	s.running, s.stop = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(ln net.Listener) error {
	s.mu.Lock()
	if s.draining.Load() {
		s.mu.Unlock()
		return ln.Close() // before it is paced, or its connections would be kept for an Accept
	}
	ln, err := socket.Paced(ln, s.cfg.Pacing)
	if err != nil {
		s.mu.Unlock()
		return err
	}
	s.listeners = append(s.listeners, ln)
	s.serving.Add(1)
	defer s.serving.Done()
	s.mu.Unlock()
	socket.Reserve(s.cfg.MaxConnections)
	if room := socket.Plentiful(); room < s.cfg.MaxConnections {
		s.cfg.Logger.Warn("the limit on open files allows fewer connections than --max-connections; raise ulimit -n", "connections_and_files", room)
	}
	addr, ok := ln.Addr().(*net.TCPAddr)
	loopback := ok && addr.IP.IsLoopback()
	if s.cfg.Listening != nil {
		s.cfg.Listening(loopback)
	}
	for {
		accepted, err := ln.Accept()
		switch {
		case err == nil:
			if c := newConn(s, accepted, loopback); s.admit(c) {
				c.start()
			}
		case s.draining.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, most likely, and that passes
			s.cfg.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) admit(c *Conn) bool {
	scarcity := socket.ScarcityAt(c.socket)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Load() || s.conns.Len() >= s.cfg.MaxConnections+maxSurplusConnections || scarcity >= socket.OnlyForPeers {
		_ = c.socket.Close()
		return false
	}
	c.surplus = s.conns.Len() >= s.cfg.MaxConnections || scarcity == socket.Scarce
	if s.fullAt = s.cfg.MaxConnections; scarcity == socket.Scarce {
		s.fullAt = min(s.fullAt, s.conns.Len())
	}
	c.listed = s.conns.PushBack(c)
	s.serving.Add(1)
	return true
}

// Full reports whether another connection would be a surplus one.
func (s *Server) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conns.Len() >= s.fullAt
}

func (s *Server) forget(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns.Remove(c.listed)
	s.serving.Done()
}

// Behind returns a listener at which a connection from before some time may still be waiting, or nil.
func (s *Server) Behind(t time.Time) socket.Listener {
	s.mu.Lock()
	listeners := s.listeners
	s.mu.Unlock()
	for _, ln := range listeners {
		if paced, ok := ln.(socket.Listener); ok && paced.Behind(t) {
			return paced
		}
	}
	return nil
}

// CatchUp is socket.Listener.CatchUp for every listener. It also looks at the watched answers that are due, should their timer be late.
func (s *Server) CatchUp() {
	s.mu.Lock()
	listeners := s.listeners
	s.mu.Unlock()
	for _, ln := range listeners {
		if paced, ok := ln.(socket.Listener); ok {
			paced.CatchUp()
		}
	}
	s.checks.look()
}

// FiledThrough is the earliest socket.Listener.FiledThrough; see Request.Filed. It is zero if there is no listener, or one that cannot tell.
func (s *Server) FiledThrough() (through time.Time) {
	s.mu.Lock()
	listeners := s.listeners
	s.mu.Unlock()
	for _, ln := range listeners {
		paced, ok := ln.(socket.Listener)
		if !ok {
			return time.Time{}
		}
		if t := paced.FiledThrough(); through.IsZero() || t.Before(through) {
			through = t
		}
	}
	return through
}

// Running returns a context that ends when Shutdown begins.
func (s *Server) Running() context.Context { return s.running }

// Go runs f on a new goroutine, for which Shutdown waits. Call it while a listener or a request is being served.
func (s *Server) Go(f func()) { s.serving.Go(f) }

// Shutdown stops accepting, ends each connection with its next answer, and closes
// those that stay idle. If ctx ends first, it cuts the requests in flight.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.draining.Store(true)
	s.stop()
	for _, ln := range s.listeners {
		_ = ln.Close()
	}
	s.listeners = nil
	s.mu.Unlock()

	grace := time.AfterFunc(s.cfg.Drain, s.closeIdle)
	defer grace.Stop()
	stop := context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for e := s.conns.Front(); e != nil; e = e.Next() {
			c := e.Value.(*Conn)
			_ = c.socket.Close()
		}
	})
	s.serving.Wait()
	if !stop() {
		return ctx.Err()
	}
	return nil
}

func (s *Server) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing.Store(true)
	for e := s.conns.Front(); e != nil; e = e.Next() {
		c := e.Value.(*Conn)
		c.closeIfIdle()
	}
}
