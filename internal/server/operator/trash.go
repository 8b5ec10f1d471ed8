package operator

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/storage/trash"
)

// The routes of the trash.
const (
	TrashPath = "/v1/admin/trash"       // GET ?name=, answered with a list of Trashed
	PurgePath = "/v1/admin/trash/purge" // POST a list of trash.ID
)

// Trashed is a version that is in the trash. It is removed soon after Expires, unless that is zero.
type Trashed struct {
	trashcan.Entry
	Expires time.Time `json:"expires,omitzero"`
}

func (o *routes) trash() trashcan.Can { return trashcan.Can{Gateway: o.Gateway} }

// listTrash streams the entries of the shard with a name, and of those beneath a folder with that name. With no name it gives all.
func (o *routes) listTrash(w http.ResponseWriter, r *http.Request) error {
	name := r.URL.Query().Get("name")
	settings, err := o.settings(r.Context())
	if err != nil {
		return err
	}
	folder := strings.TrimSuffix(name, "/") + "/"
	w.Header().Set("Content-Type", "application/json")
	out, separator := json.NewEncoder(w), "["
	err = o.trash().Each(r.Context(), func(shard string) bool { return name == "" || shard == name || strings.HasPrefix(shard, folder) }, func(e trashcan.Entry) error {
		shown := Trashed{Entry: e}
		if !e.UntilPurged {
			shown.Expires = time.Now().Add(settings.Rules.KeepsTrashFor() - o.trash().Age(e)).UTC()
		}
		_, _ = io.WriteString(w, separator) // if it fails, so does the next
		separator = ","
		return out.Encode(shown)
	})
	switch {
	case err != nil && separator == ",":
		panic(http.ErrAbortHandler) // which cuts the answer short, so that its client can tell
	case err != nil:
		return err
	case separator == "[":
		_, _ = io.WriteString(w, separator)
	}
	_, _ = io.WriteString(w, "]\n") // a client that has gone cannot be told
	return nil
}

// purge removes the entries that a request names, and no others. So neither a proxy's late copy nor a delete after the operator's preview loses anything.
func (o *routes) purge(r *http.Request) (any, error) {
	var ids []trash.ID
	if err := json.NewDecoder(r.Body).Decode(&ids); err != nil || len(ids) == 0 || len(ids) > readgate.MaxCommitWrites {
		return nil, api.Problemf(api.BadRequest, `Nothing was purged: send a list of 1 to %d {"shard", "version"}, from %s.`, readgate.MaxCommitWrites, TrashPath)
	}
	seen, names := map[trash.ID]bool{}, []string(nil)
	for _, id := range ids {
		if err := checkShard(id.Shard); err != nil {
			return nil, err
		} else if seen[id] {
			return nil, api.Problemf(api.BadRequest, "Nothing was purged, because version %d of %.80q is in the list twice: give each once.", id.Version, id.Shard)
		}
		seen[id], names = true, append(names, id.Name())
	}
	by := authorOf(r, "purge")
	if err := o.checkOpen(r.Context()); err != nil {
		return nil, err
	}
	later, err := bases{o}.trashedSince(r, names, by.session)
	if err != nil {
		return nil, err
	}
	purged := Purged{Spared: len(later)}
	if ids = slices.DeleteFunc(ids, func(id trash.ID) bool { return slices.Contains(later, id.Name()) }); len(ids) > 0 {
		purged.Position, err = o.overwrite(r.Context(), by, trashcan.Purges(ids))
	}
	return purged, err
}

// Purged is the answer to a purge of the trash.
type Purged struct {
	Written
	// Spared counts the entries that stay, because they may have come after the command had begun.
	Spared int `json:"spared,omitzero"`
}

// trashedSince returns the entries that a slow command has found too late. It refuses one that has been held up meanwhile.
func (o bases) trashedSince(r *http.Request, entries []string, purger string) ([]string, error) {
	err := adminapi.CheckDate(r, func(_ *http.Request, since adminapi.Date) (bool, error) {
		later, err := o.writtenAfter(r.Context(), entries, since.Position, purger)
		return len(later) > 0, err
	})
	if since, slow := adminapi.SlowSince(r); slow && err == nil {
		return o.writtenAfter(r.Context(), entries, since.Position, purger)
	}
	return nil, err
}

// version is Peek, but takes a version from the trash if the history no longer has it.
func (o *routes) version(ctx context.Context, shard string, version readgate.Position) (readgate.Document, error) {
	doc, err := o.Peek(ctx, shard, version)
	if codeOf(err) != readgate.VersionGone {
		return doc, err
	}
	if kept, failure := o.trash().Get(ctx, trash.ID{Shard: shard, Version: version}); failure != nil || kept.Exists {
		return kept, failure
	}
	return doc, err
}
