package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"readgate/internal/node"
)

const (
	pollInterval = 20 * time.Millisecond
	pollTimeout  = 2 * time.Second
	nagInterval  = 10 * time.Second
)

// checkPorts fails if any port is taken. Otherwise whatever has it could answer
// in place of a node that is asked whether it is ready.
func (c *Cluster) checkPorts() error {
	for _, n := range c.Nodes {
		for _, address := range []string{n.Listen, n.Address} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("node %d cannot have its port: %w", n.ID, err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

// An exit is the end of a node's process.
type exit struct {
	node  *Node
	state *os.ProcessState
}

func (e exit) Error() string {
	return fmt.Sprintf("node %d has stopped (%v); its log is %s", e.node.ID, e.state, e.node.Log)
}

// Run starts each node's Command, writes cluster.json once they are ready, and
// stops them when ctx ends. It restarts none. It tells out what happens.
func (c *Cluster) Run(ctx context.Context, out io.Writer) error {
	if err := c.checkPorts(); err != nil {
		return err
	}
	if err := c.establish(); err != nil {
		return err
	}
	if c.IsNew() {
		fmt.Fprintf(out, "Founded a new, empty cluster in %s.\n", c.Dir)
	}
	if err := os.Remove(filepath.Join(c.Dir, clusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	exits := make(chan exit, len(c.Nodes))
	for i := range c.Nodes {
		n := &c.Nodes[i]
		process, err := c.start(ctx, n)
		if err != nil {
			return fmt.Errorf("cannot start node %d: %w", n.ID, err)
		}
		running.Go(func() {
			_ = process.Wait() // its state says the same
			exits <- exit{n, process.ProcessState}
		})
	}
	if err := c.awaitReady(ctx, exits, out); err != nil || ctx.Err() != nil {
		return err
	}
	if err := c.writeJSON(keptFile, c.Keep); err != nil {
		return err
	}
	if err := c.writeJSON(clusterFile, map[string]any{"nodes": c.Nodes}); err != nil {
		return err
	}
	for _, n := range c.Nodes {
		fmt.Fprintf(out, "node %d  %s\n", n.ID, n.URL)
	}
	fmt.Fprintf(out, "replicas  %d, of which %d may fail\n", c.Replicas, (c.Replicas-1)/2)
	fmt.Fprintf(out, "dashboard  %s/dashboard\n", c.Nodes[0].URL)
	fmt.Fprintf(out, "Ready. Data, logs and %s are in %s. Ctrl-C stops the cluster.\n", clusterFile, c.Dir)
	for {
		select {
		case <-ctx.Done():
			return nil
		case e := <-exits:
			if ctx.Err() == nil {
				fmt.Fprintln(out, e)
			}
		}
	}
}

// start runs the node until ctx ends. It stays in our process group, so that
// whatever kills the group leaves no node behind.
func (c *Cluster) start(ctx context.Context, n *Node) (*exec.Cmd, error) {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	process := exec.CommandContext(ctx, n.Command[0], slices.Concat(n.Command[1:], c.FirstArguments)...)
	process.Env, process.Stdout, process.Stderr, process.WaitDelay = c.Env, log, log, c.StopTimeout
	process.Cancel = func() error {
		_ = process.Process.Signal(syscall.SIGCONT) // in case it was paused
		return process.Process.Signal(syscall.SIGTERM)
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	n.PID = process.Process.Pid
	return process, nil
}

// awaitReady returns when every node is ready, or ctx ends. A cluster that has run
// before comes back without a node that cannot start, as it went on without one
// that died. One that has been removed is such a node.
func (c *Cluster) awaitReady(ctx context.Context, exits <-chan exit, out io.Writer) error {
	waiting, alive := slices.Clone(c.Nodes), len(c.Nodes)
	for nag := time.Tick(nagInterval); len(waiting) > 0; {
		select {
		case <-ctx.Done():
			return nil
		case e := <-exits:
			if ctx.Err() != nil {
				return nil
			}
			if alive--; c.IsNew() || alive <= c.Replicas/2 {
				return e
			}
			fmt.Fprintln(out, e)
			waiting = slices.DeleteFunc(waiting, func(n Node) bool { return n.ID == e.node.ID })
		case <-nag:
			fmt.Fprintf(out, "Waiting for %d of %d nodes to be ready; see %s\n", len(waiting), len(c.Nodes), waiting[0].Log)
		case <-time.After(pollInterval):
			waiting = slices.DeleteFunc(waiting, func(n Node) bool { return isReady(ctx, n.URL) })
		}
	}
	return nil
}

// isReady also passes a node that waits only for an operator, who may need the cluster up to act.
func isReady(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true // a node that stops would wait for an idle connection
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	var problem struct{ Reasons node.Reasons }
	return answer.StatusCode == http.StatusOK ||
		json.NewDecoder(answer.Body).Decode(&problem) == nil && len(problem.Reasons) > 0 && problem.Reasons.LeftToOperator()
}
