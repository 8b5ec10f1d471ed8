package gateway

import (
	"cmp"
	"fmt"

	"readgate"
	"readgate/internal/base/charset"
)

// baseText returns the draft's content, for an append or an edit to change. What those add
// is UTF-8, so content in another charset is converted first.
func (t *target) baseText() (text []byte, converted bool, _ *readgate.Refusal) {
	t.openDraft()
	content := t.draft.content
	text, converted, ok, declared := content, true, false, t.base.ContentType
	switch {
	case charset.Foreign(declared):
		text, ok = charset.Decode(declared, content)
	case charset.Foreign(t.givenType()): // the write says what the shard's own type did not
		declared = t.givenType()
		text, ok = charset.DecodeUnlabelled(declared, content)
	default:
		added := [][]byte{t.Content}
		for _, e := range t.Edits {
			added = append(added, []byte(e.New))
		}
		converted, ok = false, !t.draft.survey.Garbles(declared, content, added...)
	}
	if !ok {
		return nil, false, &readgate.Refusal{
			Code:   readgate.EditMismatch,
			Detail: fmt.Sprintf("%q cannot be read as %.100q, so text cannot be added to it; write its whole content instead.", t.Shard, declared),
		}
	}
	return text, converted, nil
}

// formType is what curl -d and Python's urllib send if they are given no type.
const formType = "application/x-www-form-urlencoded"

// givenType returns the type that the write asks for, or "" if the shard is to keep its own. A blind write names
// one only for a shard that it creates, since its session has not seen what it would relabel.
func (t *target) givenType() string {
	if t.base.Exists && (t.blind && t.changesBase() || t.From == "" && t.ContentType == formType) {
		return ""
	}
	return t.ContentType
}

// labelOverflows reports whether adding a charset would make the write's content type longer than a client may send.
func (t *target) labelOverflows(forced bool) bool {
	const shortBytes = 32 // a type this short has room for any charset, so most writes need no look at the content
	given := cmp.Or(t.givenType(), t.base.ContentType)
	return t.Kind != readgate.Delete && len(given) > shortBytes && len(t.contentType(forced)) > max(len(given), readgate.MaxContentTypeBytes)
}

// contentType returns the type of the version that the write makes. Its charset follows the new content.
func (t *target) contentType(forced bool) string {
	if forced && t.ContentType != "" && !t.Text { // a restore or a revert brings back just what was there
		return t.ContentType
	}
	given := t.givenType()
	contentType := cmp.Or(given, t.base.ContentType, defaultContentType)
	switch asBytes := t.Kind == readgate.Put && !t.Text; {
	case asBytes && given == "":
		return charset.Refit(contentType, t.content)
	case asBytes:
		return charset.Correct(contentType, t.content)
	case t.Kind == readgate.Add && !charset.Foreign(given), t.keepsCharset():
		return contentType
	case t.Kind == readgate.Append || t.Kind == readgate.TakeLine:
		return t.draft.survey.Label(contentType, t.content)
	}
	return new(charset.Survey).Label(contentType, t.content)
}
