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
	"readgate/internal/server/backups"
)

// Config says what a follower copies, and where to.
type Config struct {
	// Nodes are those to start with. The cluster names the others.
	Nodes []*admin.Client
	Place *Place
	// Interval is the time from one segment to the next, and Keep how far back a restore can go.
	Interval, Keep time.Duration
	// ContinueAfter is the operator's word that a place which ends there is this cluster's, though that cannot be proved.
	ContinueAfter readgate.Position
	Logger        *slog.Logger
}

// A follower is what its three goroutines share. The tail stores segments. The checker reads them back, and tells
// the cluster what can be restored. The keeper takes bases and drops what is old. None holds another up.
type follower struct {
	Config
	cluster                           *nodes
	lineage                           uint64
	wakeTail, wakeChecker, wakeKeeper chan struct{}

	mu sync.Mutex
	// The tail has come to saved. unchecked are the segments that it has stored since the checker last looked.
	saved     Point
	unchecked []piece
	// base is the newest, once the keeper has read it back.
	base piece
	// No base up to broken leads to the latest moment. The cluster has been told so of those up to reported.
	broken, reported readgate.Position
	// The place is known to have this cluster's history up to claimed. A base waits for that to reach wanted.
	claimed, wanted readgate.Position
	// unclaimed is set while the tail has stored segments, and has not seen that no other cluster does so too.
	unclaimed, tailFails bool
}

// Follow keeps the backup up to date until ctx ends, and then saves the last commits.
// It rides out the faults of the cluster and the place, and returns an error only where trying again cannot help.
func Follow(ctx context.Context, cfg Config) (err error) {
	f := &follower{
		Config: cfg, cluster: &nodes{Roaming: admin.NewRoaming(patience, cfg.Nodes...)},
		wakeTail: make(chan struct{}, 1), wakeChecker: make(chan struct{}, 1), wakeKeeper: make(chan struct{}, 1),
	}
	t, k, c := &tail{follower: f}, f.newKeeper(), f.newChecker()
	if err := t.resume(ctx); err != nil {
		return err
	}
	defer func() { err = t.withdraw(ctx, err) }()
	if _, err := t.step(ctx); isFinal(err) { // before a copy's keeper can change anything
		return fmt.Errorf("cannot follow into %s: %w", f.Place.Name, err)
	}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return f.repeat(running, "cannot save the latest commits", f.wakeTail, t.step) })
	group.Go(func() error { return f.repeat(running, "cannot check the backup", f.wakeChecker, c.step) })
	group.Go(func() error { return f.repeat(running, "cannot take or check a base", f.wakeKeeper, k.step) })
	if err := group.Wait(); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	if err := t.finish(ctx); err != nil {
		return err
	}
	err = verify(ctx, k, c)
	if err == nil { // damage that no list shows may have come since an object was read
		rereading, cancel := context.WithTimeout(ctx, lastRereadFor)
		defer cancel()
		if failure := verify(rereading, f.newKeeper(), f.newChecker()); rereading.Err() == nil || errors.Is(failure, ErrGap) {
			err = failure
		}
	}
	if err != nil {
		return fmt.Errorf("stopped at %v, but cannot show that the latest commits can be restored: %w", t.end, err)
	}
	f.Logger.Info("stopped", "position", t.end.Position)
	return nil
}

// lastRereadFor is how long a follower that stops spends on objects that it has read before.
const lastRereadFor = 5 * time.Second

func (f *follower) newKeeper() *keeper { return &keeper{follower: f, readings: map[piece]reading{}} }

func (f *follower) newChecker() *checker {
	return &checker{follower: f, readings: map[piece]reading{}, agreed: map[overlap]bool{}}
}

// verify lists the place, and reads back whatever the latest moment needs that is yet to be read.
func verify(ctx context.Context, k *keeper, c *checker) error {
	const mostTries = 5
	for tries := 1; ; tries++ {
		stored, _, err := k.survey(ctx)
		if err == nil {
			err = k.offerBase(ctx, stored)
		}
		if c.listedAt = (time.Time{}); err == nil {
			_, err = c.check(ctx)
		}
		if !errors.Is(err, errDropped) || tries == mostTries { // by another follower, which has stored a later one
			return err
		}
	}
}

// period is the time from one list of the place to the next.
func (f *follower) period() time.Duration { return min(checkIntervals*f.Interval, time.Minute) }

func wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

// reportGap is tellGap, unless the cause is only that the base has been dropped.
func (f *follower) reportGap(ctx context.Context, base piece, cause error) error {
	if err := f.Place.stillHas(ctx, base); err != nil {
		return err
	}
	return f.tellGap(ctx, base, cause)
}

// tellGap has a new base taken, and tells the log and the cluster, once for each base. It then returns an ErrGap.
func (f *follower) tellGap(ctx context.Context, base piece, cause error) error {
	var known, told bool
	f.locked(func() {
		known, told = base.Position <= f.broken, base.Position <= f.reported
		f.broken = max(f.broken, base.Position)
	})
	if !known {
		f.Logger.Error("the backup has a gap, and nothing after it can be restored until a new base is finished", "cause", cause)
		wake(f.wakeKeeper)
	}
	if !told {
		now, err := f.cluster.lineage(ctx)
		if err == nil {
			err = f.cluster.report(ctx, backups.Report{Kind: backups.Gap, Time: now.Time})
		}
		if err != nil {
			return fmt.Errorf("cannot report a gap (%v): %w", cause, err) //nolint:errorlint // what counts is that it must be tried again
		}
		f.locked(func() { f.reported = max(f.reported, base.Position) })
	}
	return fmt.Errorf("%w: %w", ErrGap, cause)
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
	return isRefusal(err) || refused && slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusPreconditionFailed}, p.Status)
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
