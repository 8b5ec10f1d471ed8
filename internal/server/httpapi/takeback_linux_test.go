package httpapi_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// These tests are of first fetches, which need no proof; see proof_linux_test.go for the others.

// A watched is a gateway that tells when an answer has been settled, and when one has been taken back.
type watched struct {
	*gateway.Gateway
	settled, takenBack chan bool
}

func (g *watched) Settle(r gateway.Receipt, delivered bool) {
	g.Gateway.Settle(r, delivered)
	g.settled <- delivered
}

func (g *watched) TakeBack(r gateway.Receipt) {
	g.Gateway.TakeBack(r)
	g.takenBack <- true
}

func serveWatched(t *testing.T) (*site, *watched) {
	g := &watched{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), settled: make(chan bool, 100), takenBack: make(chan bool, 100)}
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	s.leaveBobStale("300")
	<-g.settled
	return s, g
}

// drops plays a history under a new session's path until some number of reads have been taken back, and returns that path.
// A reset means a drop for only so long after its answer, which a stall of this test can outlast.
func (s *site) drops(g *watched, reads int, play func(shards string)) (shards string) {
tries:
	for try := range 20 {
		shards = fmt.Sprintf("/s/eve-%d/v1/shards", try)
		play(shards)
		for range reads {
			select {
			case <-g.takenBack:
			case <-time.After(3 * time.Second):
				continue tries
			}
		}
		return shards
	}
	s.t.Fatal("nothing is taken back")
	return ""
}

// dropUnread fetches, and closes the connection with the whole answer unread in its socket.
func (s *site) dropUnread(g *watched, path string, headers ...string) {
	w := s.dial(head("GET "+path, headers...))
	<-g.settled
	equal(s.t, "the error of closing", w.Close(), nil)
}

func (s *site) wantBlindWriteRejected(path string) {
	s.t.Helper()
	a := s.do("PUT", path, "unseen")
	equal(s.t, "a blind write's status", a.status, http.StatusConflict)
	a.blamesConnection(true)
}

// reset ends the connection as a client with SO_LINGER 0 does.
func (w *wire) reset() {
	equal(w.t, "the errors of resetting", errors.Join(w.SetLinger(0), w.Close()), nil)
}

func TestFirstFetchThatIsDroppedUnreadPermitsNothing(t *testing.T) {
	for _, headers := range [][]string{nil, {"Connection: close"}} {
		s, g := serveWatched(t)
		budget := s.drops(g, 1, func(shards string) { s.dropUnread(g, shards+"/budget", headers...) }) + "/budget"
		s.wantBlindWriteRejected(budget)
		equal(t, "the next fetch asks for a close", s.do("GET", budget, "").ok().closes, true)
		<-g.settled
		s.do("PUT", budget, "seen").ok()
	}
}

func TestFetchThatIsRetriedAfterItWasDroppedNeedsNoRejectionFirst(t *testing.T) {
	s, g := serveWatched(t)
	budget := s.drops(g, 1, func(shards string) { s.dropUnread(g, shards+"/budget") }) + "/budget"
	s.do("GET", budget, "").ok()
	<-g.settled
	s.do("PUT", budget, "200").ok()
}

func TestResetOfAnIdleConnectionTakesBackOnlyADownload(t *testing.T) {
	t.Parallel()
	s, g := serveWatched(t)
	s.do("PUT", annsShards+"atlas", strings.Repeat("map ", 50_000)).ok()
	var idle []*wire
	for _, path := range []string{"/s/ida/v1/shards/budget", "/s/eve/v1/shards/atlas"} {
		w := s.dial(head("GET " + path))
		w.answer().ok()
		if idle = append(idle, w); !<-g.settled {
			t.Skip("the node stalled as it answered")
		}
	}
	time.Sleep(timing.DroppedWithin * 3 / 2)
	for _, w := range idle {
		w.reset()
	}
	<-g.takenBack
	s.wantBlindWriteRejected("/s/eve/v1/shards/atlas")
	s.do("PUT", "/s/ida/v1/shards/budget", "200").ok()
}

func TestAnswerThatIsDroppedAfterAShutdownIsTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	s.drops(g, 1, func(shards string) {
		w := s.dial(head("GET " + shards + "/budget"))
		<-g.settled
		equal(t, "errors", errors.Join(w.CloseWrite(), w.Close()), nil)
	})
}

func TestPipelinedAnswersThatAreDroppedAreAllTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	shards := s.drops(g, 2, func(shards string) {
		w := s.dial(head("GET "+shards+"/budget") + head("GET "+shards+"/nothing"))
		<-g.settled
		<-g.settled
		equal(t, "the error of closing", w.Close(), nil)
	})
	s.wantBlindWriteRejected(shards + "/budget")
}

// deafen has the client's host drop every packet of the connection.
func (w *wire) deafen() {
	raw, err := w.SyscallConn()
	equal(w.t, "the error of the socket", err, nil)
	equal(w.t, "the error of control", raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}), nil)
	equal(w.t, "the error of the filter", err, nil)
}

func TestAnswerThatTheNetworkLosesIsTakenBack(t *testing.T) {
	s, g := serveWatched(t)
	shards := s.drops(g, 1, func(shards string) {
		w := s.dial("")
		w.deafen()
		w.say(head("GET " + shards + "/budget"))
	})
	s.wantBlindWriteRejected(shards + "/budget")
}

// Its client may commit while it waits. A close after the answer has come at last must not prove it for that commit.
func TestAnswerThatNeedsProofIsTakenBackWhileTheNetworkLosesIt(t *testing.T) {
	s, g := serveWatched(t)
	w := s.dial("")
	w.deafen()
	w.say(head("GET " + bobsBudget))
	select {
	case <-g.takenBack:
	case delivered := <-g.settled: // the node stalled as it answered
		equal(t, "the answer counts as delivered", delivered, false)
	case <-time.After(20 * time.Second):
		t.Fatal("the answer can still be proved")
	}
	equal(t, "a stale write's status", s.do("PUT", bobsBudget, "unseen").status, http.StatusConflict)
}

// hinderedFetch has a new session fetch the budget, and read nothing. It returns that session's path of the budget.
func hinderedFetch(t *testing.T, hinder func(*wire)) (s *site, budget string) {
	g := &watched{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), settled: make(chan bool, 100), takenBack: make(chan bool, 100)}
	s = serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	s.do("PUT", annsShards+"budget", "900").ok()
	for session, written := 0, false; !written; session++ { // an answer that stalls in its write is another case
		budget = fmt.Sprintf("/s/eve-%d/v1/shards/budget", session)
		w := s.dial("")
		hinder(w)
		w.say(head("GET " + budget))
		written = <-g.settled
	}
	time.Sleep(timing.MaxBlindSpell) // no stall dates a new connection's request from so long before it was opened
	return s, budget
}

func TestFirstFetchThatLiesUnreadInAnOpenSocketPermitsNothing(t *testing.T) {
	s, budget := hinderedFetch(t, func(*wire) {})
	got := s.dial(put(budget, "unseen")).answer().status
	if got != http.StatusOK && got != http.StatusConflict {
		t.Fatalf("the blind write got %d", got)
	}
	knownbug.Open(t, "kb9-lost-answer", got == http.StatusConflict, "the blind write got %d", got)
}

// The write mostly comes well before the take-back. If the machine is slow it comes after, and must be rejected all the same.
func TestFirstFetchThatTheNetworkIsStillLosingPermitsNothing(t *testing.T) {
	s, budget := hinderedFetch(t, (*wire).deafen)
	equal(t, "the blind write's status", s.dial(put(budget, "unseen")).answer().status, http.StatusConflict)
}

func TestAnswerThatEndsItsConnectionStandsIfItIsRead(t *testing.T) {
	for _, budget := range []string{bobsBudget, "/s/eve/v1/shards/budget"} {
		s, g := serveWatched(t)
		w := s.dial(head("GET "+budget, "Connection: close"))
		w.answer().ok()
		_, err := w.in.ReadByte()
		equal(t, "what follows the answer", err, io.EOF)
		equal(t, "the error of closing", w.Close(), nil)
		<-g.settled
		s.do("PUT", budget, "200").ok()
	}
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
