package gateway

import (
	"slices"

	"readgate"
	"readgate/internal/core/session"
)

// groundsOf returns the positions of the earlier fetches through which a session knows the texts of some shards.
func groundsOf(view *session.View, wanted func(shard string) bool) (fetches []readgate.Position) {
	for _, g := range view.Grounds {
		if wanted(g.Shard) {
			fetches = append(fetches, g.Fetch)
		}
	}
	return fetches
}

// grounds returns those of the shards that the commit copies, or needs a read to write.
func (c *commit) grounds() []readgate.Position {
	return groundsOf(&c.view.View, func(shard string) bool {
		return slices.ContainsFunc(c.targets, func(t *target) bool { return (t.Shard == shard || t.From == shard) && !c.needsNoRead(t) })
	})
}
