package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/wanted"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
)

type number struct{ n int }

func (n *number) Fields(c *wire.Codec) { wire.Int(c, &n.n) }

const errNegative Error = "that is negative"

// start returns an endpoint that doubles a number n, and takes n milliseconds to.
func start(t *testing.T, net *memnet.Net, address string) *Endpoint {
	e := New(address, net.Attach(address))
	OnCall(e, Heads, func(ctx context.Context, request *number) (*number, error) {
		if request.n < 0 {
			return nil, errNegative
		}
		select {
		case <-time.After(time.Duration(request.n) * time.Millisecond):
			return &number{2 * request.n}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	e.Start()
	t.Cleanup(func() { e.Close() })
	return e
}

func double(e *Endpoint, to string, n int) (int, error) {
	var answer number
	err := e.Call(context.Background(), time.Second, to, Heads, &number{n}, &answer)
	return answer.n, err
}

func withPair(t *testing.T, test func(t *testing.T, net *memnet.Net, a, b *Endpoint)) {
	synctest.Test(t, func(t *testing.T) {
		net := memnet.New(1)
		test(t, net, start(t, net, "a"), start(t, net, "b"))
	})
}

func TestAnswersAndErrorsComeBack(t *testing.T) {
	withPair(t, func(t *testing.T, net *memnet.Net, a, _ *Endpoint) {
		net.SetConditions(memnet.Conditions{Duplicate: 1, Reorder: 0.5})
		for _, to := range []string{"a", "b"} {
			for n := range 20 {
				if got, err := double(a, to, n); got != 2*n || err != nil {
					t.Errorf("%s doubled %d to %d, %v", to, n, got, err)
				}
			}
			if _, err := double(a, to, -1); !errors.Is(err, errNegative) {
				t.Errorf("%s: %v", to, err)
			}
		}
		if err := a.Call(t.Context(), time.Second, "b", Heads, &None{}, new(number)); err == nil || err.Error() != wire.ErrMalformed.Error() {
			t.Errorf("a malformed request: %v", err)
		}
		if len(a.calls) != 0 {
			t.Errorf("%d calls are left over", len(a.calls))
		}
	})
}

func TestCallFailsAsSoonAsItIsKnownTo(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(net *memnet.Net, b *Endpoint)
		after time.Duration
	}{
		"crashed":     {func(net *memnet.Net, _ *Endpoint) { net.Crash("b") }, 10 * time.Millisecond},
		"powered off": {func(net *memnet.Net, _ *Endpoint) { net.PowerOff("b") }, time.Second},
		"muted":       {func(_ *memnet.Net, b *Endpoint) { b.Mute() }, time.Second},
	} {
		withPair(t, func(t *testing.T, net *memnet.Net, a, b *Endpoint) {
			time.AfterFunc(10*time.Millisecond, func() { c.fault(net, b) })
			began := time.Now()
			if _, err := double(a, "b", 100); !errors.Is(err, ErrUnreachable) || time.Since(began) != c.after {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestReplyToAnEarlierProcessMatchesNoCall(t *testing.T) {
	withPair(t, func(t *testing.T, net *memnet.Net, a, _ *Endpoint) {
		a.Go("b", Heads, &number{50}, make(chan Reply, 1))
		synctest.Wait()
		if got, err := double(start(t, net, "a"), "b", 100); got != 200 || err != nil {
			t.Errorf("got %d, %v", got, err)
		}
	})
}

func TestCallsBeyondTheBoundAreRefused(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *Endpoint) {
		b.nServing = maxServing - 1
		a.Go("b", Heads, &number{100}, make(chan Reply, 1))
		if _, err := double(a, "b", 1); !errors.Is(err, ErrBusy) {
			t.Errorf("at the bound: %v", err)
		}
		time.Sleep(time.Second)
		if _, err := double(a, "b", 1); err != nil {
			t.Errorf("below it: %v", err)
		}
	})
}

// FuzzReceive checks that a frame reaches a handler only if it is a whole notice of its kind.
func FuzzReceive(f *testing.F) {
	for _, frame := range [][]byte{
		wire.Marshal(&header{kind: Heartbeat}, &number{5}), wire.Marshal(&header{kind: reply, id: 1}), wire.Marshal(&header{kind: kinds}), {byte(Heartbeat)}, nil,
	} {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		e, handled := New("a", nil), false
		OnNotice(e, Heartbeat, func(string, *number) { handled = true })
		e.Receive("b", frame)
		var h header
		c := wire.Reader(frame)
		h.Fields(&c)
		new(number).Fields(&c)
		if want := c.Finish() == nil && h.kind == Heartbeat && h.version == 0; handled != want {
			t.Fatalf("%x: handled is %v", frame, handled)
		}
	})
}

func TestNoCallOutlastsItsEndpoint(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, _ *Endpoint) {
		time.AfterFunc(time.Millisecond, func() { a.Close() })
		began := time.Now()
		for range 2 { // one that is under way, and one that begins afterwards
			if _, err := double(a, "b", 500); !errors.Is(err, ErrUnreachable) || time.Since(began) > time.Millisecond {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		}
	})
}

func TestACallThatIsGivenUpDoesNotWaitAtAPausedNode(t *testing.T) {
	withPair(t, func(t *testing.T, net *memnet.Net, a, _ *Endpoint) {
		var handled atomic.Int32
		c := New("c", net.Attach("c"))
		OnCall(c, Ping, func(context.Context, *None) (*None, error) { return &None{}, nil })
		OnCall(c, Vouch, func(context.Context, *None) (*None, error) { handled.Add(1); return &None{}, nil })
		c.Start()
		defer c.Close()
		stopped := time.Now().Add(time.Minute)
		ctx := wanted.While(t.Context(), func() error {
			if time.Now().After(stopped) {
				return errNegative
			}
			return nil
		})
		for i, pause := range []time.Duration{0, 2 * time.Second, time.Minute} {
			net.Pause("c")
			time.AfterFunc(pause, func() { net.Resume("c") })
			err := a.CallIfWanted(ctx, []time.Duration{time.Second, time.Second, time.Hour}[i], "c", Vouch, &None{}, &None{})
			if time.Sleep(3 * time.Second); (err == nil) != (pause == 0) || handled.Load() != 1 {
				t.Fatalf("after a pause of %v, %d calls have been handled: %v", pause, handled.Load(), err)
			}
		}
	})
}
