package check

import (
	"cmp"
	"slices"
	"sort"
)

// The ends of time, with room to add a clock's uncertainty.
const (
	dawn  int64 = -1 << 62
	never int64 = 1 << 62
)

// A span is the time, in nanoseconds, within which something took effect. One
// thing surely came before another only if its end is less than the other's
// start. A request whose outcome is unknown ends never.
type span struct{ start, end int64 }

var allTime = span{dawn, never}

func (s span) bounds() span { return s }

func (s span) widen(nanos int64) span { return span{s.start - nanos, s.end + nanos} }

type spanned interface{ bounds() span }

// A timeline finds things by their spans.
type timeline[T spanned] struct {
	closed, open []T   // each by start; the open ones end never
	longestNanos int64 // of the closed ones
}

// newTimeline takes items over.
func newTimeline[T spanned](items []T) timeline[T] {
	slices.SortStableFunc(items, func(a, b T) int {
		x, y := a.bounds(), b.bounds()
		return cmp.Or(cmp.Compare(x.end/never, y.end/never), cmp.Compare(x.start, y.start))
	})
	n := sort.Search(len(items), func(i int) bool { return items[i].bounds().end >= never })
	t := timeline[T]{closed: items[:n], open: items[n:]}
	for _, item := range t.closed {
		s := item.bounds()
		t.longestNanos = max(t.longestNanos, s.end-s.start)
	}
	return t
}

// find returns an item that may have taken effect within s and that passes the
// test. It tries closed items first, the latest of them first.
func (t *timeline[T]) find(s span, test func(T) bool) (found T, ok bool) {
	for _, item := range slices.Backward(startedBy(t.closed, s.end)) {
		if b := item.bounds(); b.start+t.longestNanos < s.start {
			break
		} else if b.end >= s.start && test(item) {
			return item, true
		}
	}
	for _, item := range startedBy(t.open, s.end) {
		if test(item) {
			return item, true
		}
	}
	return found, false
}

// has reports whether find would succeed.
func (t *timeline[T]) has(s span, test func(T) bool) bool {
	_, ok := t.find(s, test)
	return ok
}

// lastBefore returns, of the items that ended before nanos and pass the test,
// the one that started last.
func (t *timeline[T]) lastBefore(nanos int64, test func(T) bool) (found T, ok bool) {
	for _, item := range slices.Backward(startedBy(t.closed, nanos)) {
		if item.bounds().end < nanos && test(item) {
			return item, true
		}
	}
	return found, false
}

func startedBy[T spanned](items []T, nanos int64) []T {
	return items[:sort.Search(len(items), func(i int) bool { return items[i].bounds().start > nanos })]
}

func anything[T any](T) bool { return true }
