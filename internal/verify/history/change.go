package history

import (
	"encoding/json"
	"fmt"

	"readgate/internal/net/wire"
)

// A Change spells out a write, so that the checker can work out the shard's text after it. The checker
// knows a shard's text from a Change that has Content, for as long as every later write has a Change too.
//
// A Partial Write uses one of Append, Edits and Add. Any other uses one of Content, From and Edits. An insert or a patch is
// recorded as the edits that come to the same, and is not Partial if it names a line's number or an item's index.
type Change struct {
	Content string
	From    string // the shard that it copies. Op.Fields codes it
	Append  string
	Edits   []Edit
	Add     *Add
}

// An Edit replaces one passage.
type Edit struct{ Old, New string }

// An Add changes an integer in a JSON shard. A bound that is nil is not checked.
type Add struct {
	Pointer  string
	Amount   int64
	Min, Max *int64
}

// A Take is the request of a POST /v1/takes: From and To for a folder, or Shard, Old and New for a line.
type Take struct {
	From, To        string
	Shard, Old, New string
}

// A Question names a part of a shard. The zero Question stands for the whole shard.
type Question struct {
	Kind QuestionKind
	Text string // empty for an outline
}

// A QuestionKind is the name of a question's query parameter.
type QuestionKind string

// The kinds of question.
const (
	Outline QuestionKind = "outline"
	Section QuestionKind = "section"
	Pointer QuestionKind = "pointer"
	Lines   QuestionKind = "lines"
	Line    QuestionKind = "line"
	// Bound asks whether an add would break a bound. An out_of_bounds is a read of it. See Add.Question.
	Bound QuestionKind = "add"
)

// Question returns the part that a stale entry names for the add's out_of_bounds.
func (a Add) Question() Question {
	text, _ := json.Marshal(a) // strings and numbers always encode
	return Question{Bound, string(text)}
}

// Add undoes Add.Question.
func (q Question) Add() (a Add) {
	_ = json.Unmarshal([]byte(q.Text), &a) // any other question gives the zero Add
	return a
}

// Fields implements wire.Message.
func (ch *Change) Fields(c *wire.Codec) {
	c.String(&ch.Content)
	c.String(&ch.Append)
	wire.Slice(c, &ch.Edits)
	wire.Optional(c, &ch.Add)
}

// Fields implements wire.Message.
func (a *Add) Fields(c *wire.Codec) {
	c.String(&a.Pointer)
	wire.Int(c, &a.Amount)
	for _, bound := range []**int64{&a.Min, &a.Max} {
		set := *bound != nil
		if c.Bool(&set); set && c.Reading() {
			*bound = new(int64)
		}
		if set {
			wire.Int(c, *bound)
		}
	}
}

// Fields implements wire.Message.
func (e *Edit) Fields(c *wire.Codec) {
	c.String(&e.Old)
	c.String(&e.New)
}

// Fields implements wire.Message.
func (t *Take) Fields(c *wire.Codec) {
	for _, field := range []*string{&t.From, &t.To, &t.Shard, &t.Old, &t.New} {
		c.String(field)
	}
}

// Fields implements wire.Message.
func (q *Question) Fields(c *wire.Codec) {
	c.String((*string)(&q.Kind))
	c.String(&q.Text)
}

func (t Take) String() string {
	if t.Shard != "" {
		return fmt.Sprintf("take a line of %q with %q for %q", t.Shard, t.Old, t.New)
	}
	return fmt.Sprintf("take from %q to %q", t.From, t.To)
}

func (q Question) String() string {
	if q.Kind == Outline {
		return string(q.Kind)
	}
	return fmt.Sprintf("%s %q", q.Kind, q.Text)
}
