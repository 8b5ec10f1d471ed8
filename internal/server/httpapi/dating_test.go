package httpapi_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestCommitPipelinedDuringADownloadGainsNothingFromIt(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.leaveBobStale(strings.Repeat("x", readgate.MaxShardBytes))
	w := s.stall("GET " + bobsBudget)
	w.say(put(bobsPlan, "fly"))
	w.answer().ok()
	w.answer().want(http.StatusConflict, api.StaleRead)
}

func TestBlankLineHidesNoPipelinedCommit(t *testing.T) {
	g := newStub()
	g.hold = make(chan struct{})
	w := serve(t, httpapi.Config{Gateway: g}).dial(head("GET "+bobsBudget) + "\r\n")
	read := <-g.reads
	w.say(put(bobsPlan, "fly"))
	outlastPoll()
	close(g.hold)
	w.answer().ok()
	w.answer().ok()
	equal(t, "how long after the fetch the commit is dated", (<-g.commits).Arrived.Sub(read.Arrived), 0)
}

func TestWritePipelinedBehindAResetIsARead(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	w := s.dial(head("DELETE /s/bob/v1/session") + put(bobsBudget, "900"))
	w.answer().want(http.StatusNoContent, "")
	w.answer().ok()
	s.do("GET", "/s/ann/v1/shards/budget", "").ok()
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

// The request and the end of its stream are both in the socket before the node is there to look.
func TestKeyedCommitWhoseClientHasClosedItsSideIsNotBegun(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	w := s.dialEarly(head("PUT "+bobsPlan, "Idempotency-Key: k", "Content-Length: 0"), func(w *wire) { _ = w.CloseWrite() })
	w.answer().want(http.StatusServiceUnavailable, readgate.Unavailable)
	s.do("GET", bobsPlan, "").want(http.StatusNotFound, api.NotFound)
}

// outage is a gateway that loses its majority between a read's record and its answer.
type outage struct{ *stub }

func (outage) Late(ctx context.Context, _ ...gateway.Receipt) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestOverdueAnswerGetsNoSecondTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := outage{newStub()}
		g.hold = make(chan struct{})
		time.AfterFunc(3*time.Second, func() { close(g.hold) })
		began := time.Now()
		answerOn(t, servePipes(t, httpapi.Config{Gateway: g})(head("GET "+bobsBudget))).want(http.StatusServiceUnavailable, readgate.Unavailable)
		equal(t, "the time taken", time.Since(began), timing.RequestTimeout)
		equal(t, "delivered", <-g.settled, false)
		equal(t, "announced", g.announced.Load(), 0)
	})
}

func TestDownloadThatCannotBeRecordedAgainIsBrokenOff(t *testing.T) {
	g := outage{newStub()}
	g.content = make([]byte, readgate.MaxShardBytes)
	w := serve(t, httpapi.Config{Gateway: g, Timeout: 100 * time.Millisecond}).dial(head("GET " + bobsBudget))
	resp, err := http.ReadResponse(w.in, nil)
	equal(t, "the error before the body", err, nil)
	n, _ := io.Copy(io.Discard, resp.Body)
	equal(t, "bytes", n, readgate.MaxShardBytes-1)
	equal(t, "delivered", <-g.settled, false)
}

// dialEarly sends a request, and does more, on a listener that the site serves only afterwards.
func (s *site) dialEarly(request string, then func(*wire)) *wire {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	equal(s.t, "the error of listening", err, nil)
	w := (&site{t: s.t, addr: ln.Addr().String()}).dial(request)
	then(w)
	go func() { _ = s.Serve(ln) }() // until the site's shutdown
	return w
}

func TestBodyOfAFetchHidesNoPipelinedCommit(t *testing.T) {
	for _, body := range []string{"{}", strings.Repeat("x", 20_000)} {
		g := newStub()
		g.hold = make(chan struct{})
		w := serve(t, httpapi.Config{Gateway: g}).dial(head("GET "+bobsBudget, fmt.Sprint("Content-Length: ", len(body))) + body)
		read := <-g.reads
		w.say(put(bobsPlan, "fly"))
		outlastPoll()
		close(g.hold)
		w.answer().ok()
		w.answer().ok()
		equal(t, "how long after the fetch the commit is dated", (<-g.commits).Arrived.Sub(read.Arrived), 0)
	}
}

func TestCommitBehindAHeldAnswerIsDatedByTheRequestAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		g.hold = make(chan struct{})
		began := time.Now()
		c := servePipes(t, httpapi.Config{Gateway: g})(put(bobsBudget, "") + put(bobsPlan, ""))
		time.AfterFunc(time.Second, func() { close(g.hold) })
		answerOn(t, c).ok()
		answerOn(t, c).ok()
		<-g.commits
		equal(t, "how late it is dated", (<-g.commits).Arrived.Sub(began), 0)
	})
}

// slowRecord is a gateway whose Late waits for the test.
type slowRecord struct {
	*stub
	begun, ended chan struct{}
}

func (g slowRecord) Late(context.Context, ...gateway.Receipt) error {
	select {
	case g.begun <- struct{}{}:
	case <-g.ended:
	}
	<-g.ended
	return nil
}

func TestCommitPipelinedWhileAReadIsRecordedAgainIsDatedByThatRead(t *testing.T) {
	g := slowRecord{newStub(), make(chan struct{}), make(chan struct{})}
	w := serve(t, httpapi.Config{Gateway: g}).dial(head("GET " + bobsBudget))
	<-g.begun
	w.say(put(bobsPlan, "fly"))
	outlastPoll()
	close(g.ended)
	w.answer().ok()
	w.answer().ok()
	equal(t, "how long after the fetch the commit is dated", (<-g.commits).Arrived.Sub((<-g.reads).Arrived), 0)
}

func serveTLS(t *testing.T, g api.Gateway) (s *site, dial func() *tls.Conn) {
	cfg := httpapi.Config{Gateway: g}
	var client *tls.Config
	cfg.TLS, client = testTLS()
	s = serve(t, cfg)
	return s, func() *tls.Conn {
		c, err := tls.Dial("tcp", s.addr, client)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
}

// CloseWrite ends TLS, and leaves the socket open.
func TestEndOfTLSIsAHangUp(t *testing.T) {
	g := finishing{newStub(), make(chan struct{})}
	g.hold = make(chan struct{})
	_, dial := serveTLS(t, g)
	reader, writer := dial(), dial()
	fmt.Fprint(reader, head("GET "+bobsBudget))
	fmt.Fprint(writer, head("DELETE "+bobsBudget))
	<-g.reads
	commit := <-g.commits
	<-g.waiting
	equal(t, "errors", errors.Join(reader.CloseWrite(), writer.CloseWrite()), nil)
	outlastPoll()
	hungUp := commit.HungUp()
	close(g.hold)
	equal(t, "the commit's client has hung up", hungUp, true)
	equal(t, "delivered", <-g.settled, false)
}

func TestStreamOfBlankLinesUnderTLSEndsItsConnection(t *testing.T) {
	_, dial := serveTLS(t, newStub())
	c, blank := dial(), bytes.Repeat([]byte("\r\n"), 1<<19)
	for range 1000 {
		if _, err := c.Write(blank); err != nil {
			return
		}
	}
	t.Error("the node took a gigabyte of blank lines")
}

// outlastPoll returns once the node no longer trusts a look that it took at its sockets before the call.
func outlastPoll() { time.Sleep(time.Millisecond) }

func TestKeyOfACommitThatIsTurnedAwayIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := fill(t)
		first := n.put(t, "first", 100)
		time.Sleep(2 * time.Second) // for which the queue does not move
		late := start(t, n.dial, head("PUT "+bobsPlan, "Idempotency-Key: k", "Content-Length: 1")+"x")
		answerOn(t, late).want(http.StatusTooManyRequests, readgate.Overloaded)
		answerOn(t, first)
		retry := n.SpanSince(time.Now().Add(time.Second))
		equal(t, "remembered", n.Arrivals().Date(readgate.KeyID(readgate.SessionID("bob"), "k"), arrival.Digest{}, &retry), true)
		close(n.hold)
		allOK(t, n.fillers)
	})
}

func TestCommitOnAConnectionThatWasQuietCanWaitForAHangUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux dates a request")
	}
	g := newStub()
	w := serve(t, httpapi.Config{Gateway: g}).dial(head("GET " + bobsBudget))
	w.answer().ok()
	<-g.settled
	for quiet := time.Second; quiet < time.Minute; quiet *= 2 { // a stall makes the request seem earlier
		time.Sleep(quiet)
		w.say(put(bobsPlan, "fly"))
		w.answer().ok()
		if (<-g.commits).Quiet != nil {
			return
		}
	}
	t.Error("it cannot")
}

func TestDecoderIsNotDoneWithALargeAnswerUntilThatCounts(t *testing.T) {
	g := outage{newStub()}
	g.content = []byte(`"` + strings.Repeat("x", 100_000) + "\"\r\n")
	w := serve(t, httpapi.Config{Gateway: g, Timeout: 100 * time.Millisecond}).dial(head("GET " + bobsBudget))
	resp, err := http.ReadResponse(w.in, nil)
	equal(t, "the error before the body", err, nil)
	equal(t, "the decoder's error", json.NewDecoder(resp.Body).Decode(new(string)), io.ErrUnexpectedEOF)
}

// A heldEnd keeps all that is written after a client's first flight, once it has been answered.
type heldEnd struct {
	net.Conn
	answered bool
	held     []byte
}

func (c *heldEnd) Read(p []byte) (int, error) {
	c.answered = true
	return c.Conn.Read(p)
}

func (c *heldEnd) Write(p []byte) (int, error) {
	if !c.answered {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

func TestCommitThatBeginsWithTheEndOfAHandshakeIsDatedByThat(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux dates a request")
	}
	g, cfg := newStub(), httpapi.Config{}
	var client *tls.Config
	cfg.TLS, client = testTLS()
	cfg.Gateway, client.ServerName = g, "127.0.0.1"
	w := serve(t, cfg).dial("")
	end := &heldEnd{Conn: w.TCPConn}
	_, err := io.WriteString(tls.Client(end, client), put(bobsPlan, "fly"))
	equal(t, "the error of writing", err, nil)
	w.say(string(end.held[:len(end.held)-1]))
	time.Sleep(3 * timing.MaxBlindSpell)
	rest := time.Now()
	w.say(string(end.held[len(end.held)-1:]))
	if late := (<-g.commits).Arrived.Sub(rest); late >= 0 {
		t.Errorf("it is dated %v after its last byte was sent", late)
	}
}
