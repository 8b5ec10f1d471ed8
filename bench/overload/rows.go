package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
)

// A row is one load.
type row struct {
	name string
	// flood, if set, is a workload of the swarm that asks for many times the capacity of floodCores.
	flood string
	// prepare, if set, writes the data that attack needs.
	prepare func(context.Context, *client) error
	// attack sends requests until its context ends.
	attack func(context.Context, *client)
}

const (
	floodCores = 4
	// floodWarmUp is not counted in a flood's rate. Its agents connect then, and the nodes' heaps grow.
	floodWarmUp = 2 * time.Second
)

func (r *row) memoryMiB() uint64 {
	if r.flood != "" {
		return 4096
	}
	return 1024
}

var rows = withMovingFloods([]row{
	{name: "quiet", attack: probe},
	{name: "rewrites-after-a-pause", flood: flood("reads = 1\nrewrites = 1.0\nobey_retry_after = true"), attack: probe},
	{name: "rewrites-at-once", flood: flood("reads = 1\nrewrites = 1.0"), attack: probe},
	{name: "small-edits", flood: flood("reads = 1\nrewrites = 0.0"), attack: probe},
	{name: "reads", flood: flood("reads = 5\nwrites = 0"), attack: probe},
	{name: "mix", flood: flood("reads = 7\nobey_retry_after = true"), attack: probe},

	{name: "deletes", prepare: writeLarge(readgate.MaxCommitWrites), attack: deletes},
	{name: "unread-answers", prepare: writeLarge(largeShards), attack: unreadAnswers},
	{name: "mcp-batch", prepare: writeLarge(batchedReads), attack: mcpBatch},
	{name: "deep-folders", attack: folders(240)},
	{name: "slow-uploads", attack: slowUploads},
	{name: "large-writes", attack: largeWrites},
	{name: "many-edits", attack: manyEdits},
	{name: "blind-retries", prepare: readStale, attack: blindRetries},
	{name: "long-memories", prepare: readMuch, attack: commitWithLongMemories},

	{name: "trickling-sessions", attack: tricklingSessions},
	{name: "most-folders", attack: folders(8)},
	{name: "large-reads", prepare: writeLarge(largeShards), attack: largeReads},
	{name: "large-mcp-reads", prepare: writeLarge(100), attack: largeMCPReads},
	{name: "large-commits", attack: sameCommit(4, readgate.MaxShardBytes-1024)},
	{name: "wide-commits", attack: sameCommit(readgate.MaxCommitWrites, 2000)},
	{name: "one-session-reads", prepare: writeSmall("a"), attack: oneSession(5000, "/v1/shards/"+smallShard(0))},
	{name: "one-session-listings", prepare: writeSmall("a"), attack: oneSession(1000, "/v1/shards?limit=10000")},
	{name: "one-session-memories", prepare: readStale, attack: oneSession(1000, "/v1/session")},
	{name: "one-session-rejections", prepare: readStale, attack: parallelRejections},
})

// withMovingFloods adds each flood again, with agents that take every refusal to the next node.
func withMovingFloods(rows []row) []row {
	for _, r := range rows {
		if r.flood != "" {
			r.name, r.flood = r.name+"-moving", r.flood+"\nmove_after_429 = true\n"
			rows = append(rows, r)
		}
	}
	return rows
}

func flood(habits string) string {
	return `
[folder.docs]
shards = 20_000
min_bytes = 15_000
max_bytes = 15_000
[group.agents]
agents = 18_000
read_from = "docs"
write_to = "docs"
` + habits
}

// probe times what newcomers are told. The swarm does not say how long its refusals took.
func probe(ctx context.Context, c *client) {
	var wg sync.WaitGroup
	for i := 0; wait.For(ctx, 10*time.Millisecond); i++ {
		wg.Go(func() { c.send(ctx, get(i, fmt.Sprint("probe-", i), "/v1/shards/absent")) })
	}
	wg.Wait()
}

// largeShards together are half as large again as a node's memory.
const largeShards = 400

func randomText(size int) []byte {
	random := make([]byte, size/2)
	rand.Read(random)
	return hex.AppendEncode(nil, random)
}

var largeContent = sync.OnceValue(func() []byte { return randomText(readgate.MaxShardBytes) })

func largeShard(i int) string { return fmt.Sprint("large/", i) }

func writeLarge(count int) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) error {
		return c.sendAll(ctx, count, 3, func(i int) request { return put(i, fmt.Sprint("writer-", i), largeShard(i), largeContent()) })
	}
}

// deletes sends commits that delete 1,000 large shards. They are rejected, since it has read none.
// Halfway through it reads them all, and the next commit is accepted.
func deletes(ctx context.Context, c *client) {
	var writes []object
	for i := range readgate.MaxCommitWrites {
		writes = append(writes, object{"shard": largeShard(i), "delete": true})
	}
	end, _ := ctx.Deadline()
	firstHalf, cancel := context.WithTimeout(ctx, time.Until(end)/2)
	defer cancel()
	loops(firstHalf, 1, func(_, round int) { c.expect(ctx, commit(round, "hog", writes), http.StatusConflict) })
	c.check(c.sendAll(context.WithoutCancel(ctx), len(writes), 6, func(i int) request { return get(i, "hog", "/v1/shards/"+largeShard(i)) }))
	c.expect(ctx, commit(0, "hog", writes), http.StatusOK)
}

func unreadAnswers(ctx context.Context, c *client) {
	loops(ctx, 1000, func(agent, _ int) {
		c.dawdle(ctx, fmt.Sprintf("GET /s/reader-%d/v1/shards/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", agent, largeShard(agent%largeShards)), "")
	})
}

func slowUploads(ctx context.Context, c *client) {
	loops(ctx, 800, func(agent, _ int) {
		c.dawdle(ctx, fmt.Sprintf("PUT /s/hog/v1/shards/%d HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", agent, readgate.MaxShardBytes), "x")
	})
}

// tricklingSessions each send a small upload at a byte a second, and begin another if they are cut off.
func tricklingSessions(ctx context.Context, c *client) {
	loops(ctx, 10_000, func(agent, _ int) {
		c.dawdle(ctx, fmt.Sprintf("PUT /s/slow-%d/v1/shards/%[1]d HTTP/1.1\r\nHost: localhost\r\nContent-Length: 60000\r\n\r\n", agent), "x")
	})
}

func largeReads(ctx context.Context, c *client) {
	loops(ctx, 1000, func(agent, round int) {
		c.send(ctx, get(agent, fmt.Sprint("reader-", agent), "/v1/shards/"+largeShard((agent+round)%largeShards)))
	})
}

// folders has two agents create 1,000 shards at a time, each under folders of its own.
func folders(depth int) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		loops(ctx, 2, func(agent, round int) {
			var writes []object
			for i := range readgate.MaxCommitWrites {
				writes = append(writes, object{"shard": fmt.Sprintf("%d.%d.%d/%sx", agent, round, i, strings.Repeat("d/", depth)), "content": "x"})
			}
			c.send(ctx, commit(agent, fmt.Sprint("hog-", agent), writes))
		})
	}
}

func largeWrites(ctx context.Context, c *client) {
	content := largeContent()
	loops(ctx, 200, func(agent, round int) {
		c.send(ctx, put(agent, fmt.Sprint("writer-", agent), fmt.Sprintf("new/%d.%d", agent, round), content))
	})
}

// sameCommit has 30 agents of one session write the same shards again and again.
func sameCommit(shards, size int) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		var writes []object
		for i := range shards {
			writes = append(writes, object{"shard": fmt.Sprint("OWN/", i), "content": string(randomText(size))})
		}
		template := commit(0, "hog", writes)
		loops(ctx, 30, func(agent, _ int) {
			r := template
			r.agent, r.body = agent, bytes.ReplaceAll(r.body, []byte("OWN"), fmt.Append(nil, agent%9))
			c.send(ctx, r)
		})
	}
}

// manyEdits creates four repetitive shards, and then makes 1,000 edits in each with one commit.
func manyEdits(ctx context.Context, c *client) {
	const edits, shards = 1000, 4
	filler := strings.Repeat("a", readgate.MaxShardBytes/edits-16)
	var text []byte
	var changes []object
	for i := range edits {
		text = fmt.Appendf(text, "%s<%d>", filler, i)
		changes = append(changes, object{"old": fmt.Sprintf("%s<%d>", filler[:70], i), "new": fmt.Sprintf("%s[%d]", filler[:70], i)})
	}
	loops(ctx, 1, func(_, round int) {
		var writes []object
		for i := range shards {
			name := fmt.Sprintf("edited/%d.%d", round, i)
			c.send(ctx, put(0, "hog", name, text))
			writes = append(writes, object{"shard": name, "edits": changes})
		}
		c.send(ctx, commit(0, "hog", writes))
	})
}

const smallShards = 9000

func smallShard(i int) string { return fmt.Sprintf("projects/notes/%05d.md", i) }

func writeSmall(content string) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) error {
		return c.sendAll(ctx, smallShards/readgate.MaxCommitWrites, 1, func(batch int) request {
			var writes []object
			for i := range readgate.MaxCommitWrites {
				writes = append(writes, object{"shard": smallShard(batch*readgate.MaxCommitWrites + i), "content": content})
			}
			return commit(0, "the-writer-of-all-notes", writes)
		})
	}
}

const staleSessions = 20

// readStale leaves some sessions, of which one is "hog", with 9,000 stale reads each.
func readStale(ctx context.Context, c *client) error {
	if err := writeSmall("a")(ctx, c); err != nil {
		return err
	}
	err := c.sendAll(ctx, staleSessions*smallShards, 500, func(i int) request {
		return get(i, staleSession(i%staleSessions), "/v1/shards/"+smallShard(i/staleSessions))
	})
	if err != nil {
		return err
	}
	return writeSmall("b")(ctx, c)
}

func staleSession(i int) string { return "hog" + strings.Repeat("+", i) }

func blindRetries(ctx context.Context, c *client) {
	loops(ctx, staleSessions, func(agent, _ int) { c.send(ctx, put(agent, staleSession(agent), "plan", []byte("x"))) })
}

func parallelRejections(ctx context.Context, c *client) {
	loops(ctx, 1000, func(agent, _ int) { c.send(ctx, put(agent, "hog", "plan", []byte("x"))) })
}

func oneSession(connections int, path string) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		loops(ctx, connections, func(agent, _ int) { c.send(ctx, get(agent, "hog", path)) })
	}
}
