package httpapi_test

import (
	"net"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

func TestInputThatMayHideAFirstCopyHoldsBackTheMark(t *testing.T) {
	for name, parts := range map[string][]string{
		"half a head":   {"PUT /s/ann/v1/shards/plan HTTP/1.1\r\nHo"},
		"behind a wait": {"GET /s/ann/v1/session?wait=300 HTTP/1.1\r\nHost: localhost\r\n\r\n", "PUT /s/bob/v1/shards/plan HTTP/1.1\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
			s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
			await := func(what string, done func() bool) {
				for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Fatal("it never came about that " + what)
					}
				}
			}
			isHeld := func() bool {
				now := time.Now()
				return g.Arrivals().KeysKnownUpTo(now).Before(now)
			}
			c, err := net.Dial("tcp", s.addr)
			if err != nil {
				t.Fatal(err)
			}
			for i, part := range parts {
				if i > 0 {
					await("the first request waits", func() bool { return g.Arrivals().AnyBusy() && !isHeld() })
				}
				if _, err := c.Write([]byte(part)); err != nil {
					t.Fatal(err)
				}
			}
			await("the mark is held", isHeld)
			_ = c.Close()
			await("the mark is free", func() bool { return !isHeld() })
		})
	}
}
