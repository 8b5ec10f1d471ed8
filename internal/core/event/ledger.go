package event

import (
	"cmp"
	"slices"

	"readgate/internal/net/wire"
)

// A Ledger lists the fetches that one life of one gateway has accounted for: it
// was about to complete each one's answer, or the log already says that it failed.
//
// The gateway numbers its fetches from a random first ticket, and mostly accounts
// for them in that order, so a few runs hold them all. A ledger only grows.
type Ledger struct {
	First Ticket
	runs  []run // in order, with a gap between any two
}

// A run is the tickets from one up to, and not including, another.
type run struct{ from, to Ticket }

// find returns the first run that ends at a ticket or after it.
func (l *Ledger) find(t Ticket) int {
	i, _ := slices.BinarySearchFunc(l.runs, t, func(r run, t Ticket) int { return cmp.Compare(r.to, t) })
	return i
}

// Has reports whether the ledger accounts for a ticket.
func (l *Ledger) Has(t Ticket) bool {
	i := l.find(t)
	return i < len(l.runs) && l.runs[i].from <= t && t < l.runs[i].to
}

// Add accounts for a ticket.
func (l *Ledger) Add(t Ticket) {
	switch i := l.find(t); {
	case i == len(l.runs) || t+1 < l.runs[i].from:
		l.runs = slices.Insert(l.runs, i, run{t, t + 1})
	case t+1 == l.runs[i].from:
		l.runs[i].from = t
	case t < l.runs[i].to:
	case i+1 < len(l.runs) && l.runs[i+1].from == t+1:
		l.runs[i].to = l.runs[i+1].to
		l.runs = slices.Delete(l.runs, i+1, i+2)
	default:
		l.runs[i].to++
	}
}

// Len returns the number of tickets. Of two copies of a ledger, the later has more.
func (l *Ledger) Len() (n uint64) {
	for _, r := range l.runs {
		n += uint64(r.to - r.from)
	}
	return n
}

// Clone returns a copy that later additions leave alone.
func (l *Ledger) Clone() Ledger { return Ledger{l.First, slices.Clone(l.runs)} }

// Fields implements wire.Message.
func (l *Ledger) Fields(c *wire.Codec) {
	l.First.Fields(c)
	end := l.First
	for i := range wire.Len(c, &l.runs) {
		r := &l.runs[i]
		gap, length := r.from-end, r.to-r.from
		gap.Fields(c)
		if length.Fields(c); c.Reading() {
			*r = run{end + gap, end + gap + length}
		}
		end = r.to
	}
}

// maxLedgers bounds the lives of gateways that are remembered. A fetch from one
// that has been forgotten still counts, but no longer lets its session write.
const maxLedgers = 1024

// Ledgers is the latest ledger of each gateway's life, the last heard first.
// Its ledgers are never changed, so a shallow copy is a snapshot.
type Ledgers []Ledger

// Add takes over a ledger, and reports whether it says anything new.
func (ls *Ledgers) Add(l Ledger) bool {
	i := slices.IndexFunc(*ls, func(old Ledger) bool { return old.First == l.First })
	switch {
	case l.Len() == 0, i >= 0 && (*ls)[i].Len() >= l.Len():
		return false
	case i < 0:
		i = min(len(*ls), maxLedgers-1)
		*ls = append((*ls)[:i], l)
	}
	copy((*ls)[1:], (*ls)[:i])
	(*ls)[0] = l
	return true
}

// Has reports whether any ledger accounts for a ticket.
func (ls Ledgers) Has(t Ticket) bool {
	// No gateway numbers this many fetches, so most ledgers are passed over without a look at their runs.
	const maxTickets = 1 << 52
	return slices.ContainsFunc(ls, func(l Ledger) bool { return t-l.First < maxTickets && l.Has(t) })
}
