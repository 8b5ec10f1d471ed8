package content

import (
	"context"
	"sync"

	"readgate/internal/replica"
)

// loads lets requests share a load: when a shard that everyone reads changes, one of them fetches it.
// Package singleflight would not say when the last of them has taken the result, which must then be released.
type loads struct {
	mu      sync.Mutex
	running map[replica.ContentRequest]*load
}

type load struct {
	users  int // the requests that wait, and its goroutine
	giveUp context.CancelFunc
	done   chan struct{}
	doc    Document
	err    error
}

// loadOnce is Load, for as long as any request wants the result.
func (c *Cache) loadOnce(ctx context.Context, request replica.ContentRequest, held *Document) (Document, error) {
	ls := &c.loads
	ls.mu.Lock()
	l := ls.running[request]
	if l == nil {
		wanted, giveUp := context.WithCancel(context.Background()) // a request's own may be reused once it is over
		l = &load{users: 1, giveUp: giveUp, done: make(chan struct{})}
		ls.running[request] = l
		from := held.share()
		go func() {
			l.doc, l.err = c.Load(wanted, request, &from)
			from.Release()
			close(l.done)
			ls.leave(request, l)
		}()
	}
	l.users++
	ls.mu.Unlock()
	defer ls.leave(request, l)
	select {
	case <-l.done:
		return l.doc.share(), l.err
	case <-ctx.Done():
		return Document{}, ctx.Err()
	}
}

func (ls *loads) leave(request replica.ContentRequest, l *load) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l.users--; ls.running[request] == l && (l.users <= 1 || isClosed(l.done)) {
		delete(ls.running, request)
		l.giveUp()
	}
	if l.users == 0 {
		l.doc.Release()
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
