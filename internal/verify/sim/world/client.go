package world

import (
	"fmt"
	"net/http"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// A client sends a session's requests to the nodes' HTTP servers, and records them.
type client struct {
	*world
	session string
	via     *host // or nil, for any
	pool    *pool // or nil, for the shared one
	// flakiness is the chance that it hangs up early, and that an answer breaks.
	flakiness float64
	// slow is set if it always takes its time over an answer, and over the upload of a put or a reset.
	slow bool
	// patience, if set, is how long it waits for an answer.
	patience time.Duration
}

// read sends a history.Get or a history.Head.
func (c *client) read(kind history.Kind, shard string) (history.Op, []byte) {
	x := c.send(readRequest(kind, shard))
	return *x.Op, x.content
}

const ifAbsent = "If-None-Match: *\r\n"

// askIfExists sends a GET with If-None-Match: *, whose 304 shows no content.
func (c *client) askIfExists(shard string) *exchange {
	r := readRequest(history.Get, shard)
	r.headers = ifAbsent
	x := c.send(r)
	x.Unseen = x.Status == http.StatusNotModified
	return x
}

// list reads a prefix page by page, and reports whether it got to the end.
func (c *client) list(prefix string, limit int) bool {
	for after, cursor := "", ""; ; {
		x := c.send(request{
			op:     history.Op{Kind: history.List, Shard: prefix, Cursor: after},
			method: http.MethodGet, target: fmt.Sprintf("/v1/shards?prefix=%s&limit=%d&cursor=%s", prefix, limit, cursor),
		})
		if !x.More {
			return x.Status == http.StatusOK
		}
		after, cursor = x.Shards[len(x.Shards)-1], x.next
	}
}

// A plan is a commit that can be sent any number of times.
type plan struct {
	session, key string
	writes       []readgate.Write
	expected     []history.Write
	// upload is how long its last byte comes after its first.
	upload time.Duration
	// call is its request's ID, if it is sent over MCP.
	call string
	echoing
}

func (c client) commit(p plan) history.Op {
	c.session = p.session
	op := *c.send(p.request()).Op
	// A 410 is no outcome. A copy of the request may yet be accepted after a reset, as
	// the creation of a shard that is gone by then: an append then has nothing before it.
	for i, w := range p.writes {
		if op.Code == string(readgate.SessionPruned) && w.Kind == readgate.Append && w.RestsOn == nil {
			p.expected[i].After = history.Digest{}
		}
	}
	return op
}

func (c *client) reset(key string) history.Op {
	r := resetRequest(key)
	if c.slow {
		r.upload = spread(50*time.Millisecond, time.Second)
	}
	return *c.send(r).Op
}

// pipeline sends requests on one connection, with a pause before each but the first, and only then reads their answers.
// It returns nil if the connection is refused.
func (c *client) pipeline(pause time.Duration, requests ...request) (conn *connection, exchanges []*exchange) {
	if conn = c.connect(); conn == nil {
		return nil, nil
	}
	defer c.release(conn)
	for i, r := range requests {
		r.followed = i < len(requests)-1
		if exchanges = append(exchanges, c.write(conn, r)); r.followed {
			time.Sleep(pause)
		}
	}
	for i, x := range exchanges {
		if i == 0 || exchanges[i-1].taken {
			c.take(conn, x)
		} else {
			c.giveUp(conn, x)
		}
	}
	if !exchanges[len(exchanges)-1].taken {
		conn.doubtLastAnswers()
	}
	return conn, exchanges
}
