package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"readgate/internal/base/wait"
)

const (
	dialTimeout = time.Second
	// knockInterval is how soon a path that has come back is noticed. TCP by itself repeats
	// a lost SYN after a second, and lost data after a wait that doubles each time.
	knockInterval = 100 * time.Millisecond
)

var errNoAnswer = errors.New("no answer to a dial")

type attempt struct {
	raw net.Conn
	err error
}

// knock connects to an address. While its first attempt is unanswered it makes
// short ones beside it, one at a time.
func (l *link) knock(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, dialTimeout, errNoAnswer)
	defer cancel()
	ended := make(chan attempt)
	for timeout := dialTimeout; ; timeout = knockInterval {
		l.net.running.Go(func() { l.try(ctx, address, timeout, ended) })
		select {
		case a := <-ended:
			return a.raw, a.err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(knockInterval):
		}
	}
}

// try makes one attempt to connect, and reports it unless that has taken too long.
func (l *link) try(ctx context.Context, address string, timeout time.Duration, ended chan<- attempt) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop() // a deadline could fail the dial before it ends ctx
	raw, err := l.net.config.Dial(ctx, "tcp", address)
	if err != nil && ctx.Err() != nil {
		return
	}
	select {
	case ended <- attempt{raw, err}:
	case <-ctx.Done():
		if err == nil {
			_ = raw.Close() // before a hello, so the peer keeps the connection that it has
		}
	}
}

// adopt greets the peer over a connection that this node has opened to an address, and takes it into use.
func (l *link) adopt(raw net.Conn, dialled string) error {
	c, err := l.net.greet(raw, dialling, l.to.lane, func(answered string) bool {
		return answered == l.to.peer || dialled == l.to.peer && !l.net.isAnother(dialled, answered)
	})
	if err != nil {
		return err
	}
	l.net.take(l, &l.dialled, c)
	l.net.running.Go(func() { l.net.converse(l, c) })
	return nil
}

// dial connects to the peer by its name. If that fails or is slow, it also tries the peer's last place.
func (l *link) dial(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		// A second connection would end the first. A greeting waits on the network, and under a mutex that would stop the tests' clock.
		adopting = make(chan struct{}, 1)
		adopted  bool
		byPlace  sync.WaitGroup
	)
	reach := func(address string) error {
		raw, err := l.knock(ctx, address)
		if err != nil {
			return err
		}
		adopting <- struct{}{}
		defer func() { <-adopting }()
		if adopted {
			return raw.Close()
		}
		if err = l.adopt(raw, address); err == nil {
			adopted = true
			cancel()
		}
		return err
	}
	headStart, endHeadStart := context.WithCancel(ctx)
	if place := l.net.places.of(l.to.peer); place != "" {
		byPlace.Go(func() {
			if wait.For(headStart, knockInterval); ctx.Err() == nil {
				_ = reach(place) // the name's error says more
			}
		})
	}
	err := reach(l.to.peer)
	endHeadStart()
	if byPlace.Wait(); adopted {
		return nil
	}
	return err
}

// patrol looks after every connection, until Close.
func (t *TCP) patrol() {
	for wait.For(t.ctx, knockInterval) {
		for _, l := range t.allLinks() {
			l.patrol()
		}
	}
}

// patrol gives up a connection that is silent or barred, sends a beat where one is due, and looks
// for a way round a connection on which TCP is waiting to retransmit.
func (l *link) patrol() {
	l.mu.Lock()
	both, c := [...]*connection{l.dialled, l.accepted}, l.preferred()
	l.mu.Unlock()
	for _, each := range both {
		switch {
		case each == nil:
		case l.net.bars(each) != "", l.net.hasLapsed(each):
			each.reset()
		case each.review():
			l.net.running.Go(each.beat)
		}
	}
	if c != nil && l.net.config.BackingOff(c.raw) && l.bypassing.CompareAndSwap(false, true) {
		l.net.running.Go(func() {
			defer l.bypassing.Store(false)
			l.bypass(c)
		})
	}
}

// bypass replaces a connection if a new one gets through while it is still backing off.
func (l *link) bypass(old *connection) {
	raw, err := l.knock(l.net.ctx, l.to.peer)
	switch {
	case err != nil:
	case !l.net.config.BackingOff(old.raw):
		_ = raw.Close()
	case l.adopt(raw, l.to.peer) == nil:
		old.reset()
		l.net.config.Logger.Info("replaced a connection that was losing packets", "peer", l.to.peer, "lane", l.to.lane)
	}
}
