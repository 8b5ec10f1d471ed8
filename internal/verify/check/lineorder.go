package check

// A bag has no order. This file holds the order of a declared log or list to the PUTs that have made it.

import (
	"slices"
	"strings"

	"readgate/internal/verify/history"
)

// A listed text can say where it has a line of another.
type listed struct {
	lines []item
	// at has the index of each line's text and of its first id, or -1 if several lines share that.
	at  map[string]int
	ids []string
}

func (d *declaration) list(text string) *listed {
	l := &listed{at: map[string]int{}}
	note := func(name string) {
		if _, seen := l.at[name]; seen {
			l.at[name] = -1
		} else {
			l.at[name] = len(l.lines)
		}
	}
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if it, counts := itemOf(d.Kind, line); counts {
			id := ""
			if ids := d.idsIn(it); ids != nil && d.Kind == history.DeclaredList {
				id = "\n" + ids[0]
				note(id)
			}
			note(it.text)
			l.lines, l.ids = append(l.lines, it), append(l.ids, id)
		}
	}
	return l
}

// find returns where the text has another's line, changed or not. That is -1 if it cannot tell, and has is unset if it has nothing like it.
func (l *listed) find(other *listed, i int) (at int, has bool) {
	name := other.lines[i].text
	if _, has = l.at[name]; !has {
		name = other.ids[i]
	}
	if at, has = l.at[name]; !has || other.at[name] != i {
		return -1, has
	}
	return at, true
}

// inverts returns two lines that the text has in the opposite order to another.
func (l *listed) inverts(other *listed) (first, second string, found bool) {
	last := -1
	for i := range other.lines {
		if at, _ := l.find(other, i); at >= 0 && at < last {
			return l.lines[last].text, l.lines[at].text, true
		} else if at >= 0 {
			last = at
		}
	}
	return "", "", false
}

// parts reports whether the text has two neighbours of another the wrong way round, with no frame between them.
func (l *listed) parts(other *listed, first int) bool {
	i, _ := l.find(other, first)
	j, _ := l.find(other, first+1)
	return j >= 0 && j < i && !slices.ContainsFunc(l.lines[j:i+1], func(it item) bool { return it.role == frame })
}

// A put is one that may have been made between two texts.
type put struct {
	base, sent *listed
	sure       bool
}

// disturbs reports whether the PUT has moved a line, or removed one that a later text has again.
func (p put) disturbs(later *listed) bool {
	_, _, moves := p.sent.inverts(p.base)
	return moves || p.removesOneOf(later)
}

func (p put) removesOneOf(text *listed) bool {
	for i := range p.base.lines {
		_, keeps := p.sent.find(p.base, i)
		if _, has := text.find(p.base, i); has && !keeps {
			return true
		}
	}
	return false
}

// misplaced returns two neighbours that the PUT has put in an order which a later text does not have.
func (p put) misplaced(later *listed) (first, second string, found bool) {
	onlyAdds := !p.removesOneOf(p.base)
	for i := range len(p.sent.lines) - 1 {
		was, had := p.base.find(p.sent, i)
		next, hadNext := p.base.find(p.sent, i+1)
		if (onlyAdds && (!had || !hadNext) || next >= 0 && next < was) && later.parts(p.sent, i) {
			return p.sent.lines[i].text, p.sent.lines[i+1].text, true
		}
	}
	return "", "", false
}

// misordered takes the PUTs between two texts, of which those that are sure come first, in their order. It returns two lines that should be the other way round.
func (d *declaration) misordered(before, after *listed, puts []put) (first, second string, found bool) {
	end := len(after.lines) // where the next PUT's lines begin, in a log
	for _, p := range slices.Backward(puts) {
		if p.sure {
			if first, second, found = p.misplaced(after); found {
				return first, second, true
			}
		}
		if p.disturbs(after) {
			return "", "", false
		}
		if n := len(p.base.lines); p.sure && d.Kind == history.DeclaredLog && n < len(p.sent.lines) && slices.Equal(p.base.lines, p.sent.lines[:n]) {
			if at, _ := after.find(p.sent, n); at > end {
				return after.lines[at].text, after.lines[end].text, true
			} else if at >= 0 {
				end = at
			}
		}
	}
	if n := len(before.lines); n > 0 {
		if at, _ := after.find(before, n-1); at > end {
			return after.lines[at].text, after.lines[end].text, true
		}
	}
	return after.inverts(before)
}

// checkOrder checks that each line is where its PUT has put it, that a log's are in the order of their commits, and that nothing else has moved.
func (c *checker) checkOrder(sh *shard, from, to *version, before, after string) {
	d := sh.declared
	if d.Kind == history.DeclaredNumbers {
		return
	}
	writers, _ := c.writersOf(sh, from.position, to.position+1, nil)
	var puts []put
	for _, cm := range writers {
		h := sh.holdingOf(cm)
		if !h.known || h.base == nil || !h.base.known {
			return
		}
		puts = append(puts, put{d.list(h.base.text), d.list(h.text), cm.verdict == accepted})
	}
	if first, second, found := d.misordered(d.list(before), d.list(after), puts); found {
		c.violation(WrongMerge, ops(from.witness, to.witness), "version %d of %q has %q before %q, which its writes do not make of version %d",
			to.position, c.name(sh.name), second, first, from.position)
	}
}
