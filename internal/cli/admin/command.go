package admin

import (
	"cmp"
	"crypto/rand"
	"io"
	"net/http"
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
	// stamped is its adminapi.CommandStampHeader, once it has been given a stamp.
	stamped atomic.Pointer[string]
}

// ForCommand returns a client whose requests, and those of its copies, are one command. They undo no command that comes after the first.
func (c *Client) ForCommand() *Client {
	other := *c
	other.command = &command{id: rand.Text(), began: sync.OnceValue(time.Now)}
	return &other
}

// maxStamps is how many new stamps one request is given. It needs another only after an election.
const maxStamps = 4

// do sends a request as the command's, and again if a node has only answered with a stamp. It may be called on nil.
func (c *command) do(client *http.Client, r *http.Request) (*http.Response, error) {
	if c == nil {
		return client.Do(r)
	}
	for stamps := 0; ; stamps++ {
		c.date(r.Header)
		answer, err := client.Do(r)
		if err != nil {
			return nil, err
		}
		if isStamp := c.hear(answer.Header); !isStamp || stamps == maxStamps {
			return answer, nil
		}
		_, _ = io.Copy(io.Discard, answer.Body) // which keeps the connection
		_ = answer.Body.Close()
		if r = r.Clone(r.Context()); r.GetBody != nil {
			if r.Body, err = r.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

func (c *command) age() time.Duration {
	// The monotonic clock stands still while a laptop sleeps, and the other can be set back.
	return max(time.Since(c.began()), time.Since(c.began().Round(0)))
}

func (c *command) date(request http.Header) {
	request.Set(adminapi.CommandIDHeader, c.id)
	request.Set(adminapi.CommandAgeHeader, strconv.FormatInt(c.age().Milliseconds(), 10))
	request.Set(adminapi.CommandStampHeader, *cmp.Or(c.stamped.Load(), new(adminapi.NoStamp)))
	if since := c.heldSince.Load(); since != nil {
		request.Set(adminapi.HeldSinceHeader, *since)
	}
}

// hear keeps the dates that an answer has, and reports whether it has a stamp.
func (c *command) hear(answer http.Header) (isStamp bool) {
	if since := answer.Get(adminapi.HeldSinceHeader); since != "" {
		c.heldSince.CompareAndSwap(nil, &since)
	}
	stamp := answer.Get(adminapi.CommandStampHeader)
	if stamp != "" {
		c.stamped.Store(new(adminapi.Stamped(stamp, c.age())))
	}
	return stamp != ""
}
