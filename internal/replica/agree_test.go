package replica

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// Two replicas save, collect and restart at different times. Each must answer as a model that keeps every state whole.
func TestReplicasAgreeOnSessionsAndKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stores := []*loneStore{newLoneStore(t), newLoneStore(t)}
		defer func() { stores[0].must(errors.Join(stores[0].Close(), stores[1].Close())) }()
		h := event.Header{MaxReads: 2}
		model, spent := map[readgate.ID]*session.State{}, map[readgate.ID][]readgate.ID{}
		times := []time.Duration{0} // by position
		var cutoff readgate.Position
		next := func() { h.Barrier, h.Position, times = h.Position, h.Position+1, append(times, h.Time) }
		happen := func(kind event.Kind, owner readgate.ID, body wire.Message) {
			for _, s := range stores {
				s.happen(&h, event.New(kind, owner, body))
			}
		}
		draw := func(t *rapid.T) (readgate.ID, *session.State) {
			id := readgate.SessionID(fmt.Sprint(rapid.IntRange(0, 1).Draw(t, "session")))
			if model[id] == nil {
				model[id] = new(session.State)
			}
			return id, model[id]
		}
		// arrival returns a position at which a request that has not expired could have arrived.
		arrival := func(t *rapid.T) readgate.Position {
			at := h.Position
			for back := rapid.IntRange(0, 4).Draw(t, "back"); back > 0 && at > 0 && h.Time-times[at] <= timing.CommitLifetime; back-- {
				at--
			}
			return at
		}
		one := func(t *rapid.T) *loneStore { return stores[rapid.IntRange(0, 1).Draw(t, "replica")] }
		check := func(t *rapid.T, s *loneStore, request ViewRequest) {
			got, err := (&viewQuery{ViewRequest: request}).answer(s.replica())
			if request.Fenced && errors.Is(err, ErrGone) {
				return
			}
			s.must(err)
			if used := request.Key != (readgate.ID{1}); used != (got.Outcome != nil || got.Expired) {
				t.Fatalf("a key that is used (%v) shows as %+v", used, got)
			} else if used {
				return
			}
			want, kept := model[request.Session].View(got.At)
			if got.Pruned && model[request.Session].Pruned() || !kept && !got.Pruned && h.Time-times[got.At+1] > timing.CommitLifetime {
				return
			}
			forgetHints(&got.View, &want, cutoff)
			if !kept || !reflect.DeepEqual(got.View, want) {
				t.Fatalf("it shows %+v, not %+v (%v)", got.View, want, kept)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"read": func(t *rapid.T) {
				id, state := draw(t)
				next()
				read := readOf(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "shard"), h.Position)
				read.Fetch = true
				state.Read(&h, h.Position, 0, read)
				happen(event.KindRead, id, read)
				if kind := rapid.SampledFrom([]event.Kind{event.KindRead, event.KindDelivered, event.KindWithdrawn}).Draw(t, "end"); kind != event.KindRead {
					next()
					state.Settle(&h, h.Position, kind, &read.Receipt)
					happen(kind, id, &read.Receipt)
				}
			},
			"decide": func(t *rapid.T) {
				id, state := draw(t)
				d := &event.Decision{
					Effect: rapid.SampledFrom([]event.Effect{event.Reset, event.Accepted, event.AcceptedOnly, event.Rejected}).Draw(t, "effect"),
					View:   arrival(t), Key: readgate.KeyID(id, fmt.Sprint(h.Position)), Outcome: wire.Marshal(new(event.Outcome)), Written: []string{"a"},
					Dated: rapid.Bool().Draw(t, "dated"), Straddles: rapid.Bool().Draw(t, "straddles"),
				}
				next()
				state.Decide(&h, h.Position, d)
				spent[id] = append(spent[id], d.Key)
				happen(event.KindDecision, id, d)
			},
			"spend": func(t *rapid.T) {
				id, _ := draw(t)
				next()
				key := readgate.KeyID(id, fmt.Sprint("restored", h.Position))
				spent[id] = append(spent[id], key)
				happen(event.KindSpent, readgate.ID{}, &event.Spent{Keys: []readgate.ID{key}})
			},
			"prune": func(t *rapid.T) {
				idle := arrival(t)
				h.Time += rapid.SampledFrom([]time.Duration{2 * timing.CommitLifetime, timing.CommitLifetime * 2 / 3, 0}).Draw(t, "wait")
				next()
				cutoff = max(cutoff, idle)
				happen(event.KindPrune, readgate.ID{}, &event.Prune{Idle: idle})
				for _, state := range model {
					state.Prune(cutoff)
				}
			},
			"checkpoint": func(t *rapid.T) { one(t).audit() },
			"tidy": func(t *rapid.T) {
				s := one(t)
				if !s.replica().untidy.Load() {
					s.checkpoint(s.replica())
				}
				s.collect(s.replica())
				s.replica().untidy.Store(false)
			},
			"file": func(t *rapid.T) { one(t).fileTombstones() },
			"damage": func(t *rapid.T) {
				i := rapid.IntRange(0, 1).Draw(t, "replica")
				stores[i].loseTombstones()
				stores[i].mendFrom(stores[1-i])
			},
			"restart": func(t *rapid.T) { s := one(t); s.must(s.Close()); s.open() },
			"ask": func(t *rapid.T) {
				id, _ := draw(t)
				s := one(t)
				check(t, s, ViewRequest{Session: id, Key: readgate.ID{1}})
				check(t, s, ViewRequest{Session: id, Key: readgate.ID{1}, Fenced: true, At: arrival(t)})
				for _, key := range spent[id] {
					check(t, s, ViewRequest{Session: id, Key: key})
				}
				past := s.replica().past(PastRequest{Session: id})
				for _, key := range spent[id] {
					if past != nil && past.KeysListed && !slices.Contains(past.Keys, event.HashOfKey(key)) {
						t.Fatalf("the list of keys is said to be complete, but lacks %v", key)
					}
				}
			},
		})
	})
}

// forgetHints takes from a model's view the positions that a tombstone, or an empty session that has been forgotten,
// does not keep, and the crowds, which are never stored. A hint may be lost, but one that is shown must be right.
func forgetHints(got, want *session.View, cutoff readgate.Position) {
	for i := range min(len(got.Reads), len(want.Reads)) {
		if got.Reads[i].Crowd == 0 {
			want.Reads[i].Crowd = 0
		}
	}
	for _, p := range [][2]*readgate.Position{
		{&got.Progress, &want.Progress}, {&got.Changed, &want.Changed}, {&got.Reset, &want.Reset}, {&got.Inherited, &want.Inherited}, {&got.Lost, &want.Lost},
	} {
		if *p[0] == 0 && *p[1] <= cutoff {
			*p[1] = 0
		}
	}
	if want.Reset == 0 {
		want.ResetFrom = 0
	}
}
