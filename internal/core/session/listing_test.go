package session

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// page records and delivers one page of a listing, stores and loads the session, and returns the page's version.
func (a *agent) page(t *testing.T, call event.CallID, after, through string) readgate.Position {
	a.header.Barrier = a.now
	a.now++
	at := a.now
	read := &event.Read{
		Receipt: event.Receipt{Subject: readgate.Subject{Listing: true}, RequestID: event.RequestID(at)},
		Fetch:   true, Call: event.Call{ID: call, After: a.header.Barrier},
	}
	a.Read(&a.header, at, at, read)
	a.deliver(&event.Receipt{Subject: read.Subject, RequestID: read.RequestID, Reach: &event.Reach{After: after, Through: through}})
	var loaded State
	if err := wire.Unmarshal(wire.Marshal(&a.State), &loaded); err != nil {
		t.Fatal(err)
	}
	a.State = loaded
	return at
}

func TestAListingOfManyPagesIsReplacedByItsLastPage(t *testing.T) {
	const pages = 5 * maxPerSubject
	bound := func(i int) string {
		if i == 0 || i == pages {
			return ""
		}
		return fmt.Sprintf("%03d", i)
	}
	a := newAgent()
	for i := range pages {
		a.page(t, 0, bound(i), bound(i+1))
	}
	a.decide(event.Rejected, a.now)
	decided := a.now
	for i := range pages {
		a.page(t, 0, bound(i), bound(i+1))
		if oldest, _ := a.standing(); (oldest > decided) != (i == pages-1) {
			t.Fatalf("after page %d of %d, the oldest read is of %d, and the decision at %d", i+1, pages, oldest, decided)
		}
	}
}

func TestACancelledPageLeavesItsNamesUnseen(t *testing.T) {
	a := newAgent()
	old := a.page(t, 1, "", "")
	a.decide(event.Rejected, a.now)
	a.page(t, 2, "", "m")
	a.cancel(2)
	a.page(t, 3, "m", "")
	if oldest, _ := a.standing(); oldest != old {
		t.Errorf("the listing of %d is gone: %+v", old, a.view())
	}
	a.page(t, 4, "", "m")
	a.page(t, 5, "m", "")
	if oldest, _ := a.standing(); oldest == old {
		t.Errorf("the listing of %d still counts: %+v", old, a.view())
	}
}
