package session

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

// A page that shows a change waits for proof, so the empty one after it is often settled first.
func TestPagesOfTheFeedMayBeSettledInAnyOrder(t *testing.T) {
	feed := readgate.Subject{Name: "log/", Listing: true, Question: readgate.Feed}
	for _, order := range [][]int{{2, 3, 4}, {2, 4, 3}, {3, 2, 4}, {3, 4, 2}, {4, 2, 3}, {4, 3, 2}} {
		for broken, want := range map[int]readgate.Position{0: 40, 2: 10, 3: 20, 4: 30} {
			var s State
			h := &event.Header{MaxReads: 100}
			for page := readgate.Position(1); page <= 4; page++ {
				s.insert(s.about(feed, record{version: 10 * page, began: 10*page - 9, first: 10*page + 1, last: 10*page + 1, fetched: true, requestID: event.RequestID(page)}))
			}
			for i, page := range append([]int{1}, order...) {
				kind := event.KindDelivered
				if page == broken {
					kind = event.KindBroken
				}
				s.Settle(h, readgate.Position(50+i), kind, &event.Receipt{Subject: feed, RequestID: event.RequestID(page)})
			}
			var versions []readgate.Position
			for _, r := range s.recordsOf(feed) {
				versions = append(versions, r.version)
			}
			if len(versions) == 0 || slices.Min(versions) != want {
				t.Errorf("settled in the order %v with page %d broken, the feed is read at %v, want %d first", order, broken, versions, want)
			}
		}
	}
}

// A short page may end before an earlier one that was lost.
func TestMergedPagesOfTheFeedKeepTheLowestVersion(t *testing.T) {
	feed, h := readgate.Subject{Name: "log/", Listing: true, Question: readgate.Feed}, &event.Header{MaxReads: 100}
	var s State
	for i := range readgate.Position(3 * maxPerSubject) {
		page, kind := record{version: 30 + i, began: 30 + i, first: 100 + 2*i, last: 100 + 2*i, fetched: true, requestID: event.RequestID(1 + i)}, event.KindBroken
		if i == 1 {
			page.version, page.began, kind = 20, 1, event.KindDelivered
		}
		s.insert(s.about(feed, page))
		s.Settle(h, page.last+1, kind, &event.Receipt{Subject: feed, RequestID: page.requestID})
	}
	if !slices.ContainsFunc(s.recordsOf(feed), func(r record) bool { return r.version == 20 }) {
		t.Errorf("the short page is forgotten: %+v", s.recordsOf(feed))
	}
}
