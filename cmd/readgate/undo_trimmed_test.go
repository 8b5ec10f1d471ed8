package main

import (
	"strings"
	"testing"

	"readgate/internal/node"
)

func TestARevertKeepsAMovedCopyOfATrimmedSource(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "tmp", "copy": "open"}`, "open")
	commitAs(t, "rogue", `{"shard": "notes", "content": "I have started, and will report later on"}`)
	resetRogue(t)
	act(t, "bob", "PUT", "open", "Something else")
	act(t, "bob", "DELETE", "open", "")
	eventually(t, "the copied version is trimmed", func() bool {
		typeIn(t, "", "", "put", "clock") // history ages with the log
		return !strings.Contains(typeIn(t, "", "", "history", "open"), "(put)")
	})
	moveAs(t, "rogue", "tmp", "doing")
	typeIn(t, "", "", revertRogue...)
	expectShards(t, map[string]string{"doing": "Book the hall"})
}
