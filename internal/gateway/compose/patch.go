package compose

import (
	"context"
	"errors"
	"fmt"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/pure"
	"readgate/internal/gateway/patch"
	"readgate/internal/gateway/syntax"
)

// patch makes a Merge or a Patch.
func (d *Draft) patch(ctx context.Context, w Write) Result {
	refuse := func(code readgate.Code, cause any, advice string) Result {
		return Result{Mismatch: refusal(code, "Nothing was written, because the patch does not fit %q: %v; %s.", w.Shard, cause, advice)}
	}
	if !d.doc.Exists {
		return refuse(readgate.EditMismatch, "there is no such shard", "check its name, or write its whole content")
	}
	text, _, unreadable := d.utf8For(w)
	if unreadable != nil {
		return Result{Mismatch: unreadable}
	} else if err := syntax.JSON(text); err != nil {
		return refuse(readgate.WrongFormat, fmt.Sprintf("the shard is not JSON (%v)", err), "send edits, or its whole content")
	}
	p, err := patch.Parse(w.Content, w.Kind == readgate.Merge)
	if err == nil {
		p.Guessed = w.Doubts&readgate.MayNotBeMerge != 0
		text, err = p.Apply(ctx, text)
	}
	if err == nil && keepsCharset(w, &d.doc) {
		var fits bool
		if text, fits = charset.Encode(d.doc.ContentType, d.doc.Content, text); !fits {
			return refuse(readgate.EditMismatch, "its charset lacks a character of the patch", "write its whole content in UTF-8")
		}
	}
	switch {
	case err == nil:
		return d.replace(text)
	case errors.Is(err, ctx.Err()):
		return Result{Mismatch: err}
	case errors.Is(err, patch.ErrAmbiguous):
		return refuse(readgate.AmbiguousWrite, err, `send a JSON Patch in its square brackets, such as [{"op": "replace", "path": "/1/done", "value": true}], or the shard's whole content`)
	case errors.Is(err, patch.ErrTooLarge):
		return refuse(readgate.TooLarge, err, "send edits, or the shard's whole content")
	}
	return refuse(readgate.EditMismatch, err, "make it fit the shard as you last read it")
}

// keepsCharset reports whether a write is a patch, which leaves the bytes that it does not touch, and asks for no other type.
func keepsCharset(w Write, base *readgate.Document) bool {
	return w.IsPatch() && givenType(w, base) == "" && charset.Foreign(base.ContentType)
}

// Clashes reports whether a patch, which has made some content of its base, changes a value that has changed between an older version and that base.
func Clashes(w Write, older, base *readgate.Document, made []byte) (clashes bool, err error) {
	defer pure.Recover(&err)
	d := On(*base, 0)
	newer, _, _ := d.utf8For(w)
	p, unparsed := patch.Parse(w.Content, w.Kind == readgate.Merge)
	return unparsed != nil || p.Clashes(asJSON(older.ContentType, older.Content), newer, asJSON(base.ContentType, made)), nil
}

// asJSON returns a document in UTF-8, or null if it is not JSON.
func asJSON(contentType string, content []byte) []byte {
	if syntax.JSON(content) == nil {
		return content
	} else if text, ok := charset.Decode(contentType, content); ok && syntax.JSON(text) == nil {
		return text
	}
	return []byte("null")
}
