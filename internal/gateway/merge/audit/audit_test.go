package audit

import (
	"strings"
	"testing"
)

// read takes "a, b" for the items of a list, and anything with a line break or a bracket as it is.
func read(kind Kind, text string) *Text {
	if !strings.ContainsAny(text, "\n[{") {
		text = "- " + strings.ReplaceAll(text, ", ", "\n- ") + "\n"
	}
	var stamps []Stamp
	if at := strings.Index(text, "@"); at >= 0 {
		stamps = append(stamps, Stamp{"at", at + 1, at + 2})
	}
	return Read(kind, []byte(text), stamps)
}

func TestOnlyTheRightResultPasses(t *testing.T) {
	for _, c := range []struct {
		kind                       Kind
		base, sent, current, right string // which is empty if no result is
		wrong                      []string
	}{
		{List, "a, b, c", "A, b, c", "a, b, C", "A, b, C", []string{"a, b, C", "A, b, c", "A, a, b, C", "A, C", "A, b, b, C", "b, A, C", "A, b, C, x"}},
		{List, "a, b, c", "c, a, b", "a, B, c", "c, a, B", []string{"a, B, c", "c, B, a"}},
		{List, "a, b, c", "c, a, b", "a, b, C", "", []string{"a, b, C", "C, a, b"}},
		{List, "a, b, c", "a, b, C", "c, a, b", "", []string{"a, b, C", "C, a, b"}},
		{List, "a, b, c", "a, n, b, c", "a, B, c", "a, n, B, c", []string{"a, B, n, c", "n, a, B, c"}},
		{List, "a, b", "a, x, y, b", "a, b, z", "a, x, y, b, z", []string{"a, y, x, b, z", "a, x, y, z, b"}},
		{List, "s, s, c", "c, s, s", "s, s, C", "", []string{"C, s, s", "s, s, C"}},
		{List, "a, b", "x, b", "y, b", "", []string{"x, b", "x, y, b"}},
		{List, "[1,2,1,9]", "[8,2,1,9]", "[1,3,1,9]", "[8, 3, 1, 9]", []string{"[8,1,3,9]", "[1,3,8,9]"}},
		{List, "- a\n  x\n- b\n", "- a\n    x\n- b\n", "- a\n  x\n- B\n", "- a\r\n    x\r\n- B", []string{"- a\n  x\n- B\n", "- a\n- B\n    x\n"}},
		{List, "+ 5\n- b\n", "- 5\n- b\n", "+ 5\n- B\n", "- 5\n- B\n", []string{"+ 5\n- B\n"}},
		{List, "A:\nB:\n", "A:\n- x\nB:\n", "A:\nB:\n- y\n", "A:\n- x\nB:\n- y\n", []string{"A:\nB:\n- x\n- y\n"}},
		{List, "@0\n- a\n", "@2\n- a\n", "@1\n- A\n", "@2\n- A\n", []string{"@1\n- A\n", "@0\n- A\n"}},
		{List, `{"a":[1],"b":[]}`, `{"b":[],"a":[1,2]}`, `{"a":[1],"b":[3]}`, `{"b":[3],"a":[1,2]}`, []string{`{"a":[1],"b":[2,3]}`, `{"a":[2,1],"b":[3]}`}},
		{Sections, "## A\nx\n## B\n", "## A\nx\ny\n## B\n", "## A\nx\n## B\nz\n", "## A\nx\ny\n## B\nz\n", []string{"## A\ny\nx\n## B\nz\n", "## A\nx\n## B\ny\nz\n"}},
		{Log, "- a\n", "- a\n  x\n", "- a\n- b\n", "- a\n  x\n- b\n", []string{"- a\n- b\n  x\n"}},
		{Log, "x\n", "b\n\nx\n", "a\n\nx\n", "b\n\na\n\nx\n", []string{"b\na\n\nx\n"}},
		{Log, "a", "a, done", "a, done", "a, done, done", []string{"a, done"}},
		{Numbers, `{"n":9,"u":"a"}`, `{"n":7,"u":"a"}`, `{"n":8,"u":"a"}`, `{"u":"a","n":6}`, []string{`{"n":7,"u":"a"}`, `{"n":6,"u":"b"}`, `{"n":6,"u":"a","x":1}`, `{`}},
	} {
		for _, result := range append(c.wrong, c.right) {
			if result != "" && Merged(read(c.kind, c.base), read(c.kind, c.sent), read(c.kind, c.current), read(c.kind, result)) != (result == c.right) {
				t.Errorf("%q, %q and %q: the result %q is misjudged", c.base, c.sent, c.current, result)
			}
		}
	}
}
