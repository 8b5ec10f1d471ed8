package api

import (
	"encoding/base64"

	"readgate"
	"readgate/internal/base/charset"
)

// Text is a version's content in a form that JSON can carry.
type Text struct {
	// Content is UTF-8, and stands for the content exactly.
	Content []byte
	// Encoding is "base64" if the content is not valid text, and otherwise empty.
	Encoding string
	// Legible goes with base64 if the content is text but for some bytes, and has U+FFFD in their place.
	// The read permits an overwrite, so a model must be able to see what it would replace.
	Legible string
}

// TextOf returns the content of a version that exists.
func TextOf(doc *readgate.ShownDocument) Text {
	if text, ok := charset.Decode(doc.ContentType, doc.Content); ok {
		return Text{Content: text}
	}
	legible, _ := charset.Salvage(doc.ContentType, doc.Content)
	return Text{base64.StdEncoding.AppendEncode(nil, doc.Content), "base64", string(legible)}
}
