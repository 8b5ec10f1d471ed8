package check_test

import (
	"strings"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

var declared = []history.Declared{
	{Prefix: "log", Kind: history.DeclaredLog},
	{Prefix: "list", Kind: history.DeclaredList},
	{Prefix: "board", Kind: history.DeclaredList, ID: "T[0-9]+", Offered: `\[offered \w+\]`, Open: "[ ]"},
	{Prefix: "budget", Kind: history.DeclaredNumbers, Percent: 1},
}

// spelled turns "a, b" into the lines of a list. A budget is left as it is.
func spelled(text string) string {
	if strings.HasPrefix(text, "{") {
		return text
	}
	return strings.ReplaceAll("- "+strings.ReplaceAll(text, ", ", "\n- ")+"\n", "- #", "#")
}

func sees(session, shard string, v readgate.Position, text string) op {
	o := get(session, shard, v)
	o.Text, o.Content = spelled(text), history.Sum([]byte(spelled(text)))
	return o
}

func sends(session string, p readgate.Position, shard, text string) op {
	o := put(session, p, shard)
	o.Writes[0].After, o.Writes[0].Change = history.Sum([]byte(spelled(text))), &history.Change{Content: spelled(text)}
	return o
}

// race is a start in which ann and bob fetch version 1 of a shard, and bob makes version 2.
func race(shard, first, bobs string, then ...op) []op {
	return append([]op{
		get("cy", shard, 0), sends("cy", 1, shard, first),
		sees("ann", shard, 1, first), sees("bob", shard, 1, first), sends("bob", 2, shard, bobs),
	}, then...)
}

// claimed has ann's claim of T2 merged beside bob's of T1, and di fetch the result.
func claimed(then ...op) []op {
	return race("board", "T1, T2, T3", "T1 bob, T2, T3",
		append([]op{sends("ann", 3, "board", "T1, T2 ann, T3"), sees("di", "board", 3, "T1 bob, T2 ann, T3")}, then...)...)
}

func TestMerges(t *testing.T) {
	const thousand, spent = `{"a": 1000, "unit": "EUR"}`, `{"a": 995, "unit": "EUR"}`
	echoed := sends("ann", 3, "list", "x, y").stale("list", 1, 2)
	echoed.Receipt, echoed.Shown = "r", []history.Shown{{Shard: "list", Version: 2, Text: spelled("x, b")}}
	echo := sends("ann", 3, "list", "x, y")
	echo.Echo = "r"
	appended := sends("bob", 2, "log", "")
	appended.Writes[0] = history.Write{Shard: "log", Partial: true, Change: &history.Change{Append: "- b\n"}}
	for name, c := range map[string]struct {
		want   check.Kind
		script []op
	}{
		"two lines are added":            {"", race("log", "a", "a, b", sends("ann", 3, "log", "a, c"), sees("di", "log", 3, "a, b, c"))},
		"a line is lost":                 {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c"), sees("di", "log", 3, "a, c"))},
		"a line is repeated":             {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c"), sees("di", "log", 3, "a, b, c, c"))},
		"lines are out of order":         {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c"), sees("di", "log", 3, "a, c, b"))},
		"entries move by themselves":     {check.WrongMerge, race("list", "a, b, c, d", "x, b, c, d", sends("ann", 3, "list", "a, b, c, y"), sees("di", "list", 3, "x, c, b, y"))},
		"an entry is moved":              {"", race("list", "a, b, c", "a, x, c", sends("ann", 3, "list", "c, a, b"), sees("di", "list", 3, "c, a, x"))},
		"a move is lost":                 {check.WrongMerge, race("board", "T1, T2, T3", "T1, T2, T3 bob", sends("ann", 3, "board", "T3, T1, T2"), sees("di", "board", 3, "T1, T2, T3 bob"))},
		"a step is put before another":   {"", race("board", "T1, T2", "T1, T2 bob", sends("ann", 3, "board", "T1, T4, T2"), sees("di", "board", 3, "T1, T4, T2 bob"))},
		"and lands after it":             {check.WrongMerge, race("board", "T1, T2", "T1, T2 bob", sends("ann", 3, "board", "T1, T4, T2"), sees("di", "board", 3, "T1, T2 bob, T4"))},
		"a change of spacing is lost":    {check.WrongMerge, race("list", "a, b c", "x, b c", sends("ann", 3, "list", "a, b  c"), sees("di", "list", 3, "x, b c"))},
		"an append is lost":              {check.WrongMerge, append(race("log", "a", "")[:4], appended, sends("ann", 3, "log", "a, c"), sees("di", "log", 3, "a, c"))},
		"a new line stops nobody":        {"", race("log", "a", "a, b", put("ann", 3, "plan"))},
		"a line that was read has gone":  {check.StaleAccepted, race("log", "a", "b", put("ann", 3, "plan"))},
		"a merge trims a log":            {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "c"))},
		"a lost PUT may be there":        {"", race("log", "a", "a, b", sends("ann", 3, "log", "a, c").lost(), sees("di", "log", 3, "a, b, c"))},
		"but only once":                  {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c").lost(), sees("di", "log", 3, "a, b, c, c"))},
		"and it excuses no other loss":   {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c").lost(), sees("di", "log", 2, "a, b"), sends("di", 3, "log", "a, b, d"), sees("ed", "log", 3, "a, d"))},
		"two copies are both merged":     {check.WrongMerge, race("log", "a", "a, b", sends("ann", 3, "log", "a, c"), sends("ann", 4, "log", "a, c").concurrent(), sees("di", "log", 4, "a, b, c, c"))},
		"an unmoved PUT is rearranged":   {check.WrongContent, race("list", "a", "a, b", sees("di", "list", 2, "b, a"))},
		"two entries are changed":        {"", race("list", "a, b", "x, b", sends("ann", 3, "list", "a, y"), sees("di", "list", 3, "x, y"))},
		"one entry is changed twice":     {check.StaleAccepted, race("list", "a, b", "x, b", sends("ann", 3, "list", "y, b"))},
		"also in the same way":           {check.StaleAccepted, race("list", "a, b", "x, b", sends("ann", 3, "list", "x, b"))},
		"the frame has changed":          {check.StaleAccepted, race("list", "# Go, a", "# Stop, a", sends("ann", 3, "list", "# Go, y"))},
		"a list that is only read":       {check.StaleAccepted, race("list", "a, b", "x, b", put("ann", 3, "plan"))},
		"entries are left out":           {check.WrongMerge, race("list", "a, b, c", "x, b, c", sends("ann", 3, "list", "a, rest unchanged"))},
		"an id is left out":              {check.WrongMerge, race("board", "T1, T2", "T1 bob, T2", sends("ann", 3, "board", "T1, rest unchanged"))},
		"an id is added twice":           {check.StaleAccepted, race("board", "T1", "T1, T2 bob", sends("ann", 3, "board", "T1, T2 ann"))},
		"a claim outlasts other entries": {"", claimed(sends("di", 4, "board", "T1 bob, T2 ann, T3 di"), put("ann", 5, "plan"), sends("ann", 6, "board", "T1, T3"), sees("ed", "board", 6, "T1 bob, T3 di"))},
		"a claim has been cancelled":     {check.StaleAccepted, claimed(sends("di", 4, "board", "T1 bob, T2 off, T3"), put("ann", 5, "plan"))},
		"a claim's id is mentioned":      {check.StaleAccepted, claimed(sends("di", 4, "board", "T1 bob, T2 ann, T3 replaces T2"), put("ann", 5, "plan"))},
		"the merged text is the base":    {check.WrongMerge, claimed(sends("ann", 4, "board", "T1, T2 done, T3"), sees("ed", "board", 4, "T1, T2 done, T3"))},
		"an unseen change is overridden": {check.StaleAccepted, claimed(sends("ann", 4, "board", "T1 ann, T2 ann, T3"))},
		"a rejection names the base":     {"", claimed(sends("ann", 4, "board", "T1 ann, T2 ann, T3").stale("board", 1, 3))},
		"a named read stays stale":       {check.StaleAccepted, race("log", "a", "a, b", sends("ann", 3, "log", "c").stale("log", 1, 2), put("ann", 3, "plan"))},
		"an echo gives a new base":       {"", race("list", "a, b", "x, b", echoed, echo, sees("di", "list", 3, "x, y"))},
		"marks are taken out":            {"", race("board", "[ ] T1", "[offered 1f] T1, T2", sees("di", "board", 2, "[ ] T1, T2"), sees("ed", "board", 2, "[offered 1f] T1, T2"))},
		"two spends are added":           {"", race("budget", thousand, spent, sends("ann", 3, "budget", spent), sees("di", "budget", 3, `{"unit": "EUR", "a": 990}`))},
		"a spend is lost":                {check.WrongMerge, race("budget", thousand, spent, sends("ann", 3, "budget", spent), sees("di", "budget", 3, spent))},
		"a number is near":               {"", race("budget", thousand, `{"a": 990, "unit": "EUR"}`, put("ann", 3, "plan"))},
		"a number is too far":            {check.StaleAccepted, race("budget", thousand, `{"a": 989, "unit": "EUR"}`, put("ann", 3, "plan"))},
		"another member has changed":     {check.StaleAccepted, race("budget", thousand, `{"a": 1000, "unit": "JPY"}`, put("ann", 3, "plan"))},
		"a merge overdraws":              {check.StaleAccepted, race("budget", thousand, spent, sends("ann", 3, "budget", `{"a": 0, "unit": "EUR"}`))},
		"a merge changes a text":         {check.WrongMerge, race("budget", thousand, spent, sends("ann", 3, "budget", `{"a": 1000, "unit": "JPY"}`))},
		"an edit goes by the version":    {check.StaleAccepted, race("log", "a", "a, b", edit("ann", 3, "log"))},
		"an undeclared shard is as ever": {check.StaleAccepted, race("notes", "a", "a, b", sends("ann", 3, "notes", "a, c"))},
	} {
		r := check.Ops(history.Header{Declared: declared}, schedule(c.script), check.Options{Strict: true})
		if r.OK() != (c.want == "") || !r.OK() && r.Found[c.want] == 0 {
			t.Errorf("%s: want %q, got\n%v", name, c.want, r)
		}
	}
}
