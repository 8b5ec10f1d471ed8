package nodetest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/raftlog"
)

// Add starts a new node on an empty disk, and returns its index without waiting for it to be ready.
func (c *Cluster) Add() int {
	c.t.Helper()
	i := len(c.Nodes)
	c.Nodes, c.Disks, c.notes = append(c.Nodes, nil), append(c.Disks, vfs.NewCrashableMem()), append(c.notes, make([]byte, raftlog.NoteBytes))
	c.Restart(i)
	return i
}
