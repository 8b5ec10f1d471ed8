package httpapi_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/core/arrival"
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
	got := s.dial(streamOf("the rest") + lastChunk).answer().status
	knownbug.Open(t, "rest-of-stream-passes", got != 200, "the rest got %d", got)
}
