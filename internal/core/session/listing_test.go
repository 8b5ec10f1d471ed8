package session

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// ask records one page of a listing, and returns its receipt.
func (a *agent) ask(call event.CallID, after, through string) *event.Receipt {
	a.header.Barrier = a.now
	a.now++
	read := &event.Read{
		Receipt: event.Receipt{Subject: readgate.Subject{Listing: true}, RequestID: event.RequestID(a.now)},
		Fetch:   true, Call: event.Call{ID: call, After: a.header.Barrier},
	}
	a.Read(&a.header, a.now, a.now, read)
	return &event.Receipt{Subject: read.Subject, RequestID: read.RequestID, Reach: &event.Reach{After: after, Through: through}}
}

func (a *agent) reload(t *testing.T) {
	var loaded State
	if err := wire.Unmarshal(wire.Marshal(&a.State), &loaded); err != nil {
		t.Fatal(err)
	}
	a.State = loaded
}

// page records and delivers one page, stores and loads the session, and returns the page's version.
func (a *agent) page(t *testing.T, call event.CallID, after, through string) readgate.Position {
	receipt := a.ask(call, after, through)
	version := a.now
	a.deliver(receipt)
	a.reload(t)
	return version
}

const manyPages = 5 * maxPerSubject

// bound returns the name at which one of manyPages begins.
func bound(i int) string {
	if i == 0 || i == manyPages {
		return ""
	}
	return fmt.Sprintf("%03d", i)
}

func TestAListingOfManyPagesIsReplacedByItsLastPage(t *testing.T) {
	const pages = manyPages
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

// A client can ask for many pages in the time that the proof of one takes.
func TestPagesReplaceAListingThoughTheirProofsLag(t *testing.T) {
	for name, lags := range map[string]func(page int) bool{
		"all":       func(int) bool { return true },
		"the first": func(page int) bool { return page == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAgent()
			old := a.page(t, 0, "", "")
			a.decide(event.Rejected, a.now)
			var late []*event.Receipt
			for i := range manyPages {
				if receipt := a.ask(0, bound(i), bound(i+1)); lags(i) {
					late = append(late, receipt)
				} else {
					a.deliver(receipt)
				}
			}
			a.reload(t)
			for _, receipt := range late {
				a.deliver(receipt)
			}
			if oldest, _ := a.standing(); oldest == old {
				t.Error("the old listing still counts")
			}
			if a.page(t, 0, "", ""); a.pages.count() > maxPerSubject {
				t.Errorf("%d records are left", a.pages.count())
			}
		})
	}
}

func TestPagesThatAreNeverProvedAreBounded(t *testing.T) {
	a := newAgent()
	a.page(t, 0, "", "")
	a.decide(event.Rejected, a.now)
	for range 2 * maxAwaitingProof {
		a.ask(0, "", "m")
	}
	if n := a.pages.count(); n > maxAwaitingProof {
		t.Errorf("the listing has %d records", n)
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

// Pages that different nodes serve can have their receipts placed in any order.
func TestPagesReplaceInWhateverOrderTheyAreSettled(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		a := newAgent()
		old := a.page(t, 0, "", "")
		a.decide(event.Rejected, a.now)
		receipts := []*event.Receipt{a.ask(1, "", "g"), a.ask(2, "g", "p"), a.ask(3, "p", "")}
		for n, i := range order {
			a.deliver(receipts[i])
			a.reload(t)
			if oldest, _ := a.standing(); (oldest == old) != (n < len(order)-1) {
				t.Errorf("after %v the reads are %+v", order[:n+1], a.view())
			}
		}
		a.cancel(3)
		if oldest, _ := a.standing(); oldest != old {
			t.Errorf("after %v, cancelling the last page leaves %+v", order, a.view())
		}
	}
}

func TestAListingCanBeCancelledAfterItsRecordWasMerged(t *testing.T) {
	a := newAgent()
	old := a.page(t, 0, "", "")
	a.decide(event.Rejected, a.now)
	a.page(t, 1, "", "")
	for call := range event.CallID(2 * maxPerSubject) {
		a.page(t, 2+call, "", "a")
	}
	a.cancel(1)
	if oldest, _ := a.standing(); oldest != old {
		t.Errorf("the listing of %d is gone: %+v", old, a.view())
	}
}
