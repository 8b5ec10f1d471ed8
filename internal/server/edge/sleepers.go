package edge

import (
	"container/list"
	"sync"
	"time"

	"readgate/internal/base/wait"
)

// tokenInterval is how often the sleepers' tokens are checked.
const tokenInterval = 500 * time.Millisecond

// sleepers are a server's sleeping requests.
//
// One write can wake thousands, and each takes eight times the memory while it looks at its session.
// So only a few look at a time, and the rest stay queued. That leaves room for agents' requests.
type sleepers struct {
	server *Server

	mu        sync.Mutex
	asleep    list.List // of *sleep, like the next two
	urgent    list.List // have been woken, and must soon be answered
	woken     list.List
	looking   int
	reviewing bool
}

func (l *sleepers) add(s *sleep) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.place = l.asleep.PushBack(s)
	if !l.reviewing {
		l.reviewing = true
		l.server.http1.Go(l.review)
	}
}

// rouse puts a request in a lobby, in its turn. It must then call looked.
func (l *sleepers) rouse(s *sleep) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asleep.Remove(s.place)
	if s.evicted.Load() || time.Until(s.answerBy) < l.server.clock.Timeout {
		l.urgent.PushBack(s)
	} else {
		l.woken.PushBack(s)
	}
	l.dispatch()
}

func (l *sleepers) looked() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looking--
	l.dispatch()
}

func (l *sleepers) dispatch() {
	for _, queue := range [...]*list.List{&l.urgent, &l.woken} {
		for ; queue.Len() > 0 && l.looking < l.server.admission.MaxWaking(); l.looking++ {
			l.server.woken.Enter(queue.Remove(queue.Front()).(*sleep).x)
		}
	}
}

// review wakes the requests whose tokens have ended, and all when the server stops. It returns once none sleeps.
func (l *sleepers) review() {
	for more := true; more; {
		stopping := !wait.For(l.server.streams, tokenInterval)
		var ended []*sleep
		l.mu.Lock()
		for e := l.asleep.Front(); e != nil; e = e.Next() {
			if s := e.Value.(*sleep); stopping || !s.holds() {
				ended = append(ended, s)
			}
		}
		more = !stopping && l.asleep.Len() > 0
		l.reviewing = more
		l.mu.Unlock()
		for _, s := range ended {
			s.wake()
		}
	}
}
