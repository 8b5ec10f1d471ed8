package check_test

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// A textModel is a naive server that keeps real text, so that it can serve parts, adds, takes and blind
// appends. It works in scope session, and decides each commit as it arrives.
type textModel struct {
	*world
	texts    map[string]string
	versions map[string]readgate.Position
	notes    map[string][]*note    // by session
	outcomes map[string]history.Op // by key
	findings map[string]note       // by key
}

// A note is a recorded read.
type note struct {
	shard             string // or a folder
	part              history.Question
	version           readgate.Position
	answer            string
	permits, belonged bool
	finding, refusal  bool
}

const (
	noSuchPart  = "\x00"
	brokenBound = "broken"
)

var (
	sectionsOf = regexp.MustCompile(`## (.)\n[^#]*`)
	balancesOf = regexp.MustCompile(`"(.)": (-?\d+)`)
)

func newTextModel(w *world) server {
	return &textModel{w, map[string]string{}, map[string]readgate.Position{}, map[string][]*note{}, map[string]history.Op{}, map[string]note{}}
}

// sum returns a budget after an add, or nothing if that breaks the bound.
func sum(text string, add history.Add) string {
	for _, match := range balancesOf.FindAllStringSubmatch(text, -1) {
		if n, _ := strconv.ParseInt(match[2], 10, 64); "/"+match[1] == add.Pointer && n+add.Amount >= *add.Min {
			return strings.Replace(text, match[0], fmt.Sprintf("%q: %d", match[1], n+add.Amount), 1)
		}
	}
	return ""
}

func (m *textModel) answer(shard string, q history.Question) (answer string) {
	text, exists := m.texts[shard]
	for _, match := range sectionsOf.FindAllStringSubmatch(text, -1) {
		if q.Kind == history.Outline {
			answer += "## " + match[1] + "\n"
		} else if q.Kind == history.Section && q.Text == match[1] {
			answer = match[0]
		}
	}
	for _, match := range balancesOf.FindAllStringSubmatch(text, -1) {
		if q.Kind == history.Pointer && q.Text == "/"+match[1] {
			answer = match[2]
		}
	}
	for line := range strings.Lines(text) {
		if q.Kind == history.Lines && strings.Contains(line, q.Text) || q.Kind == history.Line && line == q.Text+"\n" {
			answer += line
		}
	}
	if q.Kind == history.Bound && exists && sum(text, q.Add()) == "" {
		return brokenBound
	} else if answer == "" {
		return noSuchPart
	}
	return answer
}

func (m *textModel) forget(session string, ends func(*note) bool) {
	m.notes[session] = slices.DeleteFunc(m.notes[session], ends)
}

func (m *textModel) note(session string, n note) *note {
	m.notes[session] = append(m.notes[session], &n)
	return &n
}

func (m *textModel) read(op *history.Op, _ map[string]document) (written func()) {
	text, exists := m.texts[op.Shard]
	whole := op.Part.Kind == ""
	if !whole {
		text = m.answer(op.Shard, op.Part)
		exists = text != noSuchPart
	}
	op.Status, op.Version = http.StatusNotFound, m.versions[op.Shard]
	if exists {
		op.Status, op.Content = http.StatusOK, history.Sum([]byte(text))
	}
	if exists && !whole && m.strikes("cuts a part short") {
		op.Content = history.Sum([]byte(text[1:]))
	}
	n := m.note(op.Session, note{shard: op.Shard, part: op.Part, version: op.Version, answer: text})
	if op.Kind == history.List {
		op.Status, n.version = http.StatusOK, m.position
		op.Shards = slices.DeleteFunc(slices.Sorted(maps.Keys(m.texts)), func(name string) bool { return !strings.HasPrefix(name, op.Shard) })
	}
	return func() {
		n.permits = whole || exists && op.Part.Kind != history.Outline
		m.forget(op.Session, func(old *note) bool {
			return old.shard == n.shard && old.belonged && (whole || old.part == n.part || m.bug == "lets any part replace a read")
		})
	}
}

func (m *textModel) reset(op *history.Op) {
	op.Status = http.StatusNoContent
	if _, op.Replayed = m.outcomes[op.Key]; !op.Replayed {
		m.notes[op.Session], m.outcomes[op.Key] = nil, *op
	}
}

func (m *textModel) arrive(op *history.Op) (decide func()) {
	first, replay := m.outcomes[op.Key]
	if replay {
		op.Status, op.Code, op.Position, op.Stale, op.Shards = first.Status, first.Code, first.Position, first.Stale, first.Shards
		op.Taken, op.Replayed = first.Taken, true
	} else if m.judge(op); op.Status != http.StatusUnprocessableEntity {
		m.outcomes[op.Key] = *op
	}
	if n, ok := m.findings[op.Key]; ok && !m.strikes(bug("forgets the read of "+cmp.Or(op.Code, "a take"))) {
		if n.shard == op.Taken {
			if n.permits = m.versions[n.shard] == n.version; n.permits {
				op.Content = history.Sum([]byte(m.texts[n.shard]))
			}
		}
		m.note(op.Session, n)
	}
	return func() {}
}

// repeats reports whether a commit tries again what a note found impossible.
func repeats(op *history.Op, n *note) bool {
	if n.refusal {
		return op.Take != nil && op.Take.Shard == n.shard || slices.ContainsFunc(op.Writes, func(w history.Write) bool { return w.Shard == n.shard })
	}
	return n.finding && (op.Take != nil && n.shard == op.Take.From+op.Take.Shard || slices.ContainsFunc(op.Writes, func(w history.Write) bool {
		return w.Change.Add != nil && w.Change.Add.Question() == n.part
	}))
}

func (m *textModel) staleNotes(op *history.Op) (stale []history.Stale) {
	for _, n := range m.notes[op.Session] {
		entry := history.Stale{Shard: n.shard, Part: n.part, Listing: strings.HasSuffix(n.shard, "/"), Read: n.version, Current: m.versions[n.shard]}
		for _, ch := range m.changes {
			if entry.Listing && ch.session != op.Session && strings.HasPrefix(ch.shard, n.shard) {
				entry.Current = ch.position
			}
		}
		same := m.answer(n.shard, n.part) == n.answer && m.bug != "compares a part's versions" || m.strikes("overlooks a changed part")
		if entry.Current <= entry.Read || n.part.Kind != "" && same || repeats(op, n) {
			continue
		}
		if i := slices.IndexFunc(stale, func(s history.Stale) bool { return s.Shard == n.shard && s.Part == n.part }); i >= 0 {
			stale[i].Read = min(stale[i].Read, n.version)
		} else {
			stale = append(stale, entry)
		}
	}
	return stale
}

func (m *textModel) judge(op *history.Op) {
	m.position++
	blind := !slices.ContainsFunc(op.Writes, func(w history.Write) bool { return !w.Partial || w.Change.Edits != nil })
	results := map[string]string{} // an empty text deletes
	if op.Stale = m.staleNotes(op); len(op.Stale) > 0 && (!blind || m.bug != "checks no read of a blind commit") {
		op.Code = "stale_read"
	} else if op.Stale = nil; op.Take != nil {
		m.take(op, results)
	} else {
		m.compose(op, results)
	}
	op.Status = map[string]int{"": http.StatusOK, "edit_mismatch": http.StatusUnprocessableEntity}[op.Code]
	if op.Status == 0 {
		op.Status = http.StatusConflict
	} else if op.Code != "" {
		for _, shard := range op.Shards {
			m.forget(op.Session, func(n *note) bool { return n.refusal && n.shard == shard })
			m.notes[op.Session] = append(m.notes[op.Session], &note{shard: shard, version: m.versions[shard], belonged: true, refusal: true})
		}
		return
	}
	rejected, sighted := op.Code == "stale_read" || op.Code == "unread_target", len(results) > 0
	for shard := range results {
		sighted = sighted && m.fetched(op, shard)
	}
	for _, n := range m.notes[op.Session] {
		n.belonged = n.belonged || rejected || sighted || !blind || m.bug == "takes a blind commit for a decision"
	}
	m.forget(op.Session, func(n *note) bool { return !rejected && repeats(op, n) })
	if op.Code == "" {
		m.store(op, results)
	}
}

func (m *textModel) fetched(op *history.Op, shard string) bool {
	return slices.ContainsFunc(m.notes[op.Session], func(n *note) bool { return n.shard == shard && n.permits && n.part.Kind == "" })
}

// compose works out what a commit's writes leave, or why they cannot be made.
func (m *textModel) compose(op *history.Op, results map[string]string) {
	faults := map[string][]string{}
	for _, w := range op.Writes {
		text, exists := m.texts[w.Shard]
		fault, permitted := "", !exists || m.fetched(op, w.Shard)
		switch change := w.Change; {
		case !w.Partial:
			text = change.Content
		case change.Add != nil:
			add := *change.Add
			if m.strikes("ignores a bound") {
				add.Min = new(int64(-1000))
			} else if m.strikes("adds twice") {
				add.Amount *= 2
			}
			if text, permitted = sum(text, add), true; !exists {
				fault = "edit_mismatch"
			} else if text == "" || m.strikes("imagines a broken bound") {
				fault = "out_of_bounds"
				m.findings[op.Key] = note{shard: w.Shard, part: change.Add.Question(), version: m.versions[w.Shard], answer: brokenBound, finding: true}
			}
		case change.Edits == nil:
			if permitted = true; text == "" || !m.strikes("loses an append") {
				text += change.Append
			}
		default:
			e, inside := change.Edits[0], permitted
			for _, n := range m.notes[op.Session] {
				if n.shard == w.Shard && n.permits && n.answer != noSuchPart {
					permitted, inside = true, inside || strings.Contains(n.answer, e.Old) || m.bug == "edits outside a part"
				}
			}
			if !inside || strings.Count(text, e.Old) != 1 {
				fault = "edit_mismatch"
			}
			text = strings.Replace(text, e.Old, e.New, 1)
		}
		if !permitted {
			fault = "unread_target"
		}
		results[w.Shard], faults[fault] = text, append(faults[fault], w.Shard)
	}
	for _, code := range []string{"out_of_bounds", "edit_mismatch", "unread_target"} { // the last outranks the others
		if faults[code] != nil {
			op.Code, op.Shards = code, faults[code]
		}
	}
	if op.Code != "out_of_bounds" {
		delete(m.findings, op.Key)
	}
}

func (m *textModel) take(op *history.Op, results map[string]string) {
	t := op.Take
	finding := note{shard: t.From, version: m.position, finding: true}
	if t.Shard != "" {
		finding = note{shard: t.Shard, part: history.Question{Kind: history.Lines, Text: t.Old}, version: m.versions[t.Shard], answer: noSuchPart, finding: true}
	}
	op.Code, m.findings[op.Key] = "nothing_to_take", finding
	if m.strikes("overlooks a task") {
		return
	}
	for line := range strings.Lines(m.texts[t.Shard]) {
		if task, state, _ := strings.Cut(line, " "); state == t.Old+"\n" || m.strikes("gives a line out twice") {
			op.Code, op.Taken = "", task+" "+t.New
			results[t.Shard] = strings.Replace(m.texts[t.Shard], line, op.Taken+"\n", 1)
			m.findings[op.Key] = note{shard: t.Shard, part: history.Question{Kind: history.Line, Text: op.Taken}, version: m.position, answer: op.Taken + "\n", permits: true}
			return
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.versions)) {
		text, exists := m.texts[name]
		if rest, inside := strings.CutPrefix(name, t.From); t.Shard == "" && inside && (exists || m.strikes("gives a shard out twice")) {
			if !exists || m.strikes("garbles what it moves") {
				text = "something else"
			}
			op.Code, op.Taken = "", t.To+rest
			results[name], results[op.Taken], m.findings[op.Key] = "", text, note{shard: op.Taken, version: m.position}
			return
		}
	}
}

func (m *textModel) store(op *history.Op, results map[string]string) {
	op.Position = m.position
	for _, shard := range slices.Sorted(maps.Keys(results)) {
		m.texts[shard], m.versions[shard] = results[shard], m.position
		if results[shard] == "" {
			delete(m.texts, shard)
		}
		if strings.HasPrefix(shard, "open/") { // where each shard is only ever created and deleted
			m.changes = append(m.changes, change{m.position, shard, op.Session})
		}
		for _, n := range m.notes[op.Session] {
			if n.shard == shard {
				n.version, n.answer = m.position, m.answer(shard, n.part)
			}
		}
		replaces := slices.ContainsFunc(op.Writes, func(w history.Write) bool { return w.Shard == shard && !w.Partial })
		if replaces || m.fetched(op, shard) || m.bug == "widens a read" {
			m.forget(op.Session, func(n *note) bool { return n.shard == shard })
			m.note(op.Session, note{shard: shard, version: m.position, permits: true, belonged: true})
		}
	}
	m.forget(op.Session, func(n *note) bool { return n.part.Kind == history.Bound && n.answer != brokenBound })
}

// plan draws a few requests about a spec, a log, a budget, a board or a folder of tasks.
func (m *textModel) plan() []history.Op {
	m.serial++
	key, letter := fmt.Sprint("k", m.serial, "."), string("ab"[m.rand.IntN(2)])
	commit := func(writes ...history.Write) history.Op {
		return history.Op{Kind: history.Commit, Key: key, Writes: writes}
	}
	change := func(shard string, c history.Change) history.Write {
		return history.Write{Shard: shard, Partial: c.Content == "", Change: &c}
	}
	part := func(shard string, kind history.QuestionKind, text string) history.Op {
		return history.Op{Shard: shard, Part: history.Question{Kind: kind, Text: text}}
	}
	logged := change("log", history.Change{Append: key + "\n"})
	fresh := [][2]string{{"spec", "## a\na:\n## b\nb:\n"}, {"budget", `{"a": 2, "b": 2}`}, {"board", key + " open\n"}, {"log", "Log\n"}}[m.rand.IntN(4)]
	plans := [][]history.Op{
		{{Kind: history.Reset, Key: key}},
		{{Kind: history.Reset, Key: key}, {Shard: fresh[0]}},
		{{Shard: fresh[0]}, commit(change(fresh[0], history.Change{Content: fresh[1]}))},
		{commit(change(fresh[0], history.Change{Content: fresh[1]}))},
		{commit(logged)},
		{part("spec", history.Outline, ""), part("budget", history.Pointer, "/"+letter)},
		{part("spec", history.Section, letter), commit(change("spec", history.Change{Edits: []history.Edit{{Old: "a:", New: "a:" + key}}}), logged)},
		{commit(change("budget", history.Change{Add: &history.Add{Pointer: "/" + letter, Amount: m.rand.Int64N(4) - 2, Min: new(int64(0))}}))},
		{commit(change("board", history.Change{Append: key + " open\n"}))},
		{part("board", history.Lines, "by"), commit(change("board", history.Change{Edits: []history.Edit{{Old: " by", New: " done by"}}}))},
		{{Kind: history.Commit, Key: key, Take: &history.Take{Shard: "board", Old: "open", New: "by " + key}}},
		{commit(change("open/"+key, history.Change{Content: key}))},
		{{Kind: history.Commit, Key: key, Take: &history.Take{From: "open/", To: "doing/" + letter + "/"}}},
	}
	return plans[m.rand.IntN(len(plans))]
}
