package rpc

import (
	"context"
	"errors"
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
)

func TestAWatchedCallWaitsExactlyWhileItsAnswerCanCome(t *testing.T) {
	for name, c := range map[string]struct {
		work   time.Duration
		fault  func(*memnet.Net)
		want   error
		within time.Duration
	}{
		"a slow handler":       {10 * time.Second, func(*memnet.Net) {}, nil, 10 * time.Second},
		"a handler that hangs": {time.Minute, func(*memnet.Net) {}, ErrUnreachable, maxWorkTime + probeEvery},
		"a silent peer":        {0, func(net *memnet.Net) { net.Cut("b", "a") }, ErrUnreachable, 3 * time.Second},
		"a lost answer": {0, func(net *memnet.Net) {
			net.Cut("b", "a")
			time.AfterFunc(time.Millisecond, net.Heal)
		}, ErrUnreachable, probeEvery},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, net *memnet.Net, a, b *Endpoint) {
				OnCall(b, Copy, func(context.Context, *None) (*None, error) {
					time.Sleep(c.work)
					return &None{}, nil
				})
				c.fault(net)
				began := time.Now()
				if err := a.CallWatched(t.Context(), "b", Copy, &None{}, &None{}); !errors.Is(err, c.want) || time.Since(began) > c.within {
					t.Errorf("got %v after %v", err, time.Since(began))
				}
				time.Sleep(c.work)
			})
		})
	}
}
