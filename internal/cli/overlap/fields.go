package overlap

import (
	"bytes"
	"maps"
	"slices"
)

// Fields are the lines of some content that give a label a value, such as "status: open", by their labels.
type Fields map[string]Text

// Add adds those of some content.
func (f Fields) Add(content []byte) {
	for line := range bytes.Lines(content) {
		if end := bytes.IndexAny(line, ":="); end > 0 && !bytes.HasPrefix(line[end:], []byte("://")) {
			label := string(bytes.TrimSpace(line[:end]))
			f[label] = append(f[label], slices.DeleteFunc(Of(line), func(p piece) bool { return p&kindMask == pair || p&kindMask == whole })...)
		}
	}
}

// WithoutLists returns those whose label has only one line.
func (f Fields) WithoutLists() Fields {
	single := maps.Clone(f)
	maps.DeleteFunc(single, func(_ string, lines Text) bool { return len(Union(lines)) > 1 })
	return single
}

// SetOtherwiseIn returns the short lines whose label has just one value in another version, which is none of theirs.
// Many documents share such a line by chance.
func (f Fields) SetOtherwiseIn(other Fields) (lines Text) {
	for label, own := range f {
		if values := Union(other[label]); len(values) == 1 && !slices.Contains(own, values[0]) {
			lines = append(lines, own...)
		}
	}
	return slices.DeleteFunc(Union(lines), func(p piece) bool { return p&kindMask != shortLine })
}
