package mcpapi

// One whole read of a busy shard traps its session: it is stale at once, and no narrower read may replace it.
// So where the operator allows parts, a read that asks for nothing in particular gets the outline.

import (
	"slices"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

const outlineHint = `This is only the outline, because others change this shard often. Read again with "section", "pointer" or "lines" to get the part that you need, ` +
	`which you may then edit. "whole": true gives all of it, but then any change by anyone rejects your next write.`

var partProperties = properties{
	text("section", "a heading from the outline, to get only that section of Markdown"),
	text("pointer", "a JSON pointer, such as /teams/web, to get only that value"),
	text("lines", "a text, to get only the lines that contain it"),
	text("line", "the whole text of a line, to get only that line"),
	flag("outline", "true to get only the headings, or the top-level keys of JSON"),
	flag("whole", "true to get all of a shard that would give its outline; any change to it then rejects your next write"),
}

var lineTakeProperties = properties{
	text("shard", "to take a line: the shard that has it"),
	text("old", "text that marks a free line, such as [ ]"),
	text("new", "what replaces that text in the one line; it should name you"),
}

// withParts returns the tools as a cluster that allows parts describes them.
func withParts(tools []tool) []tool {
	tools = slices.Clone(tools)
	for i := range tools {
		switch t := &tools[i]; t.Name {
		case "take":
			t.Description += " Or give shard, old and new, to claim one line of a shard without reading it. You get the new line, and may then edit it."
			t.InputSchema = objectOf(slices.Concat(lineTakeProperties, t.InputSchema.Properties), keyProperty.name)
		case "read":
			t.Description += " A shard that others change often gives its outline: then read just the part that you need, so that changes to the rest do not reject your writes."
			t.InputSchema = objectOf(slices.Concat(t.InputSchema.Properties, partProperties), t.InputSchema.Required...)
		}
	}
	return tools
}

// partArguments are those of read that choose a part. Some models send every argument, so an empty one is not set.
type partArguments struct {
	Section word     `json:"section"`
	Pointer word     `json:"pointer"`
	Lines   word     `json:"lines"`
	Line    word     `json:"line"`
	Outline api.Flag `json:"outline"`
	Whole   api.Flag `json:"whole"`
}

// question returns the one that the arguments ask, or none.
func (a *partArguments) question() (question readgate.Question, p *api.Problem) {
	if a.Outline {
		question = readgate.Outline.Of("")
	}
	ask := func(kind readgate.QuestionKind, text word) {
		if p == nil && text != "" {
			p = api.Ask(&question, kind, string(text))
		}
	}
	ask(readgate.Section, a.Section)
	ask(readgate.Pointer, a.Pointer)
	ask(readgate.Lines, a.Lines)
	ask(readgate.Line, a.Line)
	return question, p
}

// finishPart returns the step that shows the answer to a question.
func finishPart(question readgate.Question, hint string) func(*invocation) (output, *api.Problem) {
	return func(in *invocation) (output, *api.Problem) {
		doc, p := in.Caller.FinishRead(in.ctx, in.Reading)
		if p != nil {
			return output{}, p
		}
		return showPart(&gateway.ReadRequest{Shard: in.call.Shard, Question: question}, in.Reading, doc, hint)
	}
}

func showPart(asked *gateway.ReadRequest, r *gateway.Reading, doc readgate.ShownDocument, hint string) (output, *api.Problem) {
	if p := api.Unanswered(asked.Shard, asked.Question, r.Part); p != nil {
		if p.Code == api.WrongFormat {
			p.Detail += ` For the whole, set "whole" to true.`
		}
		return output{}, p
	}
	return output{about: &heading{Shard: asked.Shard, Version: doc.Version, Part: api.PartOf(asked.Question), Hint: hint}, content: append([]byte{}, doc.Content...)}, nil
}
