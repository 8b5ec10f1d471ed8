package edit

import "unicode/utf8"

type byteDraft interface {
	Draft
	byteAt(place int) byte
}

// A wholeText is the draft of a whole shard. Unlike a part, that may be in an unknown charset.
type wholeText struct {
	byteDraft
	isUTF8 bool // once that has been seen; no edit changes it
}

// maySplitCharacter reports whether a place may be inside a character. In Shift_JIS, Big5, GB18030 and
// their like, a byte beyond ASCII can be continued by one that looks like a digit, or like "@" or anything after it.
func (t *wholeText) maySplitCharacter(place int) bool {
	if t.isUTF8 || place == 0 || t.byteAt(place-1) < utf8.RuneSelf {
		return false
	} else if b := t.byteAt(place); b < '0' || '9' < b && b < '@' {
		return false
	}
	t.isUTF8 = utf8.Valid(t.Bytes())
	return !t.isUTF8
}

func (d *plainDraft) byteAt(place int) byte { return (*d)[place] }

func (d *indexedDraft) byteAt(place int) byte {
	i, within := d.locate(place)
	return d.pieces[i].text[within]
}
