package replica

import (
	"reflect"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
)

func TestTrimmingTheHistoryHidesNoParallelCommit(t *testing.T) {
	s := newScript(t)
	write := func(shard, by string, form event.Form) {
		s.next(event.KindRevision, readgate.ShardID(shard), &event.Revision{Shard: shard, Session: by, Form: form, Data: []byte("x")})
	}
	for range lineageWrites - 3 { // so that the lineage wraps around
		write("other", "bob", event.Inline)
	}
	first := s.header.Position
	write("plan", "ann", event.Inline)
	write("plan", "bob", event.Inline)
	for _, form := range []event.Form{event.Inline, event.Deleted, event.Inline, event.Inline} {
		write("plan", "ann", form)
		write("hers", "ann", form)
	}
	last := s.header.Position
	head := func(shard string, arrival readgate.Position) Head {
		h, err := (&headQuery{subject: readgate.ShardID(shard), asking: Asker{"ann", arrival}}).answer(s.replica())
		s.must(err)
		h.AsOf = 0
		return *h
	}
	heads := func() (all []Head) {
		for arrival := first; arrival <= last; arrival++ {
			all = append(all, head("plan", arrival), head("hers", arrival))
		}
		return all
	}
	want := heads()

	s.header.Time += time.Minute
	write("other", "bob", event.Inline)
	s.checkpoint(s.replica())
	s.flush()
	s.must(s.trimHistory(t.Context()))
	s.checkpoint(s.replica())
	kept, err := (&historyQuery{shard: readgate.ShardID("plan"), limit: 10}).answer(s.replica())
	if s.must(err); len(*kept) != 1 {
		t.Fatalf("%d versions are kept", len(*kept))
	}
	for i, got := range heads() {
		if !reflect.DeepEqual(got, want[i]) {
			t.Errorf("with no history the head is %+v, not %+v", got, want[i])
		}
	}

	for range lineageWrites {
		if write("other", "bob", event.Inline); head("plan", first).Own && head("plan", first).Before != first+2 {
			t.Fatalf("bob's write is overlooked: %+v", head("plan", first))
		}
	}
	if h := head("plan", first); h.Own {
		t.Errorf("with no history and no lineage the head is %+v", h)
	}
}
