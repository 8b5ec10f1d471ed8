package part

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// blocksBy describes the blocks that a parser finds.
func blocksBy(p parser.Parser, source []byte) (found []string) {
	_ = ast.Walk(p.Parse(text.NewReader(source)), func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		if html, ok := n.(*ast.HTMLBlock); ok {
			found = append(found, fmt.Sprint("HTML", html.HTMLBlockType))
		}
		if entering && n.Type() == ast.TypeBlock {
			found = append(found, fmt.Sprint(n.Kind(), n.Pos(), n.Lines().Len()))
		}
		return ast.WalkContinue, nil
	})
	return found
}

func TestBlocksOfHTMLAreGoldmarks(t *testing.T) {
	theirs := parser.NewParser(parser.WithBlockParsers(parser.DefaultBlockParsers()...))
	starts := []string{"<", "<", "<", "</", "</ ", "   <", "    <", "\t<", "> <", "- <", "<!", "<!--", "<?", "<![CDATA[", "text", "# a", ""}
	names := slices.Concat(verbatimTags, verbatimTags, []string{"", "a", "a", "x-1", "1", "PRE", "Div", "div", "p", "prefix", "É"})
	pieces := []string{">", ">", ">", "/>", "/", " ", " ", "\t", "\r", "\f", " b", " _c.1", "=", "=d", " = ", "='e >'", `="f'"`, "'", `"`, "`", "é", "</pre>", "</STYLE>", "</pre", "-->", "?>", "]]>"}
	rng := rand.New(rand.NewPCG(1, 1))
	pick := func(from []string) string { return from[rng.IntN(len(from))] }
	for i := range 60_000 {
		var source []byte
		for range 1 + rng.IntN(3) {
			name := pick(names)
			if i%8 == 0 {
				name = pick(blockTags)
			}
			source = append(source, pick(starts)+name...)
			for range rng.IntN(4) {
				source = append(source, pick(pieces)...)
			}
			source = append(source, pick([]string{"\n", "\n", ">\n", ">\r\n", "\n\n", ""})...)
		}
		if got, want := blocksBy(blocks, source), blocksBy(theirs, source); !slices.Equal(got, want) {
			t.Fatalf("%q has the blocks %q, and not %q", source, want, got)
		}
	}
}

// Each match of a regular expression with groups allocates, so this counts them whatever the machine's speed.
func TestALineThatBeginsLikeATagCostsNoMoreThanAnother(t *testing.T) {
	allocations := func(line string) float64 {
		source := []byte("text\n" + strings.Repeat(line+" so I am to do it>\n", 1000))
		return testing.AllocsPerRun(3, func() { parseHeadings(source) })
	}
	if tags, others := allocations("<b"), allocations("<1"); tags > others+500 {
		t.Errorf("lines like tags take %v allocations, and others %v", tags, others)
	}
}
