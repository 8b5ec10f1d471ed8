// Package merge makes the change that a whole PUT means on a shard that has moved on since its session read it.
//
// It works only on shards that an operator has declared, and on three texts: the base that the session holds,
// the text that it sends, and the current one. It is pure. The result is the current text with exactly the PUT's changes,
// each at its place. Package audit checks that by other means, and a merge that is in doubt is refused.
package merge

import (
	"regexp"
	"slices"
	"sync/atomic"
)

// A Kind is a kind of document.
type Kind uint8

// The kinds. The zero value is an undeclared shard.
const (
	// Log is lines that are only added to.
	Log Kind = iota + 1
	// List is items, table rows, JSON Lines or the items of JSON arrays.
	List
	// Sections is a list whose entries are headings below level 1, each with its text.
	Sections
	// Numbers is a JSON object whose integers are added to.
	Numbers
)

// A Declaration is what an operator has said of a shard.
type Declaration struct {
	Kind Kind
	// Slack is the fraction of an integer by which it may move while a read of it stays current.
	Slack float64
	// ID, unless it is nil, matches the ids that entries mention. One of them is an entry's own.
	ID *regexp.Regexp
	// Stamp, unless it is empty, is in the label of a value that is not compared. Its last writer wins.
	Stamp string
	// Drops is how many of others' entries a merge may remove.
	Drops int
	// Deal, unless it is nil, has the open entries of a list dealt to its readers.
	Deal *Deal

	digest    uint64 // of all that an entry's key and ids depend on
	mentioned [4096]atomic.Pointer[mentioned]
}

// A Refusal says why a PUT is not merged, as a clause that tells a model what to do.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// maxChanged bounds the entries whose ids one comparison looks for.
const maxChanged = 20_000

// ErrMoved is the refusal for a conflict.
const ErrMoved Refusal = "another has changed what it changes or rests on; fetch the document again"

const (
	errFormat      Refusal = "it is not in the format of the text that you read; send the whole document, with only your change"
	errRearranged  Refusal = "it rearranges too much; keep the entries and headings in their order"
	errPlace       Refusal = "another has changed the text around your change, so its place is in doubt; fetch the document again"
	errNotIntegers Refusal = "it changes more than integers; keep every other member as it is"
	errOverdrawn   Refusal = "a number that it changes has moved; fetch the document again"
	errNotAdded    Refusal = "it changes or leaves out lines of a log; only add lines, in one place"
	errTooMany     Refusal = "it changes too many entries at once; fetch the document again, and change fewer"
	errEarlierText Refusal = "it seems to have been made from an earlier text than the last that you fetched; make it from the last"
	errTwoValues   Refusal = "you have seen two values of a number that it changes; fetch the document just once more, and write from that"
)

// Merge makes on the current text the change from base to sent. Own are the entries that the session has written. It fails with a Refusal.
func Merge(base, sent, current *Text, own []Entry) (*Text, error) {
	return (&Claim{Reads: []*Text{base}, Own: Own{entries: own}, Base: base, Sent: sent}).On(current)
}

// Relay returns a text with the entries of another, and as much of a base's layout as it can have.
func Relay(base, sent *Text) (*Text, error) {
	return (&Claim{Base: base, Sent: sent, relays: true}).merge(base)
}

// moved reports whether the current text differs from a read one in its frame, or in anything that concerns some entries.
func moved(read, current *Text, held []Entry) bool {
	if read.Kind == Log && read.ID == nil && current.extends(read) {
		return false
	}
	if !current.sameFormat(read) {
		return true
	}
	if read.Kind == Numbers {
		//sim:plant any-number-is-near false 2
		return !Between(read, current).Empty() || !read.allNear(current)
	}
	//sim:plant frame-is-not-compared insert if read.frame != current.frame { return false }
	if read.frame != current.frame {
		return true
	}
	ids := idsOf(held)
	//sim:plant ids-are-not-compared insert ids = nil
	if len(ids) > 0 && (mentions(read, current, ids) || mentions(current, read, ids)) {
		return true
	}
	if read.Kind == Log {
		return !current.hasLinesOf(read)
	}
	return len(held) > 0 && diffOf(read, current).concerns(held)
}

// mentions reports whether one of some ids may be in an entry that a text has and another lacks.
func mentions(t, other *Text, ids map[uint64]bool) bool {
	looked := 0
	for s := range t.beyond(other) {
		if looked++; looked > maxChanged || slices.ContainsFunc(t.idsOf(s), func(id uint64) bool { return ids[id] }) {
			return true
		}
	}
	return false
}
