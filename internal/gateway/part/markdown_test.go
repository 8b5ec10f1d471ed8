package part

import (
	"strings"
	"testing"

	"readgate"
)

func outlineOf(content string) string {
	return string(Of(readgate.Document{Exists: true, Content: []byte(content)}).outline().Text)
}

func TestADefinitionOfALinkIsNoHeading(t *testing.T) {
	const definition, titled = "[1]: https://example.com/hall\n", "[2]:\nhttps://example.com\n'The hall'\n"
	for between, want := range map[string]string{
		definition + "---\n":                              "",
		definition + "===\n":                              "",
		"  " + definition + titled + "---\n":              "",
		strings.Repeat(definition, 500) + "---\n":         "",
		strings.Repeat(titled, 500) + "---\n":             "",
		strings.Repeat(definition, 500) + "Costs\n---\n":  "## Costs\n",
		definition + "Costs\n===\n":                       "# Costs\n",
		"[Costs] of May\n---\n":                           "## [Costs] of May\n",
		"Costs\n" + definition + "---\n":                  "## Costs " + definition,
		"- " + definition + "  ---\n> " + titled + "\n\n": "",
	} {
		if got := outlineOf("## Risks\n" + between + "The hall is free.\n"); got != "## Risks\n"+want {
			t.Errorf("with %.80q the outline is %.200q", between, got)
		}
	}
}

func TestFrontMatterHasNoHeadingsAndHidesNone(t *testing.T) {
	for _, front := range []string{
		"---\ntitle: x\n---\n", "---\r\ntitle: x\r\n...\r\n", "---\n# owner\ntitle: x\n---\n", "---\n\"a b\": x\n---\n", "---\ndate created: x\n# Costs\n---\n",
		"---\ntítulo:\n  - x\n---\n", "---\n---\n", "---\n\n",
	} {
		if got := outlineOf(front + "# Plan\n\nOwner: ann\n\n---\n## Costs\n"); got != "# Plan\n## Costs\n" {
			t.Errorf("after %q the outline is %q", front, got)
		}
	}
	for _, opening := range []string{"# Plan\n\nOwner: ann\n", "See https://example.com for more.\n# Plan\n", "# Plan\nOwner: ann\n\nIt may rain.\n"} {
		if got := outlineOf("---\n" + opening + "\n---\n"); got != "# Plan\n" {
			t.Errorf("with %q between two rules the outline is %q", opening, got)
		}
	}
}

func TestLineEndingsDoNotChangeAnOutline(t *testing.T) {
	lines := []string{"-", "1.", "---", "===", "# A #", "##", "text", "", "  text", "    code", ">", "```", "<div>", "[a]: /u"}
	for _, a := range lines {
		for _, b := range lines {
			for _, c := range lines {
				text := strings.Join([]string{"# Risks", a, b, c, "# End", ""}, "\n")
				for _, ending := range []string{"\r\n", "\r"} {
					if got, want := outlineOf(strings.ReplaceAll(text, "\n", ending)), outlineOf(text); got != want {
						t.Fatalf("%q has the outline %q, and with %q %q", text, want, ending, got)
					}
				}
			}
		}
	}
}

func TestASectionWhoseLinesEndInCRCanBeEdited(t *testing.T) {
	text, within := textOf("# A\rone\r# B\rone\r"), []readgate.Question{"section=A"}
	edited, err := text.Edit(t.Context(), "a", within, []readgate.Replacement{{Old: "one", New: "two"}})
	if err != nil || string(edited.Content()) != "# A\rtwo\r# B\rone\r" || len(edited.Intact) != 1 {
		t.Fatalf("the edit gave %+v and %v", edited, err)
	}
	if _, err := text.Edit(t.Context(), "a", within, []readgate.Replacement{{Old: "one\r", New: "one"}}); err == nil {
		t.Error("an edit has joined the next heading to its section's last line")
	}
}

func TestASectionTakesInTextWhateverEndsItsLines(t *testing.T) {
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		with := func(lines ...string) *Text { return textOf(strings.Join(lines, ending) + ending) }
		earlier := with("## A", "one", "## B", "two", "# C", "three")
		if !with("# A", "one", "## B", "two", "# C", "three").TookIn(earlier, "section=A") {
			t.Errorf("with %q a raised heading took in nothing", ending)
		}
		if with("## A", "more", "## B", "two", "# C", "three").TookIn(earlier, "section=A") {
			t.Errorf("with %q an edit within the section took in text", ending)
		}
	}
}
