package consensus

import (
	"testing"

	"readgate/internal/core/event"
)

func ledgerOf(first, tickets event.Ticket) event.Ledger {
	l := event.Ledger{First: first}
	for i := range tickets {
		l.Add(first + i)
	}
	return l
}

func TestNotebookGivesBackTheLatestWholePage(t *testing.T) {
	memory := make([]byte, NotebookBytes)
	OpenNotebook(memory).noteOwn(ledgerOf(10, 1))
	n := OpenNotebook(memory)
	for tickets := range event.Ticket(3) {
		n.noteOwn(ledgerOf(50, tickets+1))
	}
	if got := OpenNotebook(memory).earlier; len(got) != 2 || !got.Has(10) || !got.Has(52) {
		t.Errorf("read %v", got)
	}
	memory[pageHeaderBytes+3]++
	if got := OpenNotebook(memory).earlier; !got.Has(10) || !got.Has(51) || got.Has(52) {
		t.Errorf("with the last page torn, read %v", got)
	}
}

func TestNotebookKeepsTheLongestLedgerOfEachRecentLife(t *testing.T) {
	memory := make([]byte, NotebookBytes)
	n := OpenNotebook(memory)
	const lives = 3 * heardSheets
	for life := range event.Ticket(lives) {
		for _, tickets := range []event.Ticket{1, 3, 2, 2} { // as messages may be reordered
			n.noteHeard(ledgerOf(100*(life+1), tickets))
		}
	}
	got := OpenNotebook(memory).earlier
	for life := range event.Ticket(heardSheets) {
		if ticket := 100*(lives-life) + 2; !got.Has(ticket) {
			t.Errorf("it lacks ticket %d", ticket)
		}
	}
}

func FuzzNotebook(f *testing.F) {
	s := sheet{memory: make([]byte, 64)}
	s.write(ledgerOf(1, 1), nil)
	f.Add(s.memory)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := (&sheet{memory: data}).read(); len(got) > maxEarlierLives {
			t.Errorf("read %d ledgers", len(got))
		}
	})
}
