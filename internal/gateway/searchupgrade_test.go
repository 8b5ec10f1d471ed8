package gateway_test

import (
	"testing"
	"testing/synctest"

	"readgate/internal/node/nodetest"
)

func TestAGlobKeepsItsMeaningThroughAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Version: 7})
		script := c.Script()
		script.Run(`
			owner put d/a 1 + put d/x/b 1   => accepted v1
			ann search d/ glob={d/a,d/c}    => none
			bob search d/ glob=./x[!a]?     => d/x/b
			cat search d/ glob=./x[!a]?     => d/x/b
			owner put d/c 1 + put d/x/c 1   => accepted v2
			bob put out/bob 1               => stale_read d/?search>v2`)
		if _, err := c.Nodes[0].Finalize(t.Context()); err != nil {
			t.Fatal(err)
		}
		script.Run(`
			ann put out/ann 1               => accepted v3
			cat put out/cat 1               => stale_read d/?search>v2
			cat search d/ glob=./x[!a]?     => none
			dan search d/ glob={d/a,d/e}    => d/a
			owner put d/e 1 + put d/x/e 1   => accepted v4
			cat put out/cat 1               => accepted v5
			dan put out/dan 1               => stale_read d/?search>v4`)
	})
}
