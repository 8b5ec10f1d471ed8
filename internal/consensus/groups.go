package consensus

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
)

// dropSpentGroup takes a closed group out of the map once the log has been cut past its last bundle, and reports whether it did.
// The map must have committed: no entry after the one that closed the group names a bundle of it.
func (o *leaderState) dropSpentGroup() bool {
	for _, g := range o.current.Groups {
		if !g.Closed {
			continue
		}
		if _, known := o.closedBy[g.ID]; !known {
			o.closedBy[g.ID] = o.applied.index
		}
		//sim:plant group-dropped-early true
		if o.applied.cut >= o.closedBy[g.ID] {
			next := o.amend()
			next.Groups = slices.DeleteFunc(next.Groups, func(other cluster.Group) bool { return other.ID == g.ID })
			delete(o.closedBy, g.ID)
			return true
		}
	}
	return false
}

// keptBytes returns the most that any one node spends on keeping the log: this member on its entries, or a holder on their bundles.
func (o *leaderState) keptBytes() int64 {
	return max(o.Log.DiskBytes()-o.copiedBytes.Load(), o.fullestHolder())
}

// fullestHolder returns the most bytes of bundles that one node keeps for the log. It is 0 on a node that does not lead.
func (o *leaderState) fullestHolder() (bytes int64) {
	if o == nil {
		return 0
	}
	for id, r := range o.reports {
		if placement.Live(o.healthOf(id)) {
			bytes = max(bytes, r.BundleBytes)
		}
	}
	return bytes
}
