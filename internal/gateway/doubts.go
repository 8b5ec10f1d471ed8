package gateway

import (
	"fmt"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/core/session"
)

// settleDoubts refuses a write that may mean something else, if its base makes that likely.
// The protocol that carried the write cannot tell, since it does not see the shard at the commit's place in the order.
func (t *target) settleDoubts() *readgate.Refusal {
	switch {
	case t.Doubts == 0 || !t.base.Exists:
	case t.Doubts&readgate.MayBeBase64 != 0 && !t.baseIsText():
		return ambiguous(`%q is not text and yours looks like base64: write its whole content with "encoding": "base64", or give "encoding": "literal" to store these very letters.`, t.Shard)
	case t.Doubts&readgate.MayBeDiff != 0 && !strings.EqualFold(mediaType(t.ContentType), mediaType(t.base.ContentType)):
		return ambiguous("the body is a diff by its Content-Type and %q is not: send the whole new content with its own type, or POST edits to /v1/commits.", t.Shard)
	case t.Doubts&readgate.MayAddItem != 0 && t.followsOwnWrite():
		return ambiguous("a second POST to %q would replace the first, and not add to it: give each item a path of its own, or GET the shard and then send its whole new content.", t.Shard)
	}
	return nil
}

func ambiguous(format, shard string) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.AmbiguousWrite, Detail: fmt.Sprintf("Nothing was written, because "+format, shard)}
}

func (t *target) baseIsText() bool {
	_, isText := charset.Decode(t.base.ContentType, t.base.Content)
	return isText
}

func mediaType(contentType string) string {
	name, _, _ := strings.Cut(contentType, ";")
	return strings.TrimSpace(name)
}

// followsOwnWrite reports whether the session knows the base only from having written it (rule 5).
// A fetch is recorded after its version was made, and a write's record at that very position.
func (t *target) followsOwnWrite() bool {
	reads, version := t.subject.reads, t.base.Version
	return slices.ContainsFunc(reads, func(r session.Counted) bool { return r.Version == version && r.AsOf == version }) &&
		!slices.ContainsFunc(reads, func(r session.Counted) bool { return r.Version == version && r.AsOf > version && r.Fetched })
}
