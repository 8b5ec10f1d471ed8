package gateway

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// restsOn returns the fetches that help the commit, and whose nodes may know that they must not.
func (w *witness) restsOn() []event.Served {
	fetches := append(answeredAmong(w.view.Reads, w.permits), w.grounds()...)
	if renewed := &w.view.Renewed; renewed.Position != 0 && (w.view.Cancellable || w.g.Proxies().Any()) { // any other has had proof
		fetches = append(fetches, event.Served{At: renewed.Position, By: renewed.Server})
	}
	return fetches
}

// answeredAmong returns the reads that are no writes of the session, and were not shown by a rejection. wanted may be nil.
func answeredAmong(reads []session.Counted, wanted func(*session.Counted) bool) (fetches []event.Served) {
	for i := range reads {
		if r := &reads[i]; r.AsOf != r.Version && !r.IsOffered() && (wanted == nil || wanted(r)) {
			fetches = append(fetches, r.Served())
		}
	}
	return fetches
}

// groundsOf returns the earlier fetches through which a session knows the texts of some shards.
func groundsOf(view *session.View, wanted func(shard string) bool) (fetches []event.Served) {
	for _, g := range view.Grounds {
		if wanted(g.Shard) {
			fetches = append(fetches, g.Served)
		}
	}
	return fetches
}

// grounds returns those of the shards that the commit copies, or needs a read to write.
func (w *witness) grounds() []event.Served {
	return groundsOf(&w.view.View, func(shard string) bool {
		return slices.ContainsFunc(w.intent.Writes, func(write readgate.Write) bool {
			return (write.Shard == shard || write.From == shard) && !w.intent.NeedsNoRead(&write, w.g.rules())
		})
	})
}

// hasFetch reports whether one of some fetches is at a position.
func hasFetch(fetches []event.Served, at readgate.Position) bool {
	return slices.ContainsFunc(fetches, func(f event.Served) bool { return f.At == at })
}
