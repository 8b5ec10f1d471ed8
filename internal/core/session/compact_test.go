package session

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// twins give the same events to a State and to a Compact.
type twins struct {
	state   State
	compact Compact
	header  event.Header
	now     readgate.Position
	version cluster.Version
	// forgetful is a State that is read back from its disk before each event.
	forgetful State
	receipts  []event.Read
	firsts    []readgate.Position // of those
}

func (w *twins) apply(t *rapid.T, kind event.Kind, body wire.Message) {
	w.now++
	w.header.Barrier, w.header.Time = w.recent(t), w.header.Time+rapid.SampledFrom([]time.Duration{0, time.Second, time.Minute}).Draw(t, "later")
	for _, apply := range []func(*event.Header, *Event){w.state.Apply, w.compact.Apply, w.applyReadBack} {
		e := event.New(kind, readgate.ID{}, body)
		e.Position, e.Version = w.now, w.now/16
		if d, is := body.(*event.Decision); is && d.Effect == event.Copied && d.Handoff.Plain == nil { // the plain state gets the form of version 8
			d.Handoff.Plain, d.Handoff.Copies = event.SplitCopies(d.Handoff.Copies)
			d.Handoff.IsBaseline = !seldom(t, "no baseline")
		}
		var decoded Event
		if err := decoded.Decode(&e); err != nil {
			t.Fatal(err)
		}
		if h := decoded.Decision.Handoff; h != nil && h.IsBaseline {
			decoded.Pack = PackOf(h.Plain)
		}
		apply(&w.header, &decoded)
	}
}

func (w *twins) applyReadBack(h *event.Header, e *Event) {
	var next State
	if err := wire.Unmarshal(wire.Marshal(&w.forgetful), &next); err != nil {
		panic(err)
	}
	w.forgetful = next
	w.forgetful.Apply(h, e)
}

func newTwins(t *rapid.T, versions ...cluster.Version) *twins {
	return &twins{header: event.Header{MaxReads: rapid.SampledFrom([]int{100, 100, 15}).Draw(t, "limit")}, version: rapid.SampledFrom(versions).Draw(t, "version")}
}

func (w *twins) recent(t *rapid.T) readgate.Position {
	return w.now - min(w.now, rapid.SampledFrom([]readgate.Position{0, 0, 0, 1, 2, 9}).Draw(t, "ago"))
}

var (
	anyShard   = rapid.Map(rapid.IntRange(0, 24), func(n int) string { return fmt.Sprint("docs/", n) })
	anyShards  = rapid.SliceOfNDistinct(anyShard, 0, 2, rapid.ID)
	anySubject = rapid.Custom(func(t *rapid.T) readgate.Subject {
		kind := rapid.IntRange(0, 19).Draw(t, "kind")
		return readgate.Subject{Name: anyShard.Draw(t, "name"), Listing: kind == 10, Question: map[int]readgate.Question{11: readgate.Exists.Of(""), 12: readgate.Lines.Of("a")}[kind]}
	})
)

func seldom(t *rapid.T, what string) bool { return rapid.IntRange(0, 7).Draw(t, what) == 5 }

func (w *twins) facts(t *rapid.T) (facts []event.Fact) {
	for _, subject := range rapid.SliceOfN(anySubject, 1, 2).Draw(t, "shown") {
		facts = append(facts, event.Fact{Subject: subject, Version: w.now / 16})
	}
	return facts
}

func (w *twins) read(t *rapid.T) {
	for range rapid.IntRange(1, 6).Draw(t, "reads") {
		id := event.RequestID(rapid.Uint64Min(1).Draw(t, "request")) ^ event.RequestID(w.now)<<32 | 1
		read := event.Read{Receipt: event.Receipt{Subject: anySubject.Draw(t, "subject"), RequestID: id, Server: event.Server(rapid.IntRange(0, 2).Draw(t, "server"))}, Fetch: !seldom(t, "head")}
		if seldom(t, "call") {
			read.Call.ID = event.CallID(2*rapid.IntRange(0, 2).Draw(t, "call") + 1)
		}
		if read.Declared = seldom(t, "declared") && seldom(t, "really") && read.Subject.Whole(); seldom(t, "held") {
			read.Held.Version = w.now / 16
		}
		if seldom(t, "fact") && seldom(t, "really") {
			read.Fact, read.Outcome, read.FirstHand = &w.facts(t)[0], max(1, w.recent(t)), true
		}
		w.apply(t, event.KindRead, &read)
		if w.receipts, w.firsts = append(w.receipts, read), append(w.firsts, w.now); rapid.Bool().Draw(t, "delivered") {
			read.Renewal.Position = w.now
			w.apply(t, event.KindDelivered, &read.Receipt)
		}
	}
}

func (w *twins) settle(t *rapid.T) {
	if len(w.receipts) == 0 {
		t.Skip()
	}
	i := len(w.receipts) - 1 - rapid.IntRange(0, len(w.receipts)-1).Draw(t, "read")
	receipt := w.receipts[i].Receipt
	kind := rapid.SampledFrom([]event.Kind{event.KindDelivered, event.KindLate, event.KindWithdrawn, event.KindBroken}).Draw(t, "kind")
	if kind == event.KindLate || kind == event.KindBroken && seldom(t, "taken back") {
		receipt.Again = &event.Again{First: w.firsts[i], Version: w.firsts[i] / 16, Fetch: true}
	}
	receipt.Unproved, receipt.Renewal.Position = seldom(t, "unproved"), w.firsts[i]
	w.apply(t, kind, &receipt)
}

func (w *twins) decide(t *rapid.T) {
	d := event.Decision{Effect: event.Accepted, View: w.recent(t), Remembered: true, Version: w.version}
	var outcome event.Outcome
	switch choice := rapid.IntRange(0, 19).Draw(t, "effect"); {
	case choice < 8:
		d.Written = anyShards.Draw(t, "written")
		if d.SparesForgiven = seldom(t, "spares"); len(d.Written) > 0 && seldom(t, "built") {
			d.Bases = []string{anyShard.Draw(t, "base")}
		}
		if d.Unwitnessed = w.version >= endingVersion && seldom(t, "unwitnessed"); seldom(t, "advanced") {
			d.Advanced = []event.Advance{{Subject: anySubject.Draw(t, "part")}}
		}
		if seldom(t, "blind") {
			d.Blind = &event.Blind{Undecided: true, Ends: []readgate.Subject{anySubject.Draw(t, "ends")}, Sequels: []event.Sequel{{Shard: anyShard.Draw(t, "sequel"), Base: w.state.accepted}}}
		}
	case choice < 16:
		d.Effect, outcome.Verdict, outcome.Shards = event.Rejected, readgate.StaleRead, anyShards.Draw(t, "unread")
		for _, fact := range w.facts(t) {
			outcome.Stale = append(outcome.Stale, readgate.Stale{Read: readgate.Read{Subject: fact.Subject, Version: fact.Version}})
		}
		if seldom(t, "attached") {
			outcome.Attached = new(event.BlobID)
		}
	default:
		d.Effect, d.Dated = []event.Effect{event.AcceptedOnly, event.Reset, event.Compacted, event.Copied}[choice-16], choice == 17 || choice == 18
		d.Handoff = &event.Handoff{Kept: []readgate.Subject{anySubject.Draw(t, "kept")}, Copies: []event.Copy{{Subject: anySubject.Draw(t, "copy"), AsOf: w.recent(t)}}}
	}
	if d.Outcome = wire.Marshal(&outcome); rapid.Bool().Draw(t, "echoes") {
		d.Echoed = 1
	}
	w.apply(t, event.KindDecision, &d)
}

// fork copies many reads, mostly into a session that has none.
func (w *twins) fork(t *rapid.T) {
	if !seldom(t, "join") {
		w.apply(t, event.KindDecision, &event.Decision{Effect: event.Reset, Dated: true, View: w.now, Version: w.version})
	}
	h := &event.Handoff{Pruned: seldom(t, "pruned") && seldom(t, "really")}
	for _, subject := range slices.SortedFunc(slices.Values(rapid.SliceOfN(anySubject, 1, 20).Draw(t, "copies")), readgate.Subject.Compare) {
		if h.Copies = append(h.Copies, event.Copy{Subject: subject, Version: w.now / 16, AsOf: w.recent(t)}); seldom(t, "reserve") {
			h.Copies[len(h.Copies)-1].Reserve = &event.Reserve{Call: 1}
		}
	}
	w.apply(t, event.KindDecision, &event.Decision{Effect: event.Copied, View: w.recent(t), Handoff: h, Version: w.version})
}

func (w *twins) tell(t *rapid.T) {
	switch choice := rapid.IntRange(0, 6).Draw(t, "kind"); {
	case choice < 3:
		w.apply(t, event.KindOffer, &event.Offer{ID: 1, Rejection: w.now, Shown: w.facts(t)})
	case choice < 6:
		w.apply(t, event.KindGlimpse, &event.Glimpse{Shown: w.facts(t), AsOf: w.recent(t), Refusal: choice > 3, Implied: choice == 5})
	default:
		w.apply(t, event.KindCancel, &event.Notice{Call: event.CallID(2*rapid.IntRange(0, 2).Draw(t, "call") + 1)})
	}
}

func (w *twins) compare(t *rapid.T) {
	a, b := w.recent(t), w.recent(t)
	want, wanted := w.state.Between(min(a, b), max(a, b))
	var got View
	if ok := w.compact.Fill(&got, min(a, b), max(a, b), func(n int) []Counted { return make([]Counted, n) }); ok != wanted && (ok || min(a, b) == w.now) {
		t.Fatalf("it reports %v", ok)
	} else if !ok {
		return
	}
	if got.Len() != len(want.Reads) || got.Latest() < want.Latest() || want.Cancellable && !got.Cancellable {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	for _, late := range w.state.LateFetches() {
		if !slices.Contains(w.compact.LateFetches(), late) {
			t.Fatalf("it lacks %v", late)
		}
	}
	got.Unpack()
	got.Cancellable = want.Cancellable
	for _, reads := range [][]Counted{got.Reads, want.Reads} {
		for i := range reads {
			reads[i].id = readgate.ID{}
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestACompactSessionHasWhatAPlainOneDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(t, 9, endingVersion)
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"read": w.read, "read more": w.read, "settle": w.settle, "decide": w.decide, "fork": w.fork, "tell": w.tell, "": w.compare,
				"pack": func(t *rapid.T) {
					w.compact.Repack(w.now, func(readgate.ID, readgate.Position, readgate.Position) bool { return !seldom(t, "stale") })
				},
				"stake": func(t *rapid.T) {
					receipt := &event.Receipt{Subject: anySubject.Draw(t, "subject"), RequestID: 2}
					got, want := w.compact.StakeOf(receipt, w.now+1), w.state.StakeOf(receipt, w.now+1)
					if !got.Untried || len(w.state.pages.rest) > 0 { // which is never said of a large session
						want.Untried = got.Untried
					}
					if !reflect.DeepEqual(got, want) {
						t.Fatalf("got %+v, want %+v", got, want)
					}
				},
			})
		}
		if w.compact.UnpackAll(); !bytes.Equal(wire.Marshal(&w.compact.state), wire.Marshal(&w.state)) {
			t.Fatalf("got %+v, want %+v", w.compact.state, w.state)
		}
	})
}

// A replica may read a session back at any time, and must go on as those do that have not.
func TestNothingThatIsNotStoredChangesWhatIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(t, endingVersion)
		w.apply(t, event.KindDecision, &event.Decision{Effect: event.Reset, Version: w.version})
		same := func(t *rapid.T) {
			if !bytes.Equal(wire.Marshal(&w.forgetful), wire.Marshal(&w.state)) {
				t.Fatalf("got %+v, want %+v", w.forgetful, w.state)
			}
		}
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){"read": w.read, "settle": w.settle, "settle more": w.settle, "decide": w.decide, "fork": w.fork, "tell": w.tell, "": same})
		}
	})
}

// A new field of a record must be packed too, or keep its record out of packs.
func TestAPackKnowsEveryFieldOfARecord(t *testing.T) {
	if fields := reflect.TypeFor[record]().NumField(); fields != 23 {
		t.Errorf("a record has %d fields", fields)
	}
}

func BenchmarkRepack(b *testing.B) {
	for _, reads := range []int{1000, 9000} {
		b.Run(fmt.Sprint(reads), func(b *testing.B) {
			var c Compact
			read := func(n int) {
				at := readgate.Position(n+1) * 300_000
				receipt := event.Receipt{Subject: readgate.Subject{Name: fmt.Sprintf("library/%06d.md", n*7919%200_000)}, RequestID: event.RequestID(1<<63 + at/12), Server: 3}
				c.Apply(&event.Header{MaxReads: 1 << 20, Barrier: at - 100}, &Event{kind: event.KindRead, at: at, version: at / 3, read: event.Read{Receipt: receipt, Fetch: true}})
			}
			for n := range reads {
				read(n)
			}
			b.ReportMetric(float64(c.MemoryBytes())/float64(reads), "loose-B/read")
			for n := 0; b.Loop(); n++ {
				c.Unpack(fmt.Sprintf("library/%06d.md", n%(reads-1)*7919%200_000))
				c.Repack(0, func(readgate.ID, readgate.Position, readgate.Position) bool { return true })
			}
			b.ReportMetric(float64(c.MemoryBytes())/float64(reads), "packed-B/read")
		})
	}
}
