package part

// Everyone who has taken a line of a board asks for that very line, in each version that it commits on.
// So a text that has been searched for a few gets an index of its lines.

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"

	"readgate"
)

const (
	// searchesPerIndex searches take about as long as making the index does.
	searchesPerIndex = 6
	// minIndexedLineBytes is the mean length of a line below which the index would be larger than its text.
	minIndexedLineBytes = 12
)

// lineSeed keeps anyone from choosing lines that share a bucket.
var lineSeed = maphash.MakeSeed()

// A lineIndex chains the lines that share a bucket, in their order. Lines are numbered from the last, which is 1.
type lineIndex struct {
	searches int
	first    []uint32 // by bucket
	lines    []indexedLine
}

type indexedLine struct{ from, next uint32 }

func (x *lineIndex) bucket(line []byte) *uint32 {
	return &x.first[uint32(maphash.Bytes(lineSeed, line))%uint32(len(x.first))]
}

func canIndex(lines int, content []byte) bool { return lines*minIndexedLineBytes <= len(content) }

// sharingIndex leaves out the questions that cost nothing more, once some searches and the index have been paid for.
func sharingIndex(questions []readgate.Question) []readgate.Question {
	const paid = 2 * searchesPerIndex
	if len(questions) <= paid {
		return questions
	}
	asked := 0
	return slices.DeleteFunc(slices.Clone(questions), func(q readgate.Question) bool {
		kind, _ := q.Split()
		if kind == readgate.Line {
			asked++
		}
		return kind == readgate.Line && asked > paid
	})
}

func (t *Text) indexLines() {
	count := bytes.Count(t.content, []byte("\n")) + 1
	if !canIndex(count, t.content) {
		return
	}
	t.first, t.lines = make([]uint32, count), make([]indexedLine, count+1)
	number, from := count, t.start
	for line := range bytes.Lines(t.content[t.start:]) {
		t.lines[number].from, number, from = uint32(from), number-1, from+len(line)
	}
	for number++; number <= count; number++ {
		line := &t.lines[number]
		first := t.bucket(withoutEnding(t.content[line.from:from]))
		line.next, *first, from = *first, uint32(number), int(line.from)
	}
}

// linesEqualTo yields the lines that are nothing but a text, with their endings.
func (t *Text) linesEqualTo(text []byte) iter.Seq[span] {
	if t.searches++; t.searches == searchesPerIndex {
		t.indexLines()
	}
	candidates := t.linesWith(text)
	if t.first != nil {
		candidates = func(yield func(span) bool) {
			for number := *t.bucket(text); number != 0 && yield(t.lineAround(int(t.lines[number].from))); {
				number = t.lines[number].next
			}
		}
	}
	return func(yield func(span) bool) {
		for line := range candidates {
			if bytes.Equal(withoutEnding(t.content[line.from:line.to]), text) && !yield(line) {
				return
			}
		}
	}
}
