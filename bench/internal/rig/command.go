package rig

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"
)

// ParseFlags adds the rig's flags to a benchmark's own, and parses all. It returns those that are for the swarm.
func (r *Rig) ParseFlags(benchmark string) (swarmArgs []string) {
	r.AddFlags(pflag.CommandLine)
	pflag.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage, from the repository's root: go run ./bench/%s [flags] [-- flags of readgate swarm]\n", benchmark)
		pflag.PrintDefaults()
	}
	pflag.Parse()
	return pflag.Args()
}

// Main runs a benchmark until it ends or is interrupted, and exits with its error if it has one.
func Main(run func(context.Context) error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}
