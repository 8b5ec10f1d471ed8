package httpapi_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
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

// readAndReset takes a whole answer, and ends its connection as a client with SO_LINGER 0 does.
func (s *site) readAndReset(g *watched, path string) answer {
	w := s.dial(head("GET " + path))
	a := w.answer()
	<-g.settled
	equal(s.t, "the error of lingering", w.SetLinger(0), nil)
	equal(s.t, "the error of closing", w.Close(), nil)
	equal(s.t, "proved", <-g.takenBack, false)
	return a
}

func TestClientThatResetsEveryConnectionGetsThrough(t *testing.T) {
	s, g := serveWatched(t)
	var writes []string
	for i := range 300 {
		writes = append(writes, fmt.Sprintf(`{"shard": "many/%d", "content": ""}`, i))
	}
	commit := `{"writes": [` + strings.Join(writes, ",") + `]}`
	s.do("POST", "/s/ann/v1/commits", commit).ok()
	for _, want := range []int{http.StatusConflict, http.StatusOK} {
		s.readAndReset(g, bobsBudget).ok()
		for i := range writes {
			s.readAndReset(g, fmt.Sprint("/s/bob/v1/shards/many/", i)).ok()
		}
		for next := new(""); next != nil; {
			next = decode[api.Listing](s.readAndReset(g, "/s/bob/v1/shards?prefix=many/&limit=100&cursor="+*next).ok()).Next
		}
		equal(t, "status", s.do("POST", "/s/bob/v1/commits", commit).status, want)
	}
}

func TestListingThatIsDroppedIsTakenBackThoughOneWasBefore(t *testing.T) {
	s, g := serveWatched(t)
	const listing = "/s/eve/v1/shards?prefix=claims/"
	s.dropUnread(g, listing)
	s.do("GET", listing, "").ok()
	<-g.settled
	s.do("PUT", "/s/eve/v1/shards/by-eve", "").ok()
	s.do("PUT", "/s/ann/v1/shards/claims/7", "").ok()
	s.dropUnread(g, listing)
	s.do("PUT", "/s/eve/v1/shards/plan", "").want(http.StatusConflict, api.StaleRead)
}

func TestAnswerThatIsDroppedAfterAShutdownIsTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	// The node waits for the reset for only so long, which a stall of this test can outlast.
	for try := range 20 {
		w := s.dial(head(fmt.Sprint("GET /s/eve/v1/shards/", try)))
		<-g.settled
		equal(t, "errors", errors.Join(w.CloseWrite(), w.Close()), nil)
		select {
		case <-g.takenBack:
			return
		case <-time.After(time.Second):
		}
	}
	t.Error("none was")
}

func TestPipelinedAnswersThatAreDroppedAreAllTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	w := s.dial(head("GET "+bobsBudget) + head("GET /s/bob/v1/shards/nothing"))
	<-g.settled
	<-g.settled
	equal(t, "the error of closing", w.Close(), nil)
	<-g.takenBack
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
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

func TestClientThatResetsGetsThroughWithShardsThatItFirstReadAtDifferentTimes(t *testing.T) {
	s, g := serveWatched(t)
	const both = `{"writes": [{"shard": "budget", "content": ""}, {"shard": "rules", "content": ""}]}`
	s.do("PUT", "/s/ann/v1/shards/rules", "").ok()
	s.readAndReset(g, "/s/eve/v1/shards/budget").ok()
	equal(t, "the first status", s.do("POST", "/s/eve/v1/commits", both).status, http.StatusConflict)
	for _, want := range []int{http.StatusConflict, http.StatusOK} {
		s.readAndReset(g, "/s/eve/v1/shards/rules").ok()
		s.readAndReset(g, "/s/eve/v1/shards/budget").ok()
		equal(t, "status", s.do("POST", "/s/eve/v1/commits", both).status, want)
	}
}

func TestClientThatResetsGetsThroughOnAShardThatKeepsChanging(t *testing.T) {
	s, g := serveWatched(t)
	for _, want := range []int{http.StatusConflict, http.StatusOK} {
		s.do("PUT", "/s/ann/v1/shards/budget", fmt.Sprint(want)).ok()
		s.readAndReset(g, bobsBudget).ok()
		equal(t, "status", s.do("PUT", bobsBudget, "200").status, want)
	}
}

func TestAnswerThatIsDroppedAgainAndAgainReplacesNothing(t *testing.T) {
	s, g := serveWatched(t)
	for range 3 {
		s.dropUnread(g, bobsBudget)
	}
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

func TestAnswerThatEndsItsConnectionIsTakenBackIfItIsDropped(t *testing.T) {
	s, g := serveWatched(t)
	w := s.dial(head("GET "+bobsBudget, "Connection: close"))
	<-g.settled
	equal(t, "the error of closing", w.Close(), nil)
	equal(t, "proved", <-g.takenBack, false)
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

func TestAnswerThatEndsItsConnectionStandsIfItIsRead(t *testing.T) {
	s, _ := serveWatched(t)
	w := s.dial(head("GET "+bobsBudget, "Connection: close"))
	w.answer().ok()
	_, err := w.in.ReadByte()
	equal(t, "what follows the answer", err, io.EOF)
	equal(t, "the error of closing", w.Close(), nil)
	s.do("PUT", bobsBudget, "200").ok()
}

func TestCommitRightAfterAShutdownAndACloseGainsNothingFromTheDroppedAnswer(t *testing.T) {
	s, g := serveWatched(t)
	// A stall can outlast the node's wait for the reset, or let the commit overtake it. So it tries until there is none.
	for try, inARow, began := 0, 0, time.Now(); inARow < 5; try++ {
		if time.Since(began) > time.Minute {
			t.Fatalf("of %d blind writes, five in a row were never rejected", try)
		}
		path := fmt.Sprintf("/s/eve-%d/v1/shards/budget", try)
		w := s.dial(head("GET " + path))
		<-g.settled
		equal(t, "the error of shutting down", w.CloseWrite(), nil)
		time.Sleep(time.Millisecond)
		equal(t, "the error of closing", w.Close(), nil)
		if inARow++; s.do("PUT", path, "unseen", "Idempotency-Key: k").status != http.StatusConflict {
			inARow = 0
		}
		for len(g.takenBack) > 0 {
			<-g.takenBack
		}
	}
}
