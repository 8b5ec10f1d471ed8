package session

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

var plan = readgate.Subject{Name: "plan"}

// A deed is one thing that an agent did with the plan.
type deed struct {
	kind          string
	version, base readgate.Position // base is the version whose text an answer or an append leaves out
	over          readgate.Position // is the one that a write replaces
	undone        bool
}

// truth plays some deeds as if the undone fetches had never been made. It returns the oldest version that the agent may plan on, and those whose text it has.
func truth(deeds []*deed) (oldest readgate.Position, known map[readgate.Position]bool) {
	var decided, undecided []readgate.Position
	known = map[readgate.Position]bool{}
	for _, d := range deeds {
		whole := !d.undone && (d.base == 0 || known[d.base])
		switch d.kind {
		case "fetch":
			if whole {
				decided, undecided, known[d.version] = nil, append(undecided, d.version), true
			}
		case "decision":
			decided, undecided = append(decided, undecided...), nil
		case "write": // it ends no stale read, since it should not have passed one
			stale := slices.DeleteFunc(append(decided, undecided...), func(v readgate.Position) bool { return v == d.over })
			if decided, undecided = stale, nil; whole {
				decided, known[d.version] = append(decided, d.version), true
			}
		}
	}
	return slices.Min(append(append(decided, undecided...), unmet)), known
}

// A fickle agent may drop or cancel any fetch that allows it, however much later. It stands for its gateway too.
type fickle struct {
	*agent
	proxied bool
	current readgate.Position
	deeds   []*deed
	undos   []func()
	// receivers have had hand-offs, each after so many of the deeds.
	receivers map[*agent]int
}

func (f *fickle) draw(t *rapid.T) {
	f.get(rapid.Bool().Draw(t, "by MCP"), rapid.Bool().Draw(t, "abridged"))
}

func (f *fickle) get(byMCP, abridged bool) {
	d := &deed{kind: "fetch", version: f.current}
	f.header.Barrier = f.now
	f.now++
	read := event.Read{Receipt: event.Receipt{Subject: plan, RequestID: event.RequestID(f.now), Server: 1}, Fetch: true}
	if byMCP {
		read.Call = event.Call{ID: event.CallID(f.now), After: f.now - 1}
		f.undos = append(f.undos, func() { f.cancel(read.Call.ID); d.undone = true })
	}
	if abridged {
		for _, r := range f.view().Reads {
			if r.Fetched {
				d.base, read.Held = r.Version, event.Held{Version: r.Version, Diff: r.Version != f.current}
			}
		}
	}
	f.Read(&f.header, f.now, f.current, &read)
	f.deeds = append(f.deeds, d)
	receipt, again := read.Receipt, event.Again{First: f.now, Version: f.current, Fetch: true}
	stake := f.StakeOf(&receipt, f.now)
	renews := stake.Replaces && (stake.Oldest != f.current || stake.Shields && read.Call.ID == 0)
	if receipt.Unproved = renews && f.proxied; !stake.Alone {
		f.deliver(&receipt)
	}
	if proved := !f.proxied && (renews || stake.TakenBack); !proved {
		f.undos = append(f.undos, func() {
			f.now++
			receipt.Again, receipt.Nested, d.undone = &again, true, true
			f.Settle(&f.header, f.now, event.KindBroken, &receipt)
		})
	}
}

func (f *fickle) commit(t *rapid.T) {
	d := event.Decision{Effect: event.Rejected, View: f.now, Remembered: true}
	done := &deed{kind: "decision"}
	if f.now++; f.mayWrite(plan.Name, f.current) && rapid.Bool().Draw(t, "writes") {
		d.Effect, d.Written, done = event.Accepted, []string{plan.Name}, &deed{kind: "write", version: f.now, over: f.current}
		if rapid.Bool().Draw(t, "appends") {
			d.Bases, done.base = d.Written, f.current
		}
		f.current = f.now
	}
	f.Decide(&f.header, f.now, &d)
	f.deeds = append(f.deeds, done)
}

func (f *fickle) undo(t *rapid.T) {
	if len(f.undos) > 0 {
		i := rapid.IntRange(0, len(f.undos)-1).Draw(t, "which")
		f.undos[len(f.undos)-1-i]()
		f.undos = slices.Delete(f.undos, len(f.undos)-1-i, len(f.undos)-i)
	}
}

func (f *fickle) handOff(*rapid.T) {
	view, receiver := f.view(), newAgent()
	f.AddReserves(&view, readgate.SessionID("giver"))
	f.now++
	receiver.now = f.now
	receiver.Decide(&f.header, f.now, &event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Copies: view.Copies()}})
	f.receivers[receiver] = len(f.deeds)
}

func (f *fickle) check(t *rapid.T) {
	f.header.Time++
	giver := f.view()
	for receiver, deeds := range f.receivers {
		view := receiver.view()
		view.KeepReserves(func(r *Counted) bool { return giver.MayHaveUndone(r.Reserve) })
		if oldest, _ := truth(f.deeds[:deeds]); !hasReadBy(view.Reads, oldest) {
			t.Fatalf("version %d does not count for a receiver: %+v", oldest, view.Reads)
		}
	}
	oldest, known := truth(f.deeds)
	if reads := f.view().Reads; !hasReadBy(reads, oldest) {
		t.Fatalf("version %d does not count: %+v", oldest, reads)
	} else if f.mayWrite(plan.Name, f.current) && !known[f.current] {
		t.Fatalf("the plan may be written unseen: %+v", reads)
	}
}

func hasReadBy(reads []Counted, version readgate.Position) bool {
	return version == unmet || slices.ContainsFunc(reads, func(r Counted) bool { return r.Version <= version })
}

func TestWhatRestsOnAnUndoneFetchReplacesAndPermitsNothing(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := &fickle{agent: newAgent(), proxied: rapid.Bool().Draw(r, "proxied"), current: 1, receivers: map[*agent]int{}}
		f.now = f.current
		actions := map[string]func(*rapid.T){
			"": f.check, "fetch": f.draw, "fetch again": f.draw, "commit": f.commit, "commit again": f.commit, "undo": f.undo, "hand off": f.handOff,
			"change": func(*rapid.T) { f.now++; f.current = f.now },
			"reload": func(*rapid.T) {
				f.reload(t)
				for receiver := range f.receivers {
					receiver.reload(t)
				}
			},
		}
		if rapid.Bool().Draw(r, "polls") {
			actions["poll"] = func(r *rapid.T) {
				for range maxPerSubject {
					f.draw(r)
				}
			}
		}
		r.Repeat(actions)
		for len(f.undos) > 0 {
			f.undo(r)
			f.check(r)
		}
	})
}

// fetchedOnce returns an agent that has fetched the plan, and could yet drop that.
func fetchedOnce() *fickle {
	f := &fickle{agent: newAgent(), current: 1}
	f.now = f.current
	f.get(false, false)
	return f
}

func TestAMergedRecordRestsOnTheFetchThatLetsItWrite(t *testing.T) {
	f := fetchedOnce()
	f.undos[0]() // so that its record has no such right
	f.proxied = true
	f.get(false, false)
	f.deliver(&event.Receipt{Subject: plan, RequestID: event.RequestID(f.now)})
	for range maxPerSubject {
		f.now++
		f.Read(&f.header, f.now, f.current, &event.Read{Receipt: event.Receipt{Subject: plan, RequestID: event.RequestID(f.now)}})
	}
	if !f.mayWrite(plan.Name, f.current) {
		t.Fatalf("the fetch permits nothing: %+v", f.view().Reads)
	}
	if f.undos[1](); f.mayWrite(plan.Name, f.current) {
		t.Fatalf("the plan may be written unseen: %+v", f.view().Reads)
	}
}

func TestAnOverwriteKeepsAStaleReadThatOnlyA304Replaced(t *testing.T) {
	f := fetchedOnce()
	f.now++
	f.current = f.now
	f.get(false, false)
	f.decide(event.Rejected, f.now)
	f.get(false, true)
	f.now++
	f.Decide(&f.header, f.now, &event.Decision{Effect: event.Accepted, View: f.now - 1, Written: []string{plan.Name}, Remembered: true})
	written := f.now
	if f.undos[1](); f.mayWrite(plan.Name, written) {
		t.Fatalf("the first version does not count: %+v", f.view().Reads)
	}
}

func TestALargeSessionIsReadBackWithEachGroundInItsPlace(t *testing.T) {
	for n := range 8 * pageRecords {
		a, others := newAgent(), n/2
		a.version = cluster.Version(8 + n%2) // which are stored in different forms
		for i := others - 1; i >= 0; i-- {   // backward, so that its pages end elsewhere than those of a state that is read back
			a.read(fmt.Sprintf("zone%03d", i), 0)
		}
		a.deliver(a.call(1, 0))
		a.decide(event.Rejected, a.now)
		a.deliver(a.call(2, 0)) // which keeps the first
		shard := []string{fmt.Sprintf("zone%03d", others/3)}
		drop := a.fetch(shard[0], 0)
		a.now++
		written := a.now
		a.Decide(&a.header, written, &event.Decision{Effect: event.Accepted, View: written - 1, Written: shard, Bases: shard, Remembered: true})
		a.reload(t)
		if drop(); a.mayWrite(shard[0], written) {
			t.Errorf("beside %d other shards, an append has outlived its fetch", others)
		}
	}
}
