package node_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/core/record"
	"readgate/internal/node/nodetest"
)

// A dozingContext holds up its caller for a second, at one of the times that it is asked whether it is done.
type dozingContext struct {
	context.Context
	left atomic.Int64
}

func (c *dozingContext) Done() <-chan struct{} {
	if c.left.Add(-1) == -1 {
		time.Sleep(time.Second)
	}
	return c.Context.Done()
}

// The lookout of another query passes the commit while this one is held up.
func TestAQueryThatIsSlowToWaitMissesNoCommit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		query := func(ctx context.Context, prefix string) <-chan string {
			told := make(chan string, 1)
			go func() {
				page, err := s.Nodes[0].Gateway().Commits(ctx, record.Query{Filter: record.Filter{Prefix: prefix}, Wait: 3 * time.Second})
				if err != nil {
					told <- err.Error()
				} else {
					told <- tell(page.Commits)
				}
			}()
			return told
		}
		for step := range int64(8) {
			other := query(s.t.Context(), "other/")
			time.Sleep(100 * time.Millisecond)
			ctx := &dozingContext{Context: s.t.Context()}
			ctx.left.Store(step)
			told := query(ctx, fmt.Sprint(step, "/"))
			time.Sleep(100 * time.Millisecond)
			s.Run(fmt.Sprintf("ann put %d/a x => accepted v%d", step, step+1))
			if got := <-told; got != fmt.Sprintf("ann creates %d/a:0", step) {
				s.t.Errorf("held up at step %d, it got %q", step, got)
			}
			<-other
		}
	})
}
