package session

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// mayCount returns the reads that count now, or would after some fault or notice.
func mayCount(s *State) []Counted {
	v, _ := s.View(s.active.Position)
	if s.AddReserves(&v, readgate.ID{}); v.Forgiven != nil {
		v.CountForgiven(true)
	}
	for i := range v.Reads {
		v.Reads[i].Subject = v.Reads[i].Clone()
	}
	return v.Reads
}

func (w *twins) redact(t *rapid.T, shards ...string) {
	before, redaction := mayCount(&w.state), event.Glimpse{Redacts: true, Version: w.version}
	for _, shard := range shards {
		redaction.Shown = append(redaction.Shown, event.Fact{Subject: readgate.Subject{Name: shard}})
	}
	w.apply(t, event.KindGlimpse, &redaction)
	after := mayCount(&w.state)
	for _, old := range before {
		if !slices.ContainsFunc(after, func(r Counted) bool {
			return r.Subject == old.Subject && r.Version == old.Version || r.Whole() && r.Covers(old.Subject) && r.Version == 0 && r.Reserve == nil && !r.Fact
		}) {
			t.Fatalf("nothing stands for %+v in %+v", old, after)
		}
	}
	for _, r := range after {
		if slices.Contains(shards, r.Name) && r.Quotes() {
			t.Fatalf("%+v is left", r)
		} else if r.Fetched && !slices.ContainsFunc(before, func(old Counted) bool { return old.Subject == r.Subject && old.Fetched }) {
			t.Fatalf("%+v has come to permit a write", r)
		}
	}
}

func TestARedactionLeavesNoTextEndsNoReadAndIsTheSameOnEveryReplica(t *testing.T) {
	var all []string
	for n := range 25 {
		all = append(all, fmt.Sprint("docs/", n))
	}
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(t, endingVersion)
		w.apply(t, event.KindDecision, &event.Decision{Effect: event.Reset, Version: w.version})
		for range 3 {
			t.Repeat(map[string]func(*rapid.T){
				"read": w.read, "read more": w.read, "settle": w.settle, "decide": w.decide, "fork": w.fork, "tell": w.tell,
				"pack": func(*rapid.T) {
					w.compact.Repack(w.now, func(readgate.ID, readgate.Position, readgate.Position) bool { return true })
				},
				"redact": func(t *rapid.T) { w.redact(t, anyShards.Draw(t, "purged")...) },
			})
			w.redact(t, all...)
			w.compact.UnpackAll()
			stored := wire.Marshal(&w.state)
			if bytes.Contains(stored, []byte(readgate.Lines.Of("a"))) {
				t.Fatalf("a question is left in %+v", w.state)
			} else if !bytes.Equal(wire.Marshal(&w.forgetful), stored) || !bytes.Equal(wire.Marshal(&w.compact.state), stored) {
				t.Fatalf("replicas differ: %+v, %+v and %+v", w.state, w.forgetful, w.compact.state)
			}
		}
	})
}
