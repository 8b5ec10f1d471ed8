package httpapi_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/verify/knownbug"
)

func TestAReplayLeavesTheDoubtOfALaterStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := dialThree(t)
		earlier := streamOf("an earlier text", "Idempotency-Key: k") + lastChunk
		answerOn(t, start(t, dial[0], earlier)).ok()
		broken := start(t, dial[0], streamOf(strings.Repeat("start\n", 400)))
		time.Sleep(time.Second)
		equal(t, "Close", broken.Close(), nil)
		time.Sleep(time.Second)
		answerOn(t, start(t, dial[0], earlier)).ok()
		status := answerOn(t, start(t, dial[0], streamOf("the rest")+lastChunk)).status
		knownbug.Open(t, "replay-ends-doubt-of-stream", status == 400, "the rest got %d", status)
	})
}
