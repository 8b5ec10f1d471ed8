package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// An Advance gives the answers that a part has before and after its session's own write.
type Advance struct {
	Subject        readgate.Subject
	Before, Answer readgate.Digest
	// Permits is set if the session could edit the old answer, and the new one is that with its edits.
	Permits bool
}

// Fields implements wire.Message.
func (a *Advance) Fields(c *wire.Codec) {
	Subject(c, &a.Subject)
	Answer(c, a.Subject, &a.Before)
	Answer(c, a.Subject, &a.Answer)
	c.Bool(&a.Permits)
}

// Answer codes the digest of a part's or a search's answer. For any other subject it codes nothing.
func Answer(c *wire.Codec, of readgate.Subject, answer *readgate.Digest) {
	if of.Question != "" {
		c.String((*string)(answer))
	} else if c.Reading() {
		*answer = ""
	}
}

// SubjectKind codes all of a subject but its name. Format 6 had only the first two kinds.
func SubjectKind(c *wire.Codec, s *readgate.Subject) {
	const listing, asked uint8 = 1, 2 // a search is both, and a whole shard neither
	var kind uint8
	if s.Listing {
		kind |= listing
	}
	if s.Question != "" {
		kind |= asked
	}
	if wire.Int(c, &kind); c.Reading() {
		s.Listing, s.Question = kind&listing != 0, ""
	}
	if kind&asked != 0 {
		c.String((*string)(&s.Question))
	}
	if kind > listing|asked || kind&asked != 0 && s.Question == "" {
		c.Fail()
	}
}
