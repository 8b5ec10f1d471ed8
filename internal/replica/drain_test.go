package replica

import (
	"context"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestTheLogWaitsForAFullBacklogOnlyIfNoDrainerComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLoneStore(t)
		defer func() { s.must(s.Close()) }()
		r, h, fullBytes := s.replica(), event.Header{MaxReads: 10_000}, int(s.MemoryBytes/backlogShare)
		reader := readgate.SessionID("reader")
		readOnce := func() {
			h.Stamp = cluster.Stamp{Position: h.Position + 1}
			read := event.Read{Receipt: event.Receipt{RequestID: event.RequestID(h.Position), Subject: readgate.Subject{Name: "plan"}}}
			s.happen(&h, event.Event{Kind: event.KindRead, Owner: reader, Body: wire.Marshal(&read)})
		}
		applied := func() (at readgate.Position) {
			s.must(r.with(func() { at = r.findSession(reader, false, nil).Active().Position }))
			return at
		}
		for r.backlog.bytes <= fullBytes*3/2 {
			if readOnce(); applied() != 0 {
				t.Fatalf("the log applied a backlog of under %d bytes", 2*fullBytes)
			}
		}

		ctx, stop := context.WithCancel(t.Context())
		go s.fullBacklogs.drain(ctx)
		if synctest.Wait(); applied() != h.Position {
			t.Errorf("a drainer applied up to %d of %d", applied(), h.Position)
		}
		stop()
		synctest.Wait()
		if readOnce(); r.backlog.bytes != 0 || applied() != h.Position {
			t.Errorf("the next event left %d bytes, and was applied up to %d of %d", r.backlog.bytes, applied(), h.Position)
		}

		for readOnce(); r.backlog.bytes != 0; readOnce() {
			if r.backlog.bytes > 2*fullBytes {
				t.Fatalf("with no drainer the backlog grew to %d bytes", r.backlog.bytes)
			}
		}
	})
}
