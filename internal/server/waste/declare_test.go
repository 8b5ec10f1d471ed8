package waste_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/waste"
)

// among lists some shards.
func among(shards ...string) waste.Lister {
	return func(prefix string, limit int) ([]string, bool) {
		found := slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return !strings.HasPrefix(shard, prefix) })
		return found, len(found) <= limit
	}
}

// reportOn has ten PUTs of the shard x, taken in turn from some, lose to one winner.
func reportOn(t *testing.T, list waste.Lister, base, winner string, puts ...string) (r waste.Report) {
	synctest.Test(t, func(t *testing.T) {
		l := waste.New(texts{base, winner})
		go l.Run(t.Context())
		for i := range 10 {
			l.Add(&waste.Loss{Stale: stale("x"), Writes: []readgate.Write{{Shard: "x", Content: []byte(puts[i%len(puts)])}}})
			time.Sleep(time.Second)
		}
		r = waste.Merge(1, new(cluster.Settings), l.Recent())
		r.AddCommands(new(cluster.Settings), list)
	})
	r.Commands = slices.DeleteFunc(r.Commands, func(c waste.Command) bool { return !strings.Contains(c.Text, "--merge") })
	return r
}

func TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised(t *testing.T) {
	const (
		boxes = "## Open\n- [ ] T1 a\n- [ ] T2 b\n- [ ] T3 c\n## Done\n"
		rows  = "| #1 | todo |\n| #2 | todo |\n| #3 | todo |\n"
		items = `[{"n": 1, "is": "new"}, {"n": 2, "is": "new"}, {"n": 3, "is": "new"}]`
		words = "- a: open;\n- b: open;\n- c: open;\n"
		id    = " --merge-id 'x=T[0-9]+'"
	)
	with := func(text, old, updated string) string { return strings.Replace(text, old, updated, 1) }
	race := func(base, old, winner, loser string) []string {
		return []string{base, with(base, old, winner), with(base, old, loser)}
	}
	budget := func(spent, at int) string {
		return fmt.Sprintf(`{"travel": %d, "updated_at": %d}`, 900000-spent, 1799570000+at)
	}
	stamped := func(at int, old, updated string) string {
		return fmt.Sprintf("updated: %d\n", at) + with(boxes, old, updated)
	}
	for name, c := range map[string]struct {
		texts []string // the base, the winner's, and the losers'
		want  string
	}{
		"a log":                   {[]string{"a\n", "a\nw\n", "a\nb\n"}, "--merge 'x=log'"},
		"a log that is rewritten": {[]string{"a\n", "a\nw\n", "a\nb\n", "c\n"}, ""},
		"a log of claims":         {[]string{"cat takes T0\n", "cat takes T0\nann takes T1\n", "cat takes T0\nbob takes T2\n"}, "--merge 'x=log'" + id},
		"claims of one task":      {[]string{"a\n", "a\nann takes T1\n", "a\nbob takes T1\n"}, ""},
		"two sorts of id":         {[]string{"T1 T2 T3\n", "T1 T2 T3\nann takes #7\n", "T1 T2 T3\nbob takes #7\n"}, ""},
		"claims of a named task":  {[]string{"cat takes hall\n", "cat takes hall\nann takes band\n", "cat takes hall\nbob takes band\n"}, ""},
		"claims of task-4":        {[]string{"cat takes task-1\n", "cat takes task-1\nann takes task-4\n", "cat takes task-1\nbob takes task-4\n"}, ""},
		"claims of other tasks": {
			[]string{"cat takes task-1\n", "cat takes task-1\nann takes task-4\n", "cat takes task-1\nbob takes task-5\n"}, "--merge 'x=log' --merge-id 'x=task-[0-9]+'",
		},
		"the next id":          {race(`[{"id": 3, "size": 4}]`, "]", `, {"id": 4, "size": 1}]`, `, {"id": 4, "size": 2}]`), ""},
		"lines of one second":  {[]string{"9:00:00 ran\n", "9:00:00 ran\n9:00:05 ann ran\n", "9:00:00 ran\n9:00:05 bob ran\n"}, "--merge 'x=log'"},
		"tickets from a stock": {race(`{"next": 5001, "left": 20000}`, `5001, "left": 20000`, `5003, "left": 19998`, `5004, "left": 19997`), ""},
		"a list":               {[]string{"- a\n- b\n", "- a\n- w\n", "- A\n- b\n"}, "--merge 'x=list'"},
		"sections":             {[]string{"## A\na\n## B\nb\n", "## A\na\n## B\nw\n", "## A\nl\n## B\nb\n"}, "--merge 'x=sections'"},
		"a changed frame":      {[]string{"Cap: 9\n- a\n- b\n", "Cap: 9\n- a\n- w\n", "Cap: 5\n- l\n- b\n"}, ""},
		"a stamp": {
			[]string{stamped(0, "", ""), stamped(1, "[ ] T3", "[x] T3"), stamped(2, "[ ] T2", "[x] T2")}, "--merge 'x=list'" + id + " --merge-stamp 'x=updated:'",
		},
		"the first box":          {race(boxes, "[ ] T1", "[ann] T1", "[bob] T1"), "--deal 'x=[ ]=>[offered *]' --merge 'x=list'" + id},
		"the first row":          {race(rows, "todo", "ann", "bob"), "--deal 'x=| todo |=>| offered * |' --merge 'x=list' --merge-id 'x=#[0-9]+'"},
		"the first item":         {race(items, "new", "ann", "bob"), `--deal 'x="new"=>"offered *"' --merge 'x=list'`},
		"the first word":         {race(words, "open", "ann", "bob"), "--deal 'x=: open;=>: offered *;' --merge 'x=list'"},
		"the first TODO":         {race("- TODO a\n- TODO b\n- TODO c\n", "TODO", "ANN HAS", "BOB HAS"), "--deal 'x=TODO=>(offered *)' --merge 'x=list'"},
		"the end of an array":    {race("[1]", "]", ",2]", ",3]"), "--merge 'x=list'"},
		"the top of an array":    {race("[\n1\n]\n", "[\n", "[\n2,\n", "[\n3,\n"), "--merge 'x=list'"},
		"the second box":         {race(boxes, "[ ] T2", "[ann] T2", "[bob] T2"), ""},
		"the first empty cell":   {race("| a | |\n| b | |\n| c | |\n", "| |", "| ann |", "| bob |"), ""},
		"an owner for the first": {race(boxes, "T1 a", "T1 a @ann", "T1 a @bob"), ""},
		"the first is done":      {[]string{boxes, with(boxes, "- [ ] T1 a\n", "") + "- [ ] T1 a\n", with(boxes, "- [ ] T1 a\n", "") + "- [ ] T1 a\n"}, ""},
		"small spends":           {race(`{"travel": 900000}`, "900000", "899900", "899800"), "--merge 'x=numbers:1%'"},
		"large spends":           {race(`{"travel": 5000}`, "5000", "4900", "4700"), ""},
		"cents":                  {race(`{"travel": 900000.25}`, "900000", "899900", "899800"), ""},
		"a sum from zero":        {race(`{"limit": 100000, "spent": 0, "left": 100000}`, `0, "left": 100000`, `90, "left": 99910`, `70, "left": 99930`), ""},
		"a serial number":        {race(`{"next_invoice": 5001}`, "5001", "5002", "5002"), ""},
		"one that falls":         {race(`{"seat": 5001}`, "5001", "5000", "5000"), ""},
		"one beside a budget": {
			append([]string{`{"n": 5001, "a": 9000}`, `{"n": 5001, "a": 8990}`, `{"n": 5002, "a": 8980}`}, slices.Repeat([]string{`{"n": 5001, "a": 8980}`}, 9)...), "",
		},
		"a time beside a budget": {[]string{budget(0, 0), budget(10, 1), budget(20, 2)}, "--merge 'x=numbers:1%' --merge-stamp 'x=updated'"},
	} {
		r, got := reportOn(t, among("x"), c.texts[0], c.texts[1], c.texts[2:]...), ""
		if len(r.Commands) > 0 {
			got = strings.TrimPrefix(r.Commands[0].Text, "readgate cluster set ")
		}
		if got != c.want || got == "" && !slices.Contains(remedies(r.Shards[0]), "split") {
			t.Errorf("%s: got %q and %v, want %q", name, got, remedies(r.Shards[0]), c.want)
		}
	}
}

func TestTheGainIsWhatTheReplaySaved(t *testing.T) {
	const base = "- a\n- b\n"
	r := reportOn(t, among("x"), base, "- a\n- w\n", "- l\n- b\n", "- l\n- b\n", "- l\n- b\n", "- a\n- l\n", "- a\n- l\n")
	if want := "In a replay it saved 6 of 10 sampled losses. Likely gain: 6 to 6 of 10 "; !strings.HasPrefix(r.Commands[0].Gain, want) {
		t.Errorf("got %q", r.Commands[0].Gain)
	}
}

func TestACommandNamesEveryShardThatItCovers(t *testing.T) {
	c := reportOn(t, among("x", "x-serial.json", "y"), "a\n", "a\nw\n", "a\nb\n").Commands[0]
	if !slices.Equal(c.AlsoCovers, []string{"x-serial.json"}) || !strings.Contains(c.Purpose, "x-serial.json") {
		t.Errorf("got %+v", c)
	}
	if got := reportOn(t, among(slices.Repeat([]string{"x2"}, 100)...), "a\n", "a\nw\n", "a\nb\n").Commands; len(got) > 0 {
		t.Errorf("with too many to name, got %+v", got)
	}
}
