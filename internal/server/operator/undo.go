package operator

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/storage/trash"
)

// shardToChange returns the shard that a request names, and its condition. It fails while the cluster takes no writes.
func shardToChange(o *routes, r *http.Request) (string, *readgate.Condition, error) {
	name, err := shardOf(r)
	if err = cmp.Or(err, o.checkOpen(r.Context())); err != nil {
		return "", nil, err
	}
	condition, err := conditionOf(r)
	return name, condition, err
}

// remove deletes a shard that exists, and puts it in the trash unless it is asked not to.
func (o *routes) remove(r *http.Request) (any, error) {
	name, condition, err := shardToChange(o, r)
	if err != nil {
		return nil, err
	}
	// The commit itself asks whether the shard exists, so that a repeat gets the outcome of an accepted copy.
	condition = cmp.Or(condition, new(readgate.Condition))
	condition.Match = cmp.Or(condition.Match, &readgate.Versions{Any: true})
	condition.Match.Absent = false
	write := readgate.Write{Shard: name, Kind: readgate.Delete, Condition: condition, Trash: readgate.TrashUntilExpired}
	if r.URL.Query().Get("trash") == "false" {
		write.Trash = readgate.NoTrash
	}
	position, err := o.overwrite(r.Context(), authorOf(r, "rm"), []readgate.Write{write})
	if codeOf(err) == readgate.PreconditionFailed {
		if doc, err := o.Peek(r.Context(), name, 0); err == nil && !doc.Exists {
			return nil, errNoShard(name)
		}
	}
	return Written{position}, err
}

// Reverted is the answer to a revert.
type Reverted struct {
	Written
	// To is the version whose content the shard has again, or that had Deleted it.
	To      readgate.Position `json:"to"`
	Deleted bool              `json:"deleted,omitzero"`
	// Trashed is the version that it has put in the trash, if any.
	Trashed readgate.Position `json:"trashed,omitzero"`
}

// revert makes a new version of a shard that is like an earlier one. That may be in the history or in the trash.
func (o *routes) revert(r *http.Request) (any, error) {
	name, condition, err := shardToChange(o, r)
	if err != nil {
		return nil, err
	}
	history, err := o.History(r.Context(), name)
	if err != nil {
		return nil, err
	}
	to, err := o.revertTarget(r, name, history)
	if err != nil {
		return nil, err
	}
	// A write that lands meanwhile is one that the operator has not seen, so it is not undone.
	last := history[0]
	var earlier readgate.Document
	if !to.Deleted {
		if earlier, err = o.version(r.Context(), name, to.Version); err != nil {
			return nil, err
		}
	}
	write := writeBack(name, &earlier, cmp.Or(condition, readgate.Unchanged(last.Version, !last.Deleted)))
	position, err := o.overwrite(r.Context(), authorOf(r, "revert"), []readgate.Write{write})
	if codeOf(err) == readgate.KeyReused {
		err = api.Problemf(readgate.KeyReused, "A revert with this request's key has been applied already, perhaps because a proxy sent it twice: see readgate history.")
	}
	reverted := Reverted{Written: Written{position}, To: to.Version, Deleted: !earlier.Exists}
	if err == nil {
		kept, _ := o.trash().Get(r.Context(), trash.ID{Shard: name, Version: last.Version}) // the revert stands, whatever comes of this
		reverted.Trashed = kept.Version
	}
	return reverted, err
}

// revertTarget returns the earlier version that a request names, from a shard's history.
func (o *routes) revertTarget(r *http.Request, name string, history []readgate.Change) (readgate.Change, error) {
	if len(history) == 0 {
		return readgate.Change{}, errNoShard(name)
	}
	if !r.URL.Query().Has("version") {
		return o.beforeLast(r.Context(), name, history)
	}
	version, err := parseVersion(r.URL.Query().Get("version"))
	if err != nil {
		return readgate.Change{}, err
	}
	switch i := slices.IndexFunc(history, func(c readgate.Change) bool { return c.Version == version }); {
	case i == 0:
		return readgate.Change{}, api.Problemf(api.BadRequest, "%q is at version %d already: take an earlier one from readgate history.", name, version)
	case i > 0:
		return history[i], nil
	case version == 0, version == o.absence():
		return readgate.Change{}, api.Problemf(api.BadRequest, "Version %d of %q is its absence: use readgate rm.", version, name)
	default:
		return readgate.Change{Version: version}, nil // it may be in the trash, or beyond the end of a long history
	}
}

// beforeLast returns the latest earlier version of a shard that is kept, in its history or else in the trash. For a deleted shard that is one with content, since tools repeat their deletes.
func (o *routes) beforeLast(ctx context.Context, name string, history []readgate.Change) (readgate.Change, error) {
	for _, c := range history[1:] {
		if !c.Erased && (!c.Deleted || !history[0].Deleted) {
			return c, nil
		}
	}
	version, err := o.trash().Newest(ctx, name)
	if err == nil && version == 0 {
		err = api.Problemf(readgate.VersionGone, "No earlier version of %q is kept, in its history or in the trash: take one from a backup, or to delete the shard, use readgate rm.", name)
	}
	return readgate.Change{Version: version}, err
}
