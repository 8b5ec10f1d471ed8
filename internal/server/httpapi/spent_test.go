package httpapi_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

const putPlan = "PUT /s/a/v1/shards/plan"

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
		"rewound":           streamOf("first half, second half") + lastChunk,
		"a buffer":          head(putPlan, "Content-Length: 1") + "a",
		"with a digest":     streamOf("a", "Content-MD5: DMF1ucDxtqgxw5niaXcmYQ==") + lastChunk,
		"another session's": strings.Replace(streamOf("a"), "/s/a/", "/s/b/", 1) + lastChunk,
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

func TestTheRestOfAStreamIsRefusedWhereverItGoes(t *testing.T) {
	cfg := httpapi.Config{Gateway: newStub()}
	here, there := serve(t, cfg), serve(t, cfg)
	here.breakOff("first half, ")
	got := there.dial(streamOf("second half") + lastChunk).answer().status
	knownbug.Open(t, "rest-of-stream-passes", got == 400, "at another node the rest got %d", got)
	got = here.dial(head(putPlan, "Content-Length: 11") + "second half").answer().status
	knownbug.Open(t, "rest-of-stream-passes", got == 400, "with a length of its own the rest got %d", got)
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
		knownbug.Open(t, "paused-node-takes-rest-of-stream", got != 200, "the rest got %d", got)
	})
}
