package api

import (
	"net/url"

	"readgate"
	"readgate/internal/gateway/part"
)

// The codes of answers that are reads of a part, though they show none.
const (
	AmbiguousPart readgate.Code = "ambiguous_part"
	WrongFormat                 = readgate.WrongFormat
)

// A Part names a question as a request does. Exactly one field is set.
type Part struct {
	Outline bool               `json:"outline,omitzero"`
	Section string             `json:"section,omitzero"`
	Pointer string             `json:"pointer,omitzero"`
	Lines   string             `json:"lines,omitzero"`
	Line    string             `json:"line,omitzero"`
	Add     *readgate.Addition `json:"add,omitzero"` // that broke a bound
}

// PartOf returns nil for the whole shard.
func PartOf(question readgate.Question) *Part {
	switch kind, text := question.Split(); kind {
	case readgate.Outline:
		return &Part{Outline: true}
	case readgate.Bounds:
		return &Part{Add: part.AdditionOf(text)}
	case readgate.Section:
		return &Part{Section: text}
	case readgate.Pointer:
		return &Part{Pointer: text}
	case readgate.Lines:
		return &Part{Lines: text}
	case readgate.Line:
		return &Part{Line: text}
	}
	return nil
}

// Ask sets the question of a request, which may have only one.
func Ask(question *readgate.Question, kind readgate.QuestionKind, text string) *Problem {
	if *question != "" {
		return Problemf(BadRequest, "The read asks for several things: ask for one of outline, section, pointer, lines and line in each read.")
	}
	var err error
	if *question, err = part.Parse(kind, text); err != nil {
		return Problemf(BadRequest, "Nothing was read: %v.", err)
	}
	return nil
}

func (c *Caller) mayAsk(shard string, question readgate.Question) *Problem {
	if question == "" || c.Gateway.InParts(shard) {
		return nil
	}
	return Problemf(BadRequest, "%q cannot be read in parts, since the operator has not named it in --parts: read the whole shard.", shard)
}

// Unanswered returns the problem that tells why a recorded read shows no part, or nil if it shows one.
// It says nothing that the status does not, since only that is checked at a commit.
func Unanswered(shard string, question readgate.Question, status part.Status) *Problem {
	kind, text := question.Split()
	switch {
	case status == part.Found:
		return nil
	case status == part.NoShard:
		return Absent(shard)
	case status == part.Ambiguous:
		return Problemf(AmbiguousPart, `%q has several headings %.200q: give the level too, as in "## Title", or read the section above them, which the outline shows.`, shard, text)
	case status == part.NotText:
		return Problemf(WrongFormat, "%q is not text, and so has no parts: read the whole shard.", shard)
	case status == part.NotJSON:
		return Problemf(WrongFormat, "%q is not one valid JSON value without repeated keys: ask for a section or for lines, or read the whole shard.", shard)
	case status == part.TooManyLines:
		return Problemf(WrongFormat, "%q has more than %d lines, too many to find its headings: ask for lines, or read the whole shard.", shard, part.MaxMarkdownLines)
	case status == part.TooManyMembers:
		return Problemf(WrongFormat, "%q has more than %d members, too many for an outline: ask for a pointer, or read the whole shard.", shard, part.MaxMembers)
	case kind == readgate.Section:
		return Problemf(NotFound, "%q has no heading %.200q: read its outline, and copy a line of that.", shard, text)
	case kind == readgate.Pointer:
		return Problemf(NotFound, "%q has no value at %.200q: read its outline, or a shorter pointer.", shard, text)
	}
	return Problemf(NotFound, "No line of %q matches %.200q: if you expected one, ask for lines with a shorter text, in the same letter case.", shard, text)
}

func (c *Caller) partLink(of readgate.Subject) string {
	kind, text := of.Question.Split()
	return c.LinkPrefix + "/v1/parts/" + (&url.URL{Path: of.Name}).EscapedPath() + "?" + string(kind.Of(url.QueryEscape(text))) + c.LinkQuery
}
