package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"readgate/internal/server/api"
)

// A Roaming talks to any node of a cluster. It stays with one until that fails. It is safe for concurrent use.
// A request may reach several nodes, so it must do no harm when repeated.
type Roaming struct {
	given    []*Client
	patience time.Duration

	mu  sync.Mutex
	all []*Client // the one in use first
}

// mostPatiences is the most that a Roaming's patience is multiplied by.
const mostPatiences = 16

// NewRoaming starts with some nodes. One that is silent for the patience is left for the next. If none answers, they get twice as long, and so on.
func NewRoaming(patience time.Duration, given ...*Client) *Roaming {
	return &Roaming{given: given, patience: patience, all: given}
}

func (r *Roaming) known() []*Client {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all
}

// Current returns the node in use.
func (r *Roaming) Current() *Client { return r.known()[0] }

// Learn takes the nodes that the cluster has named, in place of those that it named before.
func (r *Roaming) Learn(urls []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := slices.Concat(r.all[:1], r.given)
	for _, url := range urls {
		if other, ok := r.given[0].Beside(url); ok {
			all = append(all, other)
		}
	}
	seen := map[string]bool{}
	r.all = slices.DeleteFunc(all, func(c *Client) (twice bool) {
		twice, seen[c.base] = seen[c.base], true
		return twice
	})
}

// leave puts a node that has failed last.
func (r *Roaming) leave(node *Client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all[0].base == node.base {
		r.all = slices.Concat(r.all[1:], r.all[:1])
	}
}

// Call is as in Client.
func (r *Roaming) Call(ctx context.Context, method, path string, in, out any) error {
	return r.ask(ctx, func(ctx context.Context, node *Client, _ func()) error { return node.Call(ctx, method, path, in, out) })
}

// Get calls read with the body of an answer. If that fails, it is called again with another node's.
func (r *Roaming) Get(ctx context.Context, path string, read func(io.Reader) error) error {
	return r.ask(ctx, func(ctx context.Context, node *Client, heard func()) error {
		answer, err := node.Open(ctx, http.MethodGet, path, nil, nil)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return read(heardReader{answer.Body, heard})
	})
}

type heardReader struct {
	io.Reader
	heard func()
}

func (h heardReader) Read(p []byte) (int, error) {
	h.heard()
	return h.Reader.Read(p)
}

var errSilent = errors.New("the node is silent")

// ask makes a request of one node after the other, until one serves it. One node's refusal is not
// enough: another may keep more, and an address may have gone to another cluster.
func (r *Roaming) ask(ctx context.Context, request func(ctx context.Context, node *Client, heard func()) error) (err error) {
	for patience, again := r.patience, true; again && patience <= mostPatiences*r.patience; patience *= 2 {
		again, err = false, nil
		for _, node := range r.known() {
			watched, cancel := context.WithCancelCause(ctx)
			silence := time.AfterFunc(patience, func() { cancel(errSilent) })
			failure := request(watched, node, func() { silence.Reset(patience) })
			silence.Stop()
			if cancel(nil); failure == nil || ctx.Err() != nil {
				return failure
			}
			if errors.Is(context.Cause(watched), errSilent) {
				again, failure = true, fmt.Errorf("%w for %v", errSilent, patience)
			}
			if r.leave(node); weight(failure) >= weight(err) {
				err = failure
			}
		}
		again = again && weight(err) == 0
	}
	return err
}

// weight says how much an error tells of the request, and not only of the node.
func weight(err error) int {
	switch p, refused := errors.AsType[*api.Problem](err); {
	case !refused || p.Status >= http.StatusTooManyRequests:
		return 0
	case p.Status == http.StatusGone:
		return 3
	case p.Status == http.StatusPreconditionFailed:
		return 2
	}
	return 1
}
