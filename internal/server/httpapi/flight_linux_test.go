package httpapi_test

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/base/timing"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// These tests are of a request that closely follows a first fetch, on another connection.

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
