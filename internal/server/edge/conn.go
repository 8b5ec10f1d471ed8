package edge

import (
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/schedule"
)

// A conn is the http1.Owner of a connection, and has what lasts from one of its requests to the next.
// All that is large is in an exchange, which it holds only while it serves a request.
type conn struct {
	*http1.Conn
	server   *Server
	exchange *Exchange   // nil between requests
	left     func() bool // hasLeft, bound once
	looking  sync.Mutex  // see batch.park
	window   schedule.Window
	stall    admission.Stall
	account  admission.Account // of its last request, and most likely of its next

	watched   gateway.Watch   // the lock of http1.Conn.Watch guards it
	pipelined []readgate.ID   // and these; see pipelines
	hidden    *arrival.Hidden // see filing.go
	busy      *arrival.Busy   // see pipelined.go
	muted     int             // likewise
	half      *halfHead       // see halfhead.go
	habit     habit
	holdUp    holdUp

	precedent precedent
	resumed   string // see Event.Resumes
	resumedAt time.Time
	peer      identity.Peer
	client    Client

	nextPage      time.Time // see pageGap
	refusedMidway bool      // see noteCut
}

func (s *Server) own(accepted *http1.Conn) http1.Owner {
	c := &conn{Conn: accepted, server: s, peer: identity.Peer{Conn: accepted}}
	c.left = c.hasLeft
	return c
}

// hasLeft is HasLeft for the gateway, which may ask on another goroutine.
func (c *conn) hasLeft() bool {
	c.looking.Lock()
	defer c.looking.Unlock()
	return c.HasLeft()
}

// expect gives the connection an exchange for the request that has been received, and starts to load what that will need.
func (c *conn) expect() {
	c.server.ticker.CountConn(&c.window)
	c.exchange = exchanges.Get().(*Exchange)
	prefetch.Object(c.exchange)
	c.server.admission.Prefetch(c.account)
	c.precedent.prefetch()
}

// GoAlone implements http1.Owner.
func (c *conn) GoAlone() { c.exchange.GoAlone() }

// BeginWait implements http1.Owner.
func (c *conn) BeginWait() {
	x := c.exchange
	c.server.admission.BeginStall(&c.stall, &x.pass, c.Conn)
	if x.Event.Status == 0 { // it is the request that is slow, and not the answer
		x.Arrive()
	} else {
		c.markBusy(x)
	}
}

// EndWait implements http1.Owner.
func (c *conn) EndWait() { c.stall.End() }

// Idle implements http1.Owner.
func (c *conn) Idle() {
	c.server.arrivals.Abandon(c.hidden)
	c.hidden = nil
	c.unmarkBusy()
	c.noteCut()
}
