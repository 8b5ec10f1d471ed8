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

// rearrange makes the PUT's removals, additions and moves.
//
// The most spans that the PUT has left in their order stay where the current text has them. What it has put between
// two of those takes the places of what the base had there, or else goes before the next that stays.
func (p *plan) rearrange(base, sent *Text) {
	sentInBase, baseInCurrent := sent.matches(base), base.matches(p.current)
	stay := longestRise(sentInBase)
	sentEnd, baseEnd, next := len(sent.spans), len(base.spans), len(p.current.spans)
	for k := len(stay) - 1; k >= -1; k-- { // backward, to know the next
		sentFrom, baseFrom := 0, 0
		if k >= 0 {
			sentFrom, baseFrom = stay[k]+1, sentInBase[stay[k]]+1
		}
		var freed []int
		for _, at := range baseInCurrent[baseFrom:baseEnd] {
			if at >= 0 {
				p.cut[at], freed = true, append(freed, at)
			}
		}
		var ahead []piece // of those that later gaps have put before next
		for i, placed := sentFrom, 0; i < sentEnd; i++ {
			switch old := sentInBase[i]; {
			case old >= 0 && baseInCurrent[old] < 0: // it is only moved, and another has changed it
			case len(freed) > 0:
				at := freed[min(placed, len(freed)-1)]
				p.inserted[at], placed = append(p.inserted[at], p.pieceFor(sent, i, old, baseInCurrent)), placed+1
			default:
				ahead = append(ahead, p.pieceFor(sent, i, old, baseInCurrent))
			}
		}
		if len(ahead) > 0 {
			p.inserted[next] = append(ahead, p.inserted[next]...)
		}
		if changed := sentFrom < sentEnd || baseFrom < baseEnd; changed && baseEnd < len(base.spans) && baseInCurrent[baseEnd] >= 0 {
			p.respace(baseInCurrent[baseEnd], base, &base.spans[baseEnd], sent, &sent.spans[sentEnd])
		}
		if sentEnd, baseEnd = sentFrom-1, baseFrom-1; k >= 0 && baseInCurrent[baseEnd] >= 0 {
			next = baseInCurrent[baseEnd]
		}
	}
}

// pieceFor returns what stands for a span of the PUT. One that is only moved keeps the bytes that it has now.
func (p *plan) pieceFor(sent *Text, i, inBase int, baseInCurrent []int) piece {
	s := &sent.spans[i]
	if inBase < 0 || s.stamp {
		return piece{sent.leadOf(s), sent.textOf(s), s}
	}
	return piece{sent.leadOf(s), p.current.textOf(&p.current.spans[baseInCurrent[inBase]]), s}
}
