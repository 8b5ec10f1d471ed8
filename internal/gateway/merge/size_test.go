package merge

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
)

func TestATextPastTheLimitsIsNotParsed(t *testing.T) {
	repeat := strings.Repeat
	for name, c := range map[string]struct{ kind, front, back string }{
		"lines":         {"list", repeat("- a\n", maxItems) + "- ", "\n"},
		"blank lines":   {"sections", repeat("\n", maxItems) + "## ", "\n"},
		"items":         {"list", "[" + repeat("1,", maxItems), "]"},
		"inner items":   {"list", `{"a": [` + repeat("1,", maxItems), "]}"},
		"deep numbers":  {"numbers:1%", repeat(`{"a":`, maxDepth+1) + "10", repeat("}", maxDepth+1)},
		"a deep item":   {"list", "[" + repeat("[", maxDepth) + repeat("]", maxDepth) + ",", "]"},
		"a large frame": {"numbers:1%", `{"a": {"b": [` + repeat("1,", maxItems) + `1]}, "n": 10`, "}"},
	} {
		d := Declare(cluster.Declaration{Kind: c.kind})
		text := func(n int) *Text { return d.Parse(fmt.Append(nil, c.front, n, c.back)) }
		base, sent := text(1), text(2)
		if _, err := Merge(base, sent, text(3), nil); !errors.Is(err, errTooLarge) || base.spans != nil {
			t.Errorf("%s: got %v, and %d spans", name, err, len(base.spans))
		}
		if (Own{}).Wrote(base, sent) != Lost() || (&Claim{Sent: sent, Base: base, Before: text(0)}).Check() == nil {
			t.Errorf("%s: a text that has not been parsed counts as one with no entries", name)
		}
	}
}

func TestTheMembersOfAListsItemsAreNotCounted(t *testing.T) {
	d := Declare(cluster.Declaration{Kind: "list"})
	item := `{"a": "[,\"{", "b": [` + strings.Repeat("1,", 200) + "1]},\n"
	items := strings.Repeat(item, maxItems/200) + "1]"
	for _, content := range []string{"[" + items, `{"tasks": [` + items + "}"} {
		if anyTooLarge(d.Parse([]byte(content))) {
			t.Errorf("%.20s is too large", content)
		}
	}
}

func TestALogPastTheLimitsTakesLinesAndKeepsItsOwn(t *testing.T) {
	d, lines := Declare(cluster.Declaration{Kind: "log"}), strings.Repeat("a\n", maxItems+1)
	if got := merged(d, lines, lines+"mine\n", lines+"theirs\n"); got != lines+"theirs\nmine\n" {
		t.Errorf("got %.100s", strings.TrimPrefix(got, lines))
	}
	if base := d.Parse([]byte(lines)); CheckKeepsMost(base, d.Parse([]byte("mine\n"))) == nil || CheckKeepsMost(base, d.Parse([]byte("b\n"+lines))) != nil {
		t.Error("it is not guarded like a shorter one")
	}
}

func TestFewTextsOfShortLinesAreKept(t *testing.T) {
	var kept Texts
	d, content := Declare(cluster.Declaration{Kind: "list"}), []byte(strings.Repeat("- a\n", maxItems))
	for version := range readgate.Position(30) {
		kept.Keep(d, readgate.ID{}, version, d.Parse(content))
	}
	if n := len(kept.young) + len(kept.old); n*maxItems*usualItemBytes > 2*maxKeptBytes {
		t.Errorf("it keeps %d", n)
	}
}

func TestALongEntryHidesNoOmissionPastTheLimits(t *testing.T) {
	d, long := Declare(cluster.Declaration{Kind: "sections"}), "# Long\n"+strings.Repeat("a\n", maxItems)
	base := d.Parse([]byte(long + strings.Repeat("# Short\nb\n", 20)))
	if CheckKeepsMost(base, d.Parse([]byte(long+"(rest unchanged)\n"))) == nil {
		t.Error("it may lose all but one of its sections")
	}
	if err := CheckKeepsMost(base, d.Parse([]byte(long+strings.Repeat("# Short\nc\n", 19)))); err != nil {
		t.Errorf("a usual edit got %v", err)
	}
}
