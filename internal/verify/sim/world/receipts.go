package world

import (
	"fmt"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// An echoing is a commit's part in receipts.
type echoing struct {
	asks    bool // for changes, though it is not sent over MCP
	receipt string
}

// addTo completes the request of a commit.
func (e echoing) addTo(r *request) {
	r.op.Asks, r.op.Echo = e.asks || r.mcp || e.receipt != "", e.receipt
	if e.asks {
		r.headers += "Prefer: diffs\r\n"
	}
	if e.receipt != "" && !r.mcp {
		r.headers += "Rejection-Receipt: " + e.receipt + "\r\n"
	}
}

// echo mostly gives the agent's last receipt, even if that has been spent.
func (a *agent) echo() echoing {
	e := echoing{asks: chance(a.askingShare)}
	if chance(0.85) {
		e.receipt = a.receipt
	}
	return e
}

// takeChanges has the agent read a rejection's changes, and keep its receipt. It returns their texts, or nil if it has none or ignores them.
func (a *agent) takeChanges(op history.Op) (texts []string) {
	if op.Receipt == "" || chance(0.25) {
		if chance(0.8) {
			a.receipt = ""
		}
		return nil
	}
	a.receipt = op.Receipt
	for i, change := range a.changes[changesKey(op.Receipt, op.Stale)] {
		base, known := a.memory[change.Shard]
		if change.Diff != "" && (!known || base.Version != op.Stale[i].Read) {
			delete(a.memory, change.Shard)
			texts, a.unsure = append(texts, ""), true
			continue
		}
		text := change.On(string(base.Content))
		if texts = append(texts, text); op.Shown[i].Part.Kind != "" {
			continue
		}
		if change.Diff != "" {
			a.reach("diff applied")
		}
		if !change.Absent {
			op.Shown[i].Content = a.contents.keep([]byte(text)) // the history shares this memory
		}
		if base.Version <= change.Version {
			a.memory[change.Shard] = readgate.Document{Version: change.Version, Exists: !change.Absent, Content: []byte(text)}
		}
	}
	return texts
}

// askAfterGlance is rejected for a shard of which it has seen only the version. A diff would tell it too little.
func (c *client) askAfterGlance(teammate *client, notes string) {
	shard := c.unique("glanced")
	teammate.put(shard)
	c.read(history.Head, shard)
	teammate.put(shard)
	p := c.planPut(notes)
	p.asks = true
	op := c.commit(p)
	if op.Status == http.StatusConflict && slices.ContainsFunc(c.changes[changesKey(op.Receipt, op.Stale)], func(change history.JSONChange) bool { return change.Diff != "" }) {
		c.failf("a diff rests on a version that was never sent: %v", op)
	}
}

// changesKey names a rejection's changes. Parallel commits can get one receipt, with diffs from different versions.
func changesKey(receipt string, stale []history.Stale) string { return fmt.Sprint(receipt, stale) }
