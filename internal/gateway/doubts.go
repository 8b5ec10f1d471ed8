package gateway

import (
	"fmt"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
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
	case t.Doubts&readgate.MayAddItem != 0:
		return ambiguous("a POST to %q would replace all of it, and not add to it: give each item a path of its own, or PUT the whole new content, or have the operator name this mount in --post-replaces.", t.Shard)
	}
	return nil
}

func ambiguous(format, shard string) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.AmbiguousWrite, Detail: fmt.Sprintf("Nothing was written, because "+format, shard)}
}

func (t *target) baseIsText() bool {
	if !t.probed {
		_, t.isText = charset.Decode(t.base.ContentType, t.base.Content)
		t.probed = true
	}
	return t.isText
}

func mediaType(contentType string) string {
	name, _, _ := strings.Cut(contentType, ";")
	return strings.TrimSpace(name)
}
