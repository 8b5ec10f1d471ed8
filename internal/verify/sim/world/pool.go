package world

import (
	"bufio"
	"net/netip"
	"slices"
	"time"

	"readgate"
	"readgate/internal/verify/sim/kernel"
)

const (
	usualBufferBytes = 64 << 10
	// tinyBufferBytes is so little room that the server has to wait with any large answer.
	tinyBufferBytes = 256
)

// A pool has an HTTP library's connections, and its habits.
type pool struct {
	delay time.Duration // of its packets, each way
	// keepAlive is the chance that it keeps a connection after an answer.
	keepAlive float64
	// saysClose is set if it sends Connection: close, and ignoresClose if it goes on after the server has sent that.
	saysClose, ignoresClose bool
	// resetsAfter, if set, is how long it leaves a connection idle before it ends it with a reset.
	resetsAfter time.Duration

	idle []*connection
}

// A connection leads to one process, and carries one caller's requests at a time.
type connection struct {
	*kernel.Conn
	in        *bufio.Reader
	host      *host
	process   *incarnation
	sentBytes int
	exchanges []*exchange
	// lastReadNanos is the process's, as of the last request that was not pipelined.
	lastReadNanos int64
}

func (w *world) newPool() *pool {
	p := &pool{delay: spread(20*time.Microsecond, 2*time.Millisecond), keepAlive: pick(0, 0.9, 0.99, 0.99)}
	p.saysClose = p.keepAlive == 0 && chance(0.5)
	return p
}

// connect returns a connection to the client's node, or nil if that is refused.
func (c *client) connect() *connection {
	h, p := c.via, c.connections()
	if h == nil {
		h = pick(c.hosts...)
	}
	p.idle = slices.DeleteFunc(p.idle, func(conn *connection) bool {
		ended := conn.Readable()
		if ended {
			conn.Close()
		}
		return ended
	})
	l, bufferBytes := h.incarnation, usualBufferBytes
	if i := slices.IndexFunc(p.idle, func(conn *connection) bool { return conn.process == l }); i >= 0 && !c.slow {
		conn := p.idle[i]
		p.idle = slices.Delete(p.idle, i, i+1)
		return conn
	}
	if c.slow {
		bufferBytes = tinyBufferBytes
	}
	if l != nil && l.port != nil {
		if socket := l.port.Dial(c.address(), p.delay, bufferBytes); socket != nil {
			conn := &connection{Conn: socket, in: bufio.NewReaderSize(socket, 512), host: h, process: l}
			c.dialed = append(c.dialed, conn)
			return conn
		}
	}
	time.Sleep(time.Millisecond)
	return nil
}

// address puts each session's agent on a host of its own.
func (c *client) address() netip.Addr {
	id := readgate.SessionID(c.session)
	return netip.AddrFrom4([4]byte{10, id[0], id[1], id[2]})
}

// connections returns the client's own pool, or the one that is shared by all that have none.
func (c *client) connections() *pool {
	if c.pool != nil {
		return c.pool
	}
	return c.sharedPool
}

// release keeps or closes a connection whose answers have all been read, or given up on.
func (c *client) release(conn *connection) {
	p, last := c.connections(), conn.exchanges[len(conn.exchanges)-1]
	if !last.taken || last.closes && !p.ignoresClose || c.slow || !chance(p.keepAlive) {
		conn.Close()
		return
	}
	if p.idle = append(p.idle, conn); p.resetsAfter == 0 {
		return
	}
	time.AfterFunc(p.resetsAfter, func() {
		if i := slices.Index(p.idle, conn); i >= 0 && last == conn.exchanges[len(conn.exchanges)-1] {
			c.reach("idle connection reset")
			p.idle = slices.Delete(p.idle, i, i+1)
			conn.doubtLastAnswers()
			conn.Reset()
		}
	})
}

// doubtLastAnswers notes that the server may take back the last answer, and any that it was pipelined behind.
func (conn *connection) doubtLastAnswers() {
	for _, x := range conn.exchanges {
		x.mayBeTakenBack = x.mayBeTakenBack || x.StartNanos == conn.exchanges[len(conn.exchanges)-1].StartNanos
	}
}
