package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A campaign is a range of seeds.
type campaign struct {
	from            uint64
	seeds, parallel int
	keepDir         string
	trace, audit    bool
	out             io.Writer
}

// A result is what came of one seed.
type result struct {
	seed    uint64
	failure string // in one line; empty if it passed
	log     []byte
	reached map[string]int
}

// run builds the simulation with the named probes or plant, and yields results as they come.
func (c *campaign) run(ctx context.Context, names []string) iter.Seq2[result, error] {
	return func(yield func(result, error) bool) {
		dir, err := os.MkdirTemp("", "readgate-sim")
		if err != nil {
			yield(result{}, err)
			return
		}
		defer os.RemoveAll(dir)
		audit := fmt.Sprint("-audit=", c.audit || slices.Contains(auditedPlants, names[0]))
		binary, err := build(ctx, dir, names)
		if err != nil {
			yield(result{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var taken atomic.Uint64
		var workers sync.WaitGroup
		results := make(chan result)
		for range c.parallel {
			workers.Go(func() {
				for i := taken.Add(1); i <= uint64(c.seeds) && ctx.Err() == nil; i = taken.Add(1) {
					results <- c.runSeed(ctx, binary, c.from+i-1, audit)
				}
			})
		}
		go func() {
			workers.Wait()
			close(results)
		}()
		for r := range results {
			if ctx.Err() == nil && !yield(r, nil) {
				cancel()
			}
		}
	}
}

func (c *campaign) runSeed(ctx context.Context, binary string, seed uint64, flags ...string) result {
	cmd := exec.CommandContext(ctx, binary, append(flags, fmt.Sprint("-seed=", seed), fmt.Sprint("-trace=", c.trace))...)
	// One goroutine runs at a time, and the run itself says when to collect garbage,
	// unless it has run away. Killed processes keep their memory, so a sound run may need 2 GB.
	cmd.Env = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=4GiB", "GOTRACEBACK=single", "GODEBUG=gcshrinkstackoff=1,memprofilerate=0"}
	log, err := cmd.CombinedOutput()

	r := result{seed: seed, log: log, reached: map[string]int{}}
	for line := range bytes.Lines(log) {
		text := strings.TrimSpace(string(line))
		if name, ok := strings.CutPrefix(text, reachedPrefix); ok {
			name, count, _ := strings.Cut(name, " ×")
			n, _ := strconv.Atoi(cmp.Or(count, "1"))
			r.reached[name] += n
		} else if r.failure == "" && (strings.HasPrefix(text, "FAILED: ") || strings.HasPrefix(text, "panic: ")) {
			r.failure = text
		}
	}
	if err != nil && r.failure == "" {
		r.failure = err.Error()
	}
	return r
}

// keep stores a seed's log, and says where.
func (c *campaign) keep(r result) error {
	path := filepath.Join(c.keepDir, fmt.Sprint(r.seed, ".log"))
	fmt.Fprintf(c.out, "seed %d (%s) %s\n", r.seed, path, r.failure)
	if err := os.MkdirAll(c.keepDir, 0o750); err != nil {
		return err
	}
	return os.WriteFile(path, r.log, 0o600)
}
