// Package part answers questions about a shard's content, and makes edits inside the answers.
//
// It is pure: an answer depends on nothing but the content and the question. A session's reads keep only
// the digests of their answers, so a change to what a question means makes those reads stale.
package part

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/base/charset"
)

// MaxQuestionBytes bounds the text of a question, which each read of it puts in the log.
const MaxQuestionBytes = 1024

// Kinds lists the kinds of question.
var Kinds = []readgate.QuestionKind{readgate.Outline, readgate.Section, readgate.Pointer, readgate.Lines, readgate.Line}

// Parse returns a question, or an error that tells a model how to mend it.
func Parse(kind readgate.QuestionKind, text string) (readgate.Question, error) {
	if kind == readgate.Section {
		text = strings.TrimSpace(text)
	}
	switch {
	case kind == readgate.Outline:
	case len(text) > MaxQuestionBytes || !utf8.ValidString(text):
		return "", fmt.Errorf("give %q at most %d bytes of UTF-8", kind, MaxQuestionBytes)
	case kind == readgate.Pointer && (text == "" || !jsontext.Pointer(text).IsValid()):
		return "", fmt.Errorf(`%.80q is no JSON pointer to a part, so write one like "/teams/0/budget", with ~1 for a slash and ~0 for a tilde within a key`, text)
	case kind != readgate.Pointer && (text == "" || strings.ContainsAny(text, "\r\n")):
		return "", fmt.Errorf("give %q some text, without a line break", kind)
	}
	return kind.Of(text), nil
}

// Work returns about how many passes over a text it takes to answer some questions, at 2 ns for each byte and pass.
func Work(questions ...readgate.Question) int {
	const walkPasses = 7
	var parse, walk, passes int
	for _, question := range questions {
		switch kind, text := question.Split(); kind {
		case readgate.Outline, readgate.Section:
			parse = 16 // which they share
		case readgate.Pointer:
			// They share one walk, and the values at one depth do not overlap.
			walk = max(walk, walkPasses+strings.Count(text, "/"))
			continue
		case readgate.Bounds:
			passes += walkPasses
		default:
		}
		passes++
	}
	return parse + walk + passes
}

// LeastWork is Work for a text whose lines can be indexed.
func LeastWork(questions ...readgate.Question) int { return Work(sharingIndex(questions)...) }

// WorkOn returns the work of asking some content the questions, in bytes passed over. Short lines cost more than their bytes do.
func WorkOn(content []byte, questions ...readgate.Question) int {
	const parsedLineWork, shownLineWork = 512, 16
	lines, parses, show := bytes.Count(content, []byte("\n")), false, 0
	if canIndex(lines+1, content) {
		questions = sharingIndex(questions)
	}
	for _, question := range questions {
		switch kind, _ := question.Split(); kind {
		case readgate.Lines, readgate.Line:
			show += shownLineWork
		case readgate.Outline, readgate.Section:
			parses = true
		}
	}
	work := show * lines
	if parses {
		if parsed := markdownLines(content); parsed <= MaxMarkdownLines {
			work += parsedLineWork * parsed
		}
	}
	return max(Work(questions...)*len(content), work)
}

// A Status says whether a question found its part. It belongs to the answer, like the text.
type Status uint8

// The statuses. Their numbers go into digests.
const (
	Found Status = iota
	NoShard
	Absent
	Ambiguous // several headings match
	NotText
	NotJSON
	TooManyLines // to be parsed as Markdown
	OutOfBounds
	TooManyMembers // for an outline
)

// A span is the bytes of a text from one offset up to another.
type span struct{ from, to int }

// An Answer is what a question finds in one version of a shard.
type Answer struct {
	Status Status
	Text   []byte // which may point into the content
	spans  []span // where Text is from; an outline has none
}

// Editable reports whether the answer shows some of the shard as it is.
func (a *Answer) Editable() bool { return len(a.spans) > 0 }

// SearchedBytes returns what one edit goes through in the answer.
func (a *Answer) SearchedBytes() int {
	if !a.Editable() {
		return 0
	}
	return len(a.Text) + regionBytes*len(a.spans)
}

// Digest returns what tells the answer from any other to its question.
func (a *Answer) Digest() readgate.Digest {
	hash := sha256.New()
	hash.Write([]byte{byte(a.Status)})
	hash.Write(a.Text)
	return readgate.Digest(hash.Sum(nil))
}

// A Text is one version of a shard, ready for questions. Ask and Edit are safe for concurrent use.
type Text struct {
	status   Status // Found, unless no question has an answer
	content  []byte // in UTF-8
	start    int    // of what follows a byte-order mark
	expected []readgate.Question
	*findings
}

// findings are what questions have shown of a text, so that later ones need not go through it again.
type findings struct {
	mu       sync.Mutex
	parsed   bool
	headings []heading

	isJSON, notJSON bool // once that is known
	values
	lineIndex
}

// Expect returns the same text for one who will ask some questions, so that one walk can find all their JSON values.
func (t *Text) Expect(questions []readgate.Question) *Text {
	own := *t
	own.expected = questions
	return &own
}

// Of returns the text of a version. It keeps the content, and never changes it.
func Of(doc readgate.Document) *Text {
	if !doc.Exists {
		return &Text{status: NoShard, findings: new(findings)}
	}
	content, isText := charset.Decode(doc.ContentType, doc.Content)
	if !isText {
		return &Text{status: NotText, findings: new(findings)}
	}
	return newText(content)
}

func newText(content []byte) *Text {
	return &Text{content: content, start: len(content) - len(bytes.TrimPrefix(content, []byte("\ufeff"))), findings: new(findings)}
}

// Ask answers a question.
func (t *Text) Ask(question readgate.Question) Answer {
	kind, text := question.Split()
	if kind == readgate.Exists && t.status != NoShard {
		return Answer{Status: Found}
	} else if t.status != Found {
		return Answer{Status: t.status}
	}
	if kind == readgate.Lines {
		return t.showLines(t.linesWith([]byte(text)))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	answered := false
	defer func() {
		if !answered { // a panic has left the findings half made, and other requests share them
			t.parsed, t.isJSON, t.notJSON, t.values, t.lineIndex = false, false, false, values{}, lineIndex{}
		}
	}()
	answer := t.find(kind, text)
	answered = true
	return answer
}

// find answers a question that uses the findings, and adds to them.
func (t *Text) find(kind readgate.QuestionKind, text string) Answer {
	switch kind {
	case readgate.Section:
		return t.section(text)
	case readgate.Bounds:
		return t.bounds(AdditionOf(text))
	case readgate.Pointer:
		return t.value(jsontext.Pointer(text))
	case readgate.Line:
		return t.showLines(t.linesEqualTo([]byte(text)))
	default:
		if members, ok := t.members(); ok {
			return members
		}
		return t.outline()
	}
}

// show returns the answer that consists of some spans.
func (t *Text) show(spans ...span) Answer {
	if len(spans) == 0 {
		return Answer{Status: Absent}
	}
	text := t.content[spans[0].from:spans[0].to:spans[0].to]
	for _, s := range spans[1:] {
		text = append(text, t.content[s.from:s.to]...)
	}
	return Answer{Text: text, spans: spans}
}

// showLines returns the answer that consists of some lines, which come in order. Neighbours make one span.
func (t *Text) showLines(lines iter.Seq[span]) Answer {
	var spans []span
	for line := range lines {
		if len(spans) > 0 && spans[len(spans)-1].to == line.from {
			spans[len(spans)-1].to = line.to
		} else {
			spans = append(spans, line)
		}
	}
	return t.show(spans...)
}

// linesWith yields the lines that contain a text, with their endings.
func (t *Text) linesWith(text []byte) iter.Seq[span] {
	return func(yield func(span) bool) {
		for line := (span{to: t.start}); line.to < len(t.content); {
			i := bytes.Index(t.content[line.to:], text)
			if i < 0 {
				return
			}
			if line = t.lineAround(line.to + i); !yield(line) {
				return
			}
		}
	}
}

// lineAround returns the line that has an offset, with its ending.
func (t *Text) lineAround(at int) span {
	line := span{max(t.start, bytes.LastIndexByte(t.content[:at], '\n')+1), len(t.content)}
	if i := bytes.IndexByte(t.content[at:], '\n'); i >= 0 {
		line.to = at + i + 1
	}
	return line
}

func withoutEnding(line []byte) []byte { return bytes.TrimRight(line, "\r\n") }
