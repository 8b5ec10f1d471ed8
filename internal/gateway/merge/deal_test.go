package merge

import (
	"strings"
	"testing"

	"readgate/internal/core/cluster"
)

// Each agent is shown a list whose first entry is on offer, and lays it out in its own way.
func TestAMarkIsTakenOutOrRefusedInAnyLayout(t *testing.T) {
	const (
		ticks, board   = "[ ]=>[offered *]", "# Open\n- [ ] a\n- [ ] b\n"
		spaced, tasks  = `"is": "open"=>"is": "offered *"`, `[{"id": 1, "is": "open"}, {"id": 2}]`
		compact, tight = `"is":"open"=>"is":"offered *"`, `[{"id":1,"is":"open"},{"id":2}]`
		refused        = "refused"
	)
	for name, c := range map[string]struct{ deal, stored, old, new, want string }{
		"JSON made compact":  {spaced, tasks, ": ", ":", `[{"id":1, "is": "open"}, {"id":2}]`},
		"JSON given spaces":  {compact, tight, ":", ": ", `[{"id": 1,"is":"open"},{"id": 2}]`},
		"a padded table":     {"| open |=>| offered * |", "| a | open |\n", " |", "   |", "| a   | open |\n"},
		"a renamed heading":  {ticks, board, "Open", "Open (2)", "# Open (2)\n- [ ] a\n- [ ] b\n"},
		"a reworded entry":   {ticks, board, "] a", "] c", refused},
		"in a fence":         {ticks, board, "# Open", "```\n# Open", refused},
		"indented as a text": {ticks, board, "\n- ", "\n  - ", refused},
	} {
		d := Declare(cluster.Declaration{Kind: "list", Deal: c.deal})
		base := d.Parse([]byte(c.stored))
		shown := string(base.Marked(map[uint64]bool{base.Open()[0]: true}))
		plain, err := d.Parse([]byte(strings.ReplaceAll(shown, c.old, c.new))).Unmarked(base)
		got := string(plain.Content())
		if err != nil {
			got = refused
		}
		if got != c.want {
			t.Errorf("%s: %q gave %q", name, shown, got)
		}
	}
}

func TestPartOfAWordIsNoOpenMark(t *testing.T) {
	list := Declare(cluster.Declaration{Kind: "list", Deal: "open=>(offered *)"}).Parse([]byte("- Reopen the bar: done\n- Reopen the hall: open\n"))
	open := list.Open()
	if shown := string(list.Marked(map[uint64]bool{open[0]: true})); len(open) != 1 || !strings.Contains(shown, "Reopen the hall: (offered ") {
		t.Errorf("%d are open, and it is shown as %q", len(open), shown)
	}
}

func TestAMarkIsTakenOutOfALineWithTheStampsWord(t *testing.T) {
	const stored = "- T1\n  - [ ] get the docs updated\n"
	d := Declare(cluster.Declaration{Kind: "list", Stamp: "updated", Deal: "[ ]=>[offered *]"})
	base := d.Parse([]byte(stored))
	if plain, err := d.Parse(base.Marked(map[uint64]bool{base.Open()[0]: true})).Unmarked(base); err != nil || string(plain.Content()) != stored {
		t.Errorf("it gave %q and %v", plain.Content(), err)
	}
}

func TestATagCountsOnlyAsAWholeWord(t *testing.T) {
	for _, deal := range []string{"[ ]=>[⏳ *]", "[ ]=>[review *]"} {
		d := Declare(cluster.Declaration{Kind: "list", Deal: deal})
		tag := tagOf(d.Parse([]byte("- [ ] a\n")).Open()[0])
		base := d.Parse([]byte("- [ ] a\n- [x] b 9f" + tag + "c01\n"))
		for sent, isMark := range map[string]bool{
			"- [ ] review 0" + tag + "\n":         false,
			"- [ ] review " + tag + "77e\n":       false,
			"- [Review " + tag + "] a\n":          deal == "[ ]=>[review *]",
			"- [ ] job 0a-" + tag + "-4e\n":       false,
			`- review \U0001f512` + tag + "] a\n": true,
			`- review \u23f3` + tag + "] a\n":     true,
		} {
			for _, from := range []*Text{base, d.Parse([]byte("- [ ] a\n"))} {
				if _, err := d.Parse([]byte(sent)).Unmarked(from); (err != nil) != isMark {
					t.Errorf("under %s, %q from %q gave %v", deal, sent, from.content, err)
				}
			}
		}
	}
}
