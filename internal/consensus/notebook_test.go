package consensus

import (
	"testing"

	"readgate/internal/event"
)

func TestNotebookGivesBackTheLatestWholePage(t *testing.T) {
	n, earlier, own := make(Notebook, NotebookBytes), event.Ledger{First: 10}, event.Ledger{First: 50}
	earlier.Add(10)
	for i := range 3 {
		own.Add(own.First + event.Ticket(i))
		n.write(i, []event.Ledger{own, earlier})
	}
	if got := n.read(); len(got) != 2 || !got.Has(10) || !got.Has(52) {
		t.Errorf("read %v", got)
	}
	n[pageHeaderBytes+3]++
	if got := n.read(); !got.Has(10) || !got.Has(51) || got.Has(52) {
		t.Errorf("with the last page torn, read %v", got)
	}
}

func FuzzNotebook(f *testing.F) {
	n := make(Notebook, 64)
	n.write(0, []event.Ledger{{First: 1}})
	f.Add([]byte(n))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := Notebook(data).read(); len(got) > maxEarlierLives {
			t.Errorf("read %d ledgers", len(got))
		}
	})
}
