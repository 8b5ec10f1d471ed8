package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"readgate/internal/wait"
)

const (
	dialTimeout = time.Second
	// knockInterval is how soon a path that has come back is noticed. TCP by itself repeats
	// a lost SYN after a second, and lost data after a wait that doubles each time.
	knockInterval = 100 * time.Millisecond
)

var errNoAnswer = errors.New("no answer to a dial")

// knock connects to the link's peer. Until one attempt has ended it starts more.
func (l *link) knock(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, dialTimeout, errNoAnswer)
	defer cancel()
	type attempt struct {
		raw net.Conn
		err error
	}
	first := make(chan attempt)
	for {
		l.net.running.Go(func() {
			raw, err := l.net.config.Dial(ctx, "tcp", l.to.peer)
			select {
			case first <- attempt{raw, err}:
			case <-ctx.Done():
				if err == nil {
					_ = raw.Close() // before a hello, so the peer keeps the one that won
				}
			}
		})
		select {
		case a := <-first:
			return a.raw, a.err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(knockInterval):
		}
	}
}

// adopt greets the peer over a connection that this node has opened, and takes it into use.
func (l *link) adopt(raw net.Conn) error {
	c, err := l.net.greet(raw, tls.Client, l.to.lane)
	if err != nil {
		return err
	}
	l.attach(&l.dialled, c)
	l.net.running.Go(func() { l.net.converse(l, c) })
	return nil
}

func (l *link) dial(ctx context.Context) error {
	raw, err := l.knock(ctx)
	if err != nil {
		return err
	}
	return l.adopt(raw)
}

// patrol looks for connections on which TCP is waiting to retransmit, until Close.
func (t *TCP) patrol() {
	for wait.For(t.ctx, knockInterval) {
		for _, l := range t.allLinks() {
			if c := l.connection(); c != nil && t.config.BackingOff(c.raw) && l.bypassing.CompareAndSwap(false, true) {
				t.running.Go(func() {
					defer l.bypassing.Store(false)
					l.bypass(c)
				})
			}
		}
	}
}

// bypass replaces a connection if a new one gets through while it is still backing off.
func (l *link) bypass(old *connection) {
	raw, err := l.knock(l.net.ctx)
	switch {
	case err != nil:
	case !l.net.config.BackingOff(old.raw):
		_ = raw.Close()
	case l.adopt(raw) == nil:
		old.reset()
	}
}
