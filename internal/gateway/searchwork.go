package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/queues"
	"readgate/internal/replica"
)

// Limits on one search, and on one check of all of a session's.
const (
	maxSearchedNames = 250_000 // beneath its folder
	maxScannedShards = 50_000  // whose contents it reads
	maxScannedBytes  = 512 << 20
	maxSearchWork    = 2 * time.Second // of one core
)

// maxSearches bounds the different ones that count for a session. Each may keep 8 KB in it.
const maxSearches = 1000

const (
	namesAtOnce      = 10_000
	maxScannedAtOnce = 2048
	// Work is large if it goes through more names or bytes than these.
	largeSearchNames, largeSearchBytes = 1000, 4 << 20
	// A check is large only while it lists names. That is brief, but takes no turns on the cores.
	maxLargeSearches, maxLargeChecks = 4, 2
)

// largeSearches admits a few at a time, and one of each session. They take nothing from the node's
// pools of work, where they would hold up listings and large commits for as long as they last.
type largeSearches struct {
	bySession queues.ByShard
	running   chan struct{}
}

func newLargeSearches(atOnce int) *largeSearches {
	return &largeSearches{running: make(chan struct{}, atOnce)}
}

// A searchWork takes the steps of one search, or of one check of a session's searches, within the limits. Call end after the last.
// Only pick and scan are safe for concurrent use.
type searchWork struct {
	g       *Gateway
	session readgate.ID
	pay     func(ctx context.Context, work int) error
	large   *largeSearches

	leave     func() // is set while it has a place among those
	workNanos atomic.Int64
}

// list gives the names in a folder at a position to take, some at a time, until that has had enough.
func (w *searchWork) list(ctx context.Context, folder, after string, at readgate.Position, take func(names []string) (enough bool, _ error)) error {
	if w.leave == nil {
		if err := w.pay(ctx, listingWork); err != nil {
			return err
		}
	}
	for listed := 0; ; {
		var names []string
		var more bool
		err := w.g.Partitions.InTurn(ctx, func() (err error) {
			names, more, err = w.g.Partitions.Names(ctx, folder, after, namesAtOnce, at)
			return err
		})
		if listed += len(names); listed > maxSearchedNames {
			return searchTooLarge(`it would go through more than %d names: give a longer "prefix".`, maxSearchedNames)
		} else if err == nil && listed > largeSearchNames {
			err = w.becomeLarge(ctx)
		}
		if err != nil {
			return err
		}
		if enough, err := take(names); enough || err != nil || !more {
			return err
		}
		after = names[len(names)-1]
	}
}

var errSearchTooSlow = searchTooLarge(`it would take too long: give a longer "prefix", a simple "glob", or a pattern with more fixed text.`)

// pick returns the first of some names that a search selects, up to a limit.
func (w *searchWork) pick(ctx context.Context, search *grep.Search, names []string, limit int) ([]string, error) {
	left := maxSearchWork - time.Duration(w.workNanos.Load())
	names, work, err := w.g.Partitions.Select(ctx, search, names, limit, left)
	if w.workNanos.Add(int64(work)); work >= left {
		return nil, errSearchTooSlow
	}
	return names, err
}

func (w *searchWork) scan(ctx context.Context, scan replica.Scan) (replica.Scanned, error) {
	scan.MaxWork = maxSearchWork - time.Duration(w.workNanos.Load())
	scanned, err := w.g.Partitions.Scan(ctx, scan)
	if w.workNanos.Add(int64(scanned.Work)); scanned.Work >= scan.MaxWork {
		return replica.Scanned{}, errSearchTooSlow
	} else if err != nil {
		return replica.Scanned{}, err
	}
	return scanned, nil
}

// becomeLarge waits for a place among the large searches.
func (w *searchWork) becomeLarge(ctx context.Context) error {
	if w.leave != nil {
		return nil
	}
	admission.From(ctx).Rest()
	longest := admission.DefaultMaxWait
	if deadline, limited := ctx.Deadline(); limited {
		longest = min(longest, time.Until(deadline))
	}
	// The request's own context must have no child with a timer; see admission.Pass.In.
	waiting, cancel := context.WithTimeout(w.g.Sequencer.Running(), longest)
	defer cancel()
	leave := w.large.bySession.Enter(waiting, w.session)
	select {
	case w.large.running <- struct{}{}:
		w.leave = leave
		return nil
	case <-waiting.Done():
		leave()
		return admission.ErrOverloaded
	}
}

// end gives up that place. The work may go on.
func (w *searchWork) end() {
	if w.leave != nil {
		<-w.large.running
		w.leave()
		w.leave = nil
	}
}
