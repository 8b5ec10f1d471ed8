package arrival

// A request whose key the node has not read could be the first copy of any of its sender's commits. To date them all by it would keep
// the agent out for good. So for that sender and that time the node counts as no witness, like one that has restarted.

import (
	"slices"
	"time"
)

// A Busy entry is a connection whose request waits, so that the node reads nothing that is pipelined behind it meanwhile.
type Busy struct {
	Sender, Origin uint64 // as in an Entry
	Span           Span
	// HasInput reports whether more has come. It must not block.
	HasInput func() bool
}

// AddBusy enters a connection until RemoveBusy.
func (t *Table) AddBusy(b *Busy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sender := range sendersOf(b.Sender, b.Origin) {
		t.busy[sender] = append(t.busy[sender], b)
		t.Flagger.list(NoticesFrom(sender))
	}
	t.anyBusy.Store(true)
}

// RemoveBusy undoes AddBusy.
func (t *Table) RemoveBusy(b *Busy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sender := range sendersOf(b.Sender, b.Origin) {
		if t.busy[sender] = slices.DeleteFunc(t.busy[sender], func(other *Busy) bool { return other == b }); len(t.busy[sender]) == 0 {
			delete(t.busy, sender)
			t.Flagger.list(NoticesFrom(sender))
		}
	}
	t.anyBusy.Store(len(t.busy) > 0)
}

// AnyBusy reports whether there is a Busy entry.
func (t *Table) AnyBusy() bool { return t.anyBusy.Load() }

// lostRequests are the first and the last of a sender's requests whose keys will never be read.
type lostRequests struct{ first, last Span }

// hidesUnknown reports whether the node knows that the connection has more than it has seen.
func (h *Hidden) hidesUnknown() bool { return h.Body || h.Beyond }

// Abandon is Show for a connection that has ended.
func (t *Table) Abandon(h *Hidden) {
	if h != nil && h.Beyond { // a post that breaks off is given to AddBrokenOff
		t.AddLost(h.entry)
	}
	t.Show(h)
}

// AddLost enters a request whose key will never be read.
func (t *Table) AddLost(e Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addLost(&e)
}

func (t *Table) addLost(e *Entry) {
	for _, sender := range sendersOf(e.Sender, e.Origin) {
		t.addLostOf(sender, e)
	}
}

func (t *Table) addLostOf(sender uint64, e *Entry) {
	lost, found := t.lost.Get(sender)
	if !found || e.Span.firstByte < lost.first.firstByte {
		lost.first = e.Span
	}
	if !found || e.Span.firstByte > lost.last.firstByte {
		lost.last = e.Span
	}
	t.lost.PutSparing(sender, lost, func(lostRequests) bool {
		t.forgetting.note()
		return false
	})
	t.anyLost.Store(true)
	t.Flagger.list(NoticesFrom(sender))
}

// Unread returns such requests of each sender whose notices some tags ask for. Their tag is UnreadFrom. The
// first and the last that were lost stand for all between them.
func (t *Table) Unread(now time.Time, tags []Tag) (doubts []Doubt) {
	if !t.AnyHidden() && !t.AnyBusy() && !t.anyLost.Load() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tag := range tags {
		sender, ok := tag.SenderOfNotices()
		if !ok {
			continue
		}
		add := func(s Span) {
			doubts = append(doubts, Doubt{Tag: UnreadFrom(sender), From: s.from, FirstByte: s.firstByte, Dated: true})
		}
		if lost, found := t.lost.Get(sender); found {
			add(lost.first)
			add(lost.last)
		}
		for _, b := range t.busy[sender] {
			//sim:plant input-behind-a-wait-is-no-copy false
			if b.HasInput() { // at some time since
				add(b.Span)
				add(Since(t.Since(now)))
			}
		}
		for _, h := range t.hidden[sender] {
			if h.hidesUnknown() {
				add(h.entry.Span)
			}
		}
	}
	return doubts
}
