package httpapi_test

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
	"readgate/internal/verify/knownbug"
)

// stalledPipes are those of a node that does not run until some time. Like sockets, they know when their bytes came.
type stalledPipes struct {
	pipes
	from, until time.Time
}

type stalledPipe struct {
	net.Conn
	of      stalledPipes
	arrived time.Time
}

func (l stalledPipes) Accept() (net.Conn, error) {
	c, err := l.pipes.Accept()
	return &stalledPipe{Conn: c, of: l}, err
}

func (c *stalledPipe) Arrived() time.Time { return c.arrived }

func (c *stalledPipe) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		if c.arrived = time.Now(); !c.arrived.Before(c.of.from) {
			time.Sleep(time.Until(c.of.until))
		}
	}
	return n, err
}

// slowToBegin is a gateway that takes a while before it reads a body, and then never decides the commit.
type slowToBegin struct {
	*gateway.Gateway
	takes time.Duration
}

func (g slowToBegin) Remember(_ context.Context, _ string, w gateway.Waiter) error {
	if g.takes > 0 {
		w.BeforeWait()
		time.Sleep(g.takes)
	}
	return nil
}

func (slowToBegin) FinishCommit(ctx context.Context, _ gateway.Committing) (readgate.Outcome, error) {
	<-ctx.Done()
	return readgate.Outcome{}, &readgate.Refusal{Code: readgate.Unavailable, Detail: "No time is left."}
}

func TestOnlyTheClientsOwnTimeDelaysItsAnswer(t *testing.T) {
	const timeout, second = timing.RequestTimeout, time.Second
	get, upload := head("GET "+bobsPlan), head("PUT "+bobsPlan, "Content-Length: 1")
	for name, c := range map[string]struct {
		first, rest             string // the rest is sent after 2 s
		stallFrom, stallUntil   time.Duration
		beforeBody, outage, due time.Duration
	}{
		"a stall before a read":  {first: get, stallUntil: second, due: timeout},
		"a stall before a write": {first: upload + "x", stallUntil: second, due: timeout},
		"a stall before a body":  {first: upload, rest: "x", stallFrom: second, stallUntil: 3 * second, due: 2*second + timeout},
		"a long stall":           {first: upload + "x", stallUntil: 9 * second, due: 9*second + timeout/4},
		"a slow head":            {first: get[:5], rest: get[5:], due: 2*second + timeout},
		"a slow body":            {first: upload, rest: "x", due: 2*second + timeout},
		"a quarantine":           {first: upload + "x", beforeBody: 3500 * time.Millisecond, due: timeout},
		"a wait before the 100":  {first: head("PUT "+bobsPlan, "Content-Length: 1", "Expect: 100-continue") + "x", outage: 2 * second, due: timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
				for _, i := range []int{1, 2} {
					cluster.Net.Pause(nodetest.Address(i))
					resume := func() { cluster.Net.Resume(nodetest.Address(i)) }
					if c.outage == 0 {
						t.Cleanup(resume)
					} else {
						time.AfterFunc(c.outage, resume)
					}
				}
				began := time.Now()
				ln := stalledPipes{make(pipes), began.Add(c.stallFrom), began.Add(c.stallUntil)}
				s := httpapi.New(httpapi.Config{Gateway: slowToBegin{cluster.Nodes[0].Gateway(), c.beforeBody}, Tokens: edge.TokensOptional, Check: unwellFor()})
				go func() { _ = s.Serve(ln) }()
				t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
				client, server := net.Pipe()
				defer client.Close()
				ln.pipes <- server
				if _, _ = io.WriteString(client, c.first); c.rest != "" {
					time.Sleep(2 * second)
					_, _ = io.WriteString(client, c.rest)
				}
				in := bufio.NewReader(client)
				resp, err := http.ReadResponse(in, nil)
				if err == nil && resp.StatusCode == http.StatusContinue {
					resp, err = http.ReadResponse(in, nil)
				}
				answerOf(t, resp, err).want(http.StatusServiceUnavailable, readgate.Unavailable)
				if took := time.Since(began); (took - c.due).Abs() > timeout/100 {
					t.Errorf("the answer took %v, and was due after %v", took, c.due)
				}
				if took := time.Since(began); c.stallUntil > timeout {
					knownbug.Open(t, "answer-takes-over-4s", took <= timing.AnswerWithin, "the answer took %v", took)
				}
			})
		})
	}
}

func TestAPipelinedRequestIsAnsweredInTime(t *testing.T) {
	const promised = 4 * time.Second
	get := head("GET "+bobsPlan, asAdmin)
	for name, behind := range map[string]string{"reads": get, "commits": withBody("PUT /s/bob/v1/shards/new", "x")} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, _, follower int, cut func()) {
				n := pipeNode(t, c.Nodes[follower], 0)
				n.do("PUT "+bobsPlan, "fly", asAdmin).ok()
				cut()
				began, pipeline := time.Now(), n.dial(get+strings.Repeat(behind, 3))
				defer pipeline.Close()
				in := bufio.NewReader(pipeline)
				next := func() answer {
					resp, err := http.ReadResponse(in, nil)
					return answerOf(t, resp, err)
				}
				for i := range 4 {
					if next().want(http.StatusServiceUnavailable, readgate.Unavailable); time.Since(began) > promised {
						t.Errorf("answer %d took %v", i, time.Since(began))
					}
				}
				time.AfterFunc(time.Second, c.Net.Heal)
				_, _ = io.WriteString(pipeline, get+get) // these have all their time
				next().ok()
				next().ok()
			})
		})
	}
}

// A lateReader is a gateway whose reads end some time after their deadlines, as one that has just caught up does.
type lateReader struct {
	*gateway.Gateway
	by     time.Duration
	beside func()
}

func (g lateReader) FinishRead(ctx context.Context, r *gateway.Reading) (readgate.ShownDocument, error) {
	doc, err := g.Gateway.FinishRead(ctx, r)
	g.beside()
	<-ctx.Done()
	time.Sleep(g.by)
	return doc, err
}

// After a cut the node's table of tokens is too old as well, and such a read waits for a new one.
func TestAReadThatNeedsTheTokensAtItsDeadlineIsAnsweredInTime(t *testing.T) {
	for _, by := range []time.Duration{0, 90 * time.Millisecond, 180 * time.Millisecond} {
		withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
			bearer, _ := pipeNode(t, c.Nodes[leader], 0).issue(0)
			server := httpapi.New(httpapi.Config{Gateway: lateReader{c.Nodes[follower].Gateway(), by, cut}, Tokens: edge.TokensRequired})
			n, began := &pipedNode{server, t, listenOnPipes(t, server)}, time.Now()
			if n.do("GET "+bobsPlan, "", bearer).want(http.StatusServiceUnavailable, readgate.Unavailable); time.Since(began) > timing.AnswerWithin {
				t.Errorf("a read that was late by %v took %v", by, time.Since(began))
			}
		})
	}
}

func TestAReportedWaitIncludesTheTimeInTheSocketOfAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
		ln := stalledPipes{make(pipes), time.Now(), time.Now().Add(time.Second / 2)}
		s, m := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Tokens: edge.TokensOptional, Check: unwellFor()}), monitor.New(n, slog.New(slog.DiscardHandler))
		s.Observe(m.Observe)
		go func() { _ = s.Serve(ln) }()
		t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
		client, server := net.Pipe()
		defer client.Close()
		ln.pipes <- server
		_, _ = io.WriteString(client, head("GET "+bobsPlan))
		resp, err := http.ReadResponse(bufio.NewReader(client), nil)
		answerOf(t, resp, err)
		synctest.Wait()
		waits := &m.Totals().Kinds[edge.KindRead].Waits
		equal(t, "the reads", waits.Count(), 1)
		equal(t, "those that count as within 400 ms", waits.Within(400*time.Millisecond), 0)
	})
}
