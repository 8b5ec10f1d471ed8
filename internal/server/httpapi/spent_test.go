package httpapi_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

const putPlan = "PUT /s/a/v1/shards/plan"

func (s *stub) Sightings(_ context.Context, tags ...arrival.Tag) ([]arrival.Doubt, error) {
	return arrival.Latest(s.arrivals.Heard(time.Now(), tags)), nil
}

func (*stub) IsKeyUsed(context.Context, string, string) (bool, error) { return false, nil }

func streamOf(text string, headers ...string) string {
	return head(putPlan, append(headers, asChunks)...) + fmt.Sprintf("%x\r\n%s\r\n", len(text), text)
}

// breakOff sends the start of a stream. The node's answer to what follows shows that it has read that.
func (s *site) breakOff(start string) {
	s.t.Helper()
	s.dial(streamOf(start) + "no chunk\r\n").answer()
}

func TestTheRestOfAStreamCutsNoShardShort(t *testing.T) {
	for name, c := range map[string]struct{ start, rest string }{
		"of a text":               {"first half, ", "second half"},
		"of a text that repeats":  {strings.Repeat("row\n", 1000), strings.Repeat("row\n", 1000)},
		"shorter than what came":  {"a long first part, and ", "a"},
		"after a very long start": {"title" + strings.Repeat("x", 200_000), "end"},
	} {
		t.Run(name, func(t *testing.T) {
			g := newStub()
			s := serve(t, httpapi.Config{Gateway: g})
			s.breakOff(c.start)
			s.dial(streamOf(c.rest)+lastChunk).answer().want(400, api.BadRequest)
			equal(t, "commits", len(g.commits), 0)
			s.dial(streamOf(c.start+c.rest) + lastChunk).answer().ok()
		})
	}
}

func TestABodyThatIsNoRestPassesAfterABrokenUpload(t *testing.T) {
	for name, request := range map[string]string{
		"rewound":              streamOf("first half, second half") + lastChunk,
		"rewound, as a buffer": bufferOf("first half, second half"),
		"with a digest":        streamOf("a", "Content-MD5: DMF1ucDxtqgxw5niaXcmYQ==") + lastChunk,
		"another session's":    strings.Replace(streamOf("a"), "/s/a/", "/s/b/", 1) + lastChunk,
	} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, httpapi.Config{Gateway: newStub()})
			s.breakOff("first half, ")
			s.dial(request).answer().ok()
		})
	}
}

func TestAStreamThatWasTooLargeCastsNoDoubtOnTheNext(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	s.dial(streamOf(strings.Repeat("x", readgate.MaxShardBytes+1))).answer().want(413, readgate.TooLarge)
	s.dial(streamOf("short") + lastChunk).answer().ok()
}

func TestAStreamThatGets429IsUsedUpOrItsRestIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		first, retry string
		want         int
	}{
		"all of it came":         {streamOf("one text") + lastChunk, "another", 200},
		"it stalled":             {streamOf("first half, "), "second half", 400},
		"it stalled and rewound": {streamOf("first half, "), "first half, second half", 200},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := refusingOnce{newStub(), new(atomic.Bool)}
				dial := servePipes(t, httpapi.Config{Gateway: g})
				answerOn(t, start(t, dial, c.first)).want(429, readgate.Overloaded)
				equal(t, "the retry's status", answerOn(t, start(t, dial, streamOf(c.retry)+lastChunk)).status, c.want)
			})
		})
	}
}

// refusingOnce turns the first request away before its body is read.
type refusingOnce struct {
	*stub
	done *atomic.Bool
}

func (g refusingOnce) Remember(context.Context, string, gateway.Waiter) error {
	if g.done.Swap(true) {
		return nil
	}
	return &readgate.Refusal{Code: readgate.Overloaded, Detail: "Try again."}
}

// dialThree returns a way to dial each node of a cluster.
func dialThree(t *testing.T) (c *nodetest.Cluster, dial [3]func(string) net.Conn) {
	c = nodetest.Start(t, nodetest.Options{Nodes: 3})
	for i := range dial {
		dial[i] = servePipes(t, httpapi.Config{Gateway: c.Nodes[i].Gateway()})
	}
	return c, dial
}

func bufferOf(text string) string {
	return head(putPlan, fmt.Sprint("Content-Length: ", len(text))) + text
}

func TestTheRestOfAStreamIsRefusedWhereverItGoes(t *testing.T) {
	const begun = "first half, "
	for name, upload := range map[string]struct{ first, rest string }{
		"chunked":            {streamOf(begun), streamOf("second half") + lastChunk},
		"measured":           {streamOf(begun), bufferOf("second half")},
		"of a measured file": {head(putPlan, "Content-Length: 100000") + begun, bufferOf("second half")},
		"empty":              {streamOf(begun), bufferOf("")},
	} {
		for _, fault := range []string{"its client hangs up", "its node dies"} {
			t.Run(name+", after "+fault, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, dial := dialThree(t)
					first := start(t, dial[0], upload.first)
					defer first.Close()
					if time.Sleep(time.Second); fault == "its node dies" {
						c.Kill(0)
					} else {
						equal(t, "Close", first.Close(), nil)
					}
					answerOn(t, start(t, dial[1], upload.rest)).want(400, api.BadRequest)
					answerOn(t, start(t, dial[2], streamOf(begun+"second half")+lastChunk)).ok()
					answerOn(t, start(t, dial[1], streamOf("a new text")+lastChunk)).ok()
				})
			})
		}
	}
}

func TestTheRestOfAStreamIsRefusedThoughItsNodeDiedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dial := dialThree(t)
		defer start(t, dial[0], streamOf("first half, ")).Close()
		c.Kill(0)
		got := answerOn(t, start(t, dial[1], streamOf("second half")+lastChunk)).status
		knownbug.Open(t, "rest-of-stream-passes", got == 400, "the rest got %d", got)
	})
}

func TestANodeThatRestartsIsToldOfTheUploadThatItBroke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dial := dialThree(t)
		defer start(t, dial[0], head(putPlan, "Content-Length: 100000")+"first half, ").Close()
		time.Sleep(time.Second)
		c.Kill(0)
		c.Restart(0)
		c.AwaitReady()
		time.Sleep(time.Second)
		answerOn(t, start(t, servePipes(t, httpapi.Config{Gateway: c.Nodes[0].Gateway()}), bufferOf("second half"))).want(400, api.BadRequest)
	})
}

func TestABrokenUploadCostsOneRefusalInTheWholeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := dialThree(t)
		first := start(t, dial[0], streamOf("first half, ")) // whose hang-up is lost
		defer first.Close()
		synctest.Wait()
		answerOn(t, start(t, dial[1], streamOf("a new text")+lastChunk)).want(400, api.BadRequest)
		for _, node := range []int{2, 0, 1} {
			answerOn(t, start(t, dial[node], streamOf("a new text")+lastChunk)).ok()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestParallelUploadsOfOneShardAreLeftToRule12(t *testing.T) {
	for name, c := range map[string]struct {
		second string
		takes  time.Duration
	}{
		"a stream beside a quick one": {streamOf("b") + lastChunk, 100 * time.Millisecond},
		"a buffer beside a slow one":  {bufferOf("b"), 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, dial := dialThree(t)
				first := start(t, dial[0], streamOf("a"))
				time.Sleep(time.Second)
				second := start(t, dial[1], c.second)
				time.Sleep(c.takes)
				fmt.Fprint(first, lastChunk)
				a, b := answerOn(t, first).status, answerOn(t, second).status
				equal(t, "the statuses", [2]int{min(a, b), max(a, b)}, [2]int{200, 409})
			})
		})
	}
}

func TestTheRestOfAStreamThatWasCutOffAsTooLargeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub()})
		first := start(t, dial, streamOf(strings.Repeat("x", readgate.MaxShardBytes+1)))
		defer first.Close()
		time.Sleep(2 * time.Minute) // its client reads no answer until it has sent all
		answerOn(t, start(t, dial, streamOf("the end")+lastChunk)).want(400, api.BadRequest)
	})
}

func TestTheRestOfAStreamIsRefusedThoughItsStartHadNoSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var known atomic.Bool
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), Naming: func() (cluster.Naming, bool) { return cluster.Naming{}, known.Load() }})
		answerOn(t, start(t, dial, streamOf("first half, "))).want(503, readgate.Unavailable)
		known.Store(true)
		answerOn(t, start(t, dial, streamOf("second half")+lastChunk)).want(400, api.BadRequest)
	})
}

// holdingOnce holds the first request before its body is read, as a pause of the node may.
type holdingOnce struct {
	*stub
	done   *atomic.Bool
	resume chan struct{}
}

func (g holdingOnce) Remember(_ context.Context, _ string, w gateway.Waiter) error {
	if !g.done.Swap(true) {
		w.BeforeWait()
		<-g.resume
	}
	return nil
}

func TestTheRestOfAStreamIsRefusedIfItOvertakesItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := holdingOnce{newStub(), new(atomic.Bool), make(chan struct{})}
		defer close(g.resume)
		dial := servePipes(t, httpapi.Config{Gateway: g})
		first := start(t, dial, streamOf("first half, "))
		synctest.Wait()
		equal(t, "Close", first.Close(), nil)
		got := answerOn(t, start(t, dial, streamOf("second half")+lastChunk)).status
		equal(t, "the status of the rest", got, 400)
	})
}

func TestAnEmptyBodyIsRefusedAfterTheRestOfItsStreamWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dial := dialThree(t)
		defer start(t, dial[0], head(putPlan, "Content-Length: 100000")+"first half, ").Close()
		time.Sleep(time.Second)
		c.Kill(0)
		answerOn(t, start(t, dial[1], bufferOf("second half"))).want(400, api.BadRequest)
		for _, node := range []int{2, 1, 2} {
			answerOn(t, start(t, dial[node], bufferOf(""))).want(400, api.BadRequest)
		}
		answerOn(t, start(t, dial[2], bufferOf("a new text"))).ok()
	})
}

func TestTheRestOfAFileThatWasCutOffAsTooLargeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub()})
		defer start(t, dial, head(putPlan, fmt.Sprint("Content-Length: ", readgate.MaxShardBytes+1))+"the start").Close()
		time.Sleep(2 * time.Minute) // its client reads no answer until it has sent all
		answerOn(t, start(t, dial, bufferOf("the end"))).want(400, api.BadRequest)
		answerOn(t, start(t, dial, bufferOf("a new text"))).ok()
	})
}

func TestAKeysOutcomeOutranksTheDoubtOfItsStream(t *testing.T) {
	const key = "Idempotency-Key: k"
	text := strings.Repeat("row\n", 1000)
	for name, c := range map[string]struct {
		retry string
		want  int
	}{
		"the same request":      {streamOf(text, key), 200},
		"its rest":              {streamOf(text[2000:], key), 422},
		"a rest with a new key": {streamOf(text[2000:], key+"2"), 400},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, dial := dialThree(t)
				answerOn(t, start(t, dial[0], streamOf(text, key)+lastChunk)).ok()
				broken := start(t, dial[0], streamOf(text[:2000], key))
				time.Sleep(time.Second)
				equal(t, "Close", broken.Close(), nil)
				time.Sleep(time.Second)
				equal(t, "the status", answerOn(t, start(t, dial[1], c.retry+lastChunk)).status, c.want)
			})
		})
	}
}

func TestAWholeBodyPassesJustAfterTheNodeOfAFinishedUploadIsBack(t *testing.T) {
	for _, backIn := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(backIn.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, dial := dialThree(t)
				cut, next, third := (c.Leader()+1)%3, (c.Leader()+2)%3, c.Leader()
				first := start(t, dial[cut], streamOf("first half, "))
				defer first.Close()
				time.Sleep(time.Second)
				c.Net.Partition([]string{nodetest.Address(cut)}, []string{nodetest.Address(next), nodetest.Address(third)})
				fmt.Fprint(first, lastChunk)
				answerOn(t, start(t, dial[next], strings.Replace(bufferOf("x"), "plan", "notes", 1))).ok() // which finds the node away
				answerOn(t, first).want(503, readgate.Unavailable)
				time.AfterFunc(backIn, c.Net.Heal)
				answerOn(t, start(t, dial[next], bufferOf("a new text"))).ok()
			})
		})
	}
}
