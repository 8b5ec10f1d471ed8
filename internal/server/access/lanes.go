package access

import (
	"container/list"
	"context"
	"sync"
)

// lanes are locks by name. One exists only while somebody has it.
//
// After a search that has found its signer, the first to come goes next. After any other, the last does.
// So right signatures form a queue, and a flood of wrong ones waits behind itself.
type lanes struct {
	mu   sync.Mutex
	open map[string]*list.List // of those that wait, each with a channel that is closed at its turn
}

// within calls f while it has a lane's lock, unless ctx ends first.
func (ls *lanes) within(ctx context.Context, name string, f func() (found bool, _ error)) (err error) {
	turn := make(chan struct{})
	place, found := ls.enter(name, turn), false
	defer func() { ls.leave(name, place, turn, found) }()
	select {
	case <-turn:
		found, err = f()
		return err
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

func (ls *lanes) leave(name string, place *list.Element, turn chan struct{}, found bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	waiting := ls.open[name]
	select {
	case <-turn:
		next := waiting.Back()
		if found {
			next = waiting.Front()
		}
		if next != nil {
			close(waiting.Remove(next).(chan struct{}))
		} else {
			delete(ls.open, name)
		}
	default:
		waiting.Remove(place)
	}
}
