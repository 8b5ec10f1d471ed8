package edge

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// An overloaded node gives requests their turns one by one, as others end. The leader must not get a message for each.
func TestRequestsWhoseTurnsComeWithinATickShareAMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, apart, tick = 40, 1500 * time.Microsecond, 10 * time.Millisecond
		n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
		n.Gateway().SetTick(tick)
		queued := make(chan *Exchange, requests)
		s := New(Config{Gateway: n.Gateway(), Tokens: TokensOptional, Match: func(h *http1.Header, target *Target) Route {
			read := bareFront(h, target).Serve
			return Route{Kind: KindRead, Serve: func(x *Exchange) *api.Problem {
				x.next.await(sleeping, read)
				x.next.asleep = func() { queued <- x }
				return nil
			}}
		}})
		ln := make(pipeListener)
		go func() { _ = s.Serve(ln) }()
		defer func() { _ = s.Shutdown(t.Context()) }()
		var agents sync.WaitGroup
		answered := make([]time.Time, requests)
		for i := range requests {
			client, server := net.Pipe()
			ln <- server
			agents.Go(func() {
				defer client.Close()
				fmt.Fprintf(client, "GET /s/%d/v1/shards/a HTTP/1.1\r\nHost: localhost\r\n\r\n", i)
				if answer, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || answer.StatusCode != http.StatusNotFound {
					t.Errorf("the answer was %v, %v", answer, err)
				}
				answered[i] = time.Now()
			})
		}
		for range requests {
			(<-queued).Wake()
			time.Sleep(apart)
		}
		agents.Wait()
		rounds := map[int64]bool{}
		for _, at := range answered {
			rounds[at.UnixNano()] = true
		}
		if len(rounds) > int(requests*apart/tick)+2 {
			t.Errorf("%d requests took %d rounds", requests, len(rounds))
		}
	})
}
