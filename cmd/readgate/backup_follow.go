package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
)

// following holds the flags of a continuous backup.
type following struct {
	flags          *pflag.FlagSet
	on             bool
	keep, interval time.Duration
	otherURLs      []string
	continueAfter  uint64
}

func (f *following) addFlags(flags *pflag.FlagSet) {
	f.flags = flags
	flags.BoolVar(&f.on, "follow", false, "keep a continuous backup in a folder or at s3://BUCKET/PREFIX, until stopped")
	flags.DurationVar(&f.keep, "keep", 72*time.Hour, "with --follow: how far back a restore can go")
	flags.DurationVar(&f.interval, "interval", time.Second, "with --follow: how often the latest commits are saved")
	flags.StringSliceVar(&f.otherURLs, "other-urls", nil, "with --follow: other nodes' `URLs`, for when that of --url is down at the start")
	flags.Uint64Var(&f.continueAfter, "continue-after", 0, "with --follow: your word that a place which ends at this `position` is this cluster's, where that cannot be proved")
}

// check refuses a flag that would do nothing.
func (f *following) check() error {
	for _, name := range []string{"keep", "interval", "other-urls", "continue-after"} {
		if f.flags.Changed(name) && !f.on {
			return fmt.Errorf("--%s is for a continuous backup: add --follow", name)
		}
	}
	return nil
}

func (f *following) run(ctx context.Context, client *admin.Client, address string, log io.Writer) error {
	switch {
	case address == transfer.StandardStream:
		return errors.New("a continuous backup is many files: name a folder, or s3://BUCKET/PREFIX")
	case f.interval < 10*time.Millisecond || f.interval > time.Minute:
		return errors.New("--interval must be from 10ms to 1m")
	case f.keep < 10*f.interval:
		return fmt.Errorf("--keep must be ten times --interval at least, which is %v", 10*f.interval)
	}
	nodes := []*admin.Client{client}
	for _, url := range f.otherURLs {
		other, ok := client.Beside(url)
		if !ok {
			return errors.New("each of --other-urls must look like https://host:port, or http://host:port if --url does")
		}
		nodes = append(nodes, other)
	}
	place, err := continuous.At(address)
	if err != nil {
		return err
	}
	outliveReaders()
	return continuous.Follow(ctx, continuous.Config{
		Nodes: nodes, Place: place, Interval: f.interval, Keep: f.keep, ContinueAfter: readgate.Position(f.continueAfter),
		Logger: slog.New(slog.NewTextHandler(log, nil)),
	})
}
