package httpapi_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const bobsBudget, bobsPlan = "/s/bob/v1/shards/budget", "/s/bob/v1/shards/plan"

// leaveBobStale has bob read the budget and commit, and ann then change it.
func (s *site) leaveBobStale(budget string) {
	s.do("PUT", "/s/ann/v1/shards/budget", "900").ok()
	s.do("GET", bobsBudget, "").ok()
	s.do("PUT", "/s/bob/v1/shards/notes", "").ok()
	s.do("PUT", "/s/ann/v1/shards/budget", budget).ok()
}

// put returns a whole PUT.
func put(path, body string) string {
	return head("PUT "+path, fmt.Sprint("Content-Length: ", len(body))) + body
}

// begin sends the head of a request, and returns once the server is waiting for its body.
func (s *site) begin(line, body string) (finish func() answer) {
	w := s.dial(head(line, fmt.Sprint("Content-Length: ", len(body)), "Expect: 100-continue"))
	_, err := http.ReadResponse(w.in, nil)
	equal(s.t, "the error before the body", err, nil)
	s.awaitArrivals()
	return func() answer {
		w.say(body)
		return w.answer()
	}
}

// awaitArrivals leaves the server time to notice the bytes that have been sent.
func (s *site) awaitArrivals() {
	for range 20 {
		s.do("GET", "/s/bystander/v1/session", "").ok()
		time.Sleep(time.Millisecond)
	}
}

func TestFetchDuringAnUploadReplacesNothingForIt(t *testing.T) {
	request := put(bobsPlan, "fly")
	for name, sent := range map[string]int{"one byte": 1, "the head": len(request) - 3, "all but a byte": len(request) - 1} {
		t.Run(name, func(t *testing.T) {
			s := serveNode(t, httpapi.Config{})
			s.leaveBobStale("300")
			w := s.dial(request[:sent])
			s.awaitArrivals()
			s.do("GET", bobsBudget, "").ok()
			w.say(request[sent:])
			w.answer().want(http.StatusConflict, api.StaleRead)
			s.do("PUT", bobsPlan, "take the train").ok()
		})
	}
}

func TestUploadThatOutlastsTheReplicasMemoryIsJudgedByItsArrival(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.leaveBobStale("300")
	s.do("GET", "/s/eve/v1/shards/budget", "").ok()
	allButFourBytes := func(target string) string { return strings.TrimSuffix(put(target, "20000"), "0000") }
	stale, fresh := s.dial(allButFourBytes(bobsPlan)), s.dial(allButFourBytes("/s/eve/v1/shards/budget"))
	s.awaitArrivals()
	for i := range 3 { // each round replaces reads, so the older ones are forgotten
		time.Sleep(timing.KeepEnded * 3 / 4)
		stale.say("0") // or a slow machine would end the uploads for their silence
		fresh.say("0")
		for _, name := range []string{"bob", "eve"} {
			s.do("GET", "/s/"+name+"/v1/shards/budget", "").ok()
			s.do("PUT", "/s/"+name+"/v1/shards/by-"+name, fmt.Sprint(i)).ok()
		}
	}
	stale.say("0")
	stale.answer().want(http.StatusConflict, api.StaleRead)
	fresh.say("0")
	fresh.answer().ok()
}

func TestFetchDuringAnUploadPermitsItNoWrite(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/budget", "900").ok()
	finish := s.begin("PUT "+bobsBudget, "unseen")
	s.do("GET", bobsBudget, "").ok()
	finish().want(http.StatusConflict, api.UnreadTarget)
}

func TestDownloadThatEndsDuringAnUploadDoesNothingForIt(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.leaveBobStale(strings.Repeat("x", readgate.MaxShardBytes))
	bobs, eves := s.stall("GET "+bobsBudget), s.stall("GET /s/eve/v1/shards/budget")
	stale, unseen := s.begin("PUT "+bobsPlan, "fly"), s.begin("PUT /s/eve/v1/shards/budget", "0")
	bobs.answer().ok()
	equal(t, "the error of closing", bobs.Close(), nil)
	eves.answer().ok()
	stale().want(http.StatusConflict, api.StaleRead)
	unseen().want(http.StatusConflict, api.UnreadTarget)
	s.do("PUT", bobsPlan, "take the train").ok()
	s.do("PUT", "/s/eve/v1/shards/budget", "0").ok()
}

func TestPipelinedFetchDoesNothingForTheCommitBehindIt(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			var cfg httpapi.Config
			var client *tls.Config
			if secure {
				cfg.TLS, client = testTLS()
			}
			s := serveUnchecked(t, cfg)
			var w *wire
			// send puts requests in one packet, and under TLS in a record each.
			send := func(requests ...string) (next func() answer) {
				w = s.dial("")
				packet := &gathering{TCPConn: w.TCPConn}
				var stream io.ReadWriter = packet
				if secure {
					config := client.Clone()
					config.ServerName = "127.0.0.1"
					stream = tls.Client(packet, config)
				}
				for _, request := range requests {
					_, _ = io.WriteString(stream, request) // reading the answer would fail too
				}
				w.in = bufio.NewReader(stream)
				return w.answer
			}
			if secure {
				s.url, s.client.Transport = "https://"+s.addr, &http.Transport{TLSClientConfig: client}
			}
			s.check = conformTo(s.openAPI())
			s.leaveBobStale("300")
			next := send(head("GET "+bobsBudget), head("GET /s/bob/v1/session"), put(bobsPlan, "fly"))
			equal(t, "the fetch", next().ok().body, "300")
			next().ok()
			next().want(http.StatusConflict, api.StaleRead)
			equal(t, "the error of closing", w.Close(), nil)
			s.do("PUT", bobsPlan, "take the train").ok()

			next = send(head("GET /s/eve/v1/shards/budget"), put("/s/eve/v1/shards/budget", "unseen"))
			next().ok()
			next().want(http.StatusConflict, api.UnreadTarget)

			// What was fetched earlier is as good as ever.
			next = send(head("GET /s/eve/v1/shards/budget"), put("/s/eve/v1/shards/budget", "seen"))
			next().ok()
			next().ok()
		})
	}
}

func TestConnectionThatHasPipelinedIsUsableAfterwards(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/budget", "900").ok()
	w := s.dial(head("GET "+bobsPlan) + head("GET "+bobsBudget) + "\r\n")
	w.answer().want(http.StatusNotFound, api.NotFound)
	w.answer().ok()
	w.say(put(bobsBudget, "seen"))
	w.answer().ok()
}

func TestNotModifiedForAnyVersionShowsNothing(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("GET", bobsBudget, "").want(http.StatusNotFound, api.NotFound)
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()
	s.do("GET", bobsBudget, "").ok() // so both reads count
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
	version := s.do("GET", bobsBudget, "", "If-None-Match: *").want(http.StatusNotModified, "").version()
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)

	s.do("GET", bobsBudget, "", `If-None-Match: "`+version+`"`).want(http.StatusNotModified, "")
	s.do("PUT", bobsPlan, "take the train").ok()
}

// It runs on the fake clock, since a node that stalls is in doubt of which commits were parallel, and rejects.
func TestParallelCommitsOfASessionDoNotRejectEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()})
		do := func(request string) answer { return answerOn(t, start(t, dial, request)) }
		const shards, rounds = 6, 10
		for i := range shards {
			do(put(fmt.Sprint("/s/bob/v1/shards/", i), "")).ok()
		}
		for range rounds {
			var calls sync.WaitGroup
			for i := range shards {
				calls.Go(func() {
					body := fmt.Sprintf(`{"writes": [{"shard": "%d", "append": "x"}, {"shard": "log", "append": "x"}]}`, i)
					equal(t, "the refusal", do(head("POST /s/bob/v1/commits", fmt.Sprint("Content-Length: ", len(body)))+body).problem.Code, "")
				})
			}
			calls.Wait()
		}
		equal(t, "a shard", do(head("GET /s/eve/v1/shards/0")).ok().body, strings.Repeat("x", rounds))
		equal(t, "the log", do(head("GET /s/eve/v1/shards/log")).ok().body, strings.Repeat("x", shards*rounds))
	})
}

// A gathering holds back what is written until the next read.
type gathering struct {
	*net.TCPConn
	held []byte
}

func (g *gathering) Write(p []byte) (int, error) {
	g.held = append(g.held, p...)
	return len(p), nil
}

func (g *gathering) Read(p []byte) (int, error) {
	if _, err := g.TCPConn.Write(g.held); err != nil {
		return 0, err
	}
	g.held = nil
	return g.TCPConn.Read(p)
}

// lateStub reports how much time each Late had.
type lateStub struct {
	*stub
	left chan time.Duration
}

func (s lateStub) Late(ctx context.Context, _ ...gateway.Receipt) error {
	deadline, _ := ctx.Deadline()
	s.left <- time.Until(deadline)
	return nil
}

func TestOnlyASlowDownloadExtendsAnAnswersDeadline(t *testing.T) {
	const timeout = time.Second
	for _, slow := range []string{"gateway", "client"} {
		t.Run(slow, func(t *testing.T) {
			t.Parallel()
			g := lateStub{newStub(), make(chan time.Duration, 1)}
			g.content = make([]byte, readgate.MaxShardBytes)
			if slow == "gateway" {
				g.hold = make(chan struct{})
			}
			w := serve(t, httpapi.Config{Gateway: g, Timeout: timeout}).dial(head("GET " + bobsBudget))
			<-g.reads
			if time.Sleep(timeout); g.hold != nil {
				close(g.hold)
			}
			w.answer().ok()
			if left := <-g.left; (left > 0) != (slow == "client") {
				t.Errorf("after the whole timeout, it had %v left", left)
			}
		})
	}
}

// A viewCounter counts the views that a node asks others for.
type viewCounter struct {
	transport.Network
	views *atomic.Int64
}

func (c viewCounter) Send(to string, lane transport.Lane, frame []byte) bool {
	if rpc.Kind(frame[0]) == rpc.View {
		c.views.Add(1)
	}
	return c.Network.Send(to, lane, frame)
}

// Under TLS most bodies come in several parts. If each such commit fetched its session whenever it was slow, delay would add load.
func TestASlowCommitFetchesNoViewForAnUploadThatWasQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views atomic.Int64
		c := nodetest.Start(t, nodetest.Options{Nodes: 12, Configure: func(cfg *node.Config) { cfg.Network = viewCounter{cfg.Network, &views} }})
		time.Sleep(time.Minute) // so that the members have given up their partitions
		member := c.Nodes[(c.Leader()+1)%3]
		dial := servePipes(t, httpapi.Config{Gateway: member.Gateway()})
		c.Net.SetPath(nodetest.Address(c.Leader()), nodetest.Address((c.Leader()+1)%3), memnet.Conditions{Delay: 2 * timing.HoldReadsAfter})
		time.Sleep(5 * time.Second)
		viewsFor := func(upload time.Duration) int64 {
			request := put(bobsPlan, fmt.Sprint(upload))
			time.Sleep(5 * time.Second)
			views.Store(0)
			w := dial(request[:len(request)-1])
			time.Sleep(upload)
			fmt.Fprint(w, request[len(request)-1:])
			answerOn(t, w).ok()
			return views.Load()
		}
		viewsFor(time.Microsecond)
		if quick, slow := viewsFor(time.Millisecond), viewsFor(time.Second); quick >= slow {
			t.Errorf("it asked for %d views after a quick upload, and %d after a slow one", quick, slow)
		}
	})
}
