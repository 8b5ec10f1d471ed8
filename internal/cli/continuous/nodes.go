package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"readgate/internal/cli/admin"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
)

// A node that is silent for leastPatience is left for the next. If all are, they get twice as long, and so on.
const leastPatience, mostPatience = 2 * time.Second, 32 * time.Second

// nodes are the ways to a cluster. A follower stays with one until it fails.
type nodes struct {
	given []*admin.Client
	// only is the query that keeps a node of any other cluster from serving a request.
	only string

	mu  sync.Mutex
	all []*admin.Client // the one in use first
}

func newNodes(given []*admin.Client) *nodes { return &nodes{given: given, all: given} }

func (n *nodes) known() []*admin.Client {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.all
}

func (n *nodes) current() *admin.Client { return n.known()[0] }

// learn replaces the nodes that the cluster has named before.
func (n *nodes) learn(urls []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := slices.Concat(n.all[:1], n.given)
	for _, url := range urls {
		if other, ok := n.given[0].Beside(url); ok {
			all = append(all, other)
		}
	}
	seen := map[string]bool{}
	n.all = slices.DeleteFunc(all, func(c *admin.Client) (twice bool) {
		twice, seen[c.URL()] = seen[c.URL()], true
		return twice
	})
}

// leave puts a node that has failed last.
func (n *nodes) leave(node *admin.Client) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.all[0].URL() == node.URL() {
		n.all = slices.Concat(n.all[1:], n.all[:1])
	}
}

var errSilent = errors.New("the node is silent")

// ask makes a request of one node after the other, until one serves it. The request calls heard when some of its answer has come.
func (n *nodes) ask(ctx context.Context, request func(ctx context.Context, node *admin.Client, heard func()) error) (err error) {
	for patience, anySilent := leastPatience, true; anySilent && patience <= mostPatience; patience *= 2 {
		anySilent, err = false, nil
		for _, node := range n.known() {
			watched, cancel := context.WithCancelCause(ctx)
			silence := time.AfterFunc(patience, func() { cancel(errSilent) })
			failure := request(watched, node, func() { silence.Reset(patience) })
			silence.Stop()
			if cancel(nil); failure != nil && errors.Is(context.Cause(watched), errSilent) {
				anySilent, failure = true, fmt.Errorf("%w for %v", errSilent, patience)
			}
			if failure == nil || ctx.Err() != nil {
				return failure
			}
			// One node's refusal is not enough: another may keep more, and an address may have gone to another cluster.
			if n.leave(node); !isGone(err) && (isGone(failure) || !isFinal(err)) {
				err = failure
			}
		}
	}
	return err
}

// lineage asks which cluster this is and how far it has come, and learns its nodes.
func (n *nodes) lineage(ctx context.Context) (l operator.Lineage, err error) {
	err = n.ask(ctx, func(ctx context.Context, node *admin.Client, _ func()) error {
		return node.Call(ctx, http.MethodPost, operator.LineagePath+"?"+n.only, nil, &l)
	})
	if err == nil {
		n.learn(l.URLs)
	}
	return l, err
}

func (n *nodes) report(ctx context.Context, report backups.Report) error {
	return n.ask(ctx, func(ctx context.Context, node *admin.Client, _ func()) error {
		return node.Call(ctx, http.MethodPost, operator.ReportPath+"?"+n.only, report, nil)
	})
}

// get calls read with the answer to a GET of a path with a query, perhaps several times.
func (n *nodes) get(ctx context.Context, path string, read func(io.Reader) error) error {
	return n.ask(ctx, func(ctx context.Context, node *admin.Client, heard func()) error {
		answer, err := node.Open(ctx, http.MethodGet, path+"&"+n.only, nil, nil)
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

func (r heardReader) Read(p []byte) (int, error) {
	r.heard()
	return r.Reader.Read(p)
}
