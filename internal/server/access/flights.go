package access

import (
	"context"
	"sync"
	"time"
)

// A secret that the copy lacks needs a fetch that began after its request. On slow disks the request has
// no time to wait for an earlier one first, so these fetches may overlap. They begin minFetchGap apart.

// A flight is one such fetch.
type flight struct {
	begins time.Time
	ended  chan struct{}
}

type flights struct {
	mu   sync.Mutex
	last flight
}

// after returns a flight that begins after a time, or now. If it is new, the caller must make the fetch.
func (fs *flights) after(since time.Time) (_ flight, isNew bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	select {
	case <-fs.last.ended:
	default:
		if fs.last.begins.After(since) {
			return fs.last, false
		}
	}
	pause := max(0, time.Until(fs.last.begins.Add(minFetchGap)))
	fs.last = flight{time.Now().Add(pause), make(chan struct{})}
	return fs.last, true
}

// refreshAtOnce is refresh without the wait for a fetch that began too early.
func (s *Store) refreshAtOnce(ctx context.Context, since time.Time) error {
	for !s.cache.Load().asOf.After(since) {
		if err := ctx.Err(); err != nil {
			return err
		}
		f, isNew := s.flights.after(since)
		if isNew {
			return s.fly(ctx, f)
		}
		select {
		case <-f.ended:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Store) fly(ctx context.Context, f flight) error {
	defer close(f.ended)
	time.Sleep(time.Until(f.begins))
	return s.fetchFrom(ctx, time.Now())
}
