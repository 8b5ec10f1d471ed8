package access

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// lanes are locks by name. One exists only while somebody has it or waits for it.
type lanes struct {
	mu   sync.Mutex
	open map[string]*lane
}

type lane struct {
	lock  *semaphore.Weighted
	users int
}

// within calls f while it has a lane's lock, unless ctx ends first.
func (ls *lanes) within(ctx context.Context, name string, f func() error) error {
	l := ls.count(name, 1)
	defer ls.count(name, -1)
	if err := l.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.lock.Release(1)
	return f()
}

func (ls *lanes) count(name string, users int) *lane {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.open[name]
	if l == nil {
		l = &lane{lock: semaphore.NewWeighted(1)}
		ls.open[name] = l
	}
	if l.users += users; l.users == 0 {
		delete(ls.open, name)
	}
	return l
}
