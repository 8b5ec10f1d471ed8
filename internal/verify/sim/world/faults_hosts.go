package world

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
)

// Faults in which a second host or an old disk could speak for a node.

// newKey returns a key for a host that joins, or 0 in a cluster that has none.
func (w *world) newKey() cluster.HostID {
	if !w.hasKeys {
		return 0
	}
	return cluster.HostID(rand.Uint64() | 1)
}

// barred reports whether a node has stopped as it should, for having been replaced or removed.
// If no other host is left with its number, an operator joins it again.
func (h *host) barred(err error) bool {
	if errors.Is(err, consensus.ErrRemoved) {
		return h.removed
	}
	if !errors.Is(err, consensus.ErrReplaced) || !h.rivalled {
		return false
	}
	if slices.Contains(h.hosts, h) && !slices.ContainsFunc(h.hosts, func(other *host) bool { return other != h && other.id == h.id }) {
		h.logf("%v joins again", h)
		h.key, h.lost = h.newKey(), true
	}
	return true
}

// twinOf returns a second host for a node's number, with an empty disk.
func (w *world) twinOf(h *host) *host {
	h.rivalled = true
	return &host{
		world: w, id: h.id, name: w.unique(h.name + "-twin"), key: w.newKey(), rivalled: true,
		disk: disk{files: vfs.NewCrashableMem()}, images: h.images, joined: h.joined, lost: true,
	}
}

// copyDisk gives a twin the disk of a host as it is now.
func (h *host) copyDisk(of *host) {
	h.logf("%v gets a copy of the disk of %v", h, of)
	h.reach("directory copied to a twin")
	h.disk.files, h.tainted = of.disk.image(), of.tainted
}
