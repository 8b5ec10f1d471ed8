package admin

import (
	"context"
	"net"
	"time"

	"readgate/internal/base/timing"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// impatient makes the connections of dial fail after timing.MaxSilence.
func impatient(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{c}, nil
	}
}

type impatientConn struct{ net.Conn }

// renew moves both deadlines, since net/http reads even while it is idle or writing. It
// reports only the write's error if both fail, so that must be the first to run out.
func (c impatientConn) renew() {
	// These fail only if the next use will too.
	_ = c.SetWriteDeadline(time.Now().Add(timing.MaxSilence))
	_ = c.SetReadDeadline(time.Now().Add(timing.MaxSilence + time.Second))
}

func (c impatientConn) Read(p []byte) (int, error) {
	c.renew()
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	c.renew()
	return c.Conn.Write(p)
}
