package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// A parallel read makes the take look at its session again after it has chosen. Its choice is then deleted.
func TestATakeThatChoosesAgainIsHeldToTheRefusalOfItsFirstChoice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		script := c.Script()
		for i := range 3 * 3 * 16 {
			line := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			script.Do(line("lead@ put open@/a 1 + put open@/b 1"))
			script.Run(line("ann@ put open@/a mine => unread_target open@/a"))
			read := script.Go(line(fmt.Sprint("ann@ get other node=", i%3)))
			take := script.Go(line(fmt.Sprint("ann@ take open@/ doing@/ node=", i/3%3)))
			time.Sleep(time.Duration(i/9) * time.Millisecond / 2)
			script.Do(line("lead@ delete open@/a"))
			if read(); strings.Contains(take(), line("doing@/b")) {
				t.Fatalf("the take got %q, though the shard that it knew of had gone", take())
			}
		}
	})
}
