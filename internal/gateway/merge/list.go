package merge

import "slices"

// longestRise returns the indexes of a longest rising series among the numbers that are not negative.
func longestRise(numbers []int) []int {
	var ends []int // of the best series of each length
	before := make([]int, len(numbers))
	for i, n := range numbers {
		if n < 0 {
			continue
		}
		length, _ := slices.BinarySearchFunc(ends, n, func(end, n int) int { return numbers[end] - n })
		if length > 0 {
			before[i] = ends[length-1]
		}
		if length == len(ends) {
			ends = append(ends, i)
		}
		ends[length] = i
	}
	for i := len(ends) - 1; i > 0; i-- {
		ends[i-1] = before[ends[i]]
	}
	return ends
}

// A script is a PUT's removals, additions and moves.
//
// The most spans that the PUT has left in their order stay where the current text has them. What it has put between
// two of those takes the places of what the base had there, or else goes before the next that stays.
type script struct {
	base, sent *Text
	sentInBase []int
	stay       []int // by their indexes in sent
	gaps       []gap // last first
}

// A gap is the ranges of spans between two that stay, if either has any. next is the index in stay of the one after it.
type gap struct{ baseFrom, baseEnd, sentFrom, sentEnd, next int }

func scriptOf(base, sent *Text) *script {
	s := &script{base: base, sent: sent, sentInBase: sent.matches(base)}
	s.stay = longestRise(s.sentInBase)
	sentEnd, baseEnd := len(sent.spans), len(base.spans)
	for k := len(s.stay) - 1; k >= -1; k-- {
		sentFrom, baseFrom := 0, 0
		if k >= 0 {
			sentFrom, baseFrom = s.stay[k]+1, s.sentInBase[s.stay[k]]+1
		}
		if sentFrom < sentEnd || baseFrom < baseEnd {
			s.gaps = append(s.gaps, gap{baseFrom, baseEnd, sentFrom, sentEnd, k + 1})
		}
		sentEnd, baseEnd = sentFrom-1, baseFrom-1
	}
	return s
}

// rearrange follows a script. Its time is that of the gaps.
func (p *plan) rearrange(s *script) {
	base, sent := s.base, s.sent
	inCurrent := func(inBase int) int { return p.current.find(base.spans[inBase].place()) }
	next, searched := len(p.current.spans), len(s.stay) // the first in the current text of those that stay from searched on
	for _, g := range s.gaps {
		if i := slices.IndexFunc(s.stay[g.next:searched], func(i int) bool { return inCurrent(s.sentInBase[i]) >= 0 }); i >= 0 {
			next = inCurrent(s.sentInBase[s.stay[g.next+i]])
		}
		searched = g.next
		var freed []int
		for i := g.baseFrom; i < g.baseEnd; i++ {
			if at := inCurrent(i); at >= 0 {
				p.cut[at], freed = true, append(freed, at)
			}
		}
		var ahead []piece // of those that later gaps have put before next
		for i, placed := g.sentFrom, 0; i < g.sentEnd; i++ {
			span := &sent.spans[i]
			added := piece{sent.leadOf(span), sent.textOf(span), span}
			if old := s.sentInBase[i]; old >= 0 && inCurrent(old) < 0 { // it is only moved, and another has changed it
				continue
			} else if old >= 0 && !span.stamp { // one that is only moved keeps the bytes that it has now
				added.text = p.current.textOf(&p.current.spans[inCurrent(old)])
			}
			if len(freed) > 0 {
				at := freed[min(placed, len(freed)-1)]
				p.inserted[at], placed = append(p.inserted[at], added), placed+1
			} else {
				ahead = append(ahead, added)
			}
		}
		if len(ahead) > 0 {
			p.inserted[next] = append(ahead, p.inserted[next]...)
		}
		if g.baseEnd < len(base.spans) && inCurrent(g.baseEnd) >= 0 {
			p.respace(inCurrent(g.baseEnd), base, &base.spans[g.baseEnd], sent, &sent.spans[g.sentEnd])
		}
	}
}
