package enroll

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/base/textfile"
)

const seedsInterval = time.Second

// ReadSeeds returns the addresses in a file that KeepSeeds has written, if it has.
func ReadSeeds(path string) ([]string, error) {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}

// KeepSeeds keeps the nodes' current addresses in a file, one to a line, until ctx
// ends. A node that has lost its data can then find its cluster even if it was the
// first, or if all the nodes that it joined through have since left.
func KeepSeeds(ctx context.Context, path string, current func() []string, logger *slog.Logger) {
	var kept []string
	for tick := time.Tick(seedsInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-tick:
		}
		if now := current(); len(now) > 0 && !slices.Equal(now, kept) {
			kept = now
			if err := writePrivate(path, []byte(strings.Join(now, "\n")+"\n")); err != nil {
				logger.Warn("cannot record the nodes' addresses", "error", err)
			}
		}
	}
}

// PlacesFile returns the file beside that of the seeds in which a node keeps the IPs behind its peers' names.
func PlacesFile(seedsFile string) string { return seedsFile + ".ips" }

// KeepPlaces keeps that file as KeepSeeds does, until the function that it returns is called. That writes it a last time.
func KeepPlaces(ctx context.Context, path string, current func() []string, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var keeping sync.WaitGroup
	keeping.Go(func() { KeepSeeds(ctx, path, current, logger) })
	return func() {
		cancel()
		keeping.Wait()
	}
}
