package waste

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"readgate"
)

// maxHolders bounds those that a node follows. Past maxSpared it begins to follow one only at its first loss.
const maxHolders, maxSpared = 2048, 1024

// A Holder has the commits of one holder's sessions. Its name is empty for those that use no token.
type Holder struct {
	Name   string `json:"name"`
	Wasted int    `json:"wasted"`
	// Observed counts those of them that were applied all the same.
	Observed int `json:"observed"`
	// Accepted counts its other accepts.
	Accepted int `json:"accepted"`
}

func (h *Holder) add(o Holder) {
	h.Wasted, h.Observed, h.Accepted = h.Wasted+o.Wasted, h.Observed+o.Observed, h.Accepted+o.Accepted
}

// minWasteful is how many losses it takes to say that a holder wastes most of its attempts.
const minWasteful = 20

// WastesMost reports whether over half of its attempts were rejected.
func (h *Holder) WastesMost() bool {
	rejected := h.Wasted - h.Observed
	return rejected >= minWasteful && rejected > h.Accepted+h.Observed
}

// ownerOf returns what a session's name has before its slash, if it has one.
func ownerOf(session string) string { return session[:max(0, strings.IndexByte(session, '/'))] }

// A follower counts the accepts of an owner that has lately committed, until Tick puts them in a table.
type follower struct {
	accepts atomic.Int64
	name    string
	seen    uint64 // the minute of its last loss or accept
}

// Accepted counts a commit that wasted nothing. It takes a lock only for its owner's first.
func (l *Ledger) Accepted(session string) {
	all := *l.followers.Load()
	f := all[ownerOf(session)]
	if f == nil && len(all) < maxSpared {
		l.mu.Lock()
		f = l.follow(session, minuteOf(time.Now()))
		l.mu.Unlock()
	}
	if f != nil {
		f.accepts.Add(1)
	}
}

// follow returns nil if there is no room. It needs the lock.
func (l *Ledger) follow(session string, minute uint64) *follower {
	all, owner := *l.followers.Load(), ownerOf(session)
	if all[owner] == nil && len(all) < maxHolders {
		all = maps.Clone(all)
		all[strings.Clone(owner)] = &follower{name: strings.Clone(ownerOf(readgate.WithoutEpoch(session)))}
		l.followers.Store(&all)
	}
	if all[owner] != nil {
		all[owner].seen = minute
	}
	return all[owner]
}

// Tick dates the accepts that have been counted since it was last called, which should be about a second ago.
func (l *Ledger) Tick() {
	l.mu.Lock()
	defer l.mu.Unlock()
	minute, all := minuteOf(time.Now()), maps.Clone(*l.followers.Load())
	for owner, f := range all {
		if accepts := int(f.accepts.Swap(0)); accepts > 0 {
			l.minutes[minute%Minutes].of(minute).addHolder(Holder{Name: f.name, Accepted: accepts})
			f.seen = minute
		} else if minute-f.seen >= Minutes {
			delete(all, owner)
		}
	}
	l.followers.Store(&all)
}

func (t *table) addHolder(h Holder) {
	sum := t.holders[h.Name]
	h.add(sum)
	t.holders[h.Name] = h
}

// rankHolders adds up rows by their names, and returns the first few. Those that waste most of their attempts come first,
// and those that waste none come last, the busiest before the rest.
func rankHolders(top int, rows []Holder) []Holder {
	sums := table{holders: map[string]Holder{}}
	for _, h := range rows {
		sums.addHolder(h)
	}
	ranked := slices.SortedFunc(maps.Values(sums.holders), func(a, b Holder) int {
		return cmp.Or(oneIf(b.WastesMost())-oneIf(a.WastesMost()), b.Wasted-a.Wasted, oneIf(a.Wasted == 0)*(b.Accepted-a.Accepted), cmp.Compare(a.Name, b.Name))
	})
	return append([]Holder{}, ranked[:min(len(ranked), top)]...)
}
