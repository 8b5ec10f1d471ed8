package merge

import "bytes"

// A writer makes a text from ranges of the current one, and insertions.
type writer struct {
	current   *Text
	content   []byte
	top       int
	lineBreak []byte // the current text's
}

func newWriter(current *Text) *writer {
	w := &writer{current: current, content: make([]byte, 0, len(current.content)+512), lineBreak: []byte("\n")}
	if at := bytes.IndexByte(current.content, '\n'); at > 0 && current.content[at-1] == '\r' {
		w.lineBreak = []byte("\r\n")
	}
	if bytes.HasPrefix(current.content, []byte(byteOrderMark)) {
		w.top = len(byteOrderMark)
	}
	return w
}

func (w *writer) keep(from, to int) { w.content = append(w.content, w.current.content[from:to]...) }

// insert gives a text the current one's line breaks.
func (w *writer) insert(text []byte) {
	for line := range bytes.Lines(text) {
		if bare, ended := bytes.CutSuffix(line, []byte("\n")); ended {
			w.content = append(append(w.content, bytes.TrimSuffix(bare, []byte("\r"))...), w.lineBreak...)
		} else {
			w.content = append(w.content, line...)
		}
	}
}

// put keeps a range if it has some text, and else inserts that.
func (w *writer) put(from, to int, text []byte) {
	if bytes.Equal(text, w.current.content[from:to]) {
		w.keep(from, to)
	} else {
		w.insert(text)
	}
}

// endLine ends a last line that has no line break.
func (w *writer) endLine() {
	if n := len(w.content); n > w.top && w.content[n-1] != '\n' {
		w.content = append(w.content, w.lineBreak...)
	}
}

func (w *writer) finish() *Text { return w.current.Parse(w.content) }
