package main

import (
	"context"
	"fmt"
)

// Long-lived names in the default scope come to have thousands of reads each, none of them stale.
const longSessions, longReads = 1000, 7000

func longSession(i int) string { return fmt.Sprint("veteran-", i) }

func readMuch(ctx context.Context, c *client) error {
	if err := writeSmall("a")(ctx, c); err != nil {
		return err
	}
	return c.sendAll(ctx, longSessions*longReads, 1000, func(i int) request {
		session := i % longSessions
		return get(session, longSession(session), "/v1/shards/"+smallShard(i/longSessions))
	})
}

func commitWithLongMemories(ctx context.Context, c *client) {
	loops(ctx, longSessions, func(agent, _ int) {
		c.send(ctx, put(agent, longSession(agent), "plans/"+longSession(agent), []byte("x")))
	})
}
