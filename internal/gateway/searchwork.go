package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// Limits on one search, and on one check of it.
const (
	maxSearchedNames = 250_000 // beneath its folder
	maxScannedShards = 50_000  // whose contents it reads
	maxScannedBytes  = 512 << 20
	maxSearchWork    = 2 * time.Second // of one core
)

const (
	namesAtOnce      = 10_000
	maxScannedAtOnce = 2048
	// A search is large if it goes through more names or bytes than these.
	largeSearchNames, largeSearchBytes = 1000, 4 << 20
	// A node has so many large searches under way. They take nothing from its pools of work, where they would hold up listings and large commits.
	maxLargeSearches = 4
)

// A searchWork takes the steps of a search, or of a check of it, within the limits. Call end after the last.
type searchWork struct {
	g      *Gateway
	search *grep.Search
	pay    func(ctx context.Context, work int) error

	large  bool // it has a place among Gateway.largeSearches
	shards int
	bytes  int64
	work   time.Duration
}

// A selection is some shards, in order.
type selection struct {
	names []string
	ids   []readgate.ID
}

func (s *selection) add(name string) {
	s.names, s.ids = append(s.names, name), append(s.ids, readgate.ShardID(name))
}

// list returns the shards that the search selects at a position, until it has enough. It gives each to admit, unless that is nil.
func (w *searchWork) list(ctx context.Context, at readgate.Position,
	enough func(selected int, next string) bool, admit func(context.Context, []readgate.ID, readgate.Position) error,
) (all selection, _ error) {
	if !w.large {
		if err := w.pay(ctx, listingWork); err != nil {
			return all, err
		}
	}
	w.shards, w.bytes = 0, 0
	for after, listed := w.search.After, 0; ; {
		names, more, err := w.g.Partitions.Names(ctx, w.search.Folder, after, namesAtOnce, at)
		if listed += len(names); listed > maxSearchedNames {
			return all, searchTooLarge(`it would go through more than %d names: give a longer "prefix".`, maxSearchedNames)
		} else if err == nil && listed > largeSearchNames {
			err = w.becomeLarge(ctx)
		}
		before := len(all.ids)
		for i := 0; i < len(names) && err == nil; i++ {
			if after = names[i]; enough(len(all.ids), after) {
				more = false
				break
			} else if w.search.Selects(after) {
				all.add(after)
			}
		}
		if err == nil && admit != nil {
			err = admit(ctx, all.ids[before:], at)
		}
		if err != nil || !more {
			return all, err
		}
	}
}

// measure refuses a search that would read too much, before it has read anything.
func (w *searchWork) measure(ctx context.Context, shards []readgate.ID, at readgate.Position) error {
	if !w.search.ReadsContent() {
		return nil
	}
	_, err := w.scan(ctx, replica.Scan{Shards: shards, For: replica.ForSize, At: at})
	switch w.shards += len(shards); {
	case w.shards > maxScannedShards || w.bytes > maxScannedBytes:
		return searchTooLarge(`it would read more than %d shards or %d MiB: give a longer "prefix", or a "glob".`, maxScannedShards, maxScannedBytes>>20)
	case err == nil && w.bytes > largeSearchBytes:
		return w.becomeLarge(ctx)
	}
	return err
}

func (w *searchWork) scan(ctx context.Context, scan replica.Scan) ([]replica.ShardFinding, error) {
	scan.Search, scan.MaxWork = w.search, maxSearchWork-w.work
	scanned, err := w.g.Partitions.Scan(ctx, scan)
	if w.work, w.bytes = w.work+scanned.Work, w.bytes+scanned.Bytes; w.work >= maxSearchWork {
		return nil, searchTooLarge(`it would take more than %v: give a longer "prefix", a "glob", or a pattern with more fixed text.`, maxSearchWork)
	} else if err != nil {
		return nil, err
	}
	return scanned.Found, nil
}

// becomeLarge waits for a place among the large searches.
func (w *searchWork) becomeLarge(ctx context.Context) error {
	if w.large {
		return nil
	}
	admission.From(ctx).Rest()
	select {
	case w.g.largeSearches <- struct{}{}:
		w.large = true
		return nil
	case <-time.After(admission.DefaultMaxWait):
		return admission.ErrOverloaded
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *searchWork) end() {
	if w.large {
		<-w.g.largeSearches
	}
}
