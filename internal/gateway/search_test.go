package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// Each round of Raft has writes in the folder, and several sessions race to add the first match.
func TestOneSearcherWinsInABusyFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 6})
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond})
		script := c.Script()
		var writers sync.WaitGroup
		var done atomic.Bool
		defer writers.Wait()
		defer done.Store(true)
		for i := range 12 {
			writers.Go(func() {
				for n := 0; !done.Load(); n++ {
					if got := script.Do(fmt.Sprintf("w%d append d/%d . key=%d", i, i, n)); !strings.HasPrefix(got, "accepted") {
						t.Errorf("a writer got %s", got)
					}
				}
			})
		}
		for task := range 3 {
			var commits []func() string
			for i := range 4 {
				script.Run(fmt.Sprintf("s%d-%d search d/ text=T%d => none", task, i, task))
			}
			for i := range 4 {
				commits = append(commits, script.Go(fmt.Sprintf("s%d-%d append d/claims%d T%d", task, i, i, task)))
			}
			verdicts := map[string]int{}
			for _, answer := range commits {
				verdicts[strings.Fields(answer())[0]]++
			}
			if verdicts["accepted"] != 1 || verdicts["stale_read"] != 3 {
				t.Errorf("task %d: %v", task, verdicts)
			}
		}
	})
}

func TestASessionHasALimitOnDifferentSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := nodetest.Start(t, nodetest.Options{}).Script()
		for i := range 1000 {
			script.Run(fmt.Sprintf("ann search d%d/ text=x => none", i))
		}
		script.Run(`
			ann search e/ text=x    => too_large
			bob put d999/a x        => accepted v1
			ann put out x           => stale_read d999/?search>v1
			ann search d999/ text=x => d999/a:x
			ann put out x           => accepted v2`)
	})
}

func TestTheRecordHasEnoughOfASearchToCheckItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		g, script := c.Nodes[0].Gateway(), c.Script()
		script.Run("bob put d/a x => accepted v1\n ann search d/ text=x names=yes => d/a")
		outcome, err := g.Commit(t.Context(), gateway.CommitRequest{Session: "ann", Writes: []readgate.Write{{Shard: "d/own", Content: []byte("x")}}})
		if err != nil {
			t.Fatal(err)
		}
		commits, err := g.FindCommits(t.Context(), []record.Ref{{Position: outcome.Position}})
		if err != nil {
			t.Fatal(err)
		}
		for _, content := range []string{"y", "x"} {
			script.Do("bob put d/b " + content)
			if inputs, err := g.Inputs(t.Context(), commits[0]); err != nil || (inputs[0].Current > inputs[0].Version) != (content == "x") {
				t.Errorf("after a write of %s: %+v, %v", content, inputs, err)
			}
		}
	})
}
