package merge

// Each test is for one way in which a merge could lose a change, or put it in the wrong place.

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

const refused = "refused"

// staleAt checks that a session which has made a write can commit nothing at some texts, and can at others.
func staleAt(t *testing.T, d *Declaration, base, wrote string, currents map[string]bool) {
	t.Helper()
	own := d.Recall(Own{}.Wrote(d.text(base), d.text(wrote)), false)
	for current, want := range currents {
		if err := (&Claim{Reads: []*Text{d.text(wrote)}, Own: own}).Holds(d.text(current)); errors.Is(err, ErrMoved) != want {
			t.Errorf("a read of %q is stale at %q: %t", wrote, current, !want)
		}
	}
}

func TestLayoutThatCanHaveAMeaningIsStoredOrRefused(t *testing.T) {
	const code = "## A\n```\nif x:\n  a\n\nb\n```\n## B\n"
	cases{
		"an indentation":         {list, "- a\n  x\n- b\n", "- a\n    x\n- b\n", "- a\n  x\n- B\n", "- a\n    x\n- B\n"},
		"another's":              {list, "- a\n  x\n", "- a\n  y\n", "- a\n    x\n", refused},
		"one in the frame":       {list, "k:\n  x: 1\n- a\n", "k:\n  x: 1\n- A\n", "k:\nx: 1\n- a\n", refused},
		"a sign":                 {list, "+ 5\n- b\n", "- 5\n- b\n", "+ 5\n- B\n", "- 5\n- B\n"},
		"a number":               {list, "1. a\n2. b\n", "1. a\n5. b\n", "1. A\n2. b\n", "1. A\n5. b\n"},
		"spaces in a string":     {list, "{\"a\":\"x y\"}\n{}\n", "{\"a\":\"x  y\"}\n{}\n", "{\"a\":\"x y\"}\n{\"b\":1}\n", "{\"a\":\"x  y\"}\n{\"b\":1}\n"},
		"an empty last field":    {log, "a\tb\n", "a\tb\t\nbob\n", "a\tb\nann\n", refused},
		"a log's sign":           {log, "+ 5\n", "- 5\n+ 1\n", "+ 5\n+ 2\n", refused},
		"code in a section":      {sections, code, strings.Replace(code, "\nb", "\n  b", 1), code + "x\n", strings.Replace(code, "\nb", "\n  b", 1) + "x\n"},
		"a blank line in it":     {sections, code, strings.Replace(code, "\n\n", "\n", 1), code + "x\n", strings.Replace(code, "\n\n", "\n", 1) + "x\n"},
		"a blank between items":  {list, "- a\n- b\n- c\n", "- a\n\n- b\n- c\n", "- a\n- b\n- C\n", "- a\n\n- b\n- C\n"},
		"a row after its table":  {log, "|a|\n|-|\n", "|a|\n|-|\n|bob|\n", "|a|\n|-|\n\nA note.\n", refused},
		"from the current text":  {list, "- a\n- b\n", "- a \r\n- B\r\n", "- a\n- b\n", "- a \r\n- B\r\n"},
		"reordered JSON members": {list, `{"v":1,"a":[1],"b":[2]}`, `{"b":[2,3],"v":1,"a":[1]}`, `{"a":[4],"v":1,"b":[2]}`, `{"a":[4],"v":1,"b":[2,3]}`},
	}.check(t)
	staleAt(t, list, "- a\n- b\n- c\n", "+ 5\n  x\n- b\n- c\n", map[string]bool{
		"- 5\n  x\n- b\n- c\n": true, "+ 5\n    x\n- b\n- c\n": true, "- b\n- c\n+ 5\n  x\n": true, "+ 5\r\n  x\r\n\r\n- c\r\n- B": false,
	})
	staleAt(t, log, "", "+ 5\nb\n", map[string]bool{"- 5\nb\n": true, "b\n+ 5\n": true, "+ 5\n  b\n": true, "x\r\n+ 5\r\nb\r\ny": false})
}

func TestAMoveIsAChange(t *testing.T) {
	const three, moved = "- T1\n- T2\n- T3\n", "- T3\n- T1\n- T2\n"
	for _, d := range []*Declaration{list, ids} {
		cases{
			"of what another has changed": {d, three, moved, "- T1\n- T2\n- ann T3\n", refused},
			"or removed":                  {d, three, moved, "- T1\n- T2\n", refused},
			"or moved":                    {d, three, moved, "- T1\n- T3\n- T2\n", refused},
			"a change of what has moved":  {d, three, "- T1\n- T2\n- bob T3\n", moved, refused},
			"of something else":           {d, three, "- bob T1\n- T2\n- T3\n", moved, "- T3\n- bob T1\n- T2\n"},
			"past a new step before it":   {d, three, moved, "- T1\n- T2\n- T4\n- T3\n", refused},
			"away from one after it":      {d, three, moved, three + "- T4\n", moved + "- T4\n"},
		}.check(t)
	}
}

func TestAMovePastIdenticalEntriesIsAMove(t *testing.T) {
	const last, first = "- sweep\n- sweep\n- call\n", "- call\n- sweep\n- sweep\n"
	cases{
		"of what has gone":    {list, last, first, "- sweep\n- sweep\n", refused},
		"of what has changed": {list, last, first, "- sweep\n- sweep\n- ann calls\n", refused},
		"beside an addition":  {list, last + "- x\n", first + "- x\n", last + "- x\n- y\n", first + "- x\n- y\n"},
	}.check(t)
	staleAt(t, list, "- sweep\n- sweep\n", last, map[string]bool{first: true, last + "- x\n": false})
}

func TestTheFrameIsComparedInItsOrder(t *testing.T) {
	const rules = "Allowed:\n  - mail\nFrozen:\n  - shop\n\n"
	const swapped = "Allowed:\n  - shop\nFrozen:\n  - mail\n\n"
	cases{
		"indented tasks": {ids, "todo:\n  - T1\nann:\nbob:\n", "todo:\nann:\nbob:\n  - T1\n", "todo:\nann:\n  - T1\nbob:\n", refused},
		"above a list":   {list, rules + "# L\n- a\n", rules + "# L\n- A\n", swapped + "# L\n- a\n", refused},
		"above sections": {sections, rules + "## A\n", rules + "## A\nx\n", swapped + "## A\n", refused},
		"by the PUT":     {list, rules + "# L\n- a\n", swapped + "# L\n- a\n", rules + "# L\n- A\n", swapped + "# L\n- A\n"},
		"two headings":   {list, "# A\n- a\n# B\n- b\n", "# A\n- a\n- c\n# B\n- b\n", "# B\n- b\n# A\n- a\n", refused},
	}.check(t)
}

func TestAStampIsOneLabelledValue(t *testing.T) {
	meta := func(state, at, tasks string) string {
		return `{"meta": {"state": "` + state + `", "last_updated": "` + at + `"}, "t": [` + tasks + `]}`
	}
	cases{
		"in an object":      {stamped(list), meta("go", "0", "1"), meta("go", "2", "1, 3"), meta("go", "1", "1, 2"), meta("go", "2", "1, 2, 3")},
		"beside a STOP":     {stamped(list), meta("go", "0", "1"), meta("go", "2", "1, 3"), meta("STOP", "1", "1"), refused},
		"in each task":      {stamped(list), `{"a":{"by":0,"updated":0},"b":{"updated":0}}`, `{"a":{"by":2,"updated":2},"b":{"updated":0}}`, `{"a":{"by":1,"updated":1},"b":{"updated":0}}`, refused},
		"in an array":       {stamped(numbers), `{"n":1000,"p":[{"updated":0}]}`, `{"n":999,"p":[{"updated":2}]}`, `{"n":999,"p":[{"updated":1}]}`, refused},
		"a count":           {stamped(numbers), `{"rows_updated":1000}`, `{"rows_updated":1001}`, `{"rows_updated":1002}`, `{"rows_updated":1003}`},
		"when and who":      {stamped(list), `{"updated_at":0,"updated_by":"x","t":[]}`, `{"updated_at":2,"updated_by":"b","t":[2]}`, `{"updated_at":1,"updated_by":"a","t":[1]}`, `{"updated_at":2,"updated_by":"b","t":[1,2]}`},
		"a date and a name": {stamped(list), "_Last updated: never_\n- a\n", "_Last updated: Sun, 10 Jan 2027 09:02 UTC by bob_\n- a\n- b\n", "_Last updated: 9 by ann_\n- A\n", "_Last updated: Sun, 10 Jan 2027 09:02 UTC by bob_\n- A\n- b\n"},
		"the rest of it":    {stamped(list), "updated: 0\n- a\n", "updated: 2\n- A\n", "updated: 1, launch cancelled\n- a\n", refused},
		"another label":     {stamped(list), "updated: 0 | state: go\n- a\n", "updated: 2 | state: go\n- A\n", "updated: 1 | state: STOP\n- a\n", refused},
		"a task":            {stamped(list), "updated: 0\n- [ ] get it updated\n", "updated: 2\n- [b] get it updated\n", "updated: 1\n- [a] get it updated\n", refused},
		"a row":             {stamped(list), "|a|updated: 0|\n", "|b|updated: 0|\n", "|c|updated: 0|\n", refused},
		"prose":             {stamped(sections), "## A\nx\n", "## A\ny\n", "## A\nx\nThe keys must be updated first.\n", refused},
		"a log's line":      {stamped(log), "# L\ncy updated it\n", "# L\nbob updated it\ncy updated it\n", "# L\nann ran\ncy updated it\n", "# L\nbob updated it\nann ran\ncy updated it\n"},
		"one that is left":  {stamped(sections), "## A\nx\n\nupdated: 0\n", "## A\ny\n\nupdated: 0\n", "## A\nx\n\nupdated: 1\n", "## A\ny\n\nupdated: 1\n"},
	}.check(t)
}

func TestAStampEndsWithItsTimeAndWriter(t *testing.T) {
	d := stamped(list)
	for _, value := range []string{": 0", " at 12 by a5", ": never", ": 2027-01-10T09:00:05Z", ": Jan 10, 2027 at 9:02 pm CET by ann", " by @ann on 10/01/2027, 09:00", ": Sun, 10 Jan 2027 09:02 UTC",
		": 10-01-2027 13:07:15,123", ": 13:07 MSK by Agent Bob", ": Sun Jan 10 13:07:15 UTC 2027", ": step 7 by team/bob", ": `20270110T130715Z`", ": 13:07 (UTC) by agent 7"} {
		if text := "_Last updated" + value + "_\n- a\n"; distance(d.text(text), d.text("_Last updated"+map[byte]string{':': ":"}[value[0]]+" 8:00_\n- a\n")) != 0 {
			t.Errorf("%q is not all stamp", value)
		}
	}
	for line, values := range map[string][2]string{
		"updated: 09:00 by cat, $%s left": {"5000", "1000"}, "updated: 09:00 %s": {"v12", "v13"}, "updated: 09:00 (%s)": {"OPEN", "FROZEN"}, "updated: 9:00 %s": {"WAIT", "HALT"},
		"updated: 9:00 by ann %s": {"Approved", "Cancelled"}, "09:00 - updated %s rows": {"5", "500"}, "Budget, updated: %s": {"500", "100"}, "updated: Jan 10, %s": {"5000", "1000"},
		"updated: 9:00%s": {"", " (off)"}, "updated: 9:00 (%s)": {"open", "frozen"}, "updated: 9:00, %s cancelled": {"lunch", "launch"},
	} {
		if distance(d.text(fmt.Sprintf(line, values[0])), d.text(fmt.Sprintf(line, values[1]))) == 0 {
			t.Errorf("%q hides its value", line)
		}
	}
}

func TestEntriesOfALogMayEndWithOneLine(t *testing.T) {
	for _, form := range []string{"- WHO\n\n---\n\n", "- WHO\nDone.\n", "- ran\n~ WHO\n", "{\n  \"by\": \"WHO\"\n}\n", "> WHO\n***\n", "WHO\n\nResult\n------\nok\n"} {
		by := func(who string) string { return strings.ReplaceAll(form, "WHO", who) }
		base := "# Log\n\n" + by("cat")
		cases{form: {log, base, base + by("bob"), base + by("ann") + by("dan"), base + by("ann") + by("dan") + by("bob")}}.check(t)
	}
	cases{"another's label": {log, "Bob:\n", "Bob:\n- x\nDone.\n", "Bob:\n- y\nAnn:\n- z\nDone.\n", refused}}.check(t)
	cases{"both go on": {log, "E\n  a\n", "E\n  a\n  ok\nE\n  c\n", "E\n  a\n  slow\nE\n  b\n", refused}}.check(t)
	cases{"a detail, and a like entry": {log, "- x\n  a\n", "- x\n  a\n  ok\n- x\n", "- x\n  a\n- x\n  b\n", refused}}.check(t)
}

func TestRecordsOfALogStayApart(t *testing.T) {
	cases{
		"at the top":          {log, "old\n", "bob\n1\n\nold\n", "ann\n2\n\nold\n", "bob\n1\n\nann\n2\n\nold\n"},
		"in an empty log":     {log, "", "bob\n1\n\n", "ann\n2\n\n", "ann\n2\n\nbob\n1\n\n"},
		"ended by a blank":    {log, "a\n", "a\nbob\n\n", "a\nann\n\n", "a\nann\n\nbob\n\n"},
		"only the PUT's":      {log, "a\n", "a\nbob\n\n", "a\nann", "a\nann\nbob\n\n"},
		"rows above a footer": {log, "|1|\n\nend\n", "|1|\n|bob|\n\nend\n", "|1|\n|ann|\n\nend\n", "|1|\n|bob|\n|ann|\n\nend\n"},
		"rows above a blank":  {log, "|1|\n\n", "|1|\n|bob|\n\n", "|1|\n|ann|\n\n", "|1|\n|ann|\n|bob|\n\n"},
		"below a title":       {log, "# L\n\n- a\n", "# L\n\n- bob\n- a\n", "# L\n\n- ann\n- a\n", "# L\n\n- bob\n- ann\n- a\n"},
		"begun by one":        {log, "a\n", "a\n\nbob\n", "a\n\nann\n", "a\n\nann\n\nbob\n"},
	}.check(t)
}

func TestANewEntryReplacesOneEntryAtMost(t *testing.T) {
	const board = "- T1\n- T2\n- T3 cy\n- T4 after T3\n"
	const claimed, jobs = "- ann T1\n- T2\n- T3 cy\n- T4 after T3\n", "# O\n- [ ] hall\n- [ ] big band\n- [ ] menus\n# D\n"
	const tasks = `[{"id":"T1"},{"id":"T3"}`
	cases{
		"a dependent":        {ids, board, "- T1\n- T2\n- bob T4 after T3\n", claimed, "refused: it leaves out 1"},
		"a note":             {ids, board, "- T1\n- bob T2\n\n(T3 and T4 unchanged)\n", claimed, "refused: it leaves out 2"},
		"as an item":         {ids, board, "- T1\n- bob T2\n- T3 and T4 unchanged\n", claimed, "refused: it leaves out 1"},
		"sorted members":     {ids, tasks + `]`, `[{"id":"T1"},{"after":"T3","id":"T4"}]`, `[{"id":"T1","by":1},{"id":"T3"}]`, "refused: it leaves out 1"},
		"a quoted id":        {ids, "- T1\n- T2\n", "- T1\n- T3 follows id: T2\n", "- ann T1\n- T2\n", "refused: it leaves out 1"},
		"a new one far away": {list, jobs, "# O\n- [ ] hall\n- [ ] menus\n- [ ] cake\n# D\n", jobs + "- x\n", "refused: it leaves out 1"},
		"ticked and moved":   {list, jobs, "# O\n- [ ] hall\n- [ ] menus\n# D\n- [x] big band\n", jobs + "- x\n", "# O\n- [ ] hall\n- [ ] menus\n# D\n- x\n- [x] big band\n"},
	}.check(t)
}

func TestAnEntryThatIsOnlyRewrittenAlongIsNotTheSessionsToRemove(t *testing.T) {
	const board = "# B\n- T1\n- T2\n"
	for _, d := range []*Declaration{list, ids} {
		for _, wrote := range []string{"# B\n* T1\n* T2\n", "# B\nA note.\n- T1\n- T2\n"} {
			own := d.Recall(Own{}.Wrote(d.text(board), d.text(wrote)), false)
			if got := merged(d, wrote, wrote[:len(wrote)-5], wrote+"- T3\n", own.entries...); !strings.HasPrefix(got, "refused: it leaves out 1") {
				t.Errorf("after %q it gave %q", wrote, got)
			}
		}
	}
}

func TestRemovingARewordedEntryLosesNoChangeThatWasNotRead(t *testing.T) {
	const board, reworded, removed = "- T1 hall\n- T2 band\n", "- T1 hall\n- T2 band, soon\n", "- T1 hall\n"
	for _, d := range []*Declaration{list, ids} {
		own := d.Recall(Own{}.Wrote(d.text(board), d.text(reworded)), false)
		for current, want := range map[string]string{
			"- ann T1 hall\n- T2 band, soon\n":     "- ann T1 hall\n",
			reworded + "- T3 cake\n":               removed + "- T3 cake\n",
			"- T1 hall\n- ann T2 band, soon\n":     refused,
			reworded + "  ann has paid\n":          refused,
			board:                                  refused,
			"- T1 hall\n# Done\n- T2 band, soon\n": refused,
		} {
			if got := merged(d, reworded, removed, current, own.entries...); got != want && (want != refused || !strings.HasPrefix(got, want)) {
				t.Errorf("at %q it gave %q", current, got)
			}
		}
	}
}

func TestAnIDIsTheSameHoweverItIsSpelled(t *testing.T) {
	with := func(pattern string) *Declaration { return &Declaration{Kind: List, ID: regexp.MustCompile(pattern)} }
	cases{
		"spaces":           {with(`"id":\s*[0-9]+`), `[]`, `[{"id":2,"t":"b"}]`, `[{"id": 2, "t": "a"}]`, refused},
		"a narrow pattern": {with(`"id": [0-9]+`), `[]`, `[{"id":2,"t":"b"}]`, `[{"id": 2, "t": "a"}]`, refused},
		"an escape":        {ids, `[]`, `[{"id":"\u00542","t":"b"}]`, `[{"id":"T2","t":"a"}]`, refused},
		"padding":          {with(`^\| [0-9]+ \|`), "| 1 | x |\n", "| 1 | x |\n| 2  | b |\n", "| 1 | x |\n| 2 | a |\n", refused},
		"quotes":           {with(`id: "?[0-9]+`), "- id: 1\n", "- id: 1\n- id: \"2\"\n", "- id: 1\n- id: 2\n", refused},
		"two ids":          {with(`"id":\s*[0-9]+`), `[]`, `[{"id":3}]`, `[{"id": 2}]`, `[{"id": 2},{"id":3}]`},
		"one new heading":  {sections, "## A\n", "## A\n## B\nbob\n", "## A\n## B\nann\n", refused},
	}.check(t)
}

func TestIdenticalEntriesKeepTheirPlaces(t *testing.T) {
	cases{
		"amounts":           {list, `[1000, 1200, 1000, 900]`, `[800, 1200, 1000, 900]`, `[1000, 1100, 1000, 900]`, `[800, 1100, 1000, 900]`},
		"numbered":          {list, "1. free\n2. cy\n3. free\n", "1. bob\n2. cy\n3. free\n", "1. free\n2. ann\n3. free\n", "1. bob\n2. ann\n3. free\n"},
		"both take one":     {list, "- free\n- free\n", "- bob\n- free\n", "- ann\n- free\n", refused},
		"swapped amounts":   {list, `[1000, 1200, 900]`, `[1000, 800, 900]`, `[1200, 1000, 900]`, refused},
		"a value reappears": {list, "- ann\n- free\n", "- ann\n- bob\n", "- free\n- cy\n", refused},
	}.check(t)
}

func TestANewEntryStaysOnItsSideOfAChangedOne(t *testing.T) {
	const steps, backedUp = "- T1 stop\n- T2 drop\n- T3 start\n", "- T1 stop\n- T4 back up\n- T2 drop\n- T3 start\n"
	for _, d := range []*Declaration{list, ids} {
		cases{
			"before it":        {d, steps, backedUp, "- T1 stop\n- ann T2 drop\n- T3 start\n", "- T1 stop\n- T4 back up\n- ann T2 drop\n- T3 start\n"},
			"after it":         {d, steps, backedUp, "- ann T1 stop\n- T2 drop\n- T3 start\n", "- ann T1 stop\n- T4 back up\n- T2 drop\n- T3 start\n"},
			"at the top":       {d, steps, "- T3 start\n- T1 stop\n- T2 drop\n", "- ann T1 stop\n- T2 drop\n- T3 start\n", "- T3 start\n- ann T1 stop\n- T2 drop\n"},
			"it has gone up":   {d, steps, backedUp, "- T2 drop\n- T1 stop\n- T3 start\n", refused},
			"and been changed": {d, steps, backedUp, "- ann T2 drop\n- T1 stop\n- T5 wait\n- T3 start\n", refused},
		}.check(t)
	}
	const both = "- ann T1 stop\n- ann T2 drop\n- T3 start\n"
	cases{
		"between two":         {ids, steps, backedUp, both, "- ann T1 stop\n- T4 back up\n- ann T2 drop\n- T3 start\n"},
		"between two, no ids": {list, steps, backedUp, both, refused},
	}.check(t)
}

func TestALineOfALogKeepsItsParent(t *testing.T) {
	cases{
		"a detail":              {log, "- bob\n", "- bob\n  failed\n", "- bob\n- ann\n", refused},
		"two details":           {log, "- bob\n", "- bob\n  failed\n", "- bob\n  slow\n", "- bob\n  slow\n  failed\n"},
		"whole entries":         {log, "- a\n", "- a\n- bob\n  failed\n", "- a\n- ann\n  ok\n", "- a\n- ann\n  ok\n- bob\n  failed\n"},
		"an identical entry":    {log, "- failed\n  api\n", "- failed\n  api\n  fixed\n", "- failed\n  api\n- failed\n  web\n", refused},
		"an identical heading":  {log, "## Update\na\n", "## Update\na\nb\n", "## Update\na\n## Update\nc\n", refused},
		"whole ones":            {log, "## U\na\n", "## U\na\n## U\nb\n", "## U\na\n## U\nc\n", "## U\na\n## U\nc\n## U\nb\n"},
		"an underlined heading": {log, "Mon\n===\na\n", "Mon\n===\na\nb\n", "Mon\n===\na\nTue\n===\nc\n", refused},
		"two of those":          {log, "a\n", "a\n\nBob\n----\nb\n", "a\n\nAnn\n----\nc\n", "a\n\nAnn\n----\nc\n\nBob\n----\nb\n"},
		"separators":            {log, "a\n", "a\n---\nb\n", "a\n---\nc\nd\n", "a\n---\nc\nd\n---\nb\n"},
		"its output":            {log, "- bob\n", "- bob\n```\nfailed\n```\n", "- bob\n- ann\n", refused},
		"a quote":               {log, "bob ran\n", "bob ran\n> failed\n", "bob ran\nann ran\n", refused},
		"entries with output":   {log, "a\n", "a\nbob\n```\nx\n```\n", "a\nann\n> y\n", "a\nann\n> y\nbob\n```\nx\n```\n"},
		"a note in a list":      {list, "- bob\n", "- bob\n> failed\n", "- bob\n- ann\n", refused},
		"the last heading":      {log, "## Mon\n", "## Mon\n- bob\n", "## Mon\n## Tue\n- ann\n", refused},
		"a label":               {log, "Bob:\n", "Bob:\n- x\n", "Bob:\nAnn:\n", refused},
		"an open fence":         {log, "a\n", "a\nbob\n", "a\n```\n", refused},
		"another's, at the top": {log, "# L\n## Mon\n", "# L\n## Tue\n## Mon\n", "# L\n- ann\n## Mon\n", refused},
	}.check(t)
}

func TestASumIsNoTimeAndPassesNoLimit(t *testing.T) {
	cases{
		"seconds":           {numbers, `{"at":1799570000}`, `{"at":1799656401}`, `{"at":1799656400}`, refused},
		"milliseconds":      {numbers, `{"at":1799570000000}`, `{"at":1799570000002}`, `{"at":1799570000001}`, refused},
		"an earlier one":    {numbers, `{"at":1799570000}`, `{"at":1799483600}`, `{"at":1799483600}`, refused},
		"one side's":        {numbers, `{"at":1799570000,"n":900}`, `{"at":1799483600,"n":900}`, `{"at":1799570000,"n":899}`, `{"at":1799483600,"n":899}`},
		"a large budget":    {numbers, `{"n":3000000000}`, `{"n":2999999990}`, `{"n":2999999999}`, `{"n":2999999989}`},
		"a time by no name": {numbers, `{"x":1799570000}`, `{"x":1799656401}`, `{"x":1799656400}`, refused},
		"a limit":           {numbers, `{"max":10000,"n":9950}`, `{"max":10000,"n":10000}`, `{"max":10000,"n":10000}`, refused},
		"up to it":          {numbers, `{"max":10000,"n":9950}`, `{"max":10000,"n":9975}`, `{"max":10000,"n":9975}`, `{"max":10000,"n":10000}`},
		"a lowered one":     {numbers, `{"max":10000,"n":9950}`, `{"max":10000,"n":9990}`, `{"max":9960,"n":9950}`, refused},
		"a floor":           {numbers, `{"min":9000,"n":9050}`, `{"min":9000,"n":9010}`, `{"min":9000,"n":9010}`, refused},
		"two accounts":      {numbers, `{"a":9000,"b":9000}`, `{"a":8990,"b":9000}`, `{"a":9000,"b":8950}`, `{"a":8990,"b":8950}`},
	}.check(t)
}

func TestNoMergeRestsOnWhatANameSuggests(t *testing.T) {
	for _, name := range []string{"go_live", "n", "budget_reset", "tokensRefresh"} {
		for _, moved := range []int{1799570000 - 86400, 1799570000 + 86400} {
			at := func(n int) string { return fmt.Sprintf(`{%q:%d}`, name, n) }
			cases{name: {numbers, at(1799570000), at(moved), at(moved), refused}}.check(t)
			staleAt(t, numbers, at(1799570000), at(1799570000), map[string]bool{at(moved): true})
		}
	}
	for _, form := range []string{"9:00 - WORD", "9:00 (WORD)", "9:00, WORD", "WORD at 9:00", "9:00 by Ann WORD"} {
		for _, words := range [][3]string{{"green", "amber", "red"}, {"Green", "Amber", "Red"}} {
			text := func(word int, items string) string {
				return "updated: " + strings.Replace(form, "WORD", words[word], 1) + "\n" + items
			}
			cases{
				form + " is left":        {stamped(list), text(0, "- a\n"), text(0, "- A\n"), text(2, "- a\n"), refused},
				form + " is overwritten": {stamped(list), text(0, "- a\n"), text(1, "- A\n"), text(2, "- a\n"), refused},
			}.check(t)
			staleAt(t, stamped(list), text(0, "- a\n"), text(0, "- A\n"), map[string]bool{text(2, "- A\n"): true, text(0, "- A\n- b\n"): false})
		}
	}
}
