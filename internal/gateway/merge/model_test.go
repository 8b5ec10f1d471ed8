package merge

// Sessions edit documents that are written from a model, and each accepted PUT is judged by that model.
// It knows which entry is which, where the merge has only their texts.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type task struct {
	id, number   int
	title, owner string
	sign         string
	nested       bool // its last line is indented further
}

// A plan of work has tasks in columns, a note that must stop everybody, and a stamp.
type document struct {
	note, stamp string
	columns     [2][]task
}

func (d document) clone() document {
	d.columns = [2][]task{slices.Clone(d.columns[0]), slices.Clone(d.columns[1])}
	return d
}

func (d *document) find(id int) (column, at int) {
	for column := range d.columns {
		if at := slices.IndexFunc(d.columns[column], func(t task) bool { return t.id == id }); at >= 0 {
			return column, at
		}
	}
	return -1, -1
}

func (t task) pad() string { return map[bool]string{true: "  "}[t.nested] }

// A form writes documents of one layout.
type form struct {
	name  string
	kind  Kind
	write func(document) string
	// oneColumn and unordered say what it cannot show. In a rota many tasks read the same, and none comes or goes. Numbers are rewritten.
	oneColumn, unordered, rota, numbered bool
	// inFrame is set if its tasks are no entries, so that any change stops the others.
	inFrame bool
}

func inLines(top, column string, entry func(task) string) func(document) string {
	return func(d document) string {
		text := fmt.Sprintf(top, d.stamp, d.note)
		for i, tasks := range d.columns {
			if column != "" {
				text += fmt.Sprintf(column, []string{"todo", "doing"}[i])
			}
			for _, t := range tasks {
				text += entry(t)
			}
		}
		return text
	}
}

func (t task) object() map[string]any {
	return map[string]any{"after": t.sign + t.pad(), "id": fmt.Sprint("T", t.id), "owner": t.owner, "title": t.title}
}

func objects(tasks []task) []any {
	all := []any{}
	for _, t := range tasks {
		all = append(all, t.object())
	}
	return all
}

func asJSON(value any) string {
	text, _ := json.MarshalIndent(value, "", "  ")
	return string(text) + "\n"
}

const markdownTop, yamlTop = "# Board\n\nLast updated: %s | State: %s\n", "updated: %s\nstate: %s\n"

var forms = []form{
	{name: "board", kind: List, write: inLines(markdownTop, "\n## %s\n", func(t task) string {
		return fmt.Sprintf("%s [%s] T%d %s%s\n", t.sign, t.owner, t.id, t.title, map[bool]string{true: " (soon)"}[t.nested])
	})},
	{name: "nested", kind: List, write: inLines(markdownTop, "\n%s:\n", func(t task) string {
		return fmt.Sprintf("%s T%d %s\n  - owner: %s\n  %s- check it\n", t.sign, t.id, t.title, t.owner, t.pad())
	})},
	{name: "numbered", kind: List, oneColumn: true, numbered: true, write: inLines(markdownTop+"\n", "", func(t task) string {
		return fmt.Sprintf("%d. T%d %s (%s) %s%s5\n", t.number, t.id, t.title, t.owner, t.sign, t.pad())
	})},
	{name: "table", kind: List, write: inLines(markdownTop, "\n## %s\n\n| id | task | owner |\n|---|---|---|\n", func(t task) string {
		return fmt.Sprintf("| T%d | %s %s%s5 | %s |\n", t.id, t.title, t.sign, t.pad(), t.owner)
	})},
	{name: "sections", kind: Sections, write: inLines(markdownTop, "\n# %s\n", func(t task) string {
		return fmt.Sprintf("\n## T%d %s\n\nOwner: %s\n\n```python\n# run it\nif ok:\n  go()\n%sdone(%s1)\n```\n", t.id, t.title, t.owner, t.pad(), t.sign)
	})},
	{name: "YAML", kind: List, write: inLines(yamlTop, "%s:\n", func(t task) string {
		return fmt.Sprintf("- assignee: %s\n  id: T%d\n  title: %s\n  limits:\n    cpu: %s2\n  %smemory: 4\n", t.owner, t.id, t.title, t.sign, t.pad())
	})},
	{name: "indented YAML", kind: List, inFrame: true, write: inLines(yamlTop, "%s:\n", func(t task) string {
		return fmt.Sprintf("  - id: T%d\n    owner: %s\n    limits:\n      cpu: %s2\n    %smemory: 4\n", t.id, t.owner, t.sign, t.pad())
	})},
	{name: "rota", kind: List, oneColumn: true, rota: true, write: inLines(markdownTop+"\n", "", func(t task) string {
		return fmt.Sprintf("%s %s%s.\n", t.sign, t.owner, t.pad())
	})},
	{name: "JSON Lines", kind: List, oneColumn: true, write: inLines("updated: %s\nstate: %s\n", "", func(t task) string {
		line, _ := json.Marshal(t.object())
		return string(line) + "\n"
	})},
	{name: "JSON arrays", kind: List, write: func(d document) string {
		return asJSON(map[string]any{"meta": map[string]any{"state": d.note, "last_updated": d.stamp}, "todo": objects(d.columns[0]), "doing": objects(d.columns[1])})
	}},
	{name: "JSON members", kind: List, oneColumn: true, unordered: true, write: func(d document) string {
		members := map[string]any{"updated_at": d.stamp}
		for _, t := range d.columns[0] {
			members[fmt.Sprint("T", t.id)] = t.object()
		}
		return asJSON(members)
	}},
}

// respell writes a text as another tool would, with no change of its meaning.
func respell(r *rand.Rand, text string) string {
	var compact bytes.Buffer
	switch r.IntN(6) {
	case 0:
		return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")
	case 1:
		if json.Compact(&compact, []byte(text)) == nil {
			return compact.String()
		}
		return strings.NewReplacer("\n| ", "\n|   ", "|---", "|------").Replace(strings.TrimSuffix(text, "\n"))
	}
	return text
}

var padding = regexp.MustCompile(`\| +|\|-+`)

// meaning takes out again what respell has put in.
func meaning(text string) string {
	var value any
	if text = strings.TrimPrefix(text, "\ufeff"); json.Unmarshal([]byte(text), &value) == nil {
		return asJSON(value)
	}
	return padding.ReplaceAllString(strings.TrimSuffix(strings.ReplaceAll(text, "\r\n", "\n"), "\n"), "|")
}

// An edit is what a session does to one task: it has a text before or after, or both, and a new place if it is added or moved.
type edit struct {
	was, is    *task
	placed     bool
	column     int
	neighbours [2]int // the ids before and after its new place, or 0
}

type team struct {
	*rand.Rand
	form
	*Declaration
	truth  document
	stored string
	steps  int
	// mergeable counts the PUTs from older texts for which the model has a result, and merged those that were accepted.
	mergeable, merged int
}

func newTeam(f form, seed int) *team {
	t := &team{Rand: rand.New(rand.NewPCG(uint64(seed), 70)), form: f, Declaration: &Declaration{Kind: f.kind, Stamp: "updated", Drops: 1}}
	if t.truth = (document{note: "go", stamp: "09:00"}); seed%2 == 0 && !f.rota {
		t.ID = ids.ID
	}
	for range 4 + t.IntN(8) {
		column, added := t.column(), t.newTask()
		if added.number = t.steps; f.rota && t.IntN(2) == 0 {
			added.owner = fmt.Sprint("guest", added.id)
		}
		t.truth.columns[column] = append(t.truth.columns[column], added)
	}
	t.stored = f.write(t.truth)
	return t
}

func (t *team) column() int { return t.IntN(map[bool]int{false: 2, true: 1}[t.oneColumn]) }

func (t *team) newTask() task {
	t.steps++
	return task{id: t.steps, title: []string{"Book the hall", "Get the list updated", "Call the band", "Pay"}[t.IntN(4)], owner: "free", sign: "-"}
}

// change makes one edit of a session's copy, and those that it entails.
func (t *team) change(d *document) []edit {
	column := t.column()
	tasks, what := d.columns[column], t.IntN(10)
	if t.rota || t.unordered && what >= 8 {
		what = t.IntN(5)
	}
	var e edit
	at := t.IntN(max(1, len(tasks)))
	if len(tasks) == 0 || what == 5 || what == 6 {
		e.is, e.placed = new(t.newTask()), true
	} else {
		t.steps++
		e.was, e.is, e.placed = new(tasks[at]), new(tasks[at]), what >= 8
		switch what {
		case 0, 1, 2, 9:
			e.is.owner = fmt.Sprint("agent", t.steps)
		case 3:
			e.is.nested = !e.is.nested
		case 4:
			e.is.sign = map[string]string{"-": "+", "+": "-"}[e.is.sign]
		case 7:
			e.is = nil
		}
		if e.placed || e.is == nil {
			d.columns[column] = slices.Delete(tasks, at, at+1)
		} else {
			tasks[at] = *e.is
		}
	}
	if e.placed {
		e.column = t.column()
		tasks, had := d.columns[e.column], at
		at := []int{0, len(tasks), t.IntN(len(tasks) + 1)}[t.IntN(3)]
		if e.was != nil && e.column == column && at == had {
			e.placed, e.is.owner = false, fmt.Sprint("agent", t.steps)
		}
		if at > 0 {
			e.neighbours[0] = tasks[at-1].id
		}
		if at < len(tasks) {
			e.neighbours[1] = tasks[at].id
		}
		if t.numbered && e.placed {
			e.is.number = at + 1
		}
		d.columns[e.column] = slices.Insert(tasks, at, *e.is)
	}
	edits := []edit{e}
	for i := range d.columns[0] {
		if task := &d.columns[0][i]; t.numbered && (e.placed || e.is == nil) && task.number != i+1 {
			was := *task
			task.number = i + 1
			edits = append(edits, edit{was: &was, is: new(*task)})
		}
	}
	return edits
}

// outcomes returns all that an edit may make of a document. There is none if another has changed its task.
func (t *team) outcomes(d, base document, e edit) (all []document) {
	d = d.clone()
	if e.was != nil {
		column, at := d.find(e.was.id)
		if had, _ := base.find(e.was.id); column != had || d.columns[column][at] != *e.was {
			return nil
		} else if e.is != nil && !e.placed {
			d.columns[column][at] = *e.is
			return []document{d}
		}
		d.columns[column] = slices.Delete(d.columns[column], at, at+1)
	}
	if !e.placed {
		return []document{d}
	}
	from, end := 0, len(d.columns[e.column])
	if column, at := d.find(e.neighbours[0]); column == e.column && !t.unordered {
		from = at + 1
	}
	if column, at := d.find(e.neighbours[1]); column == e.column && !t.unordered {
		end = at
	}
	for at := from; at <= end; at++ {
		made := d.clone()
		made.columns[e.column] = slices.Insert(made.columns[e.column], at, *e.is)
		all = append(all, made)
	}
	return all
}

// A session has the document that it last fetched or sent.
type session struct {
	document
	text string
}

// put has a session make a change, and judges the result if that is accepted.
func (t *team) put(test *testing.T, s *session) (edits []edit, accepted bool) {
	test.Helper()
	sent := s.clone()
	if t.IntN(25) == 0 && !t.unordered {
		sent.note = fmt.Sprint("stop", t.steps)
	} else {
		edits = t.change(&sent)
	}
	if t.IntN(2) == 0 {
		sent.stamp = fmt.Sprintf("10:%02d by agent%d", t.steps%60, t.steps)
	}
	text := respell(t.Rand, t.write(sent))
	result, err := Merge(t.text(s.text), t.text(text), t.text(t.stored), nil)
	possible := []document{t.truth}
	for _, e := range edits {
		var next []document
		for _, d := range possible {
			next = append(next, t.outcomes(d, s.document, e)...)
		}
		possible = next
	}
	if s.text != t.stored && edits != nil && possible != nil && t.truth.note == s.note {
		if t.mergeable++; err == nil {
			t.merged++
		}
	}
	if err != nil {
		if s.text == t.stored && !t.inFrame && !t.numbered {
			test.Fatalf("%v, though nobody else has written:\n%s\n%s", err, s.text, text)
		}
		return edits, false
	}
	for _, d := range possible {
		if sent.stamp != s.stamp {
			d.stamp = sent.stamp
		}
		if d.note = sent.note; t.truth.note == s.note && meaning(t.write(d)) == meaning(string(result.content)) {
			t.truth, t.stored, *s = d, string(result.content), session{sent, text}
			return edits, true
		}
	}
	test.Fatalf("with ids %v, from\n%s\nthe PUT\n%s\nwas merged into\n%s\nand gave\n%s", t.ID, s.text, text, t.stored, result.content)
	return nil, false
}

func seeds() int { return map[bool]int{true: 30, false: 300}[testing.Short()] }

func TestEachAcceptedPutIsRightByTheModel(t *testing.T) {
	for _, f := range forms {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			mergeable, merged := 0, 0
			for seed := range seeds() {
				team := newTeam(f, seed)
				sessions := slices.Repeat([]session{{team.truth, team.stored}}, 3)
				for range 12 {
					s := &sessions[team.IntN(len(sessions))]
					if _, accepted := team.put(t, s); !accepted || team.IntN(2) == 0 {
						*s = session{team.truth, team.stored}
					}
				}
				mergeable, merged = mergeable+team.mergeable, merged+team.merged
			}
			if t.Logf("%d of %d", merged, mergeable); 4*merged < 3*mergeable && !f.inFrame && !f.rota {
				t.Errorf("only %d of %d PUTs from older texts were merged", merged, mergeable)
			}
		})
	}
}

// Edits are independent if they are of different tasks, wherever those are.
func TestNineOfTenIndependentEditsAreMerged(t *testing.T) {
	for _, f := range forms {
		if f.inFrame || f.rota {
			continue
		}
		tried, merged := 0, 0
		for seed := range 400 {
			team := newTeam(f, seed)
			ann, bob := session{team.truth, team.stored}, session{team.truth, team.stored}
			anns, _ := team.put(t, &ann)
			bobs, accepted := team.put(t, &bob)
			shared := slices.ContainsFunc(anns, func(a edit) bool {
				return slices.ContainsFunc(bobs, func(b edit) bool { return a.was != nil && b.was != nil && a.was.id == b.was.id })
			})
			if anns != nil && bobs != nil && !shared {
				if tried++; accepted {
					merged++
				}
			}
		}
		if t.Logf("%s: %d of %d", f.name, merged, tried); 10*merged < 9*tried {
			t.Errorf("%s: only %d of %d were merged", f.name, merged, tried)
		}
	}
}

// A line of a log belongs to the line of the model that is its parent, wherever others' lines land.
func TestEachLineOfALogStaysUnderItsParent(t *testing.T) {
	parentsOf := func(text string) map[string]string {
		parents, day, entry := map[string]string{}, "", ""
		for line := range strings.Lines(text) {
			switch line[0] {
			case '#':
				day, entry = line, line
			case ' ':
				parents[line] = entry
			default:
				parents[line], entry = day, line
			}
		}
		return parents
	}
	for seed := range seeds() {
		r, stored := rand.New(rand.NewPCG(uint64(seed), 70)), "## day\n- began\n"
		held, want := slices.Repeat([]string{stored}, 3), parentsOf(stored)
		for step := range 15 {
			base, run := &held[r.IntN(len(held))], ""
			for i := range 1 + r.IntN(3) {
				run += fmt.Sprintf("%s %d.%d\n", []string{"## day", "- did", "- did", "- did", "  - failed"}[r.IntN(5)], step, i)
			}
			sent := *base + run
			if seed%3 == 0 && run[0] != ' ' { // newest first
				sent = strings.Replace(*base, "\n", "\n"+run, 1)
			}
			got := merged(log, *base, sent, stored)
			if strings.HasPrefix(got, "refused") {
				*base = stored
				continue
			}
			had := parentsOf(*base)
			for line, parent := range parentsOf(sent) {
				if was, old := had[line]; !old || was != parent {
					want[line] = parent
				}
			}
			if fmt.Sprint(parentsOf(got)) != fmt.Sprint(want) || len(got) != len(stored)+len(run) || !strings.Contains(got, run) {
				t.Fatalf("from\n%s\nthe PUT\n%s\nwas merged into\n%s\nand gave\n%s", *base, sent, stored, got)
			}
			stored, *base = got, sent
		}
	}
}
