package httpapi_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// A watched is a gateway that tells when an answer has been settled, and when one has been taken back.
type watched struct {
	*gateway.Gateway
	on                 atomic.Bool
	settled, takenBack chan bool
}

func (g *watched) Settle(r gateway.Receipt, delivered bool) {
	watching := g.on.Load()
	if g.Gateway.Settle(r, delivered); watching {
		g.settled <- delivered
	}
}

func (g *watched) TakeBack(proved bool, receipts ...gateway.Receipt) {
	g.Gateway.TakeBack(proved, receipts...)
	g.takenBack <- proved
}

func serveWatched(t *testing.T) (*site, *watched) {
	g := &watched{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), settled: make(chan bool, 100), takenBack: make(chan bool, 100)}
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	s.leaveBobStale("300") // whose last requests are no reads, so all of those have been settled
	g.on.Store(true)
	return s, g
}

// dropUnread fetches, and closes the connection with the whole answer unread in its socket.
func (s *site) dropUnread(g *watched, path string) {
	w := s.dial(head("GET " + path))
	equal(s.t, "delivered", <-g.settled, true)
	equal(s.t, "the error of closing", w.Close(), nil)
	<-g.takenBack
}

func TestAnswerThatIsDroppedUnreadReplacesNothingAndPermitsNothing(t *testing.T) {
	s, g := serveWatched(t)
	s.dropUnread(g, bobsBudget)
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
	s.dropUnread(g, "/s/eve/v1/shards/budget")
	equal(t, "a blind write's status", s.do("PUT", "/s/eve/v1/shards/budget", "unseen").status, http.StatusConflict)
	for _, name := range []string{"bob", "eve"} {
		s.do("GET", "/s/"+name+"/v1/shards/budget", "").ok()
		s.do("PUT", "/s/"+name+"/v1/shards/by-"+name, "").ok()
	}
}

func TestFetchThatIsRetriedAfterItWasDroppedNeedsNoRejectionFirst(t *testing.T) {
	s, g := serveWatched(t)
	s.dropUnread(g, bobsBudget)
	s.do("GET", bobsBudget, "").ok()
	s.do("PUT", bobsBudget, "200").ok()
}

func TestClientThatResetsEveryConnectionGetsThrough(t *testing.T) {
	s, g := serveWatched(t)
	for range 2 {
		w := s.dial(head("GET " + bobsBudget))
		w.answer().ok()
		<-g.settled
		equal(t, "the error of lingering", w.SetLinger(0), nil)
		equal(t, "the error of closing", w.Close(), nil)
		equal(t, "proved", <-g.takenBack, false)
	}
	s.do("PUT", bobsBudget, "200").ok()
}

func TestAnswerThatTheNetworkLosesIsTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	w := s.dial("")
	raw, err := w.SyscallConn()
	equal(t, "the error of the socket", err, nil)
	equal(t, "the error of control", raw.Control(func(fd uintptr) { // a filter that drops every packet
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}), nil)
	equal(t, "the error of the filter", err, nil)
	w.say(head("GET " + bobsBudget))
	equal(t, "proved", <-g.takenBack, true)
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

func TestAnswerThatLiesUnreadInAnOpenSocketReplacesNothing(t *testing.T) {
	s, g := serveWatched(t)
	s.dial(head("GET " + bobsBudget))
	<-g.settled
	got := s.do("PUT", bobsPlan, "fly").status
	knownbug.ByChance(t, "kb9-lost-answer", got == http.StatusConflict, "the stale plan got %d", got)
}
