package merge

import "slices"

// A placer puts a PUT's changes of a list at their places in the current text, or finds those in doubt.
type placer struct {
	*plan
	mine   *script // from the base to the PUT
	theirs *diff   // from the base to the current text
	work   int     // the spans and bytes that its searches have passed
}

// maxWork takes about a tenth of a second.
const maxWork = 1 << 24

func (p *plan) follow(mine *script, theirs *diff, withLayout bool) error {
	pl, base, sent := &placer{plan: p, mine: mine, theirs: theirs}, mine.from, mine.to
	if base.Kind == Sections && pl.repeatsAName() {
		return ErrMoved
	}
	for _, i := range mine.changed {
		if !theirs.intact(i) {
			return ErrMoved
		}
		is := &sent.spans[mine.target[i]]
		p.rewritten[theirs.target[i]] = sent.textOf(is)
		p.respace(theirs.target[i], base, &base.spans[i], sent, is)
	}
	for _, i := range mine.relaid {
		if withLayout && theirs.stays(i) {
			p.relayout(theirs.target[i], base, &base.spans[i], sent, &sent.spans[mine.target[i]])
		}
	}
	for _, g := range mine.gaps {
		if err := pl.fill(g); err != nil {
			return err
		} else if pl.work > maxWork {
			return errTooMany
		}
	}
	return nil
}

// repeatsAName reports whether both writers have added a section with one new heading.
func (p *placer) repeatsAName() bool {
	heads := map[uint64]bool{}
	for i, old := range p.mine.source {
		if s := &p.mine.to.spans[i]; old < 0 && !s.frame {
			heads[s.head] = true
		}
	}
	for i := 0; i < len(p.mine.from.spans) && len(heads) > 0; i++ {
		delete(heads, p.mine.from.spans[i].head)
	}
	return len(heads) > 0 && slices.ContainsFunc(p.current.spans, func(s span) bool { return heads[s.head] })
}

// fill takes out what the base has in a gap, and puts the PUT's spans in its place.
func (p *placer) fill(g gap) error {
	freed, added := p.theirs.target[g.baseFrom:g.baseEnd], g.sentEnd-g.sentFrom
	for i := g.baseFrom; i < g.baseEnd; i++ {
		if !p.theirs.intact(i) {
			return ErrMoved
		} else if p.leavesItsNeighbour(i) || p.isShiftedValue(i, g) {
			return errPlace
		} else if p.work > maxWork {
			return errTooMany
		}
		p.cut[p.theirs.target[i]] = true
	}
	switch {
	case added == 0:
	case g.anywhere:
		freed = []int{len(p.current.spans) - 1}
	case len(freed) == 0:
		at, sure := p.between(g.baseFrom-1, g.baseEnd)
		//sim:plant entry-lands-at-the-end insert at = len(p.current.spans)
		if freed = []int{at}; !sure || p.mayGoOn(g) && at != p.nearest(g.baseFrom-1, -1)+1 {
			return errPlace
		}
	case !p.replacesOneByOne(g):
		first, end := freed[0], freed[len(freed)-1]+1
		if end-first > len(freed) || !p.staysOnItsSide(g.baseFrom-1, 0, first) || !p.staysOnItsSide(g.baseEnd, end, len(p.current.spans)) {
			return errPlace
		}
	}
	for k := range added {
		p.insert(freed[min(k, len(freed)-1)], p.mine.to, &p.mine.to.spans[g.sentFrom+k])
	}
	return nil
}

// mayGoOn reports whether a gap begins with a line of the frame that may belong to the entry right above it, as a quote or a block of code does.
func (p *placer) mayGoOn(g gap) bool {
	sent := p.mine.to
	s := &sent.spans[g.sentFrom]
	return sent.format == lines && s.frame && s.lead == s.start && headingLevel(sent.textOf(s)) == 0
}

// replacesOneByOne reports whether each span of a gap takes the place of one in the base, so that its neighbours do not matter.
func (p *placer) replacesOneByOne(g gap) bool {
	for k := range g.baseEnd - g.baseFrom {
		if heir, has := p.mine.heirs[g.baseFrom+k]; has && heir != g.sentFrom+k {
			return false
		}
	}
	return g.baseEnd-g.baseFrom == g.sentEnd-g.sentFrom
}

// between returns the place in the current text for something new between two neighbours in the base, either of which may be past an end.
// That is after what others have put there, unless that may be the second neighbour, changed.
func (p *placer) between(prev, next int) (at int, sure bool) {
	from, end := p.nearest(prev, -1)+1, p.nearest(next, 1)
	lostPrev, lostNext := p.isLost(prev), p.isLost(next)
	if at = end; lostNext {
		at = from
	}
	return at, (from == end || !lostPrev || !lostNext) && p.staysOnItsSide(prev, 0, at) && p.staysOnItsSide(next, at, len(p.current.spans))
}

// nearest returns the index in the current text of the first span of the base, in some direction, that others have left at its place.
func (p *placer) nearest(i, step int) int {
	for ; 0 <= i && i < len(p.theirs.target); i += step {
		if p.work++; p.theirs.stays(i) {
			return p.theirs.target[i]
		}
	}
	if step < 0 {
		return -1
	}
	return len(p.current.spans)
}

func (p *placer) isLost(i int) bool { return 0 <= i && i < len(p.theirs.target) && !p.theirs.stays(i) }

// staysOnItsSide reports whether a neighbour in the base lies within a range of the current text, if it is under its parent at all.
// One that has gone without an id may be any new entry there, so the one that has most of its words must be in the range.
func (p *placer) staysOnItsSide(neighbour, from, end int) bool {
	if !p.isLost(neighbour) {
		return true
	}
	base := p.mine.from
	was := &base.spans[neighbour]
	if at := p.theirs.target[neighbour]; at >= 0 {
		return from <= at && at < end
	} else if was.frame {
		return false
	}
	id, inside, outside := base.ownID(was), -1, -1
	p.work += len(p.current.spans)
	for i, old := range p.theirs.source {
		s := &p.current.spans[i]
		if old >= 0 || s.frame || s.under != was.under || id != 0 && p.current.ownID(s) != id {
			continue
		} else if p.work += was.end - was.start + s.end - s.start; p.work > maxWork {
			return false
		}
		if shared := sharedWords(base.words(was), p.current.words(s)); from <= i && i < end {
			inside = max(inside, shared)
		} else {
			outside = max(outside, shared)
		}
	}
	return outside < 0 || id == 0 && (inside > outside || outside == 0 && inside == 0)
}

// leavesItsNeighbour reports whether the PUT moves an entry under its parent, and past one that another has put right beside it.
func (p *placer) leavesItsNeighbour(i int) bool {
	heir, has := p.mine.heirs[i]
	if !has || p.mine.from.spans[i].under != p.mine.to.spans[heir].under {
		return false
	}
	for _, step := range []int{-1, 1} {
		// These are the nearest on that side which stays for the others, and the nearest that is left in the PUT.
		stays, known := i+step, i+step
		for p.isLost(stays) {
			stays += step
		}
		for 0 <= known && known < len(p.mine.target) && p.mine.target[known] < 0 {
			known += step
		}
		p.work += (stays-i)*step + (known-i)*step
		passes := 0 <= known && known < len(p.mine.target) && (p.mine.target[known]-heir)*step < 0
		if passes && (p.nearest(stays, step)-p.theirs.target[i])*step > (stays-i)*step {
			return true
		}
	}
	return false
}

// isShiftedValue reports whether the PUT overwrites a bare value, such as a number or "free", that is no longer as far from either end of its group.
// It has only that place to be known by, and another may have written the same value into another place.
func (p *placer) isShiftedValue(i int, g gap) bool {
	base, sent := p.mine.from, p.mine.to
	was := &base.spans[i]
	if _, hasHeir := p.mine.heirs[i]; hasHeir || was.frame || g.sentFrom == g.sentEnd || base.ownID(was) != 0 {
		return false
	} else if sharedWords(base.words(was), sent.words(&sent.spans[min(g.sentFrom+i-g.baseFrom, g.sentEnd-1)])) > 0 {
		return false
	}
	return p.siblings(base, i, -1) != p.siblings(p.current, p.theirs.target[i], -1) && p.siblings(base, i, 1) != p.siblings(p.current, p.theirs.target[i], 1)
}

// siblings counts the entries between one and the frame, in some direction.
func (p *placer) siblings(t *Text, i, step int) (n int) {
	for i += step; 0 <= i && i < len(t.spans) && !t.spans[i].frame; i += step {
		n++
	}
	p.work += n
	return n
}
