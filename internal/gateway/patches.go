package gateway

import (
	"context"
	"errors"
	"fmt"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/gateway/patch"
	"readgate/internal/gateway/syntax"
)

// searchesPerPatch is how many searches of a text take as long as patching it.
const searchesPerPatch = 8

func (t *target) isPatch() bool { return t.Kind == readgate.Merge || t.Kind == readgate.Patch }

// keepsCharset reports whether the write is a patch, which leaves the bytes that it does not touch, and asks for no other type.
func (t *target) keepsCharset() bool {
	return t.isPatch() && t.givenType() == "" && charset.Foreign(t.base.ContentType)
}

// patch composes a Merge or a Patch.
func (t *target) patch(ctx context.Context) ([]byte, error) {
	refuse := func(code readgate.Code, cause any, advice string) ([]byte, error) {
		return nil, &readgate.Refusal{Code: code, Detail: fmt.Sprintf("Nothing was written, because the patch does not fit %q: %v; %s.", t.Shard, cause, advice)}
	}
	if !t.base.Exists {
		return refuse(readgate.EditMismatch, "there is no such shard", "check its name, or write its whole content")
	}
	text, _, refusal := t.baseText()
	if refusal != nil {
		return nil, refusal
	} else if err := syntax.JSON(text); err != nil {
		return refuse(readgate.WrongFormat, fmt.Sprintf("the shard is not JSON (%v)", err), "send edits, or its whole content")
	}
	p, err := patch.Parse(t.Content, t.Kind == readgate.Merge)
	if err == nil {
		p.Guessed = t.Doubts&readgate.MayNotBeMerge != 0
		text, err = p.Apply(ctx, text)
	}
	if err == nil && t.keepsCharset() {
		var fits bool
		if text, fits = charset.Encode(t.base.ContentType, t.base.Content, text); !fits {
			return refuse(readgate.EditMismatch, "its charset lacks a character of the patch", "write its whole content in UTF-8")
		}
	}
	switch {
	case err == nil, errors.Is(err, ctx.Err()):
		return text, err
	case errors.Is(err, patch.ErrAmbiguous):
		return refuse(readgate.AmbiguousWrite, err, `send a JSON Patch in its square brackets, such as [{"op": "replace", "path": "/1/done", "value": true}], or the shard's whole content`)
	case errors.Is(err, patch.ErrTooLarge):
		return refuse(readgate.TooLarge, err, "send edits, or the shard's whole content")
	}
	return refuse(readgate.EditMismatch, err, "make it fit the shard as you last read it")
}
