package grep

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/pure"
)

// A search shows at most so many lines of a shard, and so much of a line.
const (
	MaxLines     = 100
	MaxLineBytes = 500
)

// A Line is one that a search shows.
type Line struct {
	Number int    `json:"number,omitzero"` // from 1
	Text   string `json:"text"`            // without its ending
	// Context is set if it is only near a match, and Cut if Text is only some of it.
	Context bool `json:"context,omitzero"`
	Cut     bool `json:"cut,omitzero"`
}

// A Finding is what a search makes of one version of a shard that it selects.
type Finding struct {
	Matches bool
	Lines   []Line
	More    bool // further lines match
}

// A Digest tells a finding from any other of its search. That of no match is zero.
type Digest [16]byte

// Digest leaves out the numbers of the lines, so that it does not change with every line above them.
func (f *Finding) Digest() Digest {
	if !f.Matches {
		return Digest{}
	}
	hash := sha256.New()
	for _, line := range f.Lines {
		_, _ = fmt.Fprintln(hash, line.Context, line.Cut, line.Text) // a hash takes any write
	}
	_, _ = fmt.Fprint(hash, f.More)
	return Digest(hash.Sum(nil))
}

// Bytes returns about how much it adds to an answer.
func (f *Finding) Bytes() (bytes int) {
	const bytesPerLine = 24
	for _, line := range f.Lines {
		bytes += bytesPerLine + len(line.Text)
	}
	return bytes
}

// Find searches a version of a shard. Binary content never matches.
// It calls goOn every few milliseconds, and fails only if that does, or if it panics. Once goOn has failed it must go on failing.
func (s *Search) Find(doc readgate.Document, goOn func() error) (f Finding, err error) {
	defer pure.Recover(&err)
	if !doc.Exists || s.pattern == nil {
		return Finding{Matches: doc.Exists}, nil
	}
	p, err := s.pattern()
	if err != nil {
		return Finding{}, err
	}
	text, isText := charset.Salvage(doc.ContentType, doc.Content)
	if !isText {
		return Finding{}, nil
	}
	e := excerpt{scan: scan{pattern: p, goOn: goOn, text: bytes.TrimPrefix(text, []byte("\ufeff"))}}
	line, found := e.next(0)
	if f.Matches = found; !s.ShowsLines() {
		return f, goOn()
	}
	for found && len(e.lines)+2*s.Context < MaxLines {
		e.skipTo(line, s.Context)
		for e.shown < line.from {
			e.show(true)
		}
		e.show(false)
		line, found = e.next(line.to)
		for left := s.Context; left > 0 && e.shown < len(e.text) && (!found || e.shown < line.from); left-- {
			e.show(true)
		}
	}
	f.Lines, f.More = e.lines, found
	return f, goOn()
}

// An excerpt is the lines that are shown of a text, so far.
type excerpt struct {
	scan
	lines []Line
	// shown is the offset up to which lines have been shown or skipped, and number is how many those are.
	shown, number int
}

// skipTo skips all but the last few of the lines before one.
func (e *excerpt) skipTo(line span, but int) {
	for ; but > 0 && line.from > e.shown; but-- {
		line = e.lineAround(line.from - 1)
	}
	e.shown, e.number = line.from, e.number+bytes.Count(e.text[e.shown:line.from], []byte("\n"))
}

// show adds the next line. Of a long one it takes the bytes around the first match.
func (e *excerpt) show(asContext bool) {
	line := e.lineAround(e.shown)
	e.shown, e.number = line.to, e.number+1
	text := e.bare(line)
	shown := span{0, len(text)}
	if len(text) > MaxLineBytes {
		if !asContext {
			shown.from = runeStart(text, min(max(0, e.index(text)-MaxLineBytes/4), len(text)-MaxLineBytes+utf8.UTFMax))
		}
		shown.to = runeStart(text, min(shown.from+MaxLineBytes, len(text)))
	}
	e.lines = append(e.lines, Line{e.number, string(text[shown.from:shown.to]), asContext, len(text) > MaxLineBytes})
}

// runeStart returns the start of the character that has an offset.
func runeStart(text []byte, at int) int {
	for at < len(text) && !utf8.RuneStart(text[at]) {
		at--
	}
	return at
}
