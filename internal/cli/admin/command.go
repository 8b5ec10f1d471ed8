package admin

import (
	"crypto/rand"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/server/adminapi"
)

// A command is what ties some requests together, so that a node dates them all by the first.
type command struct {
	id    string
	began func() time.Time
	// heldSince is the date of the first request that a node has held up; see adminapi.HeldSinceHeader.
	heldSince atomic.Pointer[string]
}

// ForCommand returns a client whose requests, and those of its copies, are one command. They undo no command that comes after the first.
func (c *Client) ForCommand() *Client {
	other := *c
	other.command = &command{id: rand.Text(), began: sync.OnceValue(time.Now)}
	return &other
}

// dated returns a request that will describe the command once it has a connection, which may take long. It may be called on nil, as may hear.
func (c *command) dated(r *http.Request) *http.Request {
	if c == nil {
		return r
	}
	c.date(r.Header)
	return r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { c.date(r.Header) }}))
}

func (c *command) date(request http.Header) {
	// The monotonic clock stands still while a laptop sleeps, and the other can be set back.
	age := max(time.Since(c.began()), time.Since(c.began().Round(0)))
	request.Set(adminapi.CommandIDHeader, c.id)
	request.Set(adminapi.CommandAgeHeader, strconv.FormatInt(age.Milliseconds(), 10))
	if since := c.heldSince.Load(); since != nil {
		request.Set(adminapi.HeldSinceHeader, *since)
	}
}

func (c *command) hear(answer http.Header) {
	if since := answer.Get(adminapi.HeldSinceHeader); c != nil && since != "" {
		c.heldSince.CompareAndSwap(nil, &since)
	}
}
