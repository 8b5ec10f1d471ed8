package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/node"
	"readgate/internal/server/api"
)

// A roamer rides out the loss of its node, and of the leader.
type roamer struct {
	nodes   *admin.Roaming
	learned time.Time
}

// roam asks the client's node for the others.
func roam(ctx context.Context, client *admin.Client) (*roamer, error) {
	const patience = 3 * time.Second
	r := &roamer{nodes: admin.NewRoaming(patience, client)}
	return r, r.learn(ctx)
}

// learn asks which nodes there are, unless it has just done so. A command that runs for long may outlive all that it began with.
func (r *roamer) learn(ctx context.Context) error {
	const every = 5 * time.Second
	if time.Since(r.learned) < every {
		return nil
	}
	var status node.Status
	err := r.nodes.Call(ctx, http.MethodGet, statusPath, nil, &status)
	var urls []string
	for _, member := range status.Nodes {
		urls = append(urls, member.URL)
	}
	if r.learned = time.Now(); urls != nil { // a node that is starting knows of none
		r.nodes.Learn(urls)
	}
	return err
}

// withRoamer is withClient for a command whose requests do no harm when repeated.
func withRoamer(cmd *cobra.Command, run func(ctx context.Context, nodes *roamer, args []string) error) *cobra.Command {
	return withClient(cmd, func(ctx context.Context, client *admin.Client, args []string) error {
		nodes, err := roam(ctx, client)
		if err != nil {
			return err
		}
		return run(ctx, nodes, args)
	})
}

// call makes a request that has no body.
func (r *roamer) call(ctx context.Context, method, path string, out any) error {
	return r.send(ctx, method, path, nil, out)
}

func (r *roamer) send(ctx context.Context, method, path string, in, out any) error {
	return persist(ctx, func() error { return r.nodes.Call(ctx, method, path, in, out) })
}

// persist makes a request until it gets an answer that a repeat would not change, or has had none for timing.MaxSilence.
func persist(ctx context.Context, request func() error) error {
	const pause = 200 * time.Millisecond
	for began := time.Now(); ; {
		err := request()
		p, answered := errors.AsType[*api.Problem](err)
		if err == nil || answered && p.Status < http.StatusTooManyRequests || time.Since(began) > timing.MaxSilence || !wait.For(ctx, pause) {
			return err
		}
	}
}
