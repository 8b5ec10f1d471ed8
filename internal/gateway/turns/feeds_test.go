package turns_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
)

// follow gets a page of a feed, and returns where the next begins.
func (w *world) follow(session, prefix string, since readgate.Position) readgate.Position {
	ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	g := w.gateway(session)
	if err := g.AwaitTurnToFollow(ctx, session, prefix); err != nil {
		w.Fatal(err)
	}
	page, err := g.Commits(ctx, record.Query{After: since, Filter: record.Filter{Prefix: prefix}, Limit: record.MaxLimit})
	if err != nil {
		w.Fatal(err)
	}
	receipts, err := g.ReadChanges(ctx, gateway.ChangesRequest{Session: session, Prefix: prefix, After: since, Page: page, Complete: !page.More})
	if err != nil || page.More {
		w.Fatal(err, page.More)
	}
	for _, receipt := range receipts {
		g.Announce(receipt)
		g.Settle(receipt, true)
	}
	return page.Through
}

func TestAQuickFollowerOfABusyFolderGetsAGuard(t *testing.T) {
	const every, length = think / 4, 20 * time.Second
	for _, prefix := range []string{"", "events/", "events/new/"} {
		t.Run("prefix="+prefix, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var produced atomic.Int64
				w.agents.Go(func() {
					for ; time.Since(w.began) < length; time.Sleep(every) {
						n := produced.Add(1)
						if verdict, _ := w.commit(fmt.Sprint("producer", n), fmt.Sprint("events/new/", n)); verdict != readgate.Accepted {
							w.Errorf("a producer got %v", verdict)
						}
					}
				})
				var next readgate.Position
				accepts := 0
				for time.Since(w.began) < length-2*think {
					next = w.follow("follower", prefix, next)
					time.Sleep(think)
					if verdict, _ := w.commit("follower", "digest"); verdict == readgate.Accepted {
						accepts++
					}
				}
				if accepts < int(length/(30*think)) || produced.Load() < int64(length/every)*8/10 {
					w.Errorf("the follower landed %d commits, and the producer %d", accepts, produced.Load())
				}
			})
		})
	}
}
