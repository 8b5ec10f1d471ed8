package replica

import (
	"testing"

	"readgate"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/tombstone"
)

// Nodes hold different partitions, and so cut one batch into different runs of events.
func TestARetirementDropsTheKeysThatCameBeforeItInItsBatch(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	session := readgate.SessionID("operator")
	before, after := readgate.KeyID(session, "before"), readgate.KeyID(session, "after")
	decide := func(key readgate.ID) event.Event {
		return event.New(event.KindDecision, session, &event.Decision{Key: key, Outcome: wire.Marshal(new(event.Outcome))})
	}
	events := []event.Event{decide(before), event.New(event.KindSpent, ownerOf(0), &event.Spent{Retired: []readgate.Epoch{0}, Again: true}), decide(after)}
	header := event.Header{MaxReads: 100}
	for i := range events {
		header.Position++
		events[i].Position = header.Position
	}
	var at cursor
	at.point(s.live.Load())
	s.apply(&at, &feed.Stretch{Entries: []feed.Entry{{Index: s.replica().progress.Load().index + 1, Batch: wire.Marshal(&header), Events: events}}})

	s.must(s.replica().with(s.replica().catchUpAll))
	for key, want := range map[readgate.ID]bool{before: false, after: true} {
		probe := s.replica().tombstones.Probe(key)
		if kinds, err := probe.Finish(); err != nil || kinds.Has(tombstone.UsedKey) != want {
			t.Errorf("a key has the tombstones %v (%v), and should have its own only if it came after the retirement: %t", kinds, err, want)
		}
	}
}
