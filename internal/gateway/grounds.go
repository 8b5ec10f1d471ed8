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
func (w *witness) grounds() []readgate.Position {
	return groundsOf(&w.view.View, func(shard string) bool {
		return slices.ContainsFunc(w.intent.Writes, func(write readgate.Write) bool {
			return (write.Shard == shard || write.From == shard) && !w.intent.NeedsNoRead(&write, w.rules())
		})
	})
}
