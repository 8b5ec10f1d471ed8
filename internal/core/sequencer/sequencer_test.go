package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func id(n int) readgate.ID { return readgate.ShardID(fmt.Sprint(n)) }

func threeNodes() *cluster.Map {
	return &cluster.Map{
		Nodes:      []cluster.Node{{ID: 0, Incarnation: 10}, {ID: 1, Incarnation: 11}, {ID: 2, Incarnation: 12}},
		Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0, 1, 2}, Incoming: cluster.NoNode, Outgoing: cluster.NoNode}},
	}
}

// Whatever its size, and across changes of leader, the sequencer passes no claim
// that a full table of versions refutes. It passes every true one that is recent.
func TestSequencerAgreesWithAFullTable(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		size := rapid.IntRange(1, 6).Draw(t, "size")
		s, follower := New(0, NewWindows(size, 0), event.SentSets{}), NewWindows(size, 0)
		s.Open(event.Header{}, threeNodes())
		type write struct {
			shard readgate.ID
			at    readgate.Position
		}
		var table []write
		var known readgate.Position // the leader has seen every write after it
		version := func(shard readgate.ID, at readgate.Position) (v readgate.Position) {
			for _, w := range table {
				if w.shard == shard && w.at <= at {
					v = w.at
				}
			}
			return v
		}
		recent := func(at readgate.Position) bool {
			return at >= known && (len(table) < size || table[len(table)-size].at <= at)
		}
		shards := rapid.Map(rapid.IntRange(0, 9), id)
		claims := rapid.Custom(func(t *rapid.T) Check {
			age := rapid.Uint64Range(0, uint64(s.Position())).Draw(t, "age")
			return Check{shards.Draw(t, "shard"), s.Position() - readgate.Position(age)}
		})
		var followerKnown readgate.Position
		t.Repeat(map[string]func(*rapid.T){
			"read": func(t *rapid.T) {
				claim := claims.Draw(t, "claim")
				r := orderOne(outer, s, &Op{Read: &Read{claim, version(claim.Subject, claim.AsOf)}})
				if r.Status == Placed && r.Version != version(claim.Subject, r.Position) || r.Status != Placed && recent(claim.AsOf) {
					t.Fatalf("%+v", r)
				}
			},
			"commit": func(t *rapid.T) {
				before := s.Position()
				op := &Op{Commit: &Commit{Fenced: true, Key: Check{AsOf: before}, Checks: rapid.SliceOfN(claims, 0, 2).Draw(t, "checks")}}
				for _, shard := range rapid.SliceOfNDistinct(shards, 1, 3, rapid.ID).Draw(t, "writes") {
					op.Events = append(op.Events, event.Event{Kind: event.KindRevision, Owner: shard})
				}
				r := orderOne(outer, s, op)
				for i, claim := range op.Commit.Checks {
					holds, sentBack := version(claim.Subject, before) <= claim.AsOf, slices.Contains(r.Moved, i)
					if !holds && !sentBack || holds && sentBack && recent(claim.AsOf) {
						t.Fatalf("check %d: %+v", i, r)
					}
				}
				if placed := r.Status == Placed; placed != (r.Moved == nil) || placed != (r.Position == before+1) {
					t.Fatalf("after position %d: %+v", before, r)
				} else if placed {
					for _, e := range op.Events {
						table = append(table, write{e.Owner, r.Position})
					}
				}
			},
			"change of leader": func(*rapid.T) {
				if err := follower.Observe(opened(outer, s.Close()), nil); err != nil {
					t.Fatal(err)
				}
				at := s.Position()
				s, known = New(at, follower, event.SentSets{}), followerKnown
				follower, followerKnown = NewWindows(size, at), at
				s.Open(event.Header{}, threeNodes())
			},
			"": func(t *rapid.T) {
				if held := s.writes.slots(); held > 2*size {
					t.Fatalf("the window holds %d", held)
				}
			},
		})
	})
}

func TestCommitIsPlacedOnlyOnCompleteEvidence(t *testing.T) {
	session, key := id(1), id(2)
	happens := func(kind event.Kind, owner readgate.ID) []*Op {
		return []*Op{{Events: []event.Event{{Kind: kind, Owner: owner}}}}
	}
	used := []*Op{{Commit: &Commit{Fenced: true, Key: Check{key, 100}}, Events: []event.Event{{Kind: event.KindDecision}}}}
	staged := func(incarnations ...uint64) func(*Commit) {
		return func(c *Commit) { c.Staged = []Staged{{Incarnations: incarnations}} }
	}
	sentSet := func(requestID event.RequestID) event.SentSet {
		l := event.SentSet{First: requestID}
		l.Add(requestID)
		return l
	}
	fetched := func(requestIDs ...event.RequestID) func(*Commit) {
		return func(c *Commit) { c.Fetches = []Fetch{{requestIDs}} }
	}
	befalls := func(kind event.Kind, fetch event.RequestID) []*Op {
		return []*Op{{Events: []event.Event{event.New(kind, session, &event.Receipt{RequestID: fetch})}}}
	}
	reset := []*Op{{
		Commit: &Commit{Session: Check{session, 100}, Key: Check{id(9), 100}, Divides: true},
		Events: []event.Event{{Kind: event.KindDecision, Owner: session}},
	}}
	for name, c := range map[string]struct {
		earlier []*Op // from position 101
		barrier readgate.Position
		change  func(*Commit)
		want    Status
	}{
		"nothing has happened":                {nil, 100, nil, Placed},
		"another session has read":            {happens(event.KindRead, id(3)), 101, nil, Placed},
		"the view misses an answered read":    {happens(event.KindRead, session), 101, nil, Behind},
		"or one still in flight":              {happens(event.KindRead, session), 100, nil, Placed},
		"or one after its fence":              {happens(event.KindRead, session), 101, func(c *Commit) { c.Fenced = true }, Placed},
		"or a delivery":                       {happens(event.KindDelivered, session), 101, nil, Placed},
		"or a broken fetch that it rests on":  {befalls(event.KindBroken, 10), 100, fetched(10), Behind},
		"or a late one":                       {befalls(event.KindLate, 10), 100, fetched(11, 10), Behind},
		"or a broken one of no concern":       {befalls(event.KindBroken, 20), 100, fetched(10), Placed},
		"or a late one of no concern":         {befalls(event.KindLate, 20), 100, fetched(10), Placed},
		"or a reset, even after its fence":    {reset, 100, func(c *Commit) { c.Fenced = true }, Behind},
		"or a withdrawal":                     {happens(event.KindWithdrawn, session), 100, func(c *Commit) { c.Fenced = true }, Behind},
		"the view misses a prune":             {happens(event.KindPrune, readgate.ID{}), 101, nil, Behind},
		"or one that is in flight":            {happens(event.KindPrune, readgate.ID{}), 100, nil, Placed},
		"the view is from another term":       {nil, 100, func(c *Commit) { c.Session.AsOf = 99 }, Behind},
		"the key has been used":               {used, 100, func(c *Commit) { c.Fenced = true }, Behind},
		"the key was seen in another term":    {nil, 100, func(c *Commit) { c.Key.AsOf = 99 }, Behind},
		"its fetch is in the log's sent sets": {nil, 100, fetched(10), Placed},
		"or one of them in a new one":         {nil, 100, fetched(11, 20), Placed},
		"or in none":                          {nil, 100, fetched(11, 21), Unheard},
		"it is too old":                       {nil, 100, func(c *Commit) { c.Began = -timing.CommitLifetime - 1 }, Expired},
		"its blob is on a majority":           {nil, 100, staged(10, 12), Placed},
		"or on one node, twice":               {nil, 100, staged(10, 10), Restage},
		"or in an earlier life of one":        {nil, 100, staged(10, 2), Restage},
	} {
		var logged event.SentSets
		logged.Add(sentSet(10))
		s := New(100, NewWindows(8, 100), logged)
		s.Hear(sentSet(20))
		s.Open(event.Header{Barrier: c.barrier}, threeNodes())
		for _, op := range c.earlier {
			orderOne(t, s, op)
		}
		commit := &Commit{Session: Check{session, 100}, Key: Check{key, 100}}
		if c.change != nil {
			c.change(commit)
		}
		op, before := &Op{Commit: commit, Events: []event.Event{{Kind: event.KindDecision, Owner: session}}}, s.Bytes()
		if got := orderOne(t, s, op).Status; got != c.want || (got == Placed) != (s.Bytes() > before) {
			t.Errorf("%s: got status %d, want %d", name, got, c.want)
		}
		if orderOne(t, s, op).Status == Placed {
			t.Errorf("%s: it was placed when sent again", name)
		}
	}
}

func TestALinkSaysWhichSessionsACutoffHasSpared(t *testing.T) {
	for name, c := range map[string]struct {
		kind       event.Kind
		body       wire.Message
		wantSpared bool
	}{
		"a cutoff":         {event.KindPrune, &event.Prune{Idle: 1, Marked: true}, true},
		"one of version 8": {event.KindPrune, &event.Prune{Idle: 1}, false},
		"a loss":           {event.KindPrune, &event.Prune{Idle: 1, Marked: true, All: true}, false},
		"spent keys":       {event.KindSpent, new(event.Spent), false},
	} {
		s := New(0, NewWindows(64, 0), event.SentSets{})
		s.Open(event.Header{}, threeNodes())
		read := func(session int) Result {
			return orderOne(t, s, &Op{Events: []event.Event{event.New(event.KindRead, id(session), new(event.Read))}})
		}
		read(1)
		active := read(2).Position
		pruned := orderOne(t, s, &Op{Events: []event.Event{event.New(c.kind, id(0), c.body)}}).Position
		if idle := read(1).Link; idle != (Link{Previous: pruned, Recent: true}) {
			t.Errorf("%s: the idle session gets %+v", name, idle)
		}
		if link := read(2).Link; link.Previous != pruned || (link.Spared == active) != c.wantSpared {
			t.Errorf("%s: the active session gets %+v", name, link)
		}
	}
}
