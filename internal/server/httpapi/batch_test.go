package httpapi_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"readgate"
	"readgate/internal/server/httpapi"
)

func TestContentThatIsCachedInPiecesArrivesWhole(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	text := strings.Repeat("a line of the plan\n", 1000)
	for i := range 30 {
		text = text[:600*i] + fmt.Sprint("change ", i) + text[600*i+3:]
		s.do("PUT", "/s/ann/v1/shards/plan", text).ok()
		equal(t, "content", s.do("GET", "/s/bob/v1/shards/plan", "").ok().body, text)
	}
}

// listenNarrowly returns another address of the site, whose sockets take less than an answer.
func (s *site) listenNarrowly() string {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 8<<10) })
	}}
	config.SetMultipathTCP(false)
	ln, err := config.Listen(s.t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		s.t.Fatal(err)
	}
	addr := ln.Addr().String()
	go func() { _ = s.Serve(ln) }() // until the site's shutdown
	return addr
}

func TestClientsThatStallHoldUpNoOtherAndLoseNoBytes(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	text := strings.Repeat("0123456789", 6000)
	s.do("PUT", "/s/ann/v1/shards/plan", text).ok()
	s.addr = s.listenNarrowly()
	// The GETs are sent one by one, so they are batched until the socket is full.
	stalled, sent := s.dial(""), 0
	for ; sent < 6; sent++ {
		fmt.Fprint(stalled, head("GET /s/slow/v1/shards/plan"))
		equal(t, "content", s.do("GET", "/s/bob/v1/shards/plan", "").ok().body, text)
	}
	for range sent {
		equal(t, "content", stalled.answer().ok().body, text)
	}
}

// stall sends a request, and takes the start of its answer through a narrow window.
func (s *site) stall(request string) *wire {
	s.t.Helper()
	w := s.dial("")
	err := w.SetReadBuffer(64 << 10)
	fmt.Fprint(w, head(request))
	if _, peekErr := w.in.Peek(1); err != nil || peekErr != nil {
		s.t.Fatal(err, peekErr)
	}
	return w
}

func TestStalledDownloadAllowsNoWrite(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/large", strings.Repeat("x", readgate.MaxShardBytes)).ok()
	download := s.stall("GET /s/bob/v1/shards/large")
	s.do("PUT", "/s/bob/v1/shards/large", "unseen").want(http.StatusConflict, "unread_target")
	download.answer().ok()
	s.do("PUT", "/s/bob/v1/shards/large", "seen").ok()
}

func TestStalledDownloadIsNoBaseForADiff(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	text := strings.Repeat(strings.Repeat("x", 999)+"\n", 900)
	old := s.do("PUT", "/s/ann/v1/shards/large", text).ok().version()
	s.stall("GET /s/bob/v1/shards/large")
	s.do("GET", "/s/eve/v1/shards/large", "").ok()
	s.do("PUT", "/s/ann/v1/shards/large", text+"more\n").ok()
	equal(t, "bob's base", s.do("GET", "/s/bob/v1/diffs/large?from="+old, "").ok().header.Get("Diff-From"), "")
	equal(t, "eve's base", s.do("GET", "/s/eve/v1/diffs/large?from="+old, "").ok().header.Get("Diff-From"), old)
}

func TestManyClientsAtOnceEachGetTheirOwnShard(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	wires := make([]*wire, 200)
	for i := range wires {
		s.do("PUT", fmt.Sprint("/s/ann/v1/shards/", i), fmt.Sprint("text ", i)).ok()
		wires[i] = s.dial("")
	}
	for round := range 5 {
		for i, w := range wires {
			fmt.Fprint(w, head(fmt.Sprint("GET /s/", i, "/v1/shards/", (i+round)%len(wires))))
		}
		for i, w := range wires {
			equal(t, "content", w.answer().ok().body, fmt.Sprint("text ", (i+round)%len(wires)))
		}
	}
	for i := range wires {
		s.do("PUT", fmt.Sprint("/s/", i, "/v1/shards/", (i+5)%len(wires)), "x").want(http.StatusConflict, "unread_target")
	}
	s.do("PUT", "/s/0/v1/shards/4", "x").ok()
}
