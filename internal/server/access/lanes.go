package access

import (
	"container/list"
	"context"
	"sync"
)

// lanes are locks by name. One exists only while somebody has it.
//
// The last to come goes first. A flood then waits behind itself, where in a queue all that came after it would wait too.
type lanes struct {
	mu   sync.Mutex
	open map[string]*list.List // of those that wait, each with a channel that is closed at its turn
}

// within calls f while it has a lane's lock, unless ctx ends first.
func (ls *lanes) within(ctx context.Context, name string, f func() error) error {
	turn := make(chan struct{})
	defer ls.leave(name, ls.enter(name, turn), turn)
	select {
	case <-turn:
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (ls *lanes) enter(name string, turn chan struct{}) *list.Element {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if waiting := ls.open[name]; waiting != nil {
		return waiting.PushBack(turn)
	}
	ls.open[name] = list.New()
	close(turn)
	return nil
}

func (ls *lanes) leave(name string, place *list.Element, turn chan struct{}) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	waiting := ls.open[name]
	select {
	case <-turn:
		if next := waiting.Back(); next != nil {
			close(waiting.Remove(next).(chan struct{}))
		} else {
			delete(ls.open, name)
		}
	default:
		waiting.Remove(place)
	}
}
