package part

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"
)

const (
	// MaxMarkdownLines bounds the parser's memory, which is a few hundred bytes for each block.
	MaxMarkdownLines = 100_000
	// maxNesting bounds its time, which grows with the square of the depth. What lies deeper is taken for a paragraph.
	maxNesting = 8

	maxFrontMatterBytes = 16 << 10
)

// A heading is one at the top level: not in a code fence, a quotation or a list.
type heading struct {
	level int
	title string
	from  int // the start of its first line, not counting a byte-order mark
}

// String returns the heading as an outline shows it.
func (h heading) String() string { return strings.TrimSpace("######"[:h.level] + " " + h.title) }

// blocks parses CommonMark's blocks, and nothing within their lines.
var blocks = func() parser.Parser {
	parsers := parser.DefaultBlockParsers()
	for i, p := range parsers {
		if p.Value == parser.NewListParser() || p.Value == parser.NewBlockquoteParser() {
			parsers[i].Value = shallow{p.Value.(parser.BlockParser)}
		} else if p.Value == parser.NewHTMLBlockParser() {
			parsers[i].Value = quickHTML{parser.NewHTMLBlockParser()}
		}
	}
	return parser.NewParser(parser.WithBlockParsers(parsers...), parser.WithParagraphTransformers(util.Prioritized(dropDefinitions{}, 0)))
}()

// shallow opens no container below maxNesting.
type shallow struct{ parser.BlockParser }

func (s shallow) Open(parent ast.Node, reader text.Reader, pc parser.Context) (ast.Node, parser.State) {
	for n, depth := parent, 0; n != nil; n, depth = n.Parent(), depth+1 {
		if depth == maxNesting {
			return nil, parser.NoChildren
		}
	}
	return s.BlockParser.Open(parent, reader, pc)
}

// parse finds the headings, and reports false if the text has too many lines for that.
func (t *Text) parse() bool {
	if t.parsed || markdownLines(t.content) > MaxMarkdownLines {
		return t.parsed
	}
	source := withLineFeeds(t.content[t.start:])
	skipped := len(frontMatter.Find(source[:min(len(source), maxFrontMatterBytes)]))
	t.headings, t.parsed = headingsOf(source, skipped, minStretchBytes), true
	return true
}

// markdownLines counts the line breaks of a text. In CommonMark a CR by itself is one too.
func markdownLines(content []byte) int {
	lines, returns := bytes.Count(content, []byte("\n")), bytes.Count(content, []byte("\r"))
	if returns > 0 {
		lines += returns - bytes.Count(content, []byte("\r\n"))
	}
	return lines
}

// withLineFeeds returns a text with an LF for each CR that has none after it, which keeps the offsets.
func withLineFeeds(source []byte) []byte {
	if bytes.IndexByte(source, '\r') < 0 {
		return source
	}
	source = bytes.Clone(source)
	for i, b := range source {
		if b == '\r' && (i+1 == len(source) || source[i+1] != '\n') {
			source[i] = '\n'
		}
	}
	return source
}

// frontMatter matches YAML at the start of a text. CommonMark would take its comments and its last lines for headings.
// A text may also begin with a rule. So the block must open with a plain key, or else with comments and a key, and then have no line of prose.
var frontMatter = func() *regexp.Regexp {
	const (
		key   = `("[^"\n]*"|'[^'\n]*'|[\pL\pN_$.][^:\n]*)[ \t]*:([ \t\r].*)?\n`
		other = `([ \t\r#\]}].*|- .*|-\r?|)\n`
	)
	return regexp.MustCompile(`\A---[ \t]*\r?\n([\w-]+:(?s:.*?)\n|(#.*\n)*` + key + `(` + key + `|` + other + `)*?)(---|\.\.\.)[ \t]*(\r?\n|\z)`)
}()

func parseHeadings(source []byte) (headings []heading) {
	source = bytes.ReplaceAll(source, []byte("\r\n"), []byte(" \n")) // goldmark takes no list's marker before a CR
	for n := blocks.Parse(text.NewReader(source)).FirstChild(); n != nil; n = n.NextSibling() {
		h, ok := n.(*ast.Heading)
		if !ok {
			continue
		}
		at, lines := h.Pos(), make([]string, h.Lines().Len())
		for i := range lines {
			line := h.Lines().At(i)
			at, lines[i] = min(at, line.Start), strings.TrimSpace(string(source[line.Start:line.Stop]))
		}
		headings = append(headings, heading{h.Level, strings.Join(lines, " "), bytes.LastIndexByte(source[:at], '\n') + 1})
	}
	return headings
}

func (t *Text) outline() (a Answer) {
	if !t.parse() {
		return Answer{Status: TooManyLines}
	}
	for _, h := range t.headings {
		a.Text = append(append(a.Text, h.String()...), '\n')
	}
	return a
}

// section takes a heading's title, or its line in the outline.
func (t *Text) section(name string) Answer {
	if !t.parse() {
		return Answer{Status: TooManyLines}
	}
	named := func(h heading) bool { return h.title == name || strings.HasSuffix(name, h.title) && h.String() == name }
	i := slices.IndexFunc(t.headings, named)
	if i < 0 {
		return t.show()
	}
	this, later := t.headings[i], t.headings[i+1:]
	if slices.ContainsFunc(later, named) {
		return Answer{Status: Ambiguous}
	}
	if next := slices.IndexFunc(later, func(h heading) bool { return h.level <= this.level }); next >= 0 {
		return t.show(span{t.start + this.from, t.start + later[next].from})
	}
	return t.show(span{t.start + this.from, len(t.content)})
}

// endsSection reports whether the text ends at an offset, or a heading starts there.
func (t *Text) endsSection(at int) bool {
	return at == len(t.content) || t.parse() && slices.ContainsFunc(t.headings, func(h heading) bool { return t.start+h.from == at })
}
