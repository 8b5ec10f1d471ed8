package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// undici does so. It sends the rest of its pipeline again on a new connection.
func TestClientThatPipelinesFetchesAndObeysTheCloseProvesARefetch(t *testing.T) {
	s, _ := serveWatched(t)
	// A stall can outlast the node's wait. So it tries until there is none.
	for try := range 20 {
		path := fmt.Sprintf("/s/eve-%d/v1/shards/%[1]d", try)
		s.do("GET", path, "").want(http.StatusNotFound, api.NotFound)
		s.do("PUT", fmt.Sprint(annsShards, try), "theirs").ok()
		s.do("PUT", path, "stale").want(http.StatusConflict, api.StaleRead)
		w := s.dial(head("GET "+path) + head("GET /healthz"))
		w.awaitInput()
		time.Sleep(10 * time.Millisecond)
		w.in.Reset(iotest.OneByteReader(w.TCPConn)) // so that it takes only the first answer
		equal(t, "it asks for a close", w.answer().ok().closes, true)
		equal(t, "the error of closing", w.Close(), nil)
		if s.do("PUT", path, "fresh").status == http.StatusOK {
			return
		}
	}
	t.Error("no refetch was proved")
}

// Such a client would send the commit again too, which was planned without the answer.
func TestCloseProvesNothingIfItLeavesAPipelinedCommitUnread(t *testing.T) {
	s, _ := serveWatched(t)
	w := s.dial(head("GET "+bobsBudget) + head("GET /healthz") + put(bobsBudget, "stale"))
	w.in.Reset(iotest.OneByteReader(w.TCPConn))
	w.answer().ok()
	equal(t, "the error of closing", w.Close(), nil)
	s.do("PUT", bobsBudget, "stale").want(http.StatusConflict, api.StaleRead)
}

// HAProxy passes on a reset as a close once the node has ended its stream.
func TestBehindABalancerACloseProvesNothingOnceTheNodeHasEndedItsStream(t *testing.T) {
	t.Parallel()
	s, g := serveWatched(t)
	balanced := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, Balancers: "127.0.0.1"})
	for _, w := range []*wire{
		balanced.dial("GET " + bobsBudget + " HTTP/1.0\r\nHost: localhost\r\n\r\n"),
		balanced.dial(head("GET "+bobsBudget, "Connection: close")),
	} {
		equal(t, "the error of the deadline", w.SetReadDeadline(time.Now().Add(time.Minute)), nil)
		w.answer().ok()
		_, err := io.ReadAll(w.in)
		equal(t, "the error of reading to the end", err, nil)
		equal(t, "the error of closing", w.Close(), nil)
		s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
	}
}
