package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/net/rpc"
)

// A tally is what some relays have been answered.
type tally struct {
	attempts, accepts int
	sentBack, checked int             // operations, and versions
	waits             []time.Duration // of each parcel, from its tick
}

// A sample is the state of a run at one moment.
type sample struct {
	at time.Time
	tally
	members [members]usage
}

// drive offers each rate in turn, and reports on it. Hosts keep in step by the log's time.
func (o *options) drive(ctx context.Context, relays []*relay) error {
	clock := relays[0].node
	if err := clock.awaitLogTime(ctx, o.startAfter); err != nil {
		return fmt.Errorf("the cluster did not form: %w", err)
	}
	all, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	for _, r := range relays {
		all.Go(func() error { return r.run(ctx) })
	}
	all.Go(func() error {
		defer stop()
		for i, rate := range o.rates {
			for _, r := range relays {
				r.rate.Store(int64(rate))
			}
			from := o.startAfter + time.Duration(i)*(o.warmup+o.timing) + o.warmup
			before, err1 := takeSample(ctx, relays, from)
			after, err2 := takeSample(ctx, relays, from+o.timing)
			if err := errors.Join(err1, err2); err != nil {
				return err
			}
			o.report(rate, relays, before, after)
		}
		return nil
	})
	return all.Wait()
}

// takeSample waits for a log time. Its tally is of the time since the last sample.
func takeSample(ctx context.Context, relays []*relay, at time.Duration) (*sample, error) {
	n := relays[0].node
	if err := n.awaitLogTime(ctx, at); err != nil {
		return nil, err
	}
	s := &sample{at: time.Now()}
	for _, r := range relays {
		t := r.takeTally()
		s.tally = tally{s.attempts + t.attempts, s.accepts + t.accepts, s.sentBack + t.sentBack, s.checked + t.checked, append(s.waits, t.waits...)}
	}
	var all errgroup.Group
	for i := range s.members {
		all.Go(func() error {
			return n.endpoint.Call(ctx, 5*time.Second, n.directory.Map().Nodes[i].Address, rpc.Survey, &rpc.None{}, &s.members[i])
		})
	}
	return s, all.Wait()
}

// report gives the whole cluster's rate as if the other hosts' relays had fared like this one's.
func (o *options) report(offered int, relays []*relay, before, after *sample) {
	if after.attempts == 0 {
		fmt.Printf("offered %d: no attempt was answered\n", offered)
		return
	}
	seconds := after.at.Sub(before.at).Seconds()
	attempts := float64(after.attempts * o.relays / len(relays))
	slices.Sort(after.waits)
	millis := func(quantile float64) float64 {
		return after.waits[int(quantile*float64(len(after.waits)-1))].Seconds() * 1000
	}
	fmt.Printf("offered %d: %.0f attempts/s, %d%% accepted; a round takes %.1f / %.1f / %.1f ms (p50 / p99 / most); %d operations sent back, %d versions checked\n",
		offered, attempts/seconds, 100*after.accepts/after.attempts, millis(0.5), millis(0.99), millis(1), after.sentBack, after.checked)
	if o.host != members {
		return
	}
	leader, _ := relays[0].directory.Leader()
	for i, u := range after.members {
		role, was := "follower", before.members[i]
		if i == int(leader.Node) {
			role = "leader"
		}
		in, out := float64(u.bytesIn-was.bytesIn), float64(u.bytesOut-was.bytesOut)
		fmt.Printf("  %-8s %d: %4.0f B in and %3.0f out for each attempt, %5.1f and %4.1f MB/s, %5.0f messages in and %5.0f writes a second, %.2f cores\n",
			role, i, in/attempts, out/attempts, in/seconds/1e6, out/seconds/1e6,
			float64(u.framesIn-was.framesIn)/seconds, float64(u.writes-was.writes)/seconds, (u.cpu-was.cpu).Seconds()/seconds)
	}
}
