package readgate

import "strings"

// A Question asks for a part of a shard. It is "outline", or another kind and its text, as in
// "section=Risks". The empty question stands for the whole shard.
type Question string

// A QuestionKind is spelled as in a request.
type QuestionKind string

// The kinds of question.
const (
	Outline QuestionKind = "outline" // the headings of Markdown, or the top-level members of JSON
	Section QuestionKind = "section" // a heading, and all that is under it
	Pointer QuestionKind = "pointer" // the JSON value at a pointer
	Lines   QuestionKind = "lines"   // the lines that contain a text
	Line    QuestionKind = "line"    // the lines that equal a text
	// Bounds asks whether an Addition breaks its bounds. Only the verdict OutOfBounds answers it.
	Bounds QuestionKind = "add"
	// Exists asks whether there is such a shard. Only the verdict UnreadTarget answers it, and only in version 8.
	Exists QuestionKind = "exists"
	// Search is asked of a folder, and not of a shard. Its text is the query of a URL.
	Search QuestionKind = "search"
)

// Feed is asked of a folder by a page of the feed of changes that reaches the present: has anything more been written there?
// It needs version 8.
const Feed Question = "changes"

// Of returns the question of this kind about a text.
func (k QuestionKind) Of(text string) Question {
	if k == Outline || k == Exists {
		return Question(k)
	}
	return Question(string(k) + "=" + text)
}

// Split undoes QuestionKind.Of.
func (q Question) Split() (QuestionKind, string) {
	kind, text, _ := strings.Cut(string(q), "=")
	return QuestionKind(kind), text
}

// Quotes reports whether the subject's question may have some text of its shard, such as a line or a heading.
func (s Subject) Quotes() bool {
	_, text := s.Question.Split()
	return text != "" && !s.Listing
}

// A Digest is the SHA-256 of the answer to a question. It is empty if that is not known.
type Digest string

// NoLineToTake is the answer to a question for lines that a take gives if it finds none. It holds while there are none.
const NoLineToTake Digest = "no line"
