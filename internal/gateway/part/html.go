package part

import (
	"bytes"
	"slices"
	"strings"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// quickHTML finds the blocks of HTML that goldmark's parser does. That tries regular expressions on each
// line that begins with "<", and on each line of a script, at 250 ns a byte: a second for one shard.
type quickHTML struct{ parser.BlockParser }

var (
	verbatimTags = []string{"script", "pre", "style", "textarea"}
	blockTags    = strings.Fields(`address article aside base basefont blockquote body caption center col colgroup dd details dialog dir div dl dt
		fieldset figcaption figure footer form frame frameset h1 h2 h3 h4 h5 h6 head header hr html iframe legend li link main menu menuitem meta
		nav noframes ol optgroup option p param search section summary table tbody td tfoot th thead title tr track ul`)
)

func (quickHTML) Open(_ ast.Node, reader text.Reader, pc parser.Context) (ast.Node, parser.State) {
	line, segment := reader.PeekLine()
	kind := htmlKind(line, ast.IsParagraph(pc.LastOpenedBlock().Node))
	if kind == 0 {
		return nil, parser.NoChildren
	}
	block := ast.NewHTMLBlock(kind)
	block.Lines().Append(segment)
	reader.AdvanceToEOL()
	return block, parser.NoChildren
}

func (q quickHTML) Continue(node ast.Node, reader text.Reader, pc parser.Context) parser.State {
	block := node.(*ast.HTMLBlock)
	if block.HTMLBlockType != ast.HTMLBlockType1 {
		return q.BlockParser.Continue(node, reader, pc)
	}
	if first := block.Lines().At(0); block.Lines().Len() == 1 && endsVerbatim(first.Value(reader.Source())) {
		return parser.Close
	}
	line, segment := reader.PeekLine()
	if reader.AdvanceToEOL(); endsVerbatim(line) {
		return parser.Close
	}
	block.Lines().Append(segment)
	return parser.Continue | parser.NoChildren
}

func endsVerbatim(line []byte) bool {
	for c := cursor(line); ; {
		_, after, found := bytes.Cut(c, []byte("</"))
		if c = after; !found || slices.Contains(verbatimTags, c.tagName()) && c.skip(">") {
			return found
		}
	}
}

// htmlKind returns the kind of block that a line begins, or 0.
func htmlKind(line []byte, inParagraph bool) ast.HTMLBlockType {
	c := cursor(line)
	if bytes.HasSuffix(c, []byte("\n")) {
		c = bytes.TrimSuffix(c[:len(c)-1], []byte("\r"))
	}
	switch {
	case len(c.run(isSpace)) > 3 || !c.skip("<"):
		return 0
	case c.skip("!--"):
		return ast.HTMLBlockType2
	case c.skip("?"):
		return ast.HTMLBlockType3
	case c.skip("![CDATA["):
		return ast.HTMLBlockType5
	case c.skip("!"):
		if len(c) > 0 && 'A' <= c[0] && c[0] <= 'Z' {
			return ast.HTMLBlockType4
		}
		return 0
	}
	slash := c.skip("/")
	closes := slash && len(c.run(isSpace)) == 0
	name := c.tagName()
	ends := len(c) == 0 || c[0] == ' ' || c[0] == '>' || bytes.HasPrefix(c, []byte("/>"))
	if !slash && slices.Contains(verbatimTags, name) && (ends || isBlank(c[0]) || c[0] == '\f') {
		return ast.HTMLBlockType1
	}
	switch attributes, alone := c.restOfTag(); {
	case slices.Contains(blockTags, name) && (alone || ends):
		return ast.HTMLBlockType6
	case name == "" || !alone || inParagraph || closes && attributes:
	case closes || name != "script" && name != "style" && name != "pre":
		return ast.HTMLBlockType7
	}
	return 0
}

// A cursor is what is left of a line.
type cursor []byte

func (c *cursor) skip(text string) (found bool) {
	*c, found = bytes.CutPrefix(*c, []byte(text))
	return found
}

// run takes the bytes of some sort that come next.
func (c *cursor) run(of func(byte) bool) (taken []byte) {
	n := 0
	for n < len(*c) && of((*c)[n]) {
		n++
	}
	taken, *c = (*c)[:n], (*c)[n:]
	return taken
}

// tagName takes one, and returns it in small letters, or "".
func (c *cursor) tagName() string {
	if len(*c) == 0 || !isLetter((*c)[0]) {
		return ""
	}
	return strings.ToLower(string(c.run(func(b byte) bool { return isLetter(b) || isDigit(b) || b == '-' })))
}

// restOfTag reports whether a tag has attributes, and whether it is complete and alone on its line.
func (c *cursor) restOfTag() (attributes, alone bool) {
	beginsName := func(b byte) bool { return isLetter(b) || b == '_' || b == ':' }
	for ; ; attributes = true {
		next := *c
		if len(next.run(isBlank)) == 0 || len(next.run(beginsName)) == 0 {
			break
		}
		next.run(func(b byte) bool { return beginsName(b) || isDigit(b) || b == '.' || b == '-' })
		*c = next
		if next.run(isBlank); next.skip("=") {
			if next.run(isBlank); !next.value() {
				return true, false
			}
			*c = next
		}
	}
	c.run(isSpace)
	return attributes, (c.skip(">") || c.skip("/>")) && len(bytes.TrimLeft(*c, " ")) == 0
}

// value takes that of an attribute, and reports whether there is one.
func (c *cursor) value() bool {
	for _, quote := range []string{`"`, `'`} {
		if c.skip(quote) {
			c.run(func(b byte) bool { return b != quote[0] })
			return c.skip(quote)
		}
	}
	return len(c.run(func(b byte) bool { return b > ' ' && strings.IndexByte("\"'=<>`", b) < 0 })) > 0
}

func isLetter(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' }
func isDigit(b byte) bool  { return '0' <= b && b <= '9' }
func isSpace(b byte) bool  { return b == ' ' }
func isBlank(b byte) bool  { return b == ' ' || b == '\t' || b == '\r' }
