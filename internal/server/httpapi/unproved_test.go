package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
)

func TestAnUnprovedCommitIsToldToReadOnlyWhatExists(t *testing.T) {
	for _, lock := range []string{"never taken", "released", "held"} {
		for _, replays := range []bool{false, true} {
			t.Run(fmt.Sprint(lock, ", replayed: ", replays), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := pipeNode(t, nodetest.Start(t, nodetest.Options{MaxReads: 2}).Nodes[0], 0)
					if lock != "never taken" {
						n.do("PUT /s/b/v1/shards/lock", "b", asAdmin).ok()
					}
					if lock == "released" {
						n.do("DELETE /s/b/v1/shards/lock", "", asAdmin).ok()
					}
					for i := range 6 {
						n.do(fmt.Sprint("GET /s/a/v1/shards/", i), "", asAdmin).want(404, api.NotFound)
					}
					create := head("PUT /s/a/v1/shards/lock", asAdmin, "Idempotency-Key: k", "Content-Length: 1") + "a"
					finish := n.sendLate(create)
					time.Sleep(50 * time.Millisecond)
					n.do("DELETE /s/a/v1/session", "", asAdmin).want(204, "")
					detail := answerOn(t, finish()).want(409, api.UnreadTarget).problem.Detail
					equal(t, detail, strings.Contains(detail, `read "lock"`), lock == "held")
					if replays {
						again := answerOn(t, n.sendLate(create)()).want(409, api.UnreadTarget)
						equal(t, "the replay", again.problem.Detail, detail)
					}
					if lock == "held" {
						n.do("DELETE /s/b/v1/shards/lock", "", asAdmin).ok()
						n.do("PUT /s/a/v1/shards/notes", "it is held", asAdmin).want(409, api.StaleRead)
					} else {
						n.do("PUT /s/a/v1/shards/notes", "x", asAdmin).ok()
					}
				})
			})
		}
	}
}
