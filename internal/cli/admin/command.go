package admin

import (
	"crypto/rand"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/server/adminapi"
	"readgate/internal/server/operator"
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

// date describes the command in a request's header. It may be called on nil, as may hear.
func (c *command) date(request http.Header) {
	if c == nil {
		return
	}
	// The monotonic clock stands still while a laptop sleeps, and the other can be set back.
	age := max(time.Since(c.began()), time.Since(c.began().Round(0)))
	request.Set(operator.CommandIDHeader, c.id)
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
