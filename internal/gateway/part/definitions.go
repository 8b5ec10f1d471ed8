package part

import (
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// definitionLines is how many lines goldmark is given at once, since its time grows with their square. No definition is longer.
const definitionLines = 64

// dropDefinitions takes the definitions of links out of the start of a paragraph. A rule after them would otherwise make them a heading.
type dropDefinitions struct{}

func (dropDefinitions) Transform(paragraph *ast.Paragraph, reader text.Reader, _ parser.Context) {
	all := paragraph.Lines().Sliced(0, paragraph.Lines().Len())
	rest := all
	for len(rest) > 0 && beginsWithBracket(rest[0], reader.Source()) {
		window := rest[:min(len(rest), definitionLines)]
		defined, last := definitionsIn(window, reader)
		if len(window) < len(rest) && last > 0 { // the last may go on after the window
			defined = last
		} else if defined == 0 {
			break
		}
		rest = rest[defined:]
	}
	if len(rest) == 0 {
		paragraph.Parent().ReplaceChild(paragraph.Parent(), paragraph, ast.NewTextBlock())
	} else if len(rest) < len(all) {
		paragraph.Lines().SetSliced(len(all)-len(rest), len(all))
	}
}

func beginsWithBracket(line text.Segment, source []byte) bool {
	line = line.TrimLeftSpace(source)
	return !line.IsEmpty() && source[line.Start] == '['
}

// definitionsIn returns how many of some lines the definitions at their start take, and the line on which the last of those begins.
func definitionsIn(lines []text.Segment, reader text.Reader) (defined, last int) {
	parent, paragraph := ast.NewDocument(), ast.NewParagraph()
	parent.AppendChild(parent, paragraph)
	paragraph.Lines().AppendAll(lines)
	parser.LinkReferenceParagraphTransformer.Transform(paragraph, reader, parser.NewContext())
	for n := parent.FirstChild(); n != nil && n != paragraph; n = n.NextSibling() {
		for last+1 < len(lines) && lines[last+1].Start <= n.Lines().At(0).Start {
			last++
		}
	}
	return len(lines) - paragraph.Lines().Len(), last
}
