package continuous

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
)

// Config says what a follower copies, and where to.
type Config struct {
	// Nodes are those to start with. The cluster names the others.
	Nodes []*admin.Client
	Place *Place
	// Interval is the time from one segment to the next, and Keep how far back a restore can go.
	Interval, Keep time.Duration
	Logger         *slog.Logger
}

// A follower is what its two goroutines share. The tail stores segments. The keeper takes bases,
// checks what is stored and drops what is old, none of which holds the tail up.
type follower struct {
	Config
	cluster *nodes
	lineage uint64
	// recheck wakes the keeper.
	recheck chan struct{}

	mu sync.Mutex
	// The place should have every commit after unbroken, up to saved. Its newest base is at base, which is 0 while that is of no use.
	unbroken, saved, base readgate.Position
}

// Follow keeps the backup up to date until ctx ends, and then saves the last commits.
// It rides out the faults of the cluster and the place, and returns an error only where trying again cannot help.
func Follow(ctx context.Context, cfg Config) error {
	f := &follower{Config: cfg, cluster: &nodes{Roaming: admin.NewRoaming(patience, cfg.Nodes...)}, recheck: make(chan struct{}, 1)}
	t := &tail{follower: f}
	if err := t.resume(ctx); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return f.repeat(running, "cannot save the latest commits", nil, t.step) })
	group.Go(func() error {
		return f.repeat(running, "cannot take a base, check the backup or drop what is old", f.recheck, (&keeper{follower: f}).step)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return t.finish(context.WithoutCancel(ctx))
}

// repeat runs a step until ctx ends, with the pauses that it asks for. It logs failures, and tries again.
func (f *follower) repeat(ctx context.Context, failure string, wake <-chan struct{}, step func(context.Context) (pause time.Duration, err error)) error {
	logged := rate.Sometimes{Interval: 10 * time.Second}
	for {
		pause, err := step(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case isFinal(err):
			return fmt.Errorf("cannot follow into %s: %w", f.Place.Name, err)
		case err != nil:
			logged.Do(func() { f.Logger.Warn(failure+"; trying again", "error", err) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-wake:
		case <-time.After(pause):
		}
	}
}

// isFinal reports whether only an operator can mend an error.
func isFinal(err error) bool {
	p, refused := errors.AsType[*api.Problem](err)
	return errors.Is(err, errTwoClusters) || refused && slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusPreconditionFailed}, p.Status)
}

// isGone reports whether an error says that the cluster no longer has some commits.
func isGone(err error) bool {
	p, refused := errors.AsType[*api.Problem](err)
	return refused && p.Code == readgate.ChangesGone
}

// newest returns the cluster's bases, and the segments after the newest. It fails if the place has another cluster's.
func (f *follower) newest(ctx context.Context) (c catalog, err error) {
	if c.bases, err = f.Place.bases(ctx); err != nil || len(c.bases) == 0 {
		return c, err
	}
	if slices.ContainsFunc(c.bases, func(base piece) bool { return base.lineage != f.lineage }) {
		return c, errTwoClusters
	}
	c.segments, err = f.Place.segmentsAfter(ctx, c.bases[len(c.bases)-1])
	return c, err
}

// locked runs a function that uses the follower's positions.
func (f *follower) locked(use func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use()
}
