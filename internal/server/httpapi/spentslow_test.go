package httpapi_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
)

func TestTheRestOfAStreamIsRefusedThoughItsFirstNodeIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dial := dialThree(t)
		next := c.Leader()
		far := (next + 1) % 3
		for _, to := range []int{next, (next + 2) % 3} {
			c.Net.SetPath(nodetest.Address(far), nodetest.Address(to), memnet.Conditions{Delay: 200 * time.Millisecond})
		}
		for range 3 {
			answerOn(t, start(t, dial[next], streamOf("a whole text")+lastChunk)).ok()
			time.Sleep(time.Second)
			first := start(t, dial[far], streamOf("first half, "))
			time.Sleep(10 * time.Millisecond)
			first.Close()
			answerOn(t, start(t, dial[next], streamOf("second half")+lastChunk)).want(400, api.BadRequest)
			time.Sleep(time.Second)
		}
	})
}

func TestStreamsWaitOnlyOnceForANodeThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dial := dialThree(t)
		next := c.Leader()
		c.Net.SetPath(nodetest.Address((next+1)%3), nodetest.Address(next), memnet.Conditions{Delay: time.Minute})
		for _, limit := range []time.Duration{time.Second, timing.RollCallWait, timing.RollCallWait} {
			began := time.Now()
			if answerOn(t, start(t, dial[next], streamOf("a whole text")+lastChunk)).ok(); time.Since(began) > limit {
				t.Errorf("the write took %v, which is over %v", time.Since(began), limit)
			}
			time.Sleep(time.Second)
		}
	})
}
