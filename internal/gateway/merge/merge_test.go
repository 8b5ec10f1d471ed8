package merge

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"readgate/internal/core/cluster"
)

var (
	log      = &Declaration{Kind: Log}
	list     = &Declaration{Kind: List}
	ids      = &Declaration{Kind: List, ID: regexp.MustCompile(`T[0-9]+`)}
	idLog    = &Declaration{Kind: Log, ID: ids.ID}
	sections = &Declaration{Kind: Sections}
	numbers  = &Declaration{Kind: Numbers, Slack: 0.01}
)

func stamped(d *Declaration) *Declaration {
	return &Declaration{Kind: d.Kind, Slack: d.Slack, Stamp: "updated"}
}

func (d *Declaration) text(s string) *Text { return d.Parse([]byte(s)) }

// merged returns the result, or the refusal after "refused: ".
func merged(d *Declaration, base, sent, current string, own ...Entry) string {
	result, err := Merge(d.text(base), d.text(sent), d.text(current), own)
	if _, ok := errors.AsType[Refusal](err); ok {
		return "refused: " + err.Error()
	}
	return string(result.content)
}

// cases have what merged must return, or how its refusal begins.
type cases map[string]struct {
	*Declaration
	base, sent, current, want string
}

func (all cases) check(t *testing.T) {
	t.Helper()
	for name, c := range all {
		if got := merged(c.Declaration, c.base, c.sent, c.current); got != c.want && (!strings.HasPrefix(c.want, "refused") || !strings.HasPrefix(got, c.want)) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestMerges(t *testing.T) {
	cases{
		"appends":                  {log, "a\n", "a\nbob\n", "a\nann\n", "a\nann\nbob\n"},
		"identical lines":          {log, "a\n", "a\ndone\n", "a\ndone\n", "a\ndone\ndone\n"},
		"no last line break":       {log, "a", "a\nbob", "a\nann", "a\nann\nbob"},
		"an empty log":             {log, "", "bob\n", "ann\n", "ann\nbob\n"},
		"as Windows saves it":      {log, "\ufeff- a\r\n", "- a\n\n* bob\n", "\ufeff- a\r\n- ann\r\n", "\ufeff- a\r\n- ann\r\n\r\n* bob\r\n"},
		"entries at the top":       {log, "# L\n## Mon\nold\n", "# L\n## Mon\nbob\n## Mon\nold\n", "# L\n## Tue\nann\n## Mon\nold\n", "# L\n## Mon\nbob\n## Tue\nann\n## Mon\nold\n"},
		"a log's stamp":            {stamped(log), "updated 0\na\n", "updated 2\na\nbob\n", "updated 1\na\nann\n", "updated 2\na\nann\nbob\n"},
		"a line like the first":    {log, "1. ran\n", "2. ran\n1. ran\n", "1. ran\nx\n", "2. ran\n1. ran\nx\n"},
		"a corrected line":         {log, "a\nb\n", "a\nc\n", "a\nb\nann\n", "refused: it changes or leaves out"},
		"a continued line":         {log, "a", "a, bob", "a\nann", "refused: it changes or leaves out"},
		"two runs":                 {log, "a\nb\n", "x\na\nb\ny\n", "a\nb\nann\n", "refused: it changes or leaves out"},
		"a log that was rewritten": {log, "a\n", "a\nbob\n", "b\n", "refused: another"},
		"one id in two lines":      {idLog, "a\n", "a\nbob takes T1\n", "a\nann takes T1\n", "refused: another"},
		"two ids":                  {idLog, "a\n", "a\nbob takes T12\n", "a\nann takes T1\n", "a\nann takes T1\nbob takes T12\n"},
		"Latin-1":                  {log, "a\n", "a\ncaf\xe9\n", "a\nann\n", "refused: it is not in the format"},

		"neighbours":                  {list, "- a\n- b\n", "- a\n- B\n", "- A\n- b\n", "- A\n- B\n"},
		"one entry":                   {list, "- a\n- b\n", "- A\n- b\n", "- A\n- b\n", "refused: another"},
		"indented lines":              {list, "- a\n\tx\n- b\n", "- a\n\ty\n- b\n", "- A\n\tx\n- b\n", "refused: another"},
		"a notice":                    {list, "- a\n- b\n", "- a\n- B\n", "STOP\n- a\n- b\n", "refused: another"},
		"order":                       {list, "- a\n- b\n- c\n- d\n", "- d\n- a\n- b\n- c\n", "- a\n- B\n- c\n- d\n", "- d\n- a\n- B\n- c\n"},
		"headings":                    {list, "# O\n- a\n- b\n\n# D\n", "# O\n- a\n- b\n- c\n\n# D\n", "# O\n- a\n\n# D\n- b\n", "# O\n- a\n- c\n\n# D\n- b\n"},
		"the gap below one":           {list, "# O\n\n- a\n- b\n", "# O\n\n- new\n- a\n- b\n", "# O\n\n- a\n- B\n", "# O\n\n- new\n- a\n- B\n"},
		"one task, two labels":        {list, "Open:\n- a\nAnn:\nBob:\n", "Open:\nAnn:\nBob:\n- a\n", "Open:\nAnn:\n- a\nBob:\n", "refused: another"},
		"two tasks, two labels":       {list, "Open:\n- a\n- b\nAnn:\nBob:\n", "Open:\n- a\nAnn:\nBob:\n- b\n", "Open:\n- b\nAnn:\n- a\nBob:\n", "Open:\nAnn:\n- a\nBob:\n- b\n"},
		"a row in another table":      {list, "|x|\n|-|\n|1|\n\n|x|\n|-|\n|2|\n", "|x|\n|-|\n\n|x|\n|-|\n|2|\n|1|\n", "|x|\n|-|\n|one|\n\n|x|\n|-|\n|2|\n", "refused: another"},
		"a renamed heading":           {list, "# O\n- a\n", "# P\n- a\n", "# O\n- a\n- b\n", "refused: it rearranges"},
		"a padded table":              {list, "|k|v|\n|-|-|\n|a|1|\n|b|1|\n", "| k | v |\n|---|:-:|\n| a | 1 |\n| b | 2 |\n", "|k|v|\n|-|-|\n|a|2|\n|b|1|\n", "| k | v |\n|---|:-:|\n|a|2|\n| b | 2 |\n"},
		"code is frame":               {list, "```\n- x\n```\n- a\n", "```\n- x\n```\n- A\n", "```\n- y\n```\n- a\n", "refused: another"},
		"a dropped entry":             {list, "- a\n- b\n- c\n", "- a\n- C\n", "- A\n- b\n- c\n", "refused: it leaves out 1"},
		"rest unchanged":              {ids, "- T1\n- T2\n- T3\n", "- T1\n- x T2\n- (rest unchanged)\n", "- x T1\n- T2\n- T3\n", "refused: it leaves out 1"},
		"an allowed drop":             {&Declaration{Kind: List, Drops: 1}, "\n- a\n- b\n", "\n- b\n", "\n- a\n- B\n", "- B\n"},
		"one new id":                  {ids, "- T1\n", "- T1\n- T2 band\n", "- T1\n- T2 hall\n", "refused: another"},
		"a stamp":                     {stamped(list), "updated 0\n- a\n- b\n", "updated 2\n- a\n- B\n", "updated 1\n- A\n- b\n", "updated 2\n- A\n- B\n"},
		"JSON Lines":                  {list, "{\"a\":0}\n{\"b\":0}", "{\"a\":0}\n{\"b\":1}", "{\"a\":1}\n{\"b\":0}", "{\"a\":1}\n{\"b\":1}"},
		"sections":                    {sections, "# T\n## A\no\n\n## B\no\n", "# T\n## A\no\n\n## B\nbob\n", "# T\n## A\nann\n\n## B\no\n", "# T\n## A\nann\n\n## B\nbob\n"},
		"one section":                 {sections, "## A\no\n", "## A\no\nbob\n", "## A\nann\n", "refused: another"},
		"a comment in code":           {sections, "## A\n```\n## x\no\n```\n", "## A\n```\n## x\nbob\n```\n", "## A\nann\n```\n## x\no\n```\n", "refused: another"},
		"a section's stamp":           {stamped(sections), "## A\no\nupdated 0\np\n", "## A\no\nupdated 0\nbob\n", "## A\nann\nupdated 1\np\n", "refused: another"},
		"a stamp in the last section": {stamped(sections), "## A\no\n## B\no\nupdated 0", "## A\nbob\n## B\no\nupdated 2", "## C\n## A\no\n## B\no\nupdated 1", "## C\n## A\nbob\n## B\no\nupdated 2"},
		"a stamp added to an entry":   {stamped(list), "- a\n- b\n", "- a\n  updated: blocked\n- b\n", "- a\n- B\n", "- a\n  updated: blocked\n- B\n"},
		"to one that has changed":     {stamped(list), "- a\n- b\n", "- a\n  updated: blocked\n- b\n", "- A\n- b\n", "refused: another"},
		"a JSON array":                {list, `[1, 2]`, `[0,1,2,3]`, `[ 1, 4 ]`, `[0, 1, 4,3 ]`},
		"an empty one":                {list, `{"t": []}`, `{"t":[2]}`, `{"t": [1]}`, `{"t": [1,2]}`},
		"reordered members":           {list, `[{"a":1,"b":2},7]`, `[{"b":2,"\u0061":1},8]`, `[{"a":1,"b":3},7]`, `[{"a":1,"b":3},8]`},
		"an object's members":         {list, `{"a": 1, "b": 1}`, `{"a": 1, "b": 2}`, `{"a": 2, "b": 1}`, `{"a": 2, "b": 2}`},
		"one new member":              {list, `{"a": 1}`, `{"a": 1, "b": 2}`, `{"a": 1, "b": 3}`, "refused: another"},
		"JSON's frame":                {list, `{"stop": false, "t": [1]}`, `{"stop": false, "t": [2]}`, `{"stop": true, "t": [1]}`, "refused: another"},
		"JSON in a fence":             {list, `[1]`, "```json\n[2]\n```", `[1,3]`, "refused: it is not in the format"},

		"two spends":      {numbers, `{"a":{"b":9000},"u":"EUR"}`, `{"u":"EUR","a":{"b":8990}}`, "\ufeff{\"a\": {\"b\": 8995}, \"u\": \"EUR\"}\n", "\ufeff{\"a\": {\"b\": 8985}, \"u\": \"EUR\"}\n"},
		"a large one":     {numbers, `{"a":900}`, `{"a":800}`, `{"a":800}`, "refused: another"},
		"an overdraft":    {numbers, `{"a":1000}`, `{"a":0}`, `{"a":995}`, "refused: a number"},
		"a fraction":      {numbers, `{"a":1000}`, `{"a":999.5}`, `{"a":995}`, "refused: it changes more"},
		"a repeated name": {numbers, `{"a":1000}`, `{"a":999,"a":998}`, `{"a":995}`, "refused: it is not in the format"},
		"numbers' stamp":  {stamped(numbers), `{"a":1000,"updated":1}`, `{"a":999,"updated":3}`, `{"a":998,"updated":2}`, `{"a":997,"updated":3}`},
	}.check(t)
}

func TestHowMuchOfAListCounts(t *testing.T) {
	for _, d := range []*Declaration{list, ids} {
		var own Own
		stale := func(read, current string, want bool) {
			t.Helper()
			if _, err := (&Claim{Reads: []*Text{d.text(read)}, Own: own}).On(d.text(current)); err != nil != want {
				t.Errorf("with %+v, a read of %q is stale at %q: %t", own, read, current, !want)
			}
		}
		wrote := func(base, sent string) string {
			encoded := own.Wrote(d.text(base), d.text(sent))
			own = d.Recall(encoded, false)
			return encoded
		}
		wrote("- T1\n- T2\n", "* T1\n* T2\n")
		stale("- T1\n- T2\n", "- T1\n- x T2\n", true)
		own = Own{}
		claimed := wrote("- T1\n- T2\n", "- x T1\n- T2\n")
		stale("- x T1\n- T2\n", "- x T1\n- x T2\n", false)
		stale("- x T1\n- T2\n", "- cancelled T1\n- T2\n", true)
		if got := merged(d, "- x T1\n- T2\n", "- T2\n", "- x T1\n- x T2\n", own.entries...); got != "- x T2\n" {
			t.Errorf("removing its own entry gave %q", got)
		}
		own.Fetched(d.text("- x T1 soon\n- T2\n"))
		stale("- x T1 soon\n- T2\n", "- cancelled T1 soon\n- T2\n", true)
		stale("- x T1 soon\n- T2\n", "- x T1 soon\n- x T2\n", d.ID == nil)

		for _, own = range []Own{d.Recall(claimed, true), Declare(cluster.Declaration{Kind: "list", Stamp: "x"}).Recall(claimed, false), d.Recall("\xff", false)} {
			stale("- x T1\n- T2\n", "- x T1\n- x T2\n", true)
		}
	}
}

func TestASessionKeepsOneEntryForEachIDAndABoundedNumber(t *testing.T) {
	var own Own
	entry := func(n int) *Text { return ids.text(fmt.Sprint("- T1 step ", n, "\n")) }
	for n := range 2 * maxOwn {
		own = ids.Recall(own.Wrote(entry(n), entry(n+1)), false)
	}
	if len(own.entries) != 1 || own.lost {
		t.Errorf("it keeps %+v", own)
	}
	if own.Wrote(nil, ids.text(strings.Repeat("- x\n", maxOwn+1))) != Lost() {
		t.Error("it keeps more than the limit")
	}
	many := "-"
	for n := range 5000 {
		many += fmt.Sprint(" T", n)
	}
	if own.Wrote(nil, ids.text(many)) != Lost() || len(own.Wrote(nil, ids.text("-"+strings.Repeat(" T2", 5000)))) > 100 {
		t.Error("it keeps ids without a limit, or each mention of one")
	}
}

func TestAPutMustBeMadeFromTheLatestText(t *testing.T) {
	for _, c := range []struct {
		*Declaration
		before, base, sent string
		want               error
	}{
		{list, "- a\n- b\n", "- A\n- b\n", "- A\n- B\n", nil},
		{list, "- a\n- b\n", "- A\n- b\n", "- a\n- B\n", errEarlierText},
		{list, "- a\n- b\n", "- A\n- b\n", "- A\n- b\n", errEarlierText},
		{numbers, `{"a":9,"b":9}`, `{"a":8,"b":9}`, `{"a":8,"b":7}`, nil},
		{numbers, `{"a":9,"b":9}`, `{"a":8,"b":8}`, `{"a":8,"b":7}`, errTwoValues},
	} {
		before, base := c.text(c.before), c.text(c.base)
		if err := (&Claim{Reads: []*Text{before, base}, Base: base, Sent: c.text(c.sent)}).Check(); !errors.Is(err, c.want) {
			t.Errorf("%q after %q and %q: %v", c.sent, c.before, c.base, err)
		}
	}
}

func TestOffersAreShownAndNeverStored(t *testing.T) {
	d := Declare(cluster.Declaration{Kind: "list", Deal: "[ ]=>[offered *]"})
	board := d.text("Tick [ ] to claim.\r\n- [ ] a\r\n- [x] b\r\n- [ ] c")
	open := board.Open()
	shown := string(board.Marked(map[uint64]bool{open[0]: true}))
	mark := regexp.MustCompile(`\[offered \w+\]`).FindString(shown)
	if len(open) != 2 || shown != "Tick [ ] to claim.\r\n- "+mark+" a\r\n- [x] b\r\n- [ ] c" {
		t.Fatalf("with %d open it shows %q", len(open), shown)
	}
	if plain, err := d.text(strings.Replace(shown, "[ ] c", "[x] c", 1)).Unmarked(board); err != nil || string(plain.content) != "Tick [ ] to claim.\r\n- [ ] a\r\n- [x] b\r\n- [x] c" {
		t.Errorf("a claim gave %v", err)
	}
	for _, imitation := range []string{mark, "[offered bob]"} {
		if _, err := d.text(strings.Replace(shown, "[ ] c", imitation+" c", 1)).Unmarked(board); err == nil {
			t.Errorf("%s passed on another entry", imitation)
		}
	}
}

func TestAMarkThatIsStoredOrInTheFrameIsOnlyText(t *testing.T) {
	d := Declare(cluster.Declaration{Kind: "list", Deal: "[ ]=>[offered *]"})
	const sent = "- [offered bob] a\n- [x] b\nSkip what is [offered 1234].\n"
	if plain, err := d.text(sent).Unmarked(d.text("- [offered bob] a\n- [ ] b\n")); err != nil || string(plain.content) != sent {
		t.Errorf("it gave %q and %v", plain.content, err)
	}
}

// A layout writes a list of entries as some tool would, and reads it back by other means than the package's.
type layout struct {
	write func([]string) string
	read  func(string) []string
}

func lineLayout(top, marker, lineBreak string, lastBreak bool) layout {
	return layout{
		func(entries []string) string {
			text := top + "# Board" + lineBreak + lineBreak
			for _, e := range entries {
				text += marker + e + lineBreak
			}
			if !lastBreak {
				text = strings.TrimRight(text, "\r\n")
			}
			return text
		},
		func(text string) []string { return regexp.MustCompile(`T\d+ v\d+`).FindAllString(text, -1) },
	}
}

func jsonLayout(indent string) layout {
	return layout{
		func(entries []string) string {
			text, _ := json.MarshalIndent(map[string]any{"name": "board", "tasks": append([]string{}, entries...)}, "", indent)
			return string(text)
		},
		func(text string) []string {
			var doc struct{ Tasks []string }
			if err := json.Unmarshal([]byte(text), &doc); err != nil {
				panic(text)
			}
			return doc.Tasks
		},
	}
}

// Agents change, add, remove and move entries of their own, from bases of any age, each in its own layout. One that is refused gets through once it has fetched.
func TestNoEntryIsLostOrRepeated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layouts := rapid.SampledFrom([][]layout{
			{lineLayout("", "- ", "\n", true), lineLayout("\ufeff", "*\t", "\r\n", false), lineLayout("", "1. ", " \n\n", true)},
			{jsonLayout(""), jsonLayout("\t")},
		}).Draw(t, "layouts")
		d := &Declaration{Kind: List, ID: ids.ID, Drops: 1}
		const agents = 4
		current, want := layouts[0].write(nil), map[int]string{}
		held := slices.Repeat([]string{current}, agents)
		for step := range rapid.IntRange(1, 40).Draw(t, "steps") {
			agent, l := rapid.IntRange(0, agents-1).Draw(t, "agent"), rapid.SampledFrom(layouts).Draw(t, "layout")
			if rapid.Bool().Draw(t, "fetches") {
				held[agent] = current
			}
			id := agent + agents*rapid.IntRange(0, 2).Draw(t, "id")
			had, keeps := want[id], rapid.IntRange(0, 3).Draw(t, "keeps") > 0
			if delete(want, id); keeps {
				want[id] = fmt.Sprintf("T%d v%d", id, step)
			}
			for {
				entries := slices.DeleteFunc(l.read(held[agent]), func(e string) bool { return e == had })
				if keeps {
					entries = slices.Insert(entries, rapid.IntRange(0, len(entries)).Draw(t, "at"), want[id])
				}
				if rapid.IntRange(0, 3).Draw(t, "shuffles") == 0 {
					entries = rapid.Permutation(entries).Draw(t, "order")
				}
				sent := l.write(entries)
				if got := merged(d, held[agent], sent, current); !strings.HasPrefix(got, "refused") {
					current, held[agent] = got, sent
					break
				} else if held[agent] == current {
					t.Fatal(got)
				}
				held[agent] = current
			}
			if got := slices.Sorted(slices.Values(l.read(current))); !slices.Equal(got, slices.Sorted(maps.Values(want))) {
				t.Fatalf("the list is %q, and should have %v", current, want)
			}
		}
	})
}

// Agents that move nothing, and keep the markers, are never refused, however old their bases are.
func TestChangesInPlaceAndAppendsAreAlwaysMerged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layouts := rapid.SampledFrom([][]layout{
			{lineLayout("", "- ", "\n", true), lineLayout("\ufeff", "- ", "\r\n", false), lineLayout("", "- ", " \n\n", true)},
			{jsonLayout(""), jsonLayout("\t")},
		}).Draw(t, "layouts")
		d := &Declaration{Kind: List, ID: ids.ID, Drops: 1}
		const agents = 4
		current, want, mine := layouts[0].write(nil), []string{}, map[int]string{}
		held := slices.Repeat([]string{current}, agents)
		for step := range rapid.IntRange(1, 40).Draw(t, "steps") {
			agent, l := rapid.IntRange(0, agents-1).Draw(t, "agent"), rapid.SampledFrom(layouts).Draw(t, "layout")
			if rapid.Bool().Draw(t, "fetches") {
				held[agent] = current
			}
			slot := agent + agents*rapid.IntRange(0, 2).Draw(t, "slot")
			was, is := mine[slot], fmt.Sprintf("T%d v0", step)
			if id, _, has := strings.Cut(was, " "); has {
				is = rapid.SampledFrom([]string{"", fmt.Sprintf("%s v%d", id, step)}).Draw(t, "change")
			}
			change := func(entries []string) []string {
				if was == "" {
					return append(entries, is)
				}
				entries[slices.Index(entries, was)] = is
				return slices.DeleteFunc(entries, func(e string) bool { return e == "" })
			}
			sent := l.write(change(l.read(held[agent])))
			current, held[agent], want, mine[slot] = merged(d, held[agent], sent, current), sent, change(want), is
			if strings.HasPrefix(current, "refused") || !slices.Equal(l.read(current), want) {
				t.Fatalf("it gave %q, and should have %q", current, want)
			}
		}
	})
}

// A merge into the base itself means what the PUT means, and one of no change leaves every byte.
func FuzzMerge(f *testing.F) {
	for kind := range 4 {
		f.Add(uint8(kind), "# A\n- a\n  b\n|x|\n|-|\n", "# A\n- c\nupdated\n```\n", "# A\r\n- d")
		f.Add(uint8(kind), `{"a":1,"t":[1,{}]}`, `{"t":[{},2],"a":1}`, `{"a":1,"t":[1,{},3]}`)
	}
	f.Fuzz(func(t *testing.T, kind uint8, base, sent, current string) {
		d := &Declaration{Kind: Kind(kind%4 + 1), Stamp: "updated", Drops: 100, Slack: 0.5}
		merged(d, base, sent, current)
		if r, err := Merge(d.text(base), d.text(base), d.text(current), nil); err == nil && !bytes.Equal(r.content, []byte(current)) {
			t.Errorf("no change gave %q", r.content)
		}
		if r, err := Merge(d.text(base), d.text(sent), d.text(base), nil); err == nil && distance(d.Parse(r.content), d.text(sent)) > 0 {
			t.Errorf("it gave %q", r.content)
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	for _, entries := range []int{10, 500, 50_000} {
		var board strings.Builder
		for i := range entries {
			fmt.Fprintf(&board, "- [ ] T%d Write the plan for this part of the launch, and cost it\n", i)
		}
		base := board.String()
		for name, c := range map[string]struct {
			*Declaration
			sent, current string
		}{
			"list": {ids, strings.Replace(base, "[ ] T7 ", "[x] T7 ", 1), strings.Replace(base, "[ ] T3 ", "[x] T3 ", 1)},
			"log":  {log, base + "bob\n", base + "ann\n"},
		} {
			b.Run(fmt.Sprint(name, "/", entries), func(b *testing.B) {
				base, sent, current := []byte(base), []byte(c.sent), []byte(c.current)
				for b.Loop() {
					if _, err := Merge(c.Parse(base), c.Parse(sent), c.Parse(current), nil); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestATextIsParsedTheSameWithOrWithoutALikeOne(t *testing.T) {
	line := rapid.SampledFrom([]string{
		"- an item that is long enough to fill a good part of a step\n", "* another\n", "  indented\n", "\n", " \t\r\n", "# One\n", "## Two\n", "## Other\n", "### Three\n",
		"```\n", "~~~\n", "| a | b |\n", "|---|---|\n", "{\"a\": 1}\n", "some prose that is long enough to fill a good part of a step\n", "updated\n", "updated: 1\n", "  updated: 2\n", "- no break", "\ufeff",
	})
	rapid.Check(t, func(t *rapid.T) {
		d := &Declaration{Kind: rapid.SampledFrom([]Kind{Log, List, Sections}).Draw(t, "kind"), Stamp: "updated"}
		lines := rapid.SliceOfN(line, 20, 60).Draw(t, "lines")
		like := d.text(strings.Join(lines, ""))
		for range 30 {
			from := rapid.IntRange(0, len(lines)).Draw(t, "from")
			lines = slices.Replace(lines, from, min(len(lines), from+rapid.IntRange(0, 2).Draw(t, "cut")), rapid.SliceOfN(line, 0, 2).Draw(t, "new")...)
			alone, following := d.text(strings.Join(lines, "")).parsed(), d.text(strings.Join(lines, "")).Following(like).parsed()
			if !slices.Equal(alone.spans, following.spans) || !slices.Equal(alone.headings, following.headings) {
				t.Fatalf("%q after %q has\n%+v, and alone\n%+v", alone.content, like.content, following.spans, alone.spans)
			}
			like = following
		}
	})
}

func TestTooLargeAChangeIsNotLookedInto(t *testing.T) {
	many := strings.Repeat("- T1\n", maxChanged+1)
	if got := merged(ids, "- T2\n", "- T2\n"+many, "- T2\n- T3\n"); got != "refused: "+string(errTooMany) {
		t.Errorf("its merge gave %.80q", got)
	}
	if got := merged(ids, "- T2\n", "- x T2\n", "- T2\n"+many); got != "refused: "+string(ErrMoved) {
		t.Errorf("a merge after it gave %.80q", got)
	}
}

func TestASumPassesNoNumberOfTheFrame(t *testing.T) {
	for _, limit := range []string{`[10000]`, `[{"most":10000}]`, `10000.0`, `1e4`} {
		spent := func(n string) string { return `{"limit":` + limit + `,"spent":` + n + `}` }
		cases{
			"past " + limit:  {numbers, spent("9950"), spent("10000"), spent("9990"), "refused: a number"},
			"up to " + limit: {numbers, spent("9950"), spent("9960"), spent("9990"), spent("10000")},
		}.check(t)
	}
}
