package main

import (
	"fmt"
	"testing"
)

func TestARevertKeepsTextThatWasMovedBackFromACut(t *testing.T) {
	for name, steps := range map[string]int{"listed": 1, "unlisted": 5} {
		t.Run(name, func(t *testing.T) {
			serveInMemory(t, nil)
			act(t, "bob", "PUT", "status", undoneTask)
			act(t, "rogue", "PUT", "working", undoneTask)
			reportSteps(t, steps)
			since := act(t, "rogue", "PUT", "working", "idle")
			commitAs(t, "rogue", fmt.Sprintf(`{"shard": "status", "content": %q}`, undoneTask), "status", "working")
			typeIn(t, "", "moved from working, which is left\n.*Reverted 0 shards", "revert", "--session", "rogue", "--since", since, "--url", withShortReach(t, "0"))
			expectShards(t, map[string]string{"status": "Book the hall"})
		})
	}
}
