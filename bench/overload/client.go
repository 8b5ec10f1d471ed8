package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/base/wait"
	"readgate/internal/net/socket"
	"readgate/internal/verify/swarm"
)

// answers has how long requests took, by their status. That is 0 if there was no answer.
type answers map[int][]time.Duration

// A client sends a row's requests. An agent's number chooses its node.
type client struct {
	http.Client
	nodes []swarm.Member

	mu      sync.Mutex
	answers answers
	wrong   error // the first answer that a row has found to be
}

func newClient(cluster swarm.Cluster) *client {
	const manyConnections = 10_000
	socket.Reserve(manyConnections) // or this process's own stalls would count as the nodes'
	return &client{
		Client: http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: manyConnections}},
		nodes:  cluster.Nodes, answers: answers{},
	}
}

// A request is one that a row sends.
type request struct {
	agent                 int
	session, method, path string
	body                  []byte
}

func get(agent int, session, path string) request {
	return request{agent, session, http.MethodGet, path, nil}
}

func put(agent int, session, shard string, content []byte) request {
	return request{agent, session, http.MethodPut, "/v1/shards/" + shard, content}
}

type object = map[string]any

func post(agent int, session, path string, value any) request {
	body, _ := json.Marshal(value) // it is made of maps, slices and strings
	return request{agent, session, http.MethodPost, path, body}
}

func commit(agent int, session string, writes []object) request {
	return post(agent, session, "/v1/commits", object{"writes": writes})
}

func (c *client) url(agent int) string { return c.nodes[agent%len(c.nodes)].URL }

// send returns the status of the answer. The end of ctx does not cut it short.
func (c *client) send(ctx context.Context, r request) int { return c.fetch(ctx, r, io.Discard) }

// fetch is send, and also copies the answer's body.
func (c *client) fetch(ctx context.Context, r request, body io.Writer) (status int) {
	began := time.Now()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.answers[status] = append(c.answers[status], time.Since(began))
	}()
	req, err := http.NewRequestWithContext(context.WithoutCancel(ctx), r.method, c.url(r.agent)+r.path, bytes.NewReader(r.body))
	if err != nil {
		return 0
	}
	req.Header = http.Header{
		"Agent-Session": {r.session}, "Idempotency-Key": {rand.Text()},
		"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"},
	}
	answer, err := c.Do(req)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	if _, err := io.Copy(body, answer.Body); err != nil {
		return 0
	}
	return answer.StatusCode
}

// expect sends a request whose answer must have a given status.
func (c *client) expect(ctx context.Context, r request, want int) {
	if status := c.send(ctx, r); status != want {
		c.check(fmt.Errorf("%s %s: status %d, not %d", r.method, r.path, status, want))
	}
}

// check notes a wrong answer, unless err is nil.
func (c *client) check(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wrong = cmp.Or(c.wrong, err)
}

// sendAll sends n requests, a few at a time, and fails unless each is answered with 200.
func (c *client) sendAll(ctx context.Context, n, atOnce int, nth func(i int) request) error {
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < n && going.Err() == nil; i++ {
		group.Go(func() error {
			r := nth(i)
			if status := c.send(ctx, r); status != http.StatusOK {
				return fmt.Errorf("%s %s: status %d", r.method, r.path, status)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// loops has some agents each repeat a step, with no pause, until ctx ends.
func loops(ctx context.Context, agents int, step func(agent, round int)) {
	var wg sync.WaitGroup
	for agent := range agents {
		wg.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				step(agent, round)
			}
		})
	}
	wg.Wait()
}

// dawdle sends the start of a request to the first node, and then a byte of trickle each second until ctx ends. It reads nothing.
func (c *client) dawdle(ctx context.Context, start, trickle string) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(c.url(0), "http://"))
	if err == nil {
		defer conn.Close()
		_, err = io.WriteString(conn, start)
	}
	for wait.For(ctx, time.Second) && err == nil {
		_, err = io.WriteString(conn, trickle)
	}
}
