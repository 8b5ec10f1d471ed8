package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

const batchedReads = 150

func mcpRead(i int) object {
	return object{"jsonrpc": "2.0", "id": i, "method": "tools/call", "params": object{"name": "read", "arguments": object{"shard": largeShard(i)}}}
}

func largeMCPReads(ctx context.Context, c *client) {
	loops(ctx, 300, func(agent, round int) {
		c.send(ctx, post(agent, fmt.Sprint("reader-", agent), "/mcp", mcpRead((agent+round)%100)))
	})
}

// mcpBatch asks for 150 large shards in one batch. A node makes calls only until its answer is full,
// and says so for the rest. So those are sent again, as a batch, until every shard has come.
func mcpBatch(ctx context.Context, c *client) {
	loops(ctx, 1, func(_, _ int) {
		var unread []int
		for i := range batchedReads {
			unread = append(unread, i)
		}
		for len(unread) > 0 {
			var err error
			unread, err = readBatch(ctx, c, unread)
			c.check(err)
		}
	})
}

type mcpAnswer struct {
	ID     int
	Result struct {
		IsError bool
		Content []struct{ Text string }
	}
}

func (a *mcpAnswer) has(text string) bool {
	return slices.ContainsFunc(a.Result.Content, func(part struct{ Text string }) bool { return strings.Contains(part.Text, text) })
}

// readBatch returns the shards that it was told to ask for again. Each other must have come whole, and one at least.
func readBatch(ctx context.Context, c *client, shards []int) (unread []int, err error) {
	var calls []object
	for _, i := range shards {
		calls = append(calls, mcpRead(i))
	}
	var body bytes.Buffer
	var answers []mcpAnswer
	status := c.fetch(ctx, post(0, "hog", "/mcp", calls), &body)
	if status != http.StatusOK || json.Unmarshal(body.Bytes(), &answers) != nil || len(answers) != len(calls) {
		return nil, fmt.Errorf("a batch of %d reads got status %d and %.200q", len(calls), status, body.Bytes())
	}
	for _, a := range answers {
		switch {
		case a.Result.IsError && a.has("too_large"):
			unread = append(unread, a.ID)
		case a.Result.IsError || !a.has(string(largeContent())):
			return nil, fmt.Errorf("the read of %s got %.200v", largeShard(a.ID), a.Result)
		}
	}
	if len(unread) == len(shards) {
		return nil, fmt.Errorf("none of a batch of %d reads was made", len(shards))
	}
	return unread, nil
}
