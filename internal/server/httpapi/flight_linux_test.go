package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/base/timing"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// These tests are of a request that closely follows a first fetch.

// delayAcknowledgement has the client's host put off its next one, as Linux does by itself once a connection has been used.
func (w *wire) delayAcknowledgement() {
	raw, err := w.SyscallConn()
	equal(w.t, "the error of the socket", err, nil)
	equal(w.t, "the error of control", raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	}), nil)
	equal(w.t, "the error of the option", err, nil)
}

// afterEachFetch has bob fetch the budget at three new nodes, and calls then as soon as an answer has been written.
func afterEachFetch(t *testing.T, hinder func(*wire), then func(tag string, fetching, other *wire)) {
	for written := 0; written < 3; {
		g := &watched{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), settled: make(chan bool, 100), takenBack: make(chan bool, 100)}
		s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
		tag := `If-None-Match: "` + s.do("PUT", annsShards+"budget", "900").ok().version() + `"`
		fetching, other := s.dial(""), s.dial("")
		time.Sleep(timing.MaxBlindSpell) // no stall dates a new connection's request from so long before it was opened
		hinder(fetching)
		fetching.say(head("GET " + bobsBudget))
		if <-g.settled { // an answer that stalls in its write is another case
			then(tag, fetching, other)
			written++
		}
	}
}

func TestFirstFetchPermitsNothingFromTheMomentThatTheNetworkLosesIt(t *testing.T) {
	afterEachFetch(t, (*wire).deafen, func(_ string, _, other *wire) {
		other.say(put(bobsBudget, "unseen"))
		equal(t, "the blind write's status", other.answer().status, http.StatusConflict)
	})
}

func TestFirstFetchEarnsNoNotModifiedFromTheMomentThatTheNetworkLosesIt(t *testing.T) {
	afterEachFetch(t, (*wire).deafen, func(tag string, _, other *wire) {
		other.say(head("GET "+bobsBudget, tag))
		equal(t, "the content", other.answer().body, "900")
	})
}

func TestCommitIsNotRejectedForADelayedAcknowledgement(t *testing.T) {
	afterEachFetch(t, (*wire).delayAcknowledgement, func(_ string, fetching, other *wire) {
		fetching.answer().ok()
		other.say(put(bobsBudget, "800"))
		other.answer().ok()
	})
}

func TestNotModifiedIsNotLostToADelayedAcknowledgement(t *testing.T) {
	afterEachFetch(t, (*wire).delayAcknowledgement, func(tag string, fetching, other *wire) {
		fetching.answer().ok()
		other.say(head("GET "+bobsBudget, tag))
		equal(t, "the status", other.answer().status, http.StatusNotModified)
	})
}

func TestCommitDoesNotVouchForALostAnswerOnItsConnection(t *testing.T) {
	afterEachFetch(t, (*wire).deafen, func(_ string, fetching, other *wire) {
		time.Sleep(20 * time.Millisecond) // so that the node does not see it as pipelined
		fetching.say(put(bobsBudget, "unseen"))
		time.Sleep(600 * time.Millisecond) // its answer is lost too
		other.say(head("GET " + annsShards + "budget"))
		equal(t, "the content", other.answer().body, "900")
	})
}

func TestNextRequestDoesNotVouchForALostAnswer(t *testing.T) {
	afterEachFetch(t, (*wire).deafen, func(_ string, fetching, other *wire) {
		for _, w := range []*wire{fetching, other} {
			time.Sleep(20 * time.Millisecond) // so that the node does not see it as pipelined
			w.say(head("GET /healthz"))
		}
		other.answer().ok()
		other.say(put(bobsBudget, "unseen"))
		equal(t, "the blind write's status", other.answer().status, http.StatusConflict)
	})
}

// A slow machine can hide the next two bugs, since the take-back then comes first. So each has many tries to show.

func TestLostAnswerThatEndsAConnectionOfTLSPermitsNothing(t *testing.T) {
	s := serveHabits(t)
	s.do("PUT", annsShards+"budget", "900").ok()
	got := http.StatusConflict
	for try := 0; try < 20 && got == http.StatusConflict; try++ {
		budget, w := fmt.Sprintf("/s/eve-%d/v1/shards/budget", try), s.connect()
		w.do(head("GET /healthz")).ok()
		w.deafen()
		w.send(head("GET "+budget, "Connection: close"))
		<-s.gateway.settled
		time.Sleep(timing.MaxBlindSpell) // no stall dates a new connection's request from so long before it was opened
		got = s.dial(put(budget, "unseen")).answer().status
	}
	knownbug.Open(t, "lost-answer-misjudged", got == http.StatusConflict, "the blind write got %d", got)
}

func TestLostFetchDoesNotSpoilItsRepeat(t *testing.T) {
	rejected := false
	for try := 0; try < 7 && !rejected; try++ {
		afterEachFetch(t, (*wire).deafen, func(_ string, _, other *wire) {
			other.say(head("GET " + bobsBudget))
			equal(t, "the content", other.answer().body, "900")
			other.say(put(bobsBudget, "800"))
			rejected = other.answer().status == http.StatusConflict || rejected
		})
	}
	knownbug.Open(t, "lost-answer-misjudged", !rejected, "an honest commit was rejected")
}
