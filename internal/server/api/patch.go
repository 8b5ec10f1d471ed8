package api

import (
	"errors"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/gateway/patch"
)

// PatchKindOf tells a patch's kind from its shape. An array would also be a merge patch, but one that replaces its whole document.
func PatchKindOf(text []byte) (readgate.WriteKind, readgate.Doubts, *Problem) {
	switch jsontext.Value(text).Kind() {
	case '[':
		return readgate.Patch, 0, nil
	case '{':
		return readgate.Merge, readgate.MayNotBeMerge, nil
	default:
		return 0, 0, Problemf(BadRequest, `Nothing was written, because the patch is no JSON object or array: send the members to change, such as {"status": "done"}, or the operations of a JSON Patch.`)
	}
}

// checkPatch refuses a Merge or a Patch that could fit no document. It sets the write's Whole.
func checkPatch(w *readgate.Write) (p *Problem) {
	defer Recover(&p)
	parsed, err := patch.Parse(w.Content, w.Kind == readgate.Merge)
	if errors.Is(err, patch.ErrTooLarge) {
		return Problemf(readgate.TooLarge, "Nothing was written, because the patch of %.80q cannot be used: %v; send the shard's whole content.", w.Shard, err)
	} else if err != nil {
		return Problemf(BadRequest, "Nothing was written, because the patch of %.80q cannot be used: %v; correct it, and send it again.", w.Shard, err)
	}
	w.Whole = parsed.ReplacesWhole()
	return nil
}
