package enroll

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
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
	for tick := time.Tick(seedsInterval); ; {
		select {
		case <-ctx.Done():
			return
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
