// Command sim runs the seeded simulation; see README.md.
//
// It builds package world with an edited Go runtime, and runs each seed in a
// process of its own.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"
)

func main() {
	var c campaign
	flag.Uint64Var(&c.from, "from", 1, "the first seed")
	flag.IntVar(&c.seeds, "seeds", 20*runtime.GOMAXPROCS(0), "how many seeds to run")
	flag.IntVar(&c.parallel, "parallel", runtime.GOMAXPROCS(0), "how many to run at a time")
	flag.StringVar(&c.keepDir, "keep", "sim-failures", "the `directory` for the logs of failing seeds")
	flag.BoolVar(&c.trace, "trace", false, "log every request and Raft's commentary, and keep all logs")
	flag.BoolVar(&c.audit, "audit-skips", false, "in every seed, and not only in every fourth, ask the nodes that a commit has left out, and fail if they knew better")
	plant := flag.String("plant", "", "plant a `bug`, or each in turn if \"all\", and fail unless its scripted test or a seed finds it")
	test := flag.String("test", "", "look for the plant with these `tests` in place of seeds: a package under internal/, a space and a pattern")
	flag.Parse()
	c.out = os.Stdout

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch *plant {
	case "":
		err = c.verify(ctx)
	case "all":
		for _, name := range slices.Sorted(maps.Keys(plants)) {
			err = errors.Join(err, c.hunt(ctx, name, *test))
		}
	default:
		err = c.hunt(ctx, *plant, *test)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "sim:", err)
		os.Exit(1)
	}
}

// verify runs all of the seeds, and fails if any does.
func (c *campaign) verify(ctx context.Context) error {
	start, ran, failed := time.Now(), 0, 0
	times, seeds := map[string]int{}, map[string]int{}
	for _, name := range probes {
		times[name] = 0
	}
	for r, err := range c.run(ctx, probes) {
		if err == nil && (r.failure != "" || c.trace) {
			err = c.keep(r)
		}
		if err != nil {
			return err
		}
		if ran++; r.failure != "" {
			failed++
		}
		for name, n := range r.reached {
			times[name] += n
			seeds[name] += min(n, 1)
		}
	}
	fmt.Fprintf(c.out, "%12s %9s\n", "times", "in seeds")
	for _, name := range slices.Sorted(maps.Keys(times)) {
		fmt.Fprintf(c.out, "%12d %9d  %s\n", times[name], seeds[name], name)
	}
	fmt.Fprintf(c.out, "%d seeds from %d in %v: %d failed\n", ran, c.from, time.Since(start).Round(time.Second), failed)
	if failed > 0 {
		return errors.New("to run a seed again: go run ./internal/verify/sim -seeds 1 -trace -from SEED")
	}
	return ctx.Err()
}

// hunt plants a bug, and runs some tests, or else seeds, until one fails.
func (c *campaign) hunt(ctx context.Context, name, tests string) error {
	if plants[name] == 0 {
		return fmt.Errorf("no such bug; there are %q", slices.Sorted(maps.Keys(plants)))
	}
	if tests = cmp.Or(tests, scripted[name]); tests != "" {
		return c.huntByTests(ctx, name, tests)
	}
	for r, err := range c.run(ctx, []string{name}) {
		if err != nil {
			return err
		}
		if r.failure != "" {
			fmt.Fprintf(c.out, "%-40s seed %-5d %s\n", name, r.seed, r.failure)
			if c.trace {
				return c.keep(r)
			}
			return nil
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%d seeds did not find %s", c.seeds, name)
}
