package check

import (
	"testing"

	"readgate/internal/verify/history"
)

func TestQuestionsAreAnsweredOrLeftUntold(t *testing.T) {
	const spec, budget = "# T\n## A\nx\n### B\ny\n## C\nz\n# C\n", ` {"a/b": [1, {"c": "d"} ], "n": 7}`
	for _, c := range []struct {
		text    string
		kind    history.QuestionKind
		about   string
		outcome outcome
		content string
	}{
		{spec, history.Outline, "", found, "# T\n## A\n### B\n## C\n# C\n"},
		{spec, history.Section, "A", found, "## A\nx\n### B\ny\n"},
		{spec, history.Section, "## C", found, "## C\nz\n"},
		{spec, history.Section, "C", ambiguous, ""},
		{spec, history.Section, "a", missing, ""},
		{spec, history.Lines, "C", found, "## C\n# C\n"},
		{spec, history.Line, "# C", found, "# C\n"},
		{spec, history.Pointer, "/a", wrongFormat, ""},
		{budget, history.Outline, "", found, "/a~1b\n/n\n"},
		{budget, history.Pointer, "/a~1b/1", found, `{"c": "d"}`},
		{budget, history.Pointer, "/n/0", missing, ""},
		{`{"n": 1, "n": 2}`, history.Pointer, "/n", untold, ""},
		{"```\n# A\n```\n", history.Section, "A", untold, ""},
		{"A\n===\n", history.Outline, "", untold, ""},
		{"a\r\n", history.Line, "a", found, "a\r\n"},
		{"a\rb\nc\r\n", history.Lines, "b", found, "a\rb\n"},
		{"a\rb\n", history.Line, "a", missing, ""},
		{"# A\r\n", history.Section, "A", untold, ""},
	} {
		want := answer{outcome: c.outcome}
		if c.outcome == found {
			want.content = history.Sum([]byte(c.content))
		}
		if got := ask(c.text, history.Question{Kind: c.kind, Text: c.about}); got != want {
			t.Errorf("%s %q of %q: got %v, want %v", c.kind, c.about, c.text, got, want)
		}
	}
}
