package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/node"
)

// A system is a build of readgate, or one of the baselines.
type system struct {
	name    string
	program string // empty for a baseline
}

// floor serves the same bytes and keeps no promise, so its history is not checked.
const floor = "floor"

func parseSystem(spec, program string) system {
	if name, path, ok := strings.Cut(spec, "="); ok {
		return system{name, path}
	}
	if spec == "readgate" {
		return system{spec, program}
	}
	return system{name: spec}
}

// A cluster is a running system, and what it takes to talk to it.
type cluster struct {
	*rig.Cluster
	seeded bool
	bad    []int // with --bad-nodes, the dead one and the one that stutters
	// These are empty unless the nodes need TLS and tokens.
	caFile, adminToken string
	swarmArgs          []string
}

// start returns a running cluster. A secure one needs TLS and tokens.
func (c *comparison) start(ctx context.Context, s system, secure bool) (*cluster, error) {
	if c.zones > 0 && !secure {
		return nil, errors.New("--zones needs a workload with TLS")
	}
	if secure && s.program == "" {
		return nil, errors.New("the baselines have no TLS")
	}
	started, err := c.Start(ctx, s.name, func(dir string) []string {
		if s.program == "" {
			return []string{"bench/peers/up.sh", s.name, dir, fmt.Sprint(c.Port), "--read-scope", c.scope}
		}
		return slices.Concat(c.Up(s.program, dir), []string{"--read-scope", c.scope}, c.serverArgs)
	})
	if err != nil {
		return nil, err
	}
	cl := &cluster{Cluster: started}
	if secure {
		if err := c.secure(ctx, cl, s.program); err != nil {
			cl.Stop()
			return nil, err
		}
	}
	return cl, nil
}

// get asks a node as an operator would, and returns the body of its answer.
func (cl *cluster) get(ctx context.Context, node int, path string) ([]byte, error) {
	client, err := admin.New(cl.Nodes[node].URL, cl.adminToken, cl.caFile)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	answer, err := client.Open(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(answer.Body)
}

func (cl *cluster) status(ctx context.Context) (node.Status, error) { return cl.statusOf(ctx, 0) }

func (cl *cluster) statusOf(ctx context.Context, i int) (status node.Status, _ error) {
	text, err := cl.get(ctx, i, "/v1/cluster")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(text, &status)
}

// leader returns the node that leads, or a negative number if none does.
func (cl *cluster) leader(ctx context.Context) (int, error) {
	status, err := cl.status(ctx)
	return int(status.Leader), err
}

// awaitRest waits until no partition has moved for a while.
func (cl *cluster) awaitRest(ctx context.Context) error {
	const restFor = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var epoch uint64
	for since := time.Now(); time.Since(since) < restFor; {
		if status, err := cl.status(ctx); err != nil || status.Epoch != epoch || status.Moving > 0 {
			since, epoch = time.Now(), status.Epoch
		}
		if !wait.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the cluster did not come to rest: %w", ctx.Err())
		}
	}
	return nil
}

const readyTimeout = time.Minute

func (cl *cluster) awaitReady(ctx context.Context, node int) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		_, err := cl.get(ctx, node, "/readyz")
		if err == nil {
			return nil
		}
		if !wait.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("node %d did not become ready: %w", node, err)
		}
	}
}
