package sequencer

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func splitOf(ops ...*Op) *Split {
	var s Split
	for _, op := range ops {
		s.Add(op)
	}
	return &s
}

func decode(ops *Split) *Decoded { return reused.Decode(ops) }

// reused would show it if anything were left of earlier operations.
var reused Decoded

func resultsOf(t testing.TB, ops *Split, encoded []byte) []Result {
	t.Helper()
	results, err := DecodeResults(encoded, nil)
	if err = errors.Join(err, ops.Complete(results, func(*event.Event, *Result) {})); err != nil {
		t.Fatal(err)
	}
	return results
}

// orderOne has an operation ordered as a gateway would.
func orderOne(t testing.TB, s *Sequencer, op *Op) Result {
	t.Helper()
	ops := splitOf(op)
	return resultsOf(t, ops, s.Order(decode(ops), false))[0]
}

func joined(t testing.TB, entry []byte) []byte {
	t.Helper()
	batch, err := bundle.Join(entry)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

func opened(t testing.TB, entry []byte) *bundle.Entry {
	t.Helper()
	e, err := bundle.Open(entry)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func withGroup(m *cluster.Map) *cluster.Map {
	m.Groups = []cluster.Group{{ID: 1, Partition: m.Partitions[0]}, {ID: 2, Partition: m.Partitions[0], Closed: true}}
	return m
}

// eventsOf returns the events that a result says were placed. A convoy's base is not in a result, so it is left out.
func eventsOf(op *Op, r *Result, m *cluster.Map) (all []event.Event) {
	if all = slices.Clone(op.Events); r.Status != Placed {
		return nil
	}
	if r.Rejection != nil {
		all = all[len(all)-1:]
		all[0].Body = r.Rejection
	}
	for i := range all {
		all[i].Partition, all[i].Position, all[i].Version = m.PartitionOf(all[i].Owner), r.Position, r.Version
	}
	return all
}

func withoutBase(e event.Event) event.Event {
	if revision := new(event.Revision); e.Kind == event.KindRevision && wire.Unmarshal(e.Body, revision) == nil {
		revision.Base = 0
		e.Body = wire.Marshal(revision)
	}
	return e
}

// Whether an entry carries its bundles or names them, the results are the same, and so are the events, which are those that the results tell of.
func TestReplicasGetTheEventsThatGatewaysAreToldOf(t *testing.T) {
	statuses := map[Status]int{}
	for seed := range uint64(40) {
		w, m := newSwarm(seed), withGroup(sevenPartitions())
		carrier, namer := New(0, NewWindows(1<<10, 0), event.SentSets{}), New(0, NewWindows(1<<10, 0), event.SentSets{})
		for range 20 {
			sentSet := w.sentSet()
			for _, s := range []*Sequencer{carrier, namer} {
				s.Hear(sentSet)
				s.Open(event.Header{Barrier: w.position, WallMillis: 1}, m)
			}
			namer.Name(&bundle.Name{Group: 1}, []uint64{10, 11})
			var stored []byte
			var want, carried, named []event.Event
			for range 4 {
				ops := []*Op{w.op(), w.op(), w.op(), w.op()}
				split := splitOf(ops[:2]...)
				split.Append(splitOf(ops[2:]...))
				if stored = append(stored, split.Payload...); w.rarely() {
					namer.Skip(split.Count)
					continue
				}
				shed := w.rarely()
				results := resultsOf(t, split, carrier.Order(decode(split), shed))
				if others := resultsOf(t, split, namer.OrderStored(decode(&Split{Count: split.Count, Claims: split.Claims}), shed)); !reflect.DeepEqual(results, others) {
					t.Fatalf("seed %d: %+v\n%+v", seed, results, others)
				}
				for i, op := range ops {
					want = append(want, eventsOf(op, &results[i], m)...)
					statuses[results[i].Status]++
				}
				w.position = carrier.Position()
			}
			for batch := event.Open(joined(t, carrier.Close())); batch.Next(); {
				if batch.Event.Kind != event.KindSentSet {
					carried = append(carried, batch.Event)
				}
			}
			if err := opened(t, namer.Close()).Bundles[0].Join(stored, len(m.Partitions), func(e *event.Event) { named = append(named, *e) }); err != nil {
				t.Fatal(err)
			}
			told := slices.EqualFunc(carried, want, func(a, b event.Event) bool { return reflect.DeepEqual(withoutBase(a), b) })
			if !told || !reflect.DeepEqual(carried, named) {
				t.Fatalf("seed %d:\n%+v\n%+v\n%+v", seed, want, carried, named)
			}
		}
	}
	if len(statuses) != int(Doubted)+1 {
		t.Errorf("the operations met only these statuses: %v", statuses)
	}
}

func TestABundleIsNamedOnlyWhileItIsSafelyStored(t *testing.T) {
	s := New(0, NewWindows(8, 0), event.SentSets{})
	s.Open(event.Header{Stamp: cluster.Stamp{Time: time.Minute}}, withGroup(threeNodes()))
	for why, c := range map[string]struct {
		group        cluster.GroupID
		age          time.Duration
		incarnations []uint64
		named        bool
	}{
		"on a majority":             {1, timing.BundleLifetime, []uint64{10, 12}, true},
		"on one holder":             {1, 0, []uint64{10, 10}, false},
		"in an earlier life of one": {1, 0, []uint64{10, 2}, false},
		"too old":                   {1, timing.BundleLifetime + 1, []uint64{10, 12}, false},
		"of a closed group":         {2, 0, []uint64{10, 12}, false},
		"of no group":               {3, 0, []uint64{10, 12}, false},
	} {
		if s.Name(&bundle.Name{Group: c.group, Born: time.Minute - c.age}, c.incarnations) != c.named {
			t.Errorf("a bundle that is %s should be named: %t", why, c.named)
		}
	}
	if named := opened(t, s.Close()).Bundles; len(named) > 0 {
		t.Errorf("an entry names a bundle of which it places nothing: %+v", named)
	}
	s.Open(s.header, s.cluster)
	s.Name(&bundle.Name{Group: 1, Born: time.Minute}, []uint64{10, 11})
	s.OrderStored(decode(splitOf(&Op{Events: []event.Event{{Kind: event.KindRead}}})), false)
	if _, err := bundle.Join(s.Close()); !errors.Is(err, bundle.ErrStored) {
		t.Errorf("an entry that lacks its bundle was joined: %v", err)
	}
}

func TestABundleThatDoesNotFitItsRulingsIsRefused(t *testing.T) {
	write := func(kind event.Kind, shard int) *Op {
		return &Op{Events: []event.Event{{Kind: kind, Owner: id(shard)}}}
	}
	first, second := write(event.KindRevision, 1), write(event.KindRead, 2)
	s := New(0, NewWindows(8, 0), event.SentSets{})
	s.Open(event.Header{}, withGroup(threeNodes()))
	s.Name(&bundle.Name{Group: 1}, []uint64{10, 11})
	s.OrderStored(decode(splitOf(first, second)), false)
	ruled := opened(t, s.Close()).Bundles[0]
	for why, ops := range map[string][]*Op{
		"":                        {first, second},
		"is empty":                nil,
		"is a payload short":      {first},
		"has one too many":        {first, second, {}},
		"writes another shard":    {write(event.KindRevision, 3), second},
		"writes one more":         {first, write(event.KindTouch, 2)},
		"writes none":             {second, second},
		"writes it at a later go": {second, first},
	} {
		if err := ruled.Join(splitOf(ops...).Payload, 1, func(*event.Event) {}); (err == nil) != (why == "") {
			t.Errorf("a bundle that %s: %v", why, err)
		}
	}
}

func TestWhatIsNotPlacedTakesNoRoomInTheLog(t *testing.T) {
	s := openSequencer(64)
	writeShard(t, s, 1)
	before := s.Bytes()
	content := event.New(event.KindRevision, id(1), &event.Revision{Form: event.Inline, Data: make([]byte, 1000)})
	decision := event.New(event.KindDecision, id(2), &event.Decision{Outcome: wire.Marshal(new(event.Outcome))})
	op := &Op{Commit: &Commit{Session: Check{id(2), 1}, Checks: []Check{{id(1), 0}}}, Events: []event.Event{content, decision}}
	if r := orderOne(t, s, op); r.Status != Moved || s.Bytes() != before {
		t.Errorf("%+v took %d bytes", r, s.Bytes()-before)
	}
	op.Commit.Seen = []Seen{{}}
	if r := orderOne(t, s, op); r.Rejection == nil || s.Bytes() > before+200 {
		t.Errorf("%+v took %d bytes", r, s.Bytes()-before)
	}
}

// An upgraded log has plain batches, whatever their first number.
func TestAPlainBatchIsItsOwnEntry(t *testing.T) {
	sentSet := event.SentSet{First: 7}
	sentSet.Add(7)
	for _, number := range []readgate.Position{1, 127, 128, 1 << 14, 1 << 50} {
		header := event.Header{Stamp: cluster.Stamp{Position: number, Time: time.Duration(number)}}
		heard, revision := event.New(event.KindSentSet, readgate.ID{}, &sentSet), event.Event{Kind: event.KindRevision, Owner: id(1), Position: number}
		batch, windows := wire.Marshal(&header, &heard, &revision), NewWindows(8, 0)
		e := opened(t, batch)
		if err := windows.Observe(e, nil); err != nil || !bytes.Equal(joined(t, batch), batch) ||
			e.Header.Stamp != header.Stamp || len(e.SentSets) != 1 || windows.writes.last(bundle.TagOf(id(1))) != number {
			t.Errorf("at %d: %+v, %v", number, e, err)
		}
	}
}

// A follower that takes over confirms no commit that the leader would have sent back, and links no event further back.
// If it has had every bundle or its claims, it confirms each whose view has its session's last event.
func TestANewLeaderKnowsEnoughOfSessions(t *testing.T) {
	for seed := range uint64(60) {
		w, m, misses := newSwarm(seed), withGroup(sevenPartitions()), seed%3 == 0
		leader, windows := New(0, NewWindows(1<<10, 0), event.SentSets{}), NewWindows(1<<10, 0)
		for range 30 {
			leader.Hear(w.sentSet())
			leader.Open(event.Header{Barrier: w.position}, m)
			skipped, ops := splitOf(w.op()), splitOf(w.op(), w.op(), w.op(), w.op())
			claims := []*Decoded{new(Decoded).Decode(skipped), new(Decoded).Decode(ops)}
			if misses && w.rarely() {
				claims = nil
			}
			if claims == nil || seed%2 == 0 {
				leader.Name(&bundle.Name{Group: 1}, []uint64{10, 11})
				leader.Skip(skipped.Count)
				leader.OrderStored(decode(ops), false)
			} else {
				leader.Order(decode(ops), false)
			}
			if w.position = leader.Position(); windows.Observe(opened(t, leader.Close()), func(*bundle.Name) []*Decoded { return claims }) != nil {
				t.Fatal("an entry was not observed")
			}
		}
		heir := New(w.position, windows, leader.sentSets)
		for _, s := range []*Sequencer{leader, heir} {
			s.Open(event.Header{Barrier: w.position}, m)
		}
		for range 300 {
			op := w.commit()
			c := op.Commit
			op.Events, c.Right, c.Insists, c.Seat, c.Follows = nil, Right{}, false, 0, 0
			want, got := orderOne(t, leader, op), orderOne(t, heir, op)
			tag := bundle.TagOf(c.Session.Subject)
			current := !misses && min(c.Session.AsOf, c.Key.AsOf) >= leader.pastOf(tag).linked
			if got.Status != want.Status && (got.Status == Placed || current) {
				t.Fatalf("seed %d: %+v got %+v, and not %+v", seed, c, got, want)
			}
			if old, now := leader.pastOf(tag), heir.pastOf(tag); now.linked < old.linked || now.decided < old.decided || !misses && now.linked != old.linked {
				t.Fatalf("seed %d: %+v was %+v", seed, now, old)
			}
		}
	}
}

func TestDividedResultsAreThoseOfTheWhole(t *testing.T) {
	all := []Result{
		{Position: 8, Version: 3, Replaceable: true, Decided: 2}, {Status: Moved, Position: 8, Moved: []int{1, 4}},
		{Position: 9, Link: Link{Previous: 8, Recent: true, Spared: 5}}, {Position: 10, stale: []byte("stale")}, {Status: Behind, Position: 10},
	}
	out := resultCodec{count: len(all), position: 7}
	out.begin()
	for i := range all {
		out.result(&all[i])
	}
	whole, _ := DecodeResults(out.Buffer(), nil)
	for first := range len(all) + 1 {
		d := Divide(out.Buffer())
		head, err1 := DecodeResults(d.Next(nil, first), nil)
		if (d.Finish() == nil) != (first == len(all)) {
			t.Errorf("after %d of %d results, Finish returns %v", first, len(all), d.Finish())
		}
		tail, err2 := DecodeResults(d.Next(nil, len(all)-first), nil)
		if err := errors.Join(err1, err2, d.Finish()); err != nil || len(whole) != len(all) || !reflect.DeepEqual(append(head, tail...), whole) {
			t.Errorf("divided after %d: %v and %v, %v; want %v", first, head, tail, err, whole)
		}
	}
}

func TestARoundAllocatesNothingForEachOperation(t *testing.T) {
	s, m := New(0, NewWindows(1<<10, 0), event.SentSets{}), threeNodes()
	read := Op{Read: new(Read), Events: []event.Event{{Kind: event.KindRead, Body: make([]byte, 32)}}}
	var ops Split
	var share []byte
	var results []Result
	allocations := func(count int) float64 {
		return testing.AllocsPerRun(20, func() {
			ops.Reset()
			for range count {
				ops.Add(&read)
			}
			s.Open(event.Header{}, m)
			all := Divide(s.Order(decode(&ops), false))
			s.Close()
			share = all.Next(share[:0], count)
			var err error
			results, err = DecodeResults(share, results)
			if err = errors.Join(err, ops.Complete(results, func(*event.Event, *Result) {})); err != nil || len(results) != count {
				t.Fatal(len(results), err)
			}
		})
	}
	if one, many := allocations(1), allocations(1000); many > one {
		t.Errorf("a round makes %v allocations with one operation, and %v with a thousand", one, many)
	}
}
