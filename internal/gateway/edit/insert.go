package edit

import (
	"bytes"
	"fmt"
	"slices"

	"readgate"
)

// Insert returns where to put what, so that some text follows a line of the content as whole lines. Lines count from 1, and 0 is the start.
// A line break that the text lacks is of the content's own kind.
func Insert(shard string, content []byte, line int, text []byte) (at int, _ []byte, _ *readgate.Refusal) {
	rest := bytes.TrimPrefix(content, []byte("\ufeff"))
	lineBreak := []byte("\n")
	if end := bytes.IndexByte(rest, '\n'); end > 0 && rest[end-1] == '\r' {
		lineBreak = []byte("\r\n")
	}
	ended := true
	for passed := range line {
		if len(rest) == 0 {
			return 0, nil, &readgate.Refusal{
				Code:   readgate.EditMismatch,
				Detail: fmt.Sprintf(`Nothing was written, because %q has no line %d: give a "line" from 0, for its start, to %d, for its end.`, shard, line, passed),
			}
		}
		_, rest, ended = bytes.Cut(rest, []byte("\n"))
	}
	switch {
	case !ended:
		text = slices.Concat(lineBreak, text)
	case !bytes.HasSuffix(text, []byte("\n")):
		text = slices.Concat(text, lineBreak)
	}
	return len(content) - len(rest), text, nil
}
