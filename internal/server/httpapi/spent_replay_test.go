package httpapi_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/api"
)

func TestAReplayLeavesTheDoubtOfALaterStream(t *testing.T) {
	const key = "Idempotency-Key: k"
	for name, c := range map[string]struct {
		earlier, again string
		status         int
	}{
		"of another text":     {"an earlier text", "an earlier text", 200},
		"with the same start": {"the start, and an earlier end", "the start, and an earlier end", 200},
		"that reuses its key": {"an earlier text", "another text", 422},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, dial := dialThree(t)
				answerOn(t, start(t, dial[0], streamOf(c.earlier, key)+lastChunk)).ok()
				broken := start(t, dial[0], streamOf("the start, "))
				time.Sleep(time.Second)
				equal(t, "Close", broken.Close(), nil)
				time.Sleep(time.Second)
				equal(t, "the status", answerOn(t, start(t, dial[0], streamOf(c.again, key)+lastChunk)).status, c.status)
				answerOn(t, start(t, dial[1], streamOf("the rest")+lastChunk)).want(400, api.BadRequest)
			})
		})
	}
}

func TestAReplayEndsTheDoubtOfItsOwnCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := dialThree(t)
		begun := streamOf("title"+strings.Repeat("x", 2000), "Idempotency-Key: k")
		answerOn(t, start(t, dial[0], begun+lastChunk)).ok()
		broken := start(t, dial[0], begun)
		time.Sleep(time.Second)
		equal(t, "Close", broken.Close(), nil)
		time.Sleep(time.Second)
		answerOn(t, start(t, dial[1], begun+lastChunk)).ok()
		answerOn(t, start(t, dial[2], streamOf("a new text")+lastChunk)).ok()
	})
}

func TestAReplayLeavesTheDoubtOfALongStreamAtItsOwnNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := dialThree(t)
		earlier := streamOf("an earlier text", "Idempotency-Key: k") + lastChunk
		answerOn(t, start(t, dial[0], earlier)).ok()
		broken := start(t, dial[0], streamOf(strings.Repeat("start\n", 400)))
		time.Sleep(time.Second)
		equal(t, "Close", broken.Close(), nil)
		time.Sleep(time.Second)
		answerOn(t, start(t, dial[0], earlier)).ok()
		answerOn(t, start(t, dial[0], streamOf("the rest")+lastChunk)).want(400, api.BadRequest)
	})
}

func TestAnotherKeyLeavesTheDoubtOfAStreamForItsOwn(t *testing.T) {
	const key = "Idempotency-Key: k"
	for name, c := range map[string]struct {
		between string
		status  int
	}{
		"with another text":   {streamOf("a status", "Idempotency-Key: l"), 400},
		"with no key":         {streamOf("a status"), 400},
		"with the same start": {streamOf("the start, and an end", "Idempotency-Key: l"), 200},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, dial := dialThree(t)
				broken := start(t, dial[0], streamOf("the start, ", key))
				time.Sleep(time.Second)
				equal(t, "Close", broken.Close(), nil)
				time.Sleep(time.Second)
				equal(t, "the status", answerOn(t, start(t, dial[1], c.between+lastChunk)).status, c.status)
				answerOn(t, start(t, dial[1], streamOf("a status", "Idempotency-Key: m")+lastChunk)).ok()
				answerOn(t, start(t, dial[2], streamOf("the rest", key)+lastChunk)).want(400, api.BadRequest)
				answerOn(t, start(t, dial[0], streamOf("the start, the rest", "Idempotency-Key: n")+lastChunk)).ok()
			})
		})
	}
}
