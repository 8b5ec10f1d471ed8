package httpapi_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/core/arrival"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func TestAnotherWriteLeavesTheDoubtOfAStreamWithoutAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := dialThree(t)
		broken := start(t, dial[0], streamOf("the start, "))
		time.Sleep(time.Second)
		equal(t, "Close", broken.Close(), nil)
		time.Sleep(time.Second)
		answerOn(t, start(t, dial[0], streamOf("a status")+lastChunk)).want(400, api.BadRequest)
		got := answerOn(t, start(t, dial[0], streamOf("the rest")+lastChunk)).status
		knownbug.Open(t, "rest-of-stream-passes", got != 200, "the rest got %d", got)
	})
}

func TestTheDoubtOfAStreamOutlastsAFloodOfBrokenUploads(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	s.breakOff("the start, ")
	for i := range uint64(2 * recent.Capacity) {
		g.arrivals.Sight(time.Now(), arrival.Upload.Tag(i, i), arrival.Sighting{Kind: arrival.Upload, Serial: 1, Stage: arrival.Stopped}, nil)
	}
	s.dial(streamOf("the rest")+lastChunk).answer().want(400, api.BadRequest)
	s.dial(streamOf("a new text") + lastChunk).answer().ok()
	s.dial(head("PUT /s/ann/v1/shards/other", "Transfer-Encoding: chunked") + "1\r\nx\r\n" + lastChunk).answer().ok()
}

func TestTheRestOfAStreamIsRejectedThoughEveryNodeHasRestarted(t *testing.T) {
	for name, rest := range map[string]string{"chunked": streamOf("second half") + lastChunk, "measured": bufferOf(strings.Repeat("x", 70_000))} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.Start(t, nodetest.Options{Nodes: 1})
				dial := servePipes(t, httpapi.Config{Gateway: c.Nodes[0].Gateway()})
				fetch := head(strings.Replace(putPlan, "PUT", "GET", 1))
				answerOn(t, start(t, dial, head("PUT /s/owner/v1/shards/plan", "Content-Length: 1")+"1")).ok()
				answerOn(t, start(t, dial, fetch)).ok()
				defer start(t, dial, streamOf("first half, ")).Close()
				time.Sleep(time.Second)
				c.Kill(0)
				c.Restart(0)
				c.AwaitReady()
				dial = servePipes(t, httpapi.Config{Gateway: c.Nodes[0].Gateway()})
				answerOn(t, start(t, dial, rest)).want(409, api.UnreadTarget)
				equal(t, "the plan", answerOn(t, start(t, dial, fetch)).ok().body, "1")
				time.Sleep(time.Second)
				answerOn(t, start(t, dial, streamOf("a new text")+lastChunk)).ok()
			})
		})
	}
}
