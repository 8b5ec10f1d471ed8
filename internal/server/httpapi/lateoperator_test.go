package httpapi_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/verify/knownbug"
)

func TestAPurgeAtALaggingNodeErasesNoLaterText(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		sound, lagging := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		const notes = operator.ShardPath + "?name=notes"
		sound.do("PUT "+notes, "hunter2", asAdmin).ok()
		for _, other := range []int{leader, (leader + 2) % 3} {
			c.Net.SetPath(nodetest.Address(follower), nodetest.Address(other), memnet.Conditions{Delay: 350 * time.Millisecond})
			c.Net.SetPath(nodetest.Address(other), nodetest.Address(follower), memnet.Conditions{Delay: 350 * time.Millisecond})
		}
		time.Sleep(10 * time.Second)
		look := lagging.send("GET "+operator.HistoryPath+"?name=notes&latest=true", "", asAdmin) // with which a purge begins
		time.Sleep(200 * time.Millisecond)
		sound.do("PUT "+notes, "clean", asAdmin).ok()
		a := answerOn(t, look)
		knownbug.Open(t, "lagging-node-purge-erases", a.status != http.StatusOK, "the purge was given the later version: %s", a.body)
	})
}

func TestAnImportThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, held := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
		const force = "POST " + operator.ImportPath + "?overwrite=true"
		batch := func(text string) string {
			var b strings.Builder
			w := archive.NewWriter(&b, archive.Header{})
			equal(t, "the batch's error", errors.Join(w.Write(&archive.Shard{Name: "plan", Content: []byte(text)}), w.End(nil)), nil)
			return b.String()
		}
		held.do("GET /s/a/v1/session", "", asAdmin).ok()
		cut()
		first := held.send(force, batch("draft"), asAdmin)
		time.Sleep(2 * time.Second)
		sound.do(force, batch("corrected"), asAdmin).ok()
		c.Net.Heal()
		answerOn(t, first)
		got := sound.do("GET /s/a/v1/shards/plan", "", asAdmin).ok().body
		knownbug.Open(t, "hung-import-undoes-later-import", got == "corrected", "the plan is %q", got)
	})
}
