// Command claims finds how many attempts a second three members can order, if relays store the payloads and send only claims.
//
// The members are real: Raft, their logs and syncs, the sequencer and TLS. The relays are stand-ins, which store nothing.
// They make up the claims of their gateways' agents, and check the results. The cluster's other nodes only send heartbeats.
//
// With no -host it runs every host as a process on this machine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/base/memory"
	"readgate/internal/cli/credentials"
)

const members = 3

// options must be the same on every host, but for host.
type options struct {
	hosts                            []string
	host, port                       int
	dir, authority, profile          string
	nodes, relays, gateways          int
	agents, shards                   int
	rates                            []int
	tick, startAfter, warmup, timing time.Duration
	copies                           bool
}

func main() {
	o := options{hosts: []string{"127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1"}, rates: []int{160_000, 250_000, 320_000}}
	flag.Func("hosts", "the `names` of the three members' hosts, and then of those that share the other nodes", func(list string) error {
		if o.hosts = strings.Split(list, ","); len(o.hosts) <= members {
			return errors.New("name four at least")
		}
		return nil
	})
	flag.Func("rates", "the attempts a second to offer, in turn, as a `list` (default 160000,250000,320000)", func(list string) error {
		o.rates = nil
		for text := range strings.SplitSeq(list, ",") {
			rate, err := strconv.Atoi(text)
			if err != nil {
				return err
			}
			o.rates = append(o.rates, rate)
		}
		return nil
	})
	flag.IntVar(&o.host, "host", -1, "which of the hosts this is, from 0; start all at the same time")
	flag.IntVar(&o.port, "port", 12000, "the first port; each node takes one")
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where the logs go for the time of the run")
	flag.StringVar(&o.authority, "authority", "", "a `file` with the key that all hosts share; a run on one machine makes it")
	flag.StringVar(&o.profile, "profile", "", "save each host's CPU profile in a file whose name has this `prefix`")
	flag.IntVar(&o.nodes, "nodes", 350, "nodes in the cluster")
	flag.IntVar(&o.relays, "relays", 10, "how many of them are relays")
	flag.IntVar(&o.gateways, "gateways", 22, "gateways for each relay, which submit at every other tick")
	flag.IntVar(&o.agents, "agents", 1_000_000, "sessions")
	flag.IntVar(&o.shards, "shards", 10_000_000, "shards")
	flag.DurationVar(&o.tick, "tick", 5*time.Millisecond, "the time between a relay's bundles")
	flag.DurationVar(&o.startAfter, "start-after", 5*time.Second, "the log time at which the load begins")
	flag.DurationVar(&o.warmup, "warmup", 8*time.Second, "at each rate")
	flag.DurationVar(&o.timing, "duration", 12*time.Second, "at each rate, after its warm-up")
	flag.BoolVar(&o.copies, "copies", true, "send the claims to the followers too")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	run := o.runHost
	if o.host < 0 {
		run = o.runAll
	}
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "claims:", err)
		os.Exit(1)
	}
}

// end returns the log time at which the load is over.
func (o *options) end() time.Duration {
	return o.startAfter + time.Duration(len(o.rates))*(o.warmup+o.timing)
}

func (o *options) runAll(ctx context.Context) error {
	if o.authority == "" {
		o.authority = filepath.Join(o.dir, fmt.Sprint("claims-", os.Getpid(), ".pem"))
		defer func() { _ = os.Remove(o.authority) }()
	}
	authority, err := credentials.NewAuthority(clusterID, 0)
	if err = errors.Join(err, os.WriteFile(o.authority, authority, 0o600)); err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for host := range o.hosts {
		command := exec.CommandContext(ctx, os.Args[0], append(os.Args[1:len(os.Args):len(os.Args)], "-host", strconv.Itoa(host), "-authority", o.authority)...)
		command.Stdout, command.Stderr, command.Cancel = os.Stdout, os.Stderr, func() error { return command.Process.Signal(os.Interrupt) }
		all.Go(command.Run)
	}
	return all.Wait()
}

func (o *options) runHost(ctx context.Context) (err error) {
	const graceForStart = time.Minute
	ctx, stop := context.WithTimeout(ctx, o.end()+graceForStart)
	defer stop()
	memory.Enforce(memory.MaxDefaultBytes)
	if o.dir, err = os.MkdirTemp(o.dir, "claims"); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(o.dir) }()
	if o.profile != "" {
		file, err := os.Create(fmt.Sprint(o.profile, o.host))
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	nodes, relays, err := o.startNodes(ctx)
	defer func() {
		for _, n := range nodes {
			n.peer.Stop()
		}
	}()
	if err != nil {
		return err
	}
	if len(relays) > 0 {
		return o.drive(ctx, relays)
	}
	return nodes[0].awaitLogTime(ctx, o.end()+time.Second)
}
