package merge

import (
	"bytes"
	"fmt"
	"slices"
)

// minLost is how many entries a PUT must lose before that is taken for a slip, unless it has no text at all.
const minLost = 3

// CheckKeepsMost fails with a Refusal if a PUT that would replace its base leaves out most of that, as one does that says "rest unchanged",
// or that was made after a failed fetch. A list may be replaced by a text that has not one word of it, since that is no copy with parts left out.
func CheckKeepsMost(base, sent *Text) error {
	if base.Kind == Log && bytes.HasPrefix(sent.content, base.content) {
		return nil
	}
	had, has := base.countEntries(), sent.countEntries()
	uncounted := anyTooLarge(base, sent) // so a few lines may be most of its entries
	if uncounted {
		had, has = base.items, sent.items
	}
	isBlank := len(bytes.TrimSpace(sent.content)) == 0
	if lost := had - has; lost <= base.Drops || !isBlank && (lost < minLost || lost <= has && !uncounted) {
		return nil
	}
	if !isBlank && base.Kind != Log && sharesNothing(base, sent) {
		return nil
	}
	return Refusal(fmt.Sprintf("it has only %d of the %d entries that you read; send every one, or if you mean to remove them, fetch the document once more and remove them from what that shows", has, had))
}

func (t *Text) countEntries() (n int) {
	for i := range t.parsed().spans {
		if !t.spans[i].frame || t.Kind == Log {
			n++
		}
	}
	return n
}

func sharesNothing(base, sent *Text) bool {
	return sharedWords(wordsOf(base.content), wordsOf(sent.content)) == 0 && !slices.ContainsFunc(base.spans, func(s span) bool { return sent.times(s.key) > 0 })
}
