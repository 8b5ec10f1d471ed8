// Command overload shows what a cluster does for steady agents while others flood it, or send
// it requests that are legal and ruinous. See ../README.md and ../../docs/design/admission.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
)

// A bench is the command's flags.
type bench struct {
	rig.Rig
	systems, rows []string
	duration      time.Duration
	memoryMiB     uint64
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	var names []string
	for _, r := range rows {
		names = append(names, r.name)
	}
	pflag.CommandLine.SortFlags = false
	pflag.StringSliceVar(&b.rows, "rows", names, "the loads to run")
	pflag.StringSliceVar(&b.systems, "systems", []string{"readgate"}, "readgate for this checkout, or NAME=PATH for another build")
	pflag.DurationVar(&b.duration, "duration", 15*time.Second, "whole seconds of each load")
	pflag.Uint64Var(&b.memoryMiB, "memory-mib", 0, "each node's --memory (default 4096 for floods, and else 1024)")
	b.AddFlags(pflag.CommandLine)
	pflag.Parse()
	for _, name := range b.rows {
		if !slices.Contains(names, name) {
			log.Fatalf("there is no row %q; choose among %s", name, strings.Join(names, ", "))
		}
	}
	b.OutDir = filepath.Join(b.OutDir, "overload")

	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) error {
	if err := b.Build(ctx); err != nil {
		return err
	}
	defer b.Close()
	// This process sends some of the loads, so it keeps off the servers' CPUs.
	if output, err := exec.CommandContext(ctx, "taskset", "-a", "-c", "-p", b.AgentCPUs, fmt.Sprint(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	var failures []error
	for _, r := range rows {
		if !slices.Contains(b.rows, r.name) {
			continue
		}
		for _, system := range b.systems {
			name, program, named := strings.Cut(system, "=")
			if !named {
				program = b.Program
			}
			t := &trial{Rig: b.Rig, row: r, duration: b.duration, memoryBytes: cmp.Or(b.memoryMiB, r.memoryMiB()) << 20}
			err := t.run(ctx, program)
			if err == nil {
				fmt.Printf("%s, %s: %s\n", r.name, name, &t.result)
				err = t.judge()
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("%s, %s: %w", r.name, name, err))
			}
		}
	}
	return errors.Join(failures...)
}
