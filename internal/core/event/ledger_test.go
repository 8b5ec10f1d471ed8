package event

import (
	"testing"

	"pgregory.net/rapid"

	"readgate/internal/net/wire"
)

func TestLedgerIsASetInTheFewestRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const first = 1000
		l, want := Ledger{First: first}, map[Ticket]bool{}
		for _, n := range rapid.SliceOf(rapid.IntRange(first, first+20)).Draw(t, "tickets") {
			l.Add(Ticket(n))
			want[Ticket(n)] = true
		}
		var got Ledger
		if err := wire.Unmarshal(wire.Marshal(&l), &got); err != nil {
			t.Fatal(err)
		}
		runs := 0
		for ticket := Ticket(first - 2); ticket < first+23; ticket++ {
			if got.Has(ticket) != want[ticket] {
				t.Fatalf("%v is wrong about %d", got, ticket)
			}
			if want[ticket] && !want[ticket-1] {
				runs++
			}
		}
		if got.Len() != uint64(len(want)) || len(got.runs) != runs {
			t.Fatalf("%v should have %d tickets in %d runs", got, len(want), runs)
		}
	})
}

func ledgerOf(first Ticket, tickets int) Ledger {
	l := Ledger{First: first}
	for i := range Ticket(tickets) {
		l.Add(first + i)
	}
	return l
}

func TestLedgersKeepTheLatestOfEachLifeAndForgetTheQuietest(t *testing.T) {
	var ls Ledgers
	for life := range Ticket(maxLedgers) {
		ls.Add(ledgerOf(10*life+10, 2))
	}
	if ls.Add(ledgerOf(10, 1)) || ls.Add(ledgerOf(10, 2)) || !ls.Add(ledgerOf(10, 3)) {
		t.Error("only a longer ledger is news")
	}
	ls.Add(ledgerOf(1, 1))
	if len(ls) != maxLedgers || !ls.Has(1) || !ls.Has(12) || ls.Has(20) || !ls.Has(30) {
		t.Errorf("the wrong ledger was forgotten: %v ... %v", ls[:3], ls[len(ls)-1])
	}
}
