package record

import (
	"bytes"
	"strings"

	"readgate"
)

// Redact overwrites the questions that a sheet's read sets have about purged shards, and reports whether it has changed anything.
// Every entry keeps its length, and a question its kind.
//
// A Difference cannot be changed in part. If expand does not show it to be free of such questions, it is left unreadable, like
// one whose baseline has gone. So are those whose baseline is changed here, since a delta has its result's checksum.
func (s Sheet) Redact(isPurged func(shard string) bool, expand func(Difference) []byte) (changed bool) {
	for r := (sheetReader{rest: s}); r.next(); {
		set := r.Body
		if packed, is := PackedSetIn(set); is {
			set = packed.Loose // a pack has no questions
		}
		if d, is := DifferenceIn(set); is {
			if whole := expand(d); len(bytes.TrimLeft(d.Delta, "\x00")) > 0 && (whole == nil || redactSet(whole, isPurged)) {
				clear(d.Delta)
				changed = true
			}
		} else if !bytes.HasPrefix(set, []byte{0, copiedMark}) {
			changed = redactSet(set, isPurged) || changed
		}
	}
	return changed
}

// redactSet does that for one whole set. The answers go too, since a line could be guessed from its digest.
func redactSet(encoded []byte, isPurged func(shard string) bool) (changed bool) {
	_ = new(ReadSet).each(encoded, func(r *Read, question, answer []byte) { // whoever reads a malformed set reports that
		if _, text := readgate.Question(question).Split(); text != "" && !r.Listing && isPurged(r.Name) {
			masked := strings.Repeat("*", len(text))
			changed = changed || text != masked
			copy(question[len(question)-len(text):], masked)
			clear(answer)
		}
	})
	return changed
}
