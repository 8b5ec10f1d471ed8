package arrival

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"readgate/internal/base/recent"
)

const (
	// keepNoticesFor is how long a notice waits for its session's next commit. Its own node goes on trying for as long as it lives.
	keepNoticesFor = 10 * time.Minute
	// maxPerTag bounds the work that one commit can be given. A copy has one doubt for each node that saw it.
	maxPerTag = 256
)

// hearsay is the part of a Table that has other nodes' copies, and all nodes' notices. Its map needs the table's lock.
type hearsay struct {
	until  atomic.Int64 // when the last of them expires
	doubts recent.Map[slot, heardDoubt]
}

// A slot has one of a tag's doubts. They are numbered from 0.
type slot struct {
	tag    Tag
	number int
}

type heardDoubt struct {
	Doubt
	until time.Duration
}

// needsFlag reports whether the doubt is a copy, or a notice that is not known to be in the log.
func (d heardDoubt) needsFlag() bool {
	//sim:plant heard-copy-has-no-flag false
	return !d.Logged
}

// hearsayOf keeps the two sorts of tag apart, so that requests with made-up tokens cannot push out those of sessions.
func (t *Table) hearsayOf(tag Tag) *hearsay {
	if tag.BySender {
		return &t.ofSenders
	}
	return &t.ofSessions
}

func (h *hearsay) under(tag Tag, now time.Duration) (doubts []heardDoubt) {
	for number := 0; ; number++ {
		d, found := h.doubts.Get(slot{tag, number})
		if !found {
			return doubts
		} else if now < d.until {
			doubts = append(doubts, d)
		}
	}
}

// Hear enters doubts that another node has sent. They may have been on their way for any time, so none is dated.
func (t *Table) Hear(now time.Time, doubts ...Doubt) {
	for _, d := range doubts {
		t.hear(d, t.Since(now))
	}
}

func (t *Table) hear(d Doubt, now time.Duration) {
	h, until := t.hearsayOf(d.Tag), now+keepCluesFor
	if d.FirstByte, d.Dated = now+d.FirstByte, false; d.Call != 0 {
		until = now + keepNoticesFor
	} else if d.Sighting.Kind != 0 {
		t.enterSighting(sighted{heardDoubt: heardDoubt{d, now + KeepSightingsFor}, shared: true})
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	all := h.under(d.Tag, now)
	if slices.ContainsFunc(all, func(old heardDoubt) bool { return old.Ends(&d) }) {
		return
	}
	all = slices.DeleteFunc(all, func(old heardDoubt) bool {
		return d.Ends(&old.Doubt) || !d.Logged && !old.Logged && old.Witness == d.Witness && old.Call == d.Call
	})
	if all = append(all, heardDoubt{d, until}); len(all) > maxPerTag {
		t.forgetHeard(&all[0], now)
		all = all[1:]
	}
	replaceHeard(t, d.Tag, all, now)
	h.until.Store(max(h.until.Load(), int64(until)))
}

// replaceHeard puts all of a tag's doubts again, so that the map drops none before the others.
func replaceHeard(t *Table, tag Tag, all []heardDoubt, now time.Duration) {
	h := t.hearsayOf(tag)
	for number := range all {
		t.putHeard(h, slot{tag, number}, all[number], now)
	}
	for number := len(all); ; number++ {
		if _, found := h.doubts.Get(slot{tag, number}); !found {
			break
		}
		h.doubts.Delete(slot{tag, number})
	}
	t.Flagger.list(tag)
}

// HearEnd takes a witness's word that its copy has had a final answer.
func (t *Table) HearEnd(now time.Time, tag Tag, witness uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isEnded := func(d heardDoubt) bool { return d.Call == 0 && d.Witness == witness }
	replaceHeard(t, tag, slices.DeleteFunc(t.hearsayOf(tag).under(tag, t.Since(now)), isEnded), t.Since(now))
}

// AllHeard returns the notices and the other nodes' copies, in order.
func AllHeard(t *Table, now time.Time) (doubts []Doubt) {
	t.mu.Lock()
	for _, h := range []*hearsay{&t.ofSessions, &t.ofSenders} {
		for d := range h.doubts.Values {
			if t.Since(now) < d.until {
				doubts = append(doubts, d.Doubt)
			}
		}
	}
	t.mu.Unlock()
	slices.SortFunc(doubts, func(a, b Doubt) int {
		return cmp.Or(cmp.Compare(a.Tag.Flag(), b.Tag.Flag()), cmp.Compare(a.Witness, b.Witness), cmp.Compare(a.Serial, b.Serial))
	})
	return doubts
}

// MayHaveHeard reports whether Heard could find anything by either sort of tag. It takes no lock.
func (t *Table) MayHaveHeard(now time.Duration) (bySession, bySender bool) {
	lasts := func(h *hearsay) bool { return time.Duration(h.until.Load()) > max(0, now) }
	return lasts(&t.ofSessions), lasts(&t.ofSenders)
}

// Heard returns the notices, the sightings and the other nodes' copies that have some tags.
func (t *Table) Heard(now time.Time, tags []Tag) (doubts []Doubt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tag := range tags {
		doubts = t.appendSightings(doubts, tag, t.Since(now))
		for _, d := range t.hearsayOf(tag).under(tag, t.Since(now)) {
			doubts = append(doubts, d.Doubt)
		}
	}
	return doubts
}
