package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/node"
)

const (
	// restFor is longer than the lead takes to go to its zone.
	restFor     = 6 * time.Second
	restTimeout = 5 * time.Minute
)

func (b *benchmark) zoneOf(node int) *zone { return b.zones[node%len(b.zones)] }

// nodesOf returns the numbers of a zone's nodes.
func (b *benchmark) nodesOf(z *zone) (nodes []int) {
	for i := z.number; i < b.Nodes; i += len(b.zones) {
		nodes = append(nodes, i)
	}
	return nodes
}

// listen returns where agents reach a node. Those in its own zone use loopback, and so need no token.
func (b *benchmark) listen(node int) string {
	if b.next != "" {
		return fmt.Sprint(b.zoneOf(node).host(), ":", b.Port+node)
	}
	return fmt.Sprint("127.0.0.1:", b.Port+node)
}

func (b *benchmark) urls(z *zone) string {
	var urls []string
	for _, i := range b.nodesOf(z) {
		urls = append(urls, "http://"+b.listen(i))
	}
	return strings.Join(urls, ",")
}

func (b *benchmark) home(node int) string { return filepath.Join(b.dir, fmt.Sprint("node", node)) }

// readgate runs a command in a zone, on the agents' CPUs.
func (b *benchmark) readgate(ctx context.Context, z *zone, args ...string) ([]byte, error) {
	return b.execute(ctx, z, b.Program, args...)
}

func (b *benchmark) execute(ctx context.Context, z *zone, program string, args ...string) ([]byte, error) {
	cmd := rig.Pinned(ctx, b.AgentCPUs, z.inside(append([]string{program}, args...)...)...)
	cmd.Env = append(cmd.Environ(), "READGATE_INSECURE_AGENTS=true") // an earlier release would refuse the flag
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("readgate %s: %w\n%s", strings.Join(args, " "), err, output)
	}
	return output, err
}

// found starts a cluster as an operator would, with TLS between its nodes, and returns its status once nothing moves.
func (b *benchmark) found(ctx context.Context) (status node.Status, err error) {
	for i := range b.Nodes {
		args := []string{"cluster", "join", "--secret", filepath.Join(b.home(0), "cluster.secret"), "--id", fmt.Sprint(i)}
		if i == 0 {
			args = append([]string{"cluster", "init", "--read-scope", "commit"}, b.settings...)
		}
		z := b.zoneOf(i)
		if _, err := b.readgate(ctx, z, append(args, "--home", b.home(i), "--zone", z.name(), "--address", fmt.Sprint(z.host(), ":", b.Port+1000+i),
			"--listen", b.listen(i), "--tokens", "auto", "--note-dir", b.dir, "--memory", b.memory)...); err != nil {
			return status, err
		}
		if err := b.start(ctx, b.Program, i); err != nil {
			return status, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, restTimeout)
	defer cancel()
	for since := time.Now(); time.Since(since) < restFor; {
		before := status.Epoch
		if status, err = b.status(ctx, b.zones[0]); err != nil || status.Epoch != before || len(status.Nodes) < b.Nodes || status.Moving > 0 {
			since = time.Now()
		}
		if !wait.For(ctx, 500*time.Millisecond) {
			return status, fmt.Errorf("the cluster did not come to rest (%w); see %s", ctx.Err(), b.logFile.Name())
		}
	}
	return status, nil
}

// command runs an operator's command on a zone's first node.
func (b *benchmark) command(ctx context.Context, z *zone, args ...string) ([]byte, error) {
	return b.readgate(ctx, z, b.asOperator(z, args...)...)
}

func (b *benchmark) asOperator(z *zone, args ...string) []string {
	return append(args, "--url", "http://"+b.listen(z.number), "--token-file", filepath.Join(b.home(z.number), "admin.token"))
}

func (b *benchmark) status(ctx context.Context, z *zone) (status node.Status, err error) {
	output, err := b.command(ctx, z, "cluster", "status", "--json")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(output, &status)
}

func (b *benchmark) start(ctx context.Context, program string, nodes ...int) error {
	for _, i := range nodes {
		cpus := strings.Split(b.ServerCPUs, ",")
		if len(cpus)%len(b.zones) == 0 { // then a zone is lost with its CPUs
			cpus = slices.Collect(slices.Chunk(cpus, len(cpus)/len(b.zones)))[b.zoneOf(i).number]
		}
		cmd := rig.Pinned(ctx, strings.Join(cpus, ","), b.zoneOf(i).inside(program, "node", "--config", filepath.Join(b.home(i), "node.toml"))...)
		cmd.Stdout, cmd.Stderr = b.logFile, b.logFile
		if err := cmd.Start(); err != nil {
			return err
		}
		b.running[i] = cmd
	}
	return nil
}

func (b *benchmark) kill(nodes ...int) {
	var killed []*exec.Cmd
	for _, i := range nodes {
		_ = b.running[i].Process.Kill() // it may have ended
		killed = append(killed, b.running[i])
		delete(b.running, i)
	}
	for _, cmd := range killed {
		_ = cmd.Wait() // it reports the signal
	}
}
