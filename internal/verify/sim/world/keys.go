package world

import (
	"slices"

	"readgate/internal/core/cluster"
)

// A key is one with which some host has run under a node's number.
type key struct {
	node cluster.NodeID
	id   cluster.HostID
	// admitted is set once a host has been ready with it.
	admitted bool
	// rivalled is set if the cluster may meet another key for the number after this one.
	rivalled bool
}

// keyInUse returns nil if no host has been started with the host's key.
func (h *host) keyInUse() *key {
	if i := slices.IndexFunc(h.keys, func(k *key) bool { return k.node == h.id && k.id == h.key }); i >= 0 {
		return h.keys[i]
	}
	return nil
}

// noteKey comes before a host starts. A new key may replace every earlier one of its number,
// and may be replaced by one of those only if the cluster has yet to admit that.
func (h *host) noteKey() {
	if h.keyInUse() != nil {
		return
	}
	newest := &key{node: h.id, id: h.key}
	for _, earlier := range h.keys {
		if earlier.node == h.id {
			earlier.rivalled, newest.rivalled = true, newest.rivalled || !earlier.admitted
		}
	}
	h.keys = append(h.keys, newest)
}

// mayBeReplaced reports whether the cluster can have a reason to refuse the host's key.
func (h *host) mayBeReplaced() bool {
	k := h.keyInUse()
	return k != nil && k.rivalled
}
