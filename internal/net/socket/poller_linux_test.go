package socket

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// A beatRig has a listener whose poller beats only when the test says so.
type beatRig struct {
	*pacedListener
	batches  chan []any
	accepted chan Conn
	newest   net.Conn // the client's side
}

// newBeatRig returns once Accept waits, and requests have come on an old connection and on one that is yet to be accepted.
func newBeatRig(t *testing.T) *beatRig {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	r := &beatRig{&pacedListener{addr: plain.Addr()}, make(chan []any, 4), make(chan Conn, 1), nil}
	fd, err := kernel.Adopt(plain)
	check(err)
	p := &poller{listener: r.pacedListener, began: time.Now()}
	p.Ready = func(owners []any, _ time.Time) { r.batches <- slices.Clone(owners) }
	p.sockets, err = kernel.NewEpoll()
	check(err)
	check(p.watch(&r.descriptor, fd))
	t.Cleanup(func() { _, _ = r.Close(), p.sockets.Close() })
	dial := func() net.Conn {
		c, err := net.Dial("tcp", r.addr.String())
		check(err)
		t.Cleanup(func() { _ = c.Close() })
		until(func() bool { return kernel.Readable(fd) })
		return c
	}
	client := dial()
	old := acceptPaced(t, r)
	old.Park("old")
	go r.acceptOne()
	until(r.waits)
	say(t, client)
	r.newest = dial()
	say(t, r.newest)
	until(func() bool { return Readable(old) })
	return r
}

func (r *beatRig) acceptOne() {
	if c, err := r.Accept(); err == nil {
		r.accepted <- c.(Conn)
	}
}

func until(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

func TestNewConnectionSharesTheBatchOfItsBeat(t *testing.T) {
	r := newBeatRig(t)
	r.poller.beat(true)
	c := <-r.accepted
	defer c.Close()
	until(func() bool { return Readable(c) })
	c.Park("new")
	go r.acceptOne()
	if batch := <-r.batches; !slices.Equal(batch, []any{"old", "new"}) {
		t.Errorf("the first batch is %v", batch)
	}
}

func TestSlowAcceptHoldsRequestsBackForOneBeatAtMost(t *testing.T) {
	r := newBeatRig(t)
	r.poller.beat(true)
	defer (<-r.accepted).Close()
	if r.poller.beat(true); len(r.batches) != 1 {
		t.Errorf("two beats have handed over %d batches", len(r.batches))
	}
}

// The test takes the steps of Paced itself, with a stall between them.
func TestStallAtTheStartFlushesTheListenerOnlyOnceItIsWatched(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	fd, err := kernel.Adopt(plain)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		l, flushes, ended := &pacedListener{addr: plain.Addr()}, make(chan func(), 8), make(chan time.Duration)
		defer close(ended)
		// Pause holds the beats back, since simulated time stands still while one waits in the kernel. The pulse polls.
		p, err := newPoller(Pacing{Pause: func() time.Duration { return <-ended }, Stalled: func(flush func()) { flushes <- flush }}, l)
		if err != nil {
			t.Fatal(err)
		}
		p.polled.Store(-int64(timing.MaxBlindSpell)) // any poll from now on finds a stall
		if time.Sleep(2 * pulseEvery); len(flushes) > 0 {
			t.Error("a listener that has no poller yet was to be flushed")
		}
		if err := p.watch(&l.descriptor, fd); err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		p.start()
		if time.Sleep(2 * pulseEvery); len(flushes) != 1 {
			t.Fatalf("the stall was told of %d times", len(flushes))
		}
		(<-flushes)()
	})
}

// Every answer follows such a look, so one that waited for the poller would have all cores wait for each other.
func TestLookingForAHangUpNeedsNoPollUnlessThereIsOne(t *testing.T) {
	r := newBeatRig(t)
	r.poller.beat(true)
	c := <-r.accepted
	defer c.Close()
	if _, err := c.Read(make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	polled := r.poller.polled.Add(int64(time.Hour)) // or a slow machine would poll for its stall
	if HungUp(c) || r.poller.polled.Load() != polled {
		t.Error("a quiet connection has hung up, or was polled")
	}
	if err := r.newest.Close(); err != nil {
		t.Fatal(err)
	}
	if until(func() bool { return Ended(c) }); !HungUp(c) {
		t.Error("the hang-up was not seen before the next beat")
	}
}

// Were it handed over at once, each pipeline would keep a goroutine ready to run.
func TestConnectionsThatYieldAreHandedOverTogetherByALaterPoll(t *testing.T) {
	r := newBeatRig(t)
	r.poller.beat(false)
	c := <-r.accepted
	defer c.Close()
	<-r.batches
	synctest.Test(t, func(t *testing.T) {
		var batches [][]any
		r.poller.Ready = func(owners []any, _ time.Time) { batches = append(batches, slices.Clone(owners)) }
		c.Yield("one", r.poller.began)
		c.Yield("another", r.poller.began)
		time.Sleep(2 * turnAfter)
		if synctest.Wait(); len(batches) != 1 || len(batches[0]) != 2 {
			t.Errorf("the batches are %v", batches)
		}
	})
}
