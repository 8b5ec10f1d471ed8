package rollcall

import (
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
)

// An index says whose archives have a flag. Most of an archive is in its successor, so to replace one changes little.
type index map[arrival.Flag]holders

type holders struct {
	count int32
	xor   cluster.NodeID // of all, and so the only one if count is 1
}

func (x index) replace(node cluster.NodeID, old, next archive) {
	if old.id == next.id {
		return
	}
	for a, b := old.flags, next.flags; len(a) > 0 || len(b) > 0; {
		switch {
		case len(b) == 0 || len(a) > 0 && a[0] < b[0]:
			x.count(a[0], node, -1)
			a = a[1:]
		case len(a) == 0 || b[0] < a[0]:
			x.count(b[0], node, 1)
			b = b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
}

func (x index) count(flag arrival.Flag, node cluster.NodeID, change int32) {
	if h := x[flag]; h.count+change == 0 {
		delete(x, flag)
	} else {
		x[flag] = holders{h.count + change, h.xor ^ node}
	}
}

// appendOf adds a flag if any archive has it.
func (x index) appendOf(flags []tallied, flag arrival.Flag) []tallied {
	switch h := x[flag]; h.count {
	case 0:
		return flags
	case 1:
		return append(flags, tallied{flag, h.xor})
	}
	return append(flags, tallied{flag, cluster.NoNode})
}
