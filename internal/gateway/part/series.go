package part

import (
	"bytes"

	"readgate"
	"readgate/internal/storage/delta"
)

// maxTouchedBytes bounds the lines that a series remembers.
const maxTouchedBytes = 16 << 10

// A Series is a text that splices change in place. A question about lines that no splice has touched has the answer that
// it had before them, which the first version may know at once.
type Series struct {
	first   *Text  // nil if too much has been touched
	touched []byte // each changed line, as it was and as it became
	now     *Text
}

// Follow begins a series on a copy of the text's content.
func (t *Text) Follow(copied []byte) *Series {
	s := &Series{first: t, now: newText(copied)}
	if t.status != Found {
		s.now = t
	}
	return s
}

// Take is Text.Take. The caller makes the change with Splice. The digest is that of the new line's part by then.
// A refusal has the question and the digest of the part that it follows from, if there is one.
func (s *Series) Take(shard string, e readgate.Replacement) (*delta.Splice, readgate.Question, readgate.Digest, *readgate.Refusal) {
	change, line, refusal := s.now.Take(shard, e)
	if refusal != nil && line == "" {
		question := readgate.Lines.Of(e.Old)
		return nil, question, s.Digest(question, nil), refusal
	} else if change == nil {
		return nil, "", "", refusal
	}
	t, question := s.now, readgate.Line.Of(line)
	around := span{0, len(t.content)}
	if Holds(readgate.NoLineToTake, s.Digest(question, nil)) { // it is the only one
		if around = t.lineAround(change.From); around.from == t.start {
			around.from = 0
		} else {
			around.from-- // so that nothing in the line is taken for a byte-order mark
		}
	}
	answer := newText(bytes.Join([][]byte{t.content[around.from:change.From], change.Text, t.content[change.To:around.to]}, nil)).Ask(question)
	return change, question, answer.Digest(), nil
}

// Splice has apply make a change of whole characters to the content, and return the result.
func (s *Series) Splice(change delta.Splice, apply func() []byte) {
	s.touch(change.From, change.To)
	start := s.now.start
	if s.now = newText(apply()); s.now.start != start {
		s.first = nil
	}
	s.touch(change.From, change.From+len(change.Text))
}

func (s *Series) touch(from, to int) {
	if s.first == nil {
		return
	}
	lines := s.now.content[min(from, s.now.lineAround(from).from):s.now.lineAround(to).to]
	if len(s.touched)+len(lines) > maxTouchedBytes {
		s.first = nil
	} else {
		s.touched = append(append(s.touched, lines...), '\n')
	}
}

// Digest returns that of a question's present answer. expected is as for Text.Expect.
func (s *Series) Digest(question readgate.Question, expected []readgate.Question) readgate.Digest {
	t := s.Now()
	if kind, text := question.Split(); s.first != nil && (kind == readgate.Line || kind == readgate.Lines) && !bytes.Contains(s.touched, []byte(text)) {
		t = s.first
	}
	answer := t.Expect(expected).Ask(question)
	return answer.Digest()
}

// Now returns the present text, which is good until the next splice.
func (s *Series) Now() *Text {
	if s.first != nil && s.touched == nil {
		return s.first
	}
	return s.now
}

// IsText reports whether the content is text. Only then may the series be spliced.
func (s *Series) IsText() bool { return s.now.status == Found }
