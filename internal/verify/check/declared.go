package check

import (
	"cmp"
	"net/http"
	"regexp"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/verify/history"
)

// The whole PUT of a declared shard adds to the shard what it has added to its base, whether it is merged or not.
// This file finds each PUT's base, and holds the texts that were fetched to the sums. merges.go has the rules of an accept.

type declaration struct {
	history.Declared
	id, offered *regexp.Regexp // either may be nil
	ids         sync.Map       // by line, since every version of a long list has nearly the same ones
}

func declare(d history.Declared) *declaration {
	compile := func(pattern string) *regexp.Regexp {
		if pattern == "" {
			return nil
		}
		compiled, _ := regexp.Compile(pattern) // without it, the marks that are left make the check fail
		return compiled
	}
	return &declaration{Declared: d, id: compile(d.ID), offered: compile(d.Offered)}
}

func (d *declaration) unmark(text string) string {
	if d.offered == nil {
		return text
	}
	return d.offered.ReplaceAllLiteralString(text, d.Open)
}

// declarationOf returns nil for a shard that is not declared.
func (t *table) declarationOf(shard string) *declaration {
	if i := t.sources[0].DeclarationOf(shard); i >= 0 {
		return t.declarations[i]
	}
	return nil
}

// keepText keeps what a fetch of a declared shard has shown, and returns the digest of that without the marks of offers.
func (t *table) keepText(op *history.Op) history.Digest {
	d := t.declarationOf(op.Shard)
	if d == nil || op.Kind != history.Get || op.Part.Kind != "" {
		return op.Content
	} else if op.Text == "" {
		return history.Digest{}
	}
	text := d.unmark(op.Text)
	sum := history.Sum([]byte(text))
	if _, kept := t.texts[sum]; !kept {
		t.texts[sum] = text
	}
	return sum
}

// A holding is a text of a declared shard that a session has been sent, or has sent.
type holding struct {
	span
	op   opID
	text string
	// known is unset if the history lacks the text.
	known bool
	// version is that of a fetch. by is the commit of a write.
	version readgate.Position
	by      *commit

	// The rest is for a write. base is nil if it is in doubt, and drift if any base that it may have had is not known.
	base  *holding
	drift drift
}

func (h *holding) ranked() bool { return h.by == nil || h.by.verdict == accepted }

// rank orders the holdings that are ranked. The fetch of a version follows its write.
func (h *holding) rank() readgate.Position {
	if h.by != nil {
		return 2 * h.by.position
	}
	return 2*h.version + 1
}

// root returns the version from which on the holding lacks what other sessions have written. A merge's answer shows none of that.
func (h *holding) root() (_ readgate.Position, known bool) {
	for h != nil && h.by != nil {
		h = h.base
	}
	if h == nil {
		return 0, false
	}
	return h.version, true
}

// gatherHoldings follows explainVersions.
func (c *checker) gatherHoldings(s *session) {
	if len(c.declarations) == 0 {
		return
	}
	s.holdings = map[nameID][]*holding{}
	for _, id := range s.ops {
		if r := c.row(id); r.kind == history.Get && r.showsVersion() && c.shards[r.shard].declared != nil {
			text, known := c.texts[r.digest()]
			h := &holding{span: c.spanOf(s, id), op: id, text: text, known: known || r.status == http.StatusNotFound, version: r.version}
			s.holdings[r.shard] = append(s.holdings[r.shard], h)
		}
	}
	for _, cm := range s.commits {
		for _, w := range cm.writes {
			if d := c.shards[w.shard].declared; d != nil && (cm.verdict == accepted || cm.verdict == unknown) {
				h := &holding{span: cm.span, op: cm.op, known: w.isPut(), by: cm}
				if h.known {
					h.text = d.unmark(w.change.Content)
				} else if w.blind && w.change != nil && w.change.Add == nil {
					h.drift = between(nil, bagOf(d.Kind, w.change.Append))
				}
				s.holdings[w.shard] = append(s.holdings[w.shard], h)
			}
		}
	}
	for shard, all := range s.holdings {
		for _, h := range all {
			if h.by != nil && h.known {
				c.findBase(&c.shards[shard], h, all)
			}
			if h.by != nil && h.by.verdict == unknown && h.drift != nil {
				h.drift = h.drift.or(nil)
			}
		}
	}
}

// isPut reports whether the history spells out the write as a whole text.
func (w write) isPut() bool {
	return w.change != nil && !w.partial && w.change.From == "" && len(w.change.Edits) == 0
}

// findBase gives a PUT its base, which is the last text that its session was sent or had accepted.
// A fetch that was never answered is none, since the agent cannot have made its PUT from that.
func (c *checker) findBase(sh *shard, put *holding, all []*holding) {
	cm, last := put.by, &holding{op: noOp, known: true}
	var possible []*holding
	for _, h := range all {
		unseen, ordered := h.by == nil && c.row(h.op).flag, cm.verdict == accepted && h.ranked()
		switch {
		case h == put, h.start > cm.end, unseen && !c.mayHaveEchoed(cm, h.op), ordered && h.rank() >= put.rank():
		case ordered && h.by != nil, h.end < cm.firstSent && !unseen, c.echoes(cm, h.op):
			if h.rank() >= last.rank() || last.op == noOp {
				last = h
			}
		default:
			possible = append(possible, h)
		}
	}
	possible = slices.DeleteFunc(possible, func(h *holding) bool { return h.ranked() && h.rank() <= last.rank() })
	if len(possible) == 0 {
		put.base = last
	}
	if _, was := sh.before(cm); last.op == noOp && was != absent || !last.known || slices.ContainsFunc(possible, func(h *holding) bool { return !h.known }) {
		return
	}
	sent := bagOf(sh.declared.Kind, put.text)
	put.drift = between(bagOf(sh.declared.Kind, last.text), sent)
	for _, h := range possible {
		put.drift = put.drift.or(between(bagOf(sh.declared.Kind, h.text), sent))
	}
}

// echoes reports whether a row is a change in the rejection whose receipt a commit has.
func (c *checker) echoes(cm *commit, row opID) bool {
	by, shown := c.shownBy[row]
	return shown && cm.Echo == c.detail(by).Receipt
}

// mayHaveEchoed is echoes for any commit of the session that was sent before this one ended.
func (c *checker) mayHaveEchoed(cm *commit, row opID) bool {
	return slices.ContainsFunc(cm.session.commits, func(d *commit) bool { return d.start <= cm.end && c.echoes(d, row) })
}

// holdingOf returns that of a commit which may have written the shard.
func (sh *shard) holdingOf(cm *commit) *holding {
	all := cm.session.holdings[sh.name]
	return all[slices.IndexFunc(all, func(h *holding) bool { return h.by == cm })]
}

// writersOf returns the accepts of a shard after one position and before another, in their order, and then the commits in doubt that may be among them.
// It leaves out the accepts of one session, which may be nil. moved is set if there surely was any other.
func (c *checker) writersOf(sh *shard, after, before readgate.Position, except *session) (writers []*commit, moved bool) {
	for _, v := range sh.since(after) {
		if v.position >= before {
			break
		} else if v.by != nil && v.by.session != except {
			writers, moved = append(writers, v.by), true
		}
	}
	until := c.order.settled(before-1, clock{}).nanos
	for _, cm := range sh.doubtful {
		if cm.everywhere().start <= until {
			writers = append(writers, cm)
		}
	}
	return writers, moved
}

// driftOf returns what those have added to the shard, or nil if that is not known.
func (c *checker) driftOf(sh *shard, after, before readgate.Position, except *session) (sum drift, moved bool) {
	writers, moved := c.writersOf(sh, after, before, except)
	sum = drift{}
	for _, cm := range writers {
		d := sh.holdingOf(cm).drift
		if d == nil {
			return nil, moved
		}
		sum.add(d)
	}
	return sum, moved
}

// checkSums checks that each text which was fetched has what the one before it had, and what the writes between them have added.
func (c *checker) checkSums(sh *shard) {
	var last *version
	var had bag
	var lastText string
	for i := range sh.versions {
		v := &sh.versions[i]
		c.checkUnmerged(sh, i)
		text, known := c.texts[v.content]
		if v.text != nil {
			text = v.text.text()
		} else if !known && v.presence != absent {
			continue
		}
		has := bagOf(sh.declared.Kind, text)
		if last != nil {
			if sum, _ := c.driftOf(sh, last.position, v.position+1, nil); sum != nil {
				sum.add(between(has, had))
				if it, found := sum.find(anything); found {
					c.violation(WrongMerge, ops(last.witness, v.witness), "version %d of %q is off by %d in %q, from what its writes make of version %d",
						v.position, c.name(sh.name), -sum[it].sure(), it.text, last.position)
				}
				c.checkOrder(sh, last, v, lastText, text)
			}
		}
		last, had, lastText = v, has, text
	}
}

// checkUnmerged checks that a PUT is stored byte for byte if its session has had no other version than the one that it replaces.
func (c *checker) checkUnmerged(sh *shard, i int) {
	v := &sh.versions[i]
	if v.by == nil || i == 0 || sh.doubt(v.by.everywhere().end) != 0 {
		return
	}
	h := sh.holdingOf(v.by)
	isOlder := func(o *holding) bool {
		return o != h && o.start < h.end && (o.by != nil || o.version != sh.versions[i-1].position)
	}
	if h.base == nil || !h.known || slices.ContainsFunc(v.by.session.holdings[sh.name], isOlder) || c.mayHaveOtherRead(v.by.session, sh) {
		return
	}
	if sum := history.Sum([]byte(h.text)); v.learn(state{present, sum}, v.by.op) {
		v.text = &revision{whole: h.text}
	} else {
		c.violation(WrongContent, ops(v.by.op, v.witness), "version %d of %q is not the PUT that made it", v.position, c.name(sh.name))
	}
}

func (c *checker) mayHaveOtherRead(s *session, sh *shard) bool {
	return slices.ContainsFunc(s.ops, func(id opID) bool {
		return c.row(id).shard == sh.name && (c.row(id).unknown() || c.row(id).kind != history.Get)
	})
}

// find returns the first item that has surely drifted, and that passes a test.
func (d drift) find(test func(item) bool) (first item, found bool) {
	for it, i := range d {
		if i.sure() != 0 && test(it) && (!found || cmp.Or(cmp.Compare(it.text, first.text), cmp.Compare(it.role, first.role)) < 0) {
			first, found = it, true
		}
	}
	return first, found
}
