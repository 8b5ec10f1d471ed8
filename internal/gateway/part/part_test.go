package part

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"readgate"
)

func textOf(content string) *Text {
	return Of(readgate.Document{Exists: true, Content: []byte(content)})
}

const spec = "\ufeff# Plan #\r\nintro\n## Risks\n```\n# no heading\n```\n> # nor this\n\n### Risks\nfew\n\nCosts\n-----\nlow\n#\nend"

func TestAnswers(t *testing.T) {
	const ledger = "\ufeff" + ` {"a/b": [1, {"c" : "x"} ], "n": 1.50, "": null}`
	for _, c := range []struct {
		content  string
		question readgate.Question
		status   Status
		text     string
	}{
		{spec, "outline", Found, "# Plan\n## Risks\n### Risks\n## Costs\n#\n"},
		{spec, "section=Risks", Ambiguous, ""},
		{spec, "section=### Risks", Found, "### Risks\nfew\n\n"},
		{spec, "section=Costs", Found, "Costs\n-----\nlow\n"},
		{spec, "section=Plan", Found, spec[3 : len(spec)-5]},
		{spec, "section=#", Found, "#\nend"},
		{spec, "section=no heading", Absent, ""},
		{spec, "lines=Risks", Found, "## Risks\n### Risks\n"},
		{spec, "line=## Risks", Found, "## Risks\n"},
		{spec, "line=# Plan #", Found, "# Plan #\r\n"},
		{spec, "lines=end", Found, "end"},
		{spec, "pointer=/a", NotJSON, ""},
		{ledger, "outline", Found, "/a~1b\n/n\n/\n"},
		{ledger, "pointer=/a~1b/1", Found, `{"c" : "x"}`},
		{ledger, "pointer=/n", Found, "1.50"},
		{ledger, "pointer=/", Found, "null"},
		{ledger, "pointer=/a~1b/01", Absent, ""},
		{ledger, "pointer=/n/0", Absent, ""},
		{`{"a":1,"a":2}`, "pointer=/a", NotJSON, ""},
		{"\xff", "lines=a", NotText, ""},
		{"", "outline", Found, ""},
		{"---\r\ntitle: x\r\n# a comment\r\nday: 1\r\n---\r\n# A\r\n", "outline", Found, "# A\n"},
		{"\ufeff---\ntitle: x\n---\n# A\none\n# B\n", "section=A", Found, "# A\none\n"},
		{"---\n# A\n\n---\n# B\n", "outline", Found, "# A\n# B\n"},
		{"[" + strings.Repeat("0,", MaxMembers) + "0]", "outline", TooManyMembers, ""},
		{strings.Repeat("\n", MaxMarkdownLines+1), "outline", TooManyLines, ""},
		{strings.Repeat("\r", MaxMarkdownLines+1), "outline", TooManyLines, ""},
		{strings.Repeat("\r\n", MaxMarkdownLines), "outline", Found, ""},
		{"---\rtitle: x\r---\r# A\rone\r\n# B\rtwo\r# C", "section=B", Found, "# B\rtwo\r"},
	} {
		if got := textOf(c.content).Ask(c.question); got.Status != c.status || string(got.Text) != c.text {
			t.Errorf("%s of %.20q: status %d and %q, want %d and %q", c.question, c.content, got.Status, got.Text, c.status, c.text)
		}
	}
}

func TestOneWalkFindsEveryExpectedValue(t *testing.T) {
	want := map[readgate.Question]string{
		"pointer=/a": `[ [] ,{"~/" : -1}]`, "pointer=/a/0": "[]", "pointer=/a/0/0": "", "pointer=/a/1/~0~1": "-1",
		"pointer=/a/1/~0~1/x": "", "pointer=/ab": `": ,"`, "pointer=//": "2", "pointer=/c": "",
	}
	text := textOf(`{"a": [ [] ,{"~/" : -1}], "\u0061b":": ,", "": {"": 2}}`).Expect(slices.Collect(maps.Keys(want)))
	text.Ask("pointer=/c")
	text.notJSON = true // so that a second walk would fail
	for question, value := range want {
		if got := text.Ask(question); string(got.Text) != value || (got.Status == Absent) != (value == "") {
			t.Errorf("%s: status %d and %q, want %q", question, got.Status, got.Text, value)
		}
	}
}

func TestEdits(t *testing.T) {
	const board = "# A\nopen 1\nopen 2\nsecret\nopen 3\n# B\nopen secret plan\n"
	for _, c := range []struct {
		within   []readgate.Question
		old, new string
		failure  string
		intact   int
	}{
		{[]readgate.Question{"section=B"}, "secret", "public", "", 1},
		{[]readgate.Question{"section=B", "lines=plan"}, "plan", "idea", "", 1},
		{[]readgate.Question{"section=A", "lines=open"}, "open 1\nopen 2", "open 0", "", 2},
		{[]readgate.Question{"section=A", "lines=open"}, "2\nsecret", "2", "", 1},
		{[]readgate.Question{"section=A", "line=open 1"}, "1\n", "1 ", "", 1},
		{[]readgate.Question{"line=open 1"}, "1\n", "1 ", "line break", 0},
		{[]readgate.Question{"lines=open"}, "open 2\nopen 3", "", "does not occur", 0},
		{[]readgate.Question{"lines=open"}, "open", "", "more than once", 0},
		{[]readgate.Question{"line=open 1"}, "open  Secret plan", "", "does not occur", 0},
		{[]readgate.Question{"section=A"}, "open 3", "```", "code fence", 0},
	} {
		got, err := textOf(board).Edit(t.Context(), "board", c.within, []readgate.Replacement{{Old: c.old, New: c.new}})
		if c.failure != "" {
			if err == nil || !strings.Contains(err.Error(), c.failure) || strings.Contains(err.Error(), "secret") {
				t.Errorf("%q in %q: %v, want %q and no unread text", c.old, c.within, err, c.failure)
			}
			continue
		}
		at := strings.LastIndex(board, c.old)
		if err != nil || string(got.Content()) != board[:at]+c.new+board[at+len(c.old):] || len(got.Intact) != c.intact {
			t.Errorf("%q in %q: %+v, %v", c.old, c.within, got, err)
		}
	}
}

// FuzzAsk checks that no content trips a parser or is changed by one, and that each line of an outline can be asked for.
func FuzzAsk(f *testing.F) {
	f.Add(spec)
	f.Add(`{"a":[1,2],"~":{}}`)
	f.Add("-\t```\n\t\tx\n# a")
	f.Fuzz(func(t *testing.T, content string) {
		text := textOf(content)
		_, isJSON := text.members()
		for line := range bytes.Lines(text.Ask("outline").Text) {
			kind := readgate.Section
			if isJSON {
				kind = readgate.Pointer
			}
			if text.Ask(kind.Of(string(line[:len(line)-1]))).Status == Absent && !strings.Contains(content, `\`) {
				t.Errorf("the outline has %q, which is absent", line)
			}
		}
		if text.status == Found && string(text.content) != content {
			t.Error("the content was changed")
		}
		if !slices.IsSortedFunc(text.headings, func(a, b heading) int { return a.from - b.from }) {
			t.Error("the headings are out of order")
		}
	})
}

func BenchmarkAsk(b *testing.B) {
	line := "- [ ] T1234 write the part of the plan that concerns this team\n"
	for _, size := range []int{4 << 10, 64 << 10, 4 << 20} {
		fill := func(unit string) string { return strings.Repeat(unit, size/len(unit)) }
		var sections []byte // which differ, or their headings would be kept
		for n := 0; len(sections) < size; n++ {
			sections = fmt.Appendf(sections, "## Other %d\n%s", n, strings.Repeat(line, 15))
		}
		markdown := string(sections) + "## Mine\ntext\n"
		for _, c := range [][3]string{
			{"kept", "section=Mine", markdown},
			{"lists", "section=Mine", markdown},
			{"prose", "section=Mine", strings.ReplaceAll(markdown, "- [ ]", "Then,")},
			{"lines", "lines=Mine", markdown},
			{"json", "pointer=/mine", `{"all":[` + fill(`{"team":"web","left":1000},`) + `0],"mine":1}`},
			{"nested", "outline", fill("> - ")},
			{"dense", "outline", fill("> > > > > > > > a" + strings.Repeat(" ", 70) + "\n\n")},
		} {
			doc := readgate.Document{Exists: true, Content: []byte(c[2])}
			b.Run(fmt.Sprintf("%s/%dKiB", c[0], size>>10), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if c[0] != "kept" {
						clear(recentlyParsed[:])
					}
					answer := Of(doc).Ask(readgate.Question(c[1]))
					answer.Digest()
				}
			})
		}
	}
}
