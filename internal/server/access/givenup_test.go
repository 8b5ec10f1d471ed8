package access_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/wanted"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

// The node is cut off just after it has admitted the requests.
func TestAChangeOfTheTableThatIsGivenUpIsNotMadeAndEndsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		at := (c.Leader() + 1) % 3
		s := storesOf(c)[at]
		old, revoked := issue(t, s, "old")
		_, kept := issue(t, s, "kept")
		c.Net.Pause(nodetest.Address(at))

		var gone atomic.Bool
		stoppable := wanted.While(t.Context(), func() error {
			if gone.Load() {
				return errors.New("hung up")
			}
			return nil
		})
		var requests sync.WaitGroup
		for _, change := range []func(context.Context) error{
			func(ctx context.Context) error { return s.RetireEpoch(ctx, 0) },
			func(ctx context.Context) error { _, err := s.BeginEpoch(ctx, []string{"new"}, true); return err },
			s.ResumeAll,
		} {
			requests.Go(func() {
				if change(stoppable) == nil {
					t.Error("a change was made after its client had gone")
				}
			})
		}
		requests.Go(func() {
			if err := s.Revoke(t.Context(), old.ID); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Second)
		gone.Store(true)
		c.Net.Resume(nodetest.Address(at))
		requests.Wait()
		authenticate(t, s, revoked, access.ErrUnknownToken)
		authenticate(t, s, kept, nil)
	})
}
