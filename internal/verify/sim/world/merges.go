package world

// Some agents only GET and PUT a declared log, list and budget. The checker holds their requests to the rules of merges.
// auditMerges knows nothing of those, and holds the shards to what the agents meant and were told.

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/verify/history"
)

const (
	mergerPrefix   = "merger"
	declaredPrefix = "with/"
	declaredLog    = declaredPrefix + "log"
	declaredList   = declaredPrefix + "list"
	declaredBudget = declaredPrefix + "budget"
	firstBalance   = 1_000_000
)

// A fate is what an agent knows of its PUT.
type fate uint8

const (
	inDoubt fate = iota
	applied
	notApplied
)

// merges are the fates of the changes that those agents have sent.
type merges struct {
	// lines are the log's, and entries the list's new ones. claims and finishes are by a line of the list.
	lines, entries, claims, finishes map[string]fate
	spends                           map[fate]int
}

func (w *world) declareShards() {
	w.config.Rules[cluster.Merge] = declaredLog + "=log\n" + declaredList + "=list\n" + declaredBudget + "=numbers:1%"
	w.config.Rules[cluster.MergeID] = declaredList + "=T[0-9]+"
	w.config.Rules[cluster.Deal] = pick("", declaredList+"=[ ]=>[offered *]")
}

// header tells the checker of those declarations.
func (w *world) header() history.Header {
	return history.Header{Scope: w.scope, Declared: []history.Declared{
		{Prefix: declaredLog, Kind: history.DeclaredLog},
		{Prefix: declaredList, Kind: history.DeclaredList, ID: "T[0-9]+", Offered: `\[offered [0-9a-f]+\]`, Open: "[ ]"},
		{Prefix: declaredBudget, Kind: history.DeclaredNumbers, Percent: 1},
	}}
}

func (w *world) runMergers() {
	if chance(0.3) {
		return
	}
	filler := strings.Repeat("# A note that makes the shard large enough for deltas\n", pick(0, 30))
	for _, first := range [][2]string{
		{declaredLog, filler + "# Log\n"}, {declaredBudget, budgetOf(firstBalance, firstBalance)},
		{declaredList, filler + "- T04 is spare\n- T05 is spare\n- T06 is spare\n- [ ] T01\n- [ ] T02\n- [ ] T03\n"},
	} {
		c := client{world: w, session: w.unique("declarer")}
		p := putOf(&c, first[0], first[1])
		op := c.commit(p)
		for ; op.Unknown() && !w.stopping; op = c.commit(p) {
			time.Sleep(100 * time.Millisecond)
		}
		if op.Status != http.StatusOK {
			return
		}
	}
	w.merges = &merges{map[string]fate{}, map[string]fate{}, map[string]fate{}, map[string]fate{}, map[fate]int{}}
	for range pick(2, 4) {
		w.background.Go(func() {
			for !w.stopping {
				m := merger{client: client{world: w, session: w.unique(mergerPrefix), flakiness: pick(0, 0, 0.1)}, copies: map[string]string{}}
				m.work()
				time.Sleep(spread(time.Millisecond, 2*w.pace))
			}
		})
	}
}

const budgetFormat = `{"balance": %d, "reserve": %d}`

func budgetOf(balance, reserve int) string { return fmt.Sprintf(budgetFormat, balance, reserve) }

func budgetIn(text string) (balance, reserve int) {
	must(fmt.Sscanf(text, budgetFormat, &balance, &reserve))
	return balance, reserve
}

func putOf(c *client, shard, content string) plan {
	return plan{
		session: c.session, key: c.unique("key"), writes: []readgate.Write{{Shard: shard, Content: []byte(content)}},
		expected: []history.Write{{Shard: shard, After: history.Sum([]byte(content)), Change: &history.Change{Content: content}}},
	}
}

// A merger does one task. It stops at the first answer that leaves it in doubt, so it always writes from its session's latest text.
type merger struct {
	client
	copies  map[string]string
	receipt string
	wrote   readgate.Position // its last accept
}

var (
	openTask    = regexp.MustCompile(`- \[ \] (T\d+)\n`)
	claimedTask = regexp.MustCompile(`- \[` + mergerPrefix + `\S*\] (T\d+)\n`)
	spareEntry  = regexp.MustCompile(`- T0\d+ is spare\n`)
)

func (m *merger) work() {
	if !m.fetchAll() {
		return
	} else if chance(0.25) {
		m.meddle()
		return
	}
	claim, added, isUrgent := "", "- [ ] "+m.unique("T"), chance(0.4)
	claimed := m.change(declaredList, func(text string) string {
		claim = ""
		if task := openTask.FindStringSubmatch(text); task != nil {
			claim = fmt.Sprintf("- [%s] %s", m.session, task[1])
			text = strings.Replace(text, task[0], claim+"\n", 1)
		}
		if next := openTask.FindString(text); next != "" && isUrgent { // which another is likely to claim meanwhile
			return strings.Replace(text, next, added+"\n"+next, 1)
		}
		return text + added + "\n"
	}, 1)
	if m.merges.entries[added] = claimed; claim != "" {
		m.merges.claims[claim] = claimed
	}
	if claimed != applied || !m.spend() || !m.spend() || !m.log(1) {
		return
	}
	finishes := false
	finished := m.change(declaredList, func(text string) string {
		if finishes = claim != "" && strings.Contains(text, claim+"\n"); !finishes {
			return text
		}
		return strings.Replace(text, claim+"\n", claim+" done\n", 1)
	}, 1)
	if finishes {
		m.merges.finishes[claim] = finished
	}
	if finished != inDoubt && m.log(pick(1, 2)) && m.version >= 10 && m.scope != readgate.ScopeCommit {
		m.logBehindALook()
	}
}

// logBehindALook has a sub-agent fetch the result of a merge, which the merger never sees. It then writes from the text that it sent.
func (m *merger) logBehindALook() {
	if op, content := m.read(history.Get, declaredLog); op.Status == http.StatusOK && op.Version == m.wrote && len(content) > len(m.copies[declaredLog]) {
		line := m.unique("line ")
		m.merges.lines[line] = fateOf[m.commit(putOf(&m.client, declaredLog, m.copies[declaredLog]+line+"\n")).Status]
		m.reach("PUT from a text that was merged")
	}
}

var fateOf = map[int]fate{http.StatusOK: applied, http.StatusConflict: notApplied}

// meddle makes a change that must stop others, or a slip that no merge may take.
func (m *merger) meddle() {
	onLastClaim := func(edit func(line, id string) string) func(string) string {
		return func(text string) string {
			if all := claimedTask.FindAllStringSubmatch(text, -1); all != nil {
				return strings.Replace(text, all[len(all)-1][0], edit(all[len(all)-1][0], all[len(all)-1][1]), 1)
			}
			return text
		}
	}
	switch pick("cancel", "mention", "stop", "drop", "cut", "move") {
	case "move":
		m.change(declaredList, func(text string) string {
			all := openTask.FindAllString(text, -1)
			if len(all) < 2 {
				return text
			}
			last := all[len(all)-1]
			return strings.Replace(strings.Replace(text, last, "", 1), all[0], last+all[0], 1)
		}, 1)
	case "cancel":
		m.change(declaredList, onLastClaim(func(line, _ string) string { return strings.TrimSuffix(line, "\n") + " cancelled\n" }), 1)
	case "mention":
		m.change(declaredList, onLastClaim(func(line, id string) string { return line + "- " + id + " can wait\n" }), 1)
	case "stop":
		m.change(declaredList, func(text string) string { return text + "\n" + m.unique("Stop ") + "\n\n" }, 1)
	case "drop":
		m.change(declaredList, func(text string) string { return strings.Replace(text, spareEntry.FindString(text), "", 1) }, 1)
	case "cut":
		m.change(declaredBudget, func(text string) string {
			balance, reserve := budgetIn(text)
			return budgetOf(balance, reserve-reserve/20)
		}, 1)
	}
}

func (m *merger) spend() bool {
	spent := m.change(declaredBudget, func(text string) string {
		balance, reserve := budgetIn(text)
		return budgetOf(balance-1, reserve)
	}, 1)
	m.merges.spends[spent]++
	return spent == applied
}

func (m *merger) log(copies int) bool {
	line := m.unique("line ")
	logged := m.change(declaredLog, func(text string) string { return text + line + "\n" }, copies)
	m.merges.lines[line] = logged
	return logged == applied
}

func (m *merger) fetchAll() bool {
	return m.fetch(declaredList) && m.fetch(declaredLog) && m.fetch(declaredBudget)
}

func (m *merger) fetch(shard string) bool {
	op, content := m.read(history.Get, shard)
	m.copies[shard] = string(content)
	return op.Status == http.StatusOK
}

// change sends so many copies of a PUT at once, each with a key of its own. It may make a single one again after a rejection.
func (m *merger) change(shard string, edit func(string) string, copies int) fate {
	if m.receipt == "" && (m.scope == readgate.ScopeCommit || chance(0.1)) && !m.fetch(shard) {
		return notApplied
	}
	if m.copies[shard] == "" { // a fetch has failed. A PUT made from nothing would rightly replace a shard that has not moved
		return notApplied
	}
	time.Sleep(spread(time.Millisecond, m.pace))
	sent, echo := edit(m.copies[shard]), echoing{asks: chance(0.5), receipt: m.receipt}
	fates, last := make([]fate, copies), history.Op{}
	var all sync.WaitGroup
	for i := range fates {
		p := putOf(&m.client, shard, sent)
		p.echoing = echo
		all.Go(func() {
			for try := 0; try < 3 && fates[i] == inDoubt; try++ {
				last = m.commit(p)
				fates[i] = fateOf[last.Status]
				if fates[i] == applied {
					m.wrote = last.Position
				}
			}
		})
	}
	all.Wait()
	if m.receipt = ""; slices.Contains(fates, applied) {
		m.copies[shard] = sent
		return applied
	} else if copies == 1 && fates[0] == notApplied && chance(0.7) && m.recover(&last) {
		return m.change(shard, edit, 1)
	}
	return slices.Min(fates)
}

// recover takes the texts that a rejection shows, or fetches all.
func (m *merger) recover(rejection *history.Op) bool {
	if rejection.Receipt == "" {
		return m.fetchAll()
	}
	for _, shown := range rejection.Shown {
		if m.copies[shown.Shard] = shown.Text; shown.Text == "" {
			m.failf("a declared shard is not shown whole: %v", rejection)
		}
	}
	m.receipt = rejection.Receipt
	return true
}

// auditMerges checks that the declared shards have each acknowledged change once, and none that was rejected.
func (w *world) auditMerges() {
	m := w.merges
	if m == nil {
		return
	}
	log, list, budget := w.latest(declaredLog), w.latest(declaredList), w.latest(declaredBudget)
	check := func(changes map[string]fate, times func(string) int) {
		for _, change := range slices.Sorted(maps.Keys(changes)) {
			if n, fate := times(change), changes[change]; n > 1 || n == 0 && fate == applied || n == 1 && fate == notApplied {
				w.failf("%q has the fate %d, and is stored %d times:\n%s\n%s", change, fate, n, log, list)
			}
		}
	}
	check(m.lines, func(line string) int { return strings.Count(log, "\n"+line+"\n") })
	check(m.entries, func(entry string) int {
		id := strings.TrimPrefix(entry, "- [ ]")
		return strings.Count(list, "]"+id+"\n") + strings.Count(list, "]"+id+" ")
	})
	check(m.claims, func(claim string) int { return strings.Count(list, claim+"\n") + strings.Count(list, claim+" ") })
	check(m.finishes, func(claim string) int { return strings.Count(list, claim+" done\n") })
	balance, _ := budgetIn(budget)
	if spent := firstBalance - balance; spent < m.spends[applied] || spent > m.spends[applied]+m.spends[inDoubt] {
		w.failf("%d have been spent, and the fates of the spends are %v", spent, m.spends)
	}
	if strings.Contains(list, "offered") {
		w.failf("the mark of an offer is stored:\n%s", list)
	}
	w.reach("merges audited")
}

func (w *world) latest(shard string) string {
	var content []byte
	w.await(shard, func() bool {
		var err error
		return pick(w.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) {
			var doc readgate.Document
			doc, _, err = n.Gateway().Latest(ctx, shard)
			content = bytes.Clone(doc.Content)
		}) && err == nil
	})
	return string(content)
}
