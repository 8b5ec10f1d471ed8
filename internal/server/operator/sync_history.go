package operator

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// Past is the versions of a shard that are kept, newest first. By them readgate sync knows a change that comes a second time, through git.
type Past struct {
	Versions []PastVersion `json:"versions"`
	// Whole is set if there have been no others.
	Whole bool `json:"whole"`
}

// A PastVersion is a Change, without the name of its author.
type PastVersion struct {
	Version readgate.Position `json:"version"`
	Time    time.Time         `json:"time"`
	Bytes   int               `json:"bytes"`
	Deleted bool              `json:"deleted,omitzero"`
	// ByPerson is set if a sync or an import has written it.
	ByPerson bool `json:"by_person,omitzero"`
	Imported bool `json:"imported,omitzero"`
}

func readableShard(r *http.Request, grant *access.Grant) (string, error) {
	name, err := shardOf(r)
	if err == nil && !grant.MayRead(name) {
		err = api.Problemf(api.Forbidden, "Your token may not read %q.", name)
	}
	return name, err
}

func (o syncRoutes) syncHistory(r *http.Request, grant *access.Grant) (any, error) {
	ctx := r.Context()
	name, err := readableShard(r, grant)
	if err != nil {
		return nil, err
	}
	changes, err := o.History(ctx, name)
	if err != nil {
		return nil, err
	}
	past := Past{Versions: []PastVersion{}, Whole: len(changes) == 0 || changes[0].Only}
	for _, c := range changes {
		imported := c.Session == readgate.SystemSession("import")
		byPerson := imported || c.Session == readgate.SystemSession("sync") || strings.HasSuffix(c.Session, "/"+access.SyncSession)
		past.Versions = append(past.Versions, PastVersion{c.Version, c.Time.UTC(), c.Bytes, c.Deleted, byPerson, imported})
	}
	if !past.Whole {
		oldest := changes[len(changes)-1].Version
		page, err := o.Commits(ctx, record.Query{After: oldest - 1, Through: oldest, Filter: record.Filter{Prefix: name}})
		if err != nil && codeOf(err) != readgate.ChangesGone {
			return nil, err
		}
		past.Whole = err == nil && slices.ContainsFunc(page.Commits, func(c record.Commit) bool {
			return slices.ContainsFunc(c.Writes, func(w record.Write) bool { return w.Shard == name && w.Before == 0 })
		})
	}
	if r.Header.Get(SyncOriginHeader) == "" { // an import knows no versions
		return past, grant.Check(ctx)
	}
	return past, cmp.Or(o.checkOrigin(r), grant.Check(ctx))
}

func (o syncRoutes) syncVersion(r *http.Request, grant *access.Grant) (any, error) {
	name, err := readableShard(r, grant)
	version, bad := parseVersion(r.URL.Query().Get("version"))
	if err = cmp.Or(err, bad); err != nil {
		return nil, err
	}
	doc, err := o.Peek(r.Context(), name, version)
	adminapi.Note(r, "shows", "content", "shards", 1)
	return Copy{Shard: name, Version: doc.Version, Absent: !doc.Exists, Content: doc.Content}, cmp.Or(err, o.checkOrigin(r), grant.Check(r.Context()))
}
