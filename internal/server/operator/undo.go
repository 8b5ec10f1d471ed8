package operator

import (
	"cmp"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
)

// remove deletes a shard that exists.
func (o *routes) remove(r *http.Request) (any, error) {
	name, err := shardOf(r)
	if err = cmp.Or(err, o.checkOpen(r.Context())); err != nil {
		return nil, err
	}
	condition, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	// The commit itself asks whether the shard exists, so that a repeat gets the outcome of an accepted copy.
	condition = cmp.Or(condition, new(readgate.Condition))
	condition.Match = cmp.Or(condition.Match, &readgate.Versions{Any: true})
	condition.Match.Absent = false
	position, err := o.overwrite(r.Context(), authorOf(r, "rm"), []readgate.Write{{Shard: name, Kind: readgate.Delete, Condition: condition}})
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
}

// revert makes a new version of a shard that is like an earlier one: by default, the one before the last.
func (o *routes) revert(r *http.Request) (any, error) {
	name, err := shardOf(r)
	if err = cmp.Or(err, o.checkOpen(r.Context())); err != nil {
		return nil, err
	}
	condition, err := conditionOf(r)
	if err != nil {
		return nil, err
	}
	history, err := o.History(r.Context(), name)
	if err != nil {
		return nil, err
	}
	to, err := revertTarget(r, name, history, o.absence())
	if err != nil {
		return nil, err
	}
	// A write that lands meanwhile is one that the operator has not seen, so it is not undone.
	last := history[0]
	var earlier readgate.Document
	if !to.Deleted {
		if earlier, err = o.Peek(r.Context(), name, to.Version); err != nil {
			return nil, err
		}
	}
	write := writeBack(name, &earlier, cmp.Or(condition, readgate.Unchanged(last.Version, !last.Deleted)))
	position, err := o.overwrite(r.Context(), authorOf(r, "revert"), []readgate.Write{write})
	if codeOf(err) == readgate.KeyReused {
		err = api.Problemf(readgate.KeyReused, "A revert with this request's key has been applied already, perhaps because a proxy sent it twice: see readgate history.")
	}
	return Reverted{Written{position}, to.Version, !earlier.Exists}, err
}

// revertTarget returns the earlier version that a request names, from a shard's history.
func revertTarget(r *http.Request, name string, history []readgate.Change, floor readgate.Position) (readgate.Change, error) {
	if len(history) == 0 {
		return readgate.Change{}, errNoShard(name)
	}
	if !r.URL.Query().Has("version") {
		if len(history) == 1 {
			return readgate.Change{}, api.Problemf(readgate.VersionGone, "No earlier version of %q is kept: to delete it, use readgate rm.", name)
		}
		return history[1], nil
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
	case version == 0, version == floor:
		return readgate.Change{}, api.Problemf(api.BadRequest, "Version %d of %q is its absence: use readgate rm.", version, name)
	default:
		return readgate.Change{Version: version}, nil // a long history is cut short, so it may be kept all the same
	}
}
