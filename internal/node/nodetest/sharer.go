package nodetest

import (
	"context"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
)

// A sharer serves a commit as a goroutine with many requests would. In a synctest bubble, whose
// clock moves only while all goroutines wait, it fails the test if the commit holds those others up.
type sharer struct {
	t     testing.TB
	woken chan struct{}
	// shared is when the commit was given the goroutine, or zero once it has that to itself. wentAlone is set if it ever had.
	shared    time.Time
	wentAlone bool
}

// bubbleYears is past any time in a bubble, whose clock starts in 2000, and before any real one.
const bubbleYears = 2020

// GoAlone implements gateway.Sharer.
func (s *sharer) GoAlone() {
	s.takeBack()
	s.wentAlone = true
}

// Wake implements gateway.Waker.
func (s *sharer) Wake() { s.woken <- struct{}{} }

func (s *sharer) lend(step func()) {
	s.shared = time.Now()
	step()
	s.takeBack()
}

func (s *sharer) takeBack() {
	if held := time.Since(s.shared); !s.shared.IsZero() && held > 0 && s.shared.Year() < bubbleYears {
		s.t.Errorf("a commit has held up the requests that share its goroutine for %v", held)
	}
	s.shared = time.Time{}
}

func (s *sharer) commit(ctx context.Context, g *gateway.Gateway, request gateway.CommitRequest) (begun gateway.Committing, outcome readgate.Outcome, err error) {
	var round gateway.Round
	request.Sharer, request.Waker, s.woken = s, s, make(chan struct{}, 1)
	s.lend(func() { begun = g.BeginCommit(ctx, &round, request) })
	for begun.Waits() != gateway.ForNothing {
		if begun.Waits() == gateway.ForWake {
			<-s.woken
		} else {
			round.Submit(ctx, false)
		}
		s.lend(func() { begun.Resume(ctx, &round) })
	}
	s.lend(func() { outcome, err = g.FinishCommit(ctx, begun) })
	return begun, outcome, err
}
