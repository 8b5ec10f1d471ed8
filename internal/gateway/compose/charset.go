package compose

import (
	"cmp"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
)

const (
	// defaultContentType is that of a shard created without one.
	defaultContentType = "text/plain; charset=utf-8"
	// formType is what curl -d and Python's urllib send if they are given no type.
	formType = "application/x-www-form-urlencoded"
)

// utf8For returns the content, for a write to add text to. That text is UTF-8, so content in another charset is converted first.
func (d *Draft) utf8For(w Write) (text []byte, converted bool, _ *readgate.Refusal) {
	content, declared, given := d.doc.Content, d.doc.ContentType, givenType(w, &d.doc)
	text, converted, ok := content, true, false
	switch {
	case charset.Foreign(declared):
		text, ok = charset.Decode(declared, content)
	case charset.Foreign(given): // the write says what the shard's own type did not
		declared = given
		text, ok = charset.DecodeUnlabelled(declared, content)
	default:
		added := [][]byte{w.Content}
		for _, e := range w.Edits {
			added = append(added, []byte(e.New))
		}
		converted, ok = false, !d.survey.Garbles(declared, content, added...)
	}
	if !ok {
		return nil, false, refusal(readgate.EditMismatch, "%q cannot be read as %.100q, so text cannot be added to it; write its whole content instead.", w.Shard, declared)
	}
	return text, converted, nil
}

// givenType returns the type that a write asks for, or "" if the shard is to keep its own. A blind write names
// one only for a shard that it creates, since its session has not seen what it would relabel. Nor has that of a merge.
func givenType(w Write, base *readgate.Document) string {
	if base.Exists && (w.Blind && w.ChangesBase() || w.Claim != nil || w.From == "" && w.ContentType == formType) {
		return ""
	}
	return w.ContentType
}

// label returns the type of the content that a write has just made. Its charset follows that content.
func (d *Draft) label(w Write, base *readgate.Document) string {
	if w.Verbatim && w.ContentType != "" && !w.Text {
		return w.ContentType
	}
	given := givenType(w, base)
	contentType := cmp.Or(given, base.ContentType, defaultContentType)
	switch asBytes := w.Kind == readgate.Put && !w.Text; {
	case asBytes && given == "":
		return charset.Refit(contentType, d.doc.Content)
	case asBytes:
		return charset.Correct(contentType, d.doc.Content)
	case w.Kind == readgate.Add && !charset.Foreign(given), keepsCharset(w, base):
		return contentType
	}
	return d.survey.Label(contentType, d.doc.Content)
}

func mediaType(contentType string) string {
	name, _, _ := strings.Cut(contentType, ";")
	return strings.TrimSpace(name)
}
