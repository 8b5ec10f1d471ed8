package operator

import (
	"net/http"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/server/api"
)

// A Session is what counts for a session, and what has become of it.
type Session struct {
	Reads  []Read `json:"reads"`
	Pruned bool   `json:"pruned"`
	// Quarantine is set if the cluster treats every session that it has not seen reset as pruned.
	Quarantine bool `json:"quarantine"`
}

// A Read is a counted read of a shard or, if Listing is set, of a prefix.
type Read struct {
	Name    string            `json:"name"`
	Listing bool              `json:"listing,omitzero"`
	Read    readgate.Position `json:"read"`
	Current readgate.Position `json:"current"`
	Carried bool              `json:"carried,omitzero"`
	// Changes are the last few since the read, newest first. A stale read has one at least.
	Changes []Change `json:"changes,omitzero"`
}

const maxChanges = 10

func (o *routes) session(r *http.Request) (any, error) {
	name := r.URL.Query().Get("name")
	if name == "" {
		return nil, api.Problemf(api.NoSession, "Name a session: as holder/name, if its agent uses a token.")
	}
	standing, pruned, err := o.Standing(r.Context(), name)
	if err != nil {
		return nil, err
	}
	s := Session{make([]Read, len(standing)), pruned, o.Directory.Map().Settings.Restored}
	var group errgroup.Group
	group.SetLimit(64)
	for i, counted := range standing {
		read := &s.Reads[i]
		*read = Read{Name: counted.Name, Listing: counted.Listing, Read: counted.Version, Current: counted.Current, Carried: counted.Carried}
		switch {
		case read.Current == read.Read:
		case read.Listing:
			read.Changes = []Change{{Version: read.Current, By: readgate.ShowSession(counted.By)}}
		default:
			group.Go(func() error {
				changes, err := o.changesAfter(r.Context(), read.Name, read.Read)
				read.Changes = changes[:min(len(changes), maxChanges)]
				return err
			})
		}
	}
	return s, group.Wait()
}
