package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// These are the rules of docs/merges.md for an accept. They ask only what others have added to a shard's bag since the session fetched it.

// A stake is what a session has written to a declared shard, with what the commit in hand changes.
type stake struct {
	items map[item]bool
	ids   map[string]bool
	// narrow is set if it may have changed an entry.
	narrow bool
}

func (d *declaration) idsIn(it item) []string {
	if d.id == nil {
		return nil
	}
	ids, known := d.ids.Load(it.text)
	if !known {
		line := strings.Clone(it.text)
		ids, _ = d.ids.LoadOrStore(line, d.id.FindAllString(line, -1))
	}
	return ids.([]string)
}

func (s *stake) add(d *declaration, it item) {
	s.items[it] = true
	for _, id := range d.idsIn(it) {
		s.ids[id] = true
	}
}

// stakeBefore returns what a session had written before a commit. An accept in scope commit ends that, and after a reset it may be another agent that wrote.
func (m *memory) stakeBefore(sh *shard, cm *commit) stake {
	s := stake{items: map[item]bool{}, ids: map[string]bool{}}
	for _, h := range m.holdings[sh.name] {
		if m.scope == readgate.ScopeCommit || h.by == nil || h.by == cm || h.by.position > cm.position {
			continue
		}
		s.narrow = s.narrow || h.drift == nil
		for it, i := range h.drift {
			if s.narrow = s.narrow || it.role == entry; i.least > 0 && !m.resets.has(allTime, anything) {
				s.add(sh.declared, it)
			}
		}
	}
	return s
}

// checkDeclaredRead checks that an accept which a read must count for had what the read's declaration promises.
func (m *memory) checkDeclaredRead(sub *subject, r *read, cm *commit) {
	sh := &m.shards[sub.id.name()]
	held := &holding{op: r.op, version: r.version}
	if i := slices.IndexFunc(m.holdings[sh.name], func(h *holding) bool { return h.op == r.op }); i >= 0 {
		held = m.holdings[sh.name][i]
	}
	if named, found := m.deciding.find(span{r.end, cm.start}, func(d *commit) bool {
		return d.firstSent > r.end && d.end < cm.start && d.namesStale(sub.id)
	}); found {
		m.violation(StaleAccepted, ops(r.op, named.op, cm.op), "a commit was accepted, though a rejection had named its read of %q", m.name(sh.name))
	} else if own := sh.baseOf(cm); own != held { // which checkMerges has
		m.checkHolds(sh, held, cm)
	}
}

// baseOf returns that of an accept's PUT of the shard, or nil.
func (sh *shard) baseOf(cm *commit) *holding {
	if _, writes := cm.write(sh.name); !writes {
		return nil
	}
	return sh.holdingOf(cm).base
}

// mayMerge reports whether a commit may be accepted though the shard has moved.
func (sh *shard) mayMerge(cm *commit) bool {
	w, writes := cm.write(sh.name)
	return sh.declared != nil && (!writes || w.isPut())
}

// checkMerges checks each PUT of a declared shard in an accept against its base.
func (m *memory) checkMerges(cm *commit) {
	for _, w := range cm.writes {
		if sh := &m.shards[w.shard]; sh.declared != nil && sh.baseOf(cm) != nil {
			m.checkHolds(sh, sh.baseOf(cm), cm)
		}
	}
}

func (m *memory) checkHolds(sh *shard, held *holding, cm *commit) {
	root, known := held.root()
	if !known {
		return
	}
	others, moved := m.driftOf(sh, root, cm.position, m.session)
	if !moved {
		return
	}
	var put *holding
	if _, writes := cm.write(sh.name); writes {
		put = sh.holdingOf(cm)
	}
	own, kind, why := m.stakeBefore(sh, cm), StaleAccepted, ""
	if put != nil && put.base == held {
		kind, why = WrongMerge, sh.declared.refuses(put, own, m.resets.has(allTime, anything))
	}
	if why == "" {
		kind, why = StaleAccepted, sh.declared.stale(held, put, own, others)
	}
	if why != "" {
		m.violation(kind, ops(held.op, cm.op), "the commit at position %d was accepted, though %q had moved since version %d, and %s", cm.position, m.name(sh.name), root, why)
	}
}

// stale says why a text is not current after what others have added, or nothing. put and others may be nil.
func (d *declaration) stale(held, put *holding, own stake, others drift) string {
	if d.Kind == history.DeclaredList && put == nil && !own.narrow {
		return "its session had changed no entry"
	}
	var has, sent bag
	if held.known {
		has = bagOf(d.Kind, held.text)
	}
	maps.DeleteFunc(own.items, func(it item, _ bool) bool { return has[it] == 0 })
	if put != nil {
		for it, i := range put.drift {
			if i.sure() != 0 {
				own.add(d, it)
			}
		}
		sent = bagOf(d.Kind, put.text)
	}
	exceeds := func(n, of int64) bool { return 100*max(n, -n) > int64(d.Percent)*max(of, -of) }
	it, found := others.find(func(it item) bool {
		switch n := others[it].sure(); {
		case it.role == integer:
			return held.known && exceeds(n, has[it]) || put != nil && put.drift[it].sure() != 0 && exceeds(n, sent[it])
		case it.role == frame, slices.ContainsFunc(d.idsIn(it), func(id string) bool { return own.ids[id] }):
			return true
		case d.Kind == history.DeclaredLog:
			return n < 0
		}
		return own.items[it]
	})
	if !found {
		return ""
	}
	return fmt.Sprintf("others had changed %q by %d", it.text, others[it].sure())
}

// refuses says why a PUT may not be merged, or nothing. If the session has been reset, any entry may be its own.
func (d *declaration) refuses(put *holding, own stake, wasReset bool) string {
	var gone []item
	spare := int64(0) // new entries without an id, each of which may replace any other
	for it, i := range put.drift {
		switch n := i.sure(); {
		case d.Kind == history.DeclaredNumbers && it.role != integer:
			return "its PUT changes more than integers"
		case d.Kind == history.DeclaredLog && n < 0:
			return "its PUT leaves out a line of a log"
		case n < 0:
			gone = append(gone, it)
		case d.idsIn(it) == nil:
			spare += n
		default:
			own.add(d, it)
		}
	}
	dropped, unnamed := int64(0), int64(0)
	for _, it := range gone {
		switch ids := d.idsIn(it); {
		case own.items[it]:
		case ids == nil:
			unnamed -= put.drift[it].sure()
		case !own.ids[ids[0]]:
			dropped -= put.drift[it].sure()
		}
	}
	if dropped += max(0, unnamed-spare); d.Kind != history.DeclaredList || wasReset || dropped <= int64(d.Drops) {
		return ""
	}
	return fmt.Sprintf("its PUT leaves out %d entries of others", dropped)
}
