// Package memory fits a node's process to its share of the machine's memory.
package memory

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// The range of the default budget. The upper end keeps a node under 6 GB unless it is given more.
const (
	MinBytes        = 128 << 20
	MaxDefaultBytes = 5632 << 20
)

// DefaultBudget returns the bytes for each of some nodes on this machine, or in
// this container. Half is left to the page cache, through which bodies are read.
func DefaultBudget(nodes int) (int64, error) {
	total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("cannot tell how much memory there is: %w", err)
	}
	return share(total, nodes), nil
}

func share(totalBytes uint64, nodes int) int64 {
	return int64(min(max(totalBytes/2/uint64(nodes), MinBytes), MaxDefaultBytes)) &^ (1<<20 - 1)
}

// fixedBytes is what a process takes whatever its budget: its code, its threads
// and the C allocator's slack.
const fixedBytes = 64 << 20

// agentsBytes is what some thousands of busy agents take besides, in stacks and
// buffers. A small budget that left them no room would be spent on collecting garbage.
const agentsBytes = 256 << 20

// Usable returns the part of a budget by which a node sizes its caches.
func Usable(budgetBytes int64) int64 { return budgetBytes - min(budgetBytes/2, agentsBytes) }

// Enforce limits the heap by a budget, unless GOMEMLIMIT has. An eighth is held back
// for what Pebble allocates outside Go's heap.
//
// Below the limit the heap keeps Go's usual room for garbage. Four times as much saves no
// CPU that we can measure, and the first touch of a page is dear: on a virtual machine,
// 2 to 3 s a gigabyte. See journal/memory.md.
func Enforce(budgetBytes int64) {
	preferHugeHeap(budgetBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit((budgetBytes - fixedBytes) / 8 * 7)
	}
}
