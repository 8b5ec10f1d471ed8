package httpapi_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// A secureWire is one connection of bob's under TLS.
type secureWire struct {
	*wire
	stream *tls.Conn
}

func (w secureWire) send(request string) {
	_, err := io.WriteString(w.stream, request)
	equal(w.t, "the error of sending", err, nil)
}

func (w secureWire) do(request string) answer {
	w.t.Helper()
	w.send(request)
	return w.answer()
}

// work makes whole attempts.
func (w secureWire) work(attempts int) {
	for i := range attempts {
		w.do(head("GET " + bobsBudget))
		w.do(put(bobsBudget, fmt.Sprint(i))).ok()
	}
}

// A habitSite serves one node in plain and under TLS.
type habitSite struct {
	*site
	gateway *watched
	connect func() secureWire
}

func serveHabits(t *testing.T) habitSite {
	t.Parallel()
	g := &watched{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), settled: make(chan bool, 100), takenBack: make(chan bool, 100)}
	server, client := testTLS()
	client.ServerName = "127.0.0.1"
	secure := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, TLS: server})
	return habitSite{serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute}), g, func() secureWire {
		w := secure.dial("")
		stream := tls.Client(w.TCPConn, client)
		w.in = bufio.NewReader(stream)
		return secureWire{w, stream}
	}}
}

// conflict has bob rejected on a connection, so that his next fetch needs proof.
func (s habitSite) conflict(w secureWire) {
	w.do(head("GET " + bobsBudget))
	s.do("GET", annsShards+"budget", "")
	s.do("PUT", annsShards+"budget", "ann's").ok()
	w.do(put(bobsBudget, "stale")).want(http.StatusConflict, api.StaleRead)
}

func (s habitSite) steady() secureWire {
	w := s.connect()
	w.work(2)
	s.conflict(w)
	return w
}

func TestConnectionThatCarriesWholeAttemptsProvesARefetchByItsNextRequest(t *testing.T) {
	s := serveHabits(t)
	w := s.steady()
	for range 2 {
		equal(t, "the fetch asks for a close", w.do(head("GET "+bobsBudget)).ok().closes, false)
		w.do(put(bobsBudget, "fresh")).ok()
		s.conflict(w)
	}
}

func TestRefetchAsksForACloseUnlessItsConnectionIsTheOnlyOne(t *testing.T) {
	for name, before := range map[string]func(s habitSite, w secureWire){
		"it is new": func(_ habitSite, w secureWire) { w.work(1) },
		"another has had a fetch": func(s habitSite, w secureWire) {
			w.work(3)
			s.connect().do(head("GET " + bobsPlan))
		},
		"it is shared with another session": func(_ habitSite, w secureWire) {
			w.work(3)
			w.do(head("GET /s/cy/v1/shards/budget"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serveHabits(t)
			w := s.connect()
			before(s, w)
			s.conflict(w)
			equal(t, "the fetch asks for a close", w.do(head("GET "+bobsBudget)).ok().closes, true)
		})
	}
}

func TestRefetchOnAConnectionThatIsLeftOpenHelpsOnlyOnceItIsProved(t *testing.T) {
	for name, leave := range map[string]func(s habitSite, w secureWire){
		"unread": func(habitSite, secureWire) {},
		"dropped": func(s habitSite, w secureWire) {
			w.reset()
			<-s.gateway.takenBack
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serveHabits(t)
			w := s.steady()
			w.send(head("GET " + bobsBudget))
			w.awaitInput()
			leave(s, w)
			s.connect().do(put(bobsBudget, "stale")).want(http.StatusConflict, api.StaleRead).blamesConnection(true)
		})
	}
}

func TestCommitThatIsPipelinedBehindARefetchProvesNothingOnAnyConnection(t *testing.T) {
	w := serveHabits(t).steady()
	w.do(head("GET "+bobsBudget) + put(bobsBudget, "stale")).ok()
	equal(t, "the rejection asks for a close", w.answer().want(http.StatusConflict, api.StaleRead).closes, true)
}

func TestSessionThatChangesConnectionIsRejectedOnceAndThenAskedToClose(t *testing.T) {
	s := serveHabits(t)
	first, second := s.steady(), s.connect()
	first.do(head("GET " + bobsBudget)).ok()
	second.do(put(bobsBudget, "fresh")).want(http.StatusConflict, api.StaleRead)
	first.do(put(bobsBudget, "fresh")).ok()
	third := s.connect()
	third.work(3)
	s.conflict(third)
	equal(t, "the fetch asks for a close", third.do(head("GET "+bobsBudget)).ok().closes, true)
}

func TestPoolThatGrowsBesideARefetchIsLeftWithTheConnectionThatOwesProof(t *testing.T) {
	s := serveHabits(t)
	w := s.steady()
	w.do(head("GET " + bobsBudget)).ok()
	equal(t, "the other fetch asks for a close", s.connect().do(head("GET "+bobsPlan)).closes, true)
	w.do(put(bobsBudget, "fresh")).ok()
}
