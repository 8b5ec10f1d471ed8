package operator

import (
	"bytes"
	"cmp"
	"context"
	"net/http"

	"readgate"
)

// An UndoState says what becomes of some changes to one shard that an operator wants undone.
type UndoState string

// The states.
const (
	UndoPossible  UndoState = "possible"
	UndoDone      UndoState = "done"
	UndoNeedless  UndoState = "needless"  // the shard is as it was before them
	UndoOvertaken UndoState = "overtaken" // it has been changed since
	UndoGone      UndoState = "gone"      // the version before them is no longer kept
	UndoInvalid   UndoState = "invalid"   // the cluster does not allow that version's format, which only a POST finds out
)

// An Undo is the answer to a request to take a shard from one version back to an earlier one.
type Undo struct {
	State UndoState `json:"state"`
	// Version is the shard's current one. If the undo is overtaken, that was made By someone else.
	Version readgate.Position `json:"version"`
	By      string            `json:"by,omitzero"`
}

// undo takes a shard back if the request is a POST, and otherwise says whether it could. To version 0 is to its absence.
func (o *routes) undo(r *http.Request) (any, error) {
	ctx := r.Context()
	name, badName := shardOf(r)
	from, badFrom := parseVersion(r.URL.Query().Get("from"))
	to, badTo := parseVersion(r.URL.Query().Get("to"))
	if err := cmp.Or(badName, badFrom, badTo, o.checkOpen(ctx)); err != nil {
		return nil, err
	}
	undo, write, err := o.planUndo(ctx, name, from, to)
	if err != nil || undo.State != UndoPossible || r.Method != http.MethodPost {
		return undo, err
	}
	position, err := o.overwrite(ctx, authorOf(r, "revert"), []readgate.Write{write})
	switch codeOf(err) {
	case readgate.PreconditionFailed:
		undo, _, err = o.planUndo(ctx, name, from, to)
	case readgate.WrongFormat, readgate.TooLarge:
		undo.State, err = UndoInvalid, nil
	default:
		undo = Undo{State: UndoDone, Version: position}
	}
	return undo, err
}

func (o *routes) planUndo(ctx context.Context, name string, from, to readgate.Position) (undo Undo, _ readgate.Write, _ error) {
	now, err := o.Peek(ctx, name, 0)
	if err != nil {
		return undo, readgate.Write{}, err
	}
	var earlier readgate.Document
	if to != 0 {
		earlier, err = o.Peek(ctx, name, to)
	}
	gone := codeOf(err) == readgate.VersionGone
	switch undo.Version = now.Version; {
	case err != nil && !gone:
	case !gone && alike(&now, &earlier):
		undo.State = UndoNeedless
	case now.Version != from:
		var latest []Change
		if latest, err = o.changesAfter(ctx, name, 0, 1); len(latest) > 0 {
			undo.Version, undo.By = latest[0].Version, latest[0].By
		}
		undo.State = UndoOvertaken
	case gone:
		undo.State, err = UndoGone, nil
	default:
		undo.State = UndoPossible
	}
	return undo, writeBack(name, &earlier, readgate.Unchanged(from, now.Exists)), err
}

func alike(a, b *readgate.Document) bool {
	return a.Exists == b.Exists && (!a.Exists || a.ContentType == b.ContentType && bytes.Equal(a.Content, b.Content))
}

// writeBack returns the write that makes a shard like an earlier version.
func writeBack(name string, earlier *readgate.Document, condition *readgate.Condition) readgate.Write {
	if !earlier.Exists {
		return readgate.Write{Shard: name, Kind: readgate.Delete, Condition: condition}
	}
	return readgate.Write{Shard: name, Kind: readgate.Put, ContentType: earlier.ContentType, Content: earlier.Content, Condition: condition}
}
