package sequencer

import (
	"testing"

	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(Split), new(Staged), new(bundle.Entry), new(bundle.Payload))
}

// No submission stops the leader.
func FuzzSubmission(f *testing.F) {
	w := newSwarm(1)
	for range 20 {
		ops := splitOf(w.op(), w.op(), w.op())
		f.Add(ops.Claims, ops.Payload)
	}
	f.Fuzz(func(_ *testing.T, claims, payload []byte) {
		s := openSequencer(64)
		_, _ = DecodeResults(s.Order(decode(&Split{Count: 3, Claims: claims, Payload: payload}), false), nil)
		_, _ = bundle.Join(s.Close())
		_, _ = DecodeResults(claims, nil)
		d := Divide(claims)
		_, _ = DecodeResults(d.Next(d.Next(nil, 1)[:0], 2), nil)
	})
}

func TestOrderingStopsAtAMalformedOperation(t *testing.T) {
	read := &Op{Read: &Read{Check{id(1), 1 << 50}, 3}, Events: []event.Event{{Kind: event.KindRead, Owner: id(4), Body: []byte("body")}}}
	commit := &Op{Commit: &Commit{Checks: []Check{{id(1), 2}}, Seen: []Seen{{}}}, Events: []event.Event{{Kind: event.KindDecision, Body: []byte("body")}}}
	for _, last := range []*Split{splitOf(read), splitOf(commit)} {
		var cuts []Split
		for cut := range last.Claims {
			cuts = append(cuts, Split{Count: 1, Claims: last.Claims[:cut], Payload: last.Payload})
		}
		for cut := range last.Payload {
			cuts = append(cuts, Split{Count: 1, Claims: last.Claims, Payload: last.Payload[:cut]})
		}
		for _, cut := range cuts {
			s, ops := openSequencer(64), splitOf(read, &Op{}, read)
			ops.Append(&cut)
			if _, err := DecodeResults(s.Order(decode(ops), false), nil); err == nil || s.Position() != 2 {
				t.Fatalf("%+v left position %d: %v", cut, s.Position(), err)
			}
			joined(t, s.Close())
		}
	}
}
