package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// An UndoState says what becomes of some changes to one shard that an operator wants undone.
type UndoState string

// The states.
const (
	UndoPossible  UndoState = "possible"
	UndoDone      UndoState = "done"
	UndoNeedless  UndoState = "needless"   // the shard is as it was before them
	UndoOvertaken UndoState = "overtaken"  // it has been changed since
	UndoTooRecent UndoState = "too_recent" // they may have come after a slow command had begun
	UndoGone      UndoState = "gone"       // the version before them is no longer kept
	UndoInvalid   UndoState = "invalid"    // the cluster does not allow that version's format
	UndoTooLarge  UndoState = "too_large"  // the shards that go back together are too much for one commit, which only a POST finds out
)

// An Undo is the answer to a request to take a shard from one version back to an earlier one.
type Undo struct {
	State UndoState `json:"state"`
	// Version is the shard's current one. If the undo is overtaken, that was made By someone else.
	Version readgate.Position `json:"version"`
	By      string            `json:"by,omitzero"`
}

// An UndoStep takes a shard from one version back to an earlier one. To version 0 is to its absence.
type UndoStep struct {
	Shard string            `json:"name"`
	From  readgate.Position `json:"from"`
	To    readgate.Position `json:"to"`
}

// undo takes a shard back, or for a GET says whether it could. Any other request that names no shard has a list of steps, and may be a dry run.
func (o *routes) undo(r *http.Request) (any, error) {
	ctx, query := r.Context(), r.URL.Query()
	if err := o.checkOpen(ctx); err != nil {
		return nil, err
	}
	writes := r.Method == http.MethodPost || r.Method == http.MethodPut
	if writes && !query.Has("name") {
		var steps []UndoStep
		if err := json.NewDecoder(r.Body).Decode(&steps); err != nil {
			return nil, api.Problemf(api.BadRequest, `The body must be a list of {"name", "from", "to"} (%v).`, err)
		}
		return o.undoTogether(r, steps, query.Has("dry-run"))
	}
	from, badFrom := parseVersion(query.Get("from"))
	to, badTo := parseVersion(query.Get("to"))
	if err := cmp.Or(badFrom, badTo); err != nil {
		return nil, err
	}
	undos, err := o.undoTogether(r, []UndoStep{{query.Get("name"), from, to}}, !writes)
	if err != nil {
		return nil, err
	}
	return undos[0], nil
}

// undoTogether makes one commit of all the steps that are needed. If one of those is not possible, it makes none.
func (o *routes) undoTogether(r *http.Request, steps []UndoStep, dryRun bool) ([]Undo, error) {
	ctx, by := r.Context(), authorOf(r, "revert")
	undos, seen := make([]Undo, len(steps)), map[string]bool{}
	for _, step := range steps {
		if seen[step.Shard] {
			return nil, api.Problemf(api.BadRequest, "%.80q is in the list twice: give each shard once.", step.Shard)
		}
		seen[step.Shard] = true
	}
	// A command that has hung must not undo what its session has done since.
	if err := adminapi.CheckDate(r, func(_ *http.Request, since adminapi.Date) (bool, error) {
		return slices.ContainsFunc(steps, func(step UndoStep) bool { return step.From > since.Position }), nil
	}); err != nil {
		return nil, err
	}
	since, slow := adminapi.SlowSince(r)
	settle := func(result Undo) ([]Undo, error) {
		for i := range undos {
			if undos[i].State == UndoPossible {
				undos[i] = Undo{State: result.State, Version: cmp.Or(result.Version, undos[i].Version)}
			}
		}
		return undos, nil
	}
	for {
		var writes []readgate.Write
		blocked, size := false, 0
		for i, step := range steps {
			undo, write, err := o.planUndo(ctx, step)
			if err != nil {
				return nil, err
			}
			if slow && step.From > since.Position && undo.State == UndoPossible {
				undo.State = UndoTooRecent
			}
			if undos[i] = undo; undo.State != UndoPossible {
				blocked = blocked || undo.State != UndoNeedless
			} else if size += len(write.Content); size <= readgate.MaxCommitBytes {
				writes = append(writes, write)
			}
		}
		if dryRun || blocked || len(writes) == 0 {
			return undos, nil
		} else if size > readgate.MaxCommitBytes || len(writes) > readgate.MaxCommitWrites {
			return settle(Undo{State: UndoTooLarge})
		}
		position, err := o.overwrite(ctx, by, writes)
		switch code := codeOf(err); {
		case err == nil:
			return settle(Undo{State: UndoDone, Version: position})
		case code == readgate.TooLarge:
			return settle(Undo{State: UndoTooLarge})
		case code != readgate.PreconditionFailed && code != readgate.WrongFormat:
			return nil, err
		} // a shard or a rule has changed since the plan
	}
}

func (o *routes) planUndo(ctx context.Context, step UndoStep) (undo Undo, _ readgate.Write, _ error) {
	if err := checkShard(step.Shard); err != nil {
		return undo, readgate.Write{}, err
	}
	now, err := o.Peek(ctx, step.Shard, 0)
	if err != nil {
		return undo, readgate.Write{}, err
	}
	var earlier readgate.Document
	if step.To != 0 {
		earlier, err = o.version(ctx, step.Shard, step.To)
	}
	gone := codeOf(err) == readgate.VersionGone
	asItWas := !gone && alike(&now, &earlier)
	switch undo.Version = now.Version; {
	case err != nil && !gone:
	case asItWas && (now.Exists || now.Version == step.From):
		undo.State = UndoNeedless
	case now.Version != step.From:
		var latest []Change
		undo.State = UndoOvertaken
		if latest, err = o.changesAfter(ctx, step.Shard, 0, 1); len(latest) > 0 {
			undo.Version, undo.By = latest[0].Version, latest[0].By
			// An agent that has deleted the shard may have moved it on, or finished it. An operator has cleaned up.
			if asItWas && readgate.IsSystemSession(latest[0].session) {
				undo = Undo{State: UndoNeedless, Version: now.Version}
			}
		}
	case gone:
		undo.State, err = UndoGone, nil
	case earlier.Exists && !o.Allows(step.Shard, &earlier):
		undo.State = UndoInvalid
	default:
		undo.State = UndoPossible
	}
	return undo, writeBack(step.Shard, &earlier, readgate.Unchanged(step.From, now.Exists)), err
}

func alike(a, b *readgate.Document) bool {
	return a.Exists == b.Exists && (!a.Exists || a.ContentType == b.ContentType && bytes.Equal(a.Content, b.Content))
}

// writeBack returns the write that makes a shard like an earlier version. What that replaces may be the only copy of someone's work, so it does not expire.
func writeBack(name string, earlier *readgate.Document, condition *readgate.Condition) readgate.Write {
	if !earlier.Exists {
		return readgate.Write{Shard: name, Kind: readgate.Delete, Condition: condition, Trash: readgate.TrashUntilPurged}
	}
	return readgate.Write{Shard: name, Kind: readgate.Put, ContentType: earlier.ContentType, Content: earlier.Content, Condition: condition, Trash: readgate.TrashUntilPurged}
}
