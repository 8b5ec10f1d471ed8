package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// A loneStore has no peers and no background work.
type loneStore struct {
	*Store
	t rapid.TB
}

// A willingLog places every operation, and delivers none.
type willingLog struct{ *submit.Client }

func (willingLog) Submit(context.Context, *sequencer.Op, func() bool) (answer submit.Answer, _ error) {
	answer.Status = sequencer.Placed
	return answer, nil
}

// newLoneStore returns a store of one partition, with very little memory.
func newLoneStore(t rapid.TB) *loneStore {
	return newStoreOf(t, 1, Budgets{MemoryBytes: 48 << 10, DatabaseBytes: 4 << 20, SessionBytes: 1 << 30})
}

func newStoreOf(t rapid.TB, partitions int, budgets Budgets) *loneStore {
	genesis := &cluster.Map{
		Formed: true,
		Epoch:  1, Nodes: []cluster.Node{{}}, Settings: cluster.Settings{Replicas: 1, MaxReads: 10_000},
		Partitions: slices.Repeat([]cluster.Partition{{Replicas: []cluster.NodeID{0}, Incoming: cluster.NoNode, Outgoing: cluster.NoNode}}, partitions),
	}
	cfg := Config{
		Env:       pebbledb.Env{FS: vfs.NewMem(), Dir: "/", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }},
		Directory: cluster.NewDirectory(time.Now), RPC: rpc.New("", nil), Sequencer: willingLog{new(submit.Client)},
		Budgets: budgets,
	}
	cfg.Directory.Learn(cluster.Stamp{}, genesis)
	s := &loneStore{&Store{Config: cfg}, t}
	s.must(Found(cfg.Env, 0, genesis))
	s.open()
	return s
}

func (s *loneStore) must(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *loneStore) open() {
	var err error
	s.Store, err = Open(s.Config)
	s.must(err)
}

func (s *loneStore) replica() *replica { return s.live.Load()[0] }

func (s *loneStore) happen(h *event.Header, e event.Event) {
	e.Position = h.Position
	r := s.replica()
	if e.Kind.OfSession() {
		s.postpone([]routedEvent{{r, e}}, h)
	} else {
		s.must(r.with(func() { r.apply(h, &e, false) }))
	}
	r.progress.Load().reach(h.Stamp)
}

// save takes a checkpoint, and then collects.
func (s *loneStore) save() {
	s.checkpoint(s.replica())
	s.replica().checkRevivals()
	s.must(s.collectFilters(s.replica()))
	s.must(s.collectSessions(s.replica()))
	s.replica().mergeIndex(&s.replica().pages.sessions)
}

// moveToTable drops all pages of sessions, as if most of their records had been replaced.
func (s *loneStore) moveToTable() {
	r := s.replica()
	s.checkpoint(r)
	r.dropPages(&r.pages.sessions, func(number uint64, page paged.Page) bool {
		r.emptyPage(number, page)
		return true
	})
	s.checkpoint(r)
}

func (s *loneStore) view(id readgate.ID, restored bool) session.View {
	m := s.Directory.Map().Clone()
	m.Epoch, m.Settings.Restored = m.Epoch+1, restored
	s.Directory.Learn(cluster.Stamp{}, m)
	v, err := (&viewQuery{ViewRequest: ViewRequest{Key: readgate.ID{1}, Session: id}}).answer(s.replica())
	if s.must(err); len(v.Reads) == 0 {
		v.Reads = []session.Counted{}
	}
	return v.View
}

// stored adds up the sessions' records and parts.
func (s *loneStore) stored() (records int, bytes int64) {
	r := s.replica()
	s.must(pebbledb.Scan(s.db, r.key(sessions), r.key(sessions+1), func(_, value []byte) bool {
		records, bytes = records+1, bytes+recordBytes(len(value))
		return true
	}))
	for record := range r.pages.sessions.All {
		records, bytes = records+1, bytes+recordBytes(len(record.Value))
	}
	s.must(pebbledb.Scan(s.db, r.key(sessionParts), r.key(sessionParts+1), func(_, value []byte) bool {
		bytes += recordBytes(len(value))
		return true
	}))
	return records, bytes
}

// audit takes a checkpoint, and holds the count of sessions' bytes to the table.
func (s *loneStore) audit() {
	s.checkpoint(s.replica())
	if _, bytes := s.stored(); s.Usage().SessionBytes != bytes {
		s.t.Fatalf("it counts %d bytes, and has %d", s.Usage().SessionBytes, bytes)
	}
}

func readOf(shard string, at readgate.Position) *event.Read {
	return &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: event.RequestID(at)}}
}

// Whenever a replica is asked, saves, shrinks or restarts, it shows what pruning every session at once would.
func TestACutoffPrunesAsIfAtOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newLoneStore(t)
		defer func() { s.must(s.Close()) }()
		h := event.Header{MaxReads: 100, Restored: rapid.Bool().Draw(t, "restored")}
		model := map[readgate.ID]*session.State{}
		var cutoff readgate.Position
		draw := func(t *rapid.T) (readgate.ID, *session.State) {
			id := readgate.SessionID(fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "session")))
			switch {
			case model[id] != nil:
				return id, model[id]
			case h.Restored:
				return id, new(session.Lost())
			}
			return id, new(session.State)
		}
		t.Repeat(map[string]func(*rapid.T){
			"read": func(t *rapid.T) {
				id, state := draw(t)
				h.Position++
				read := readOf(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "shard"), h.Position)
				state.Read(&h, h.Position, 0, read)
				model[id] = state
				s.happen(&h, event.New(event.KindRead, id, read))
			},
			"reset": func(t *rapid.T) {
				id, state := draw(t)
				reset := &event.Decision{Effect: event.Reset, View: h.Position}
				h.Position++
				state.Decide(&h, h.Position, reset)
				model[id] = state
				s.happen(&h, event.New(event.KindDecision, id, reset))
			},
			"prune": func(t *rapid.T) {
				idle := readgate.Position(rapid.Uint64Range(0, uint64(h.Position)).Draw(t, "idle"))
				h.Position, cutoff = h.Position+1, max(cutoff, idle)
				s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: idle}))
				for id, state := range model {
					if state.Prune(cutoff); state.Empty() && state.Forgettable(cluster.Stamp{Position: cutoff, Time: h.Time}) {
						delete(model, id)
					}
				}
			},
			"wait":    func(*rapid.T) { h.Time += timing.CommitLifetime * 2 / 3 },
			"lift":    func(*rapid.T) { h.Restored = h.Restored && h.Position%4 != 0 },
			"restart": func(*rapid.T) { s.must(s.Close()); s.open() },
			"save":    func(*rapid.T) { s.audit(); s.save() },
			"outlive": func(*rapid.T) { s.moveToTable() },
			"ask": func(t *rapid.T) {
				id, state := draw(t)
				got := s.view(id, h.Restored)
				want, _ := state.View(h.Position)
				forgetHints(&got, &want, cutoff)
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("it shows %+v, not %+v", got, want)
				}
			},
		})
	})
}

func TestAQuestionInQuarantineLeavesASessionAsTheOtherReplicasHaveIt(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	id, h := readgate.SessionID("agent"), event.Header{MaxReads: 100, Restored: true}
	h.Position = 1
	s.happen(&h, event.New(event.KindDecision, id, &event.Decision{Effect: event.Reset}))
	h.Position, h.Time = 2, 2*timing.CommitLifetime
	s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: 1}))
	if !s.view(id, true).Pruned {
		t.Error("a session that has been forgotten is not in quarantine")
	}
	if s.view(id, false).Pruned {
		t.Error("it stays pruned after the quarantine, only because this replica was asked")
	}
}

func TestReplicasAgreeOnEmptySessionsAfterLosses(t *testing.T) {
	for _, shrinks := range []bool{false, true} {
		s := newLoneStore(t)
		old, recent, h := readgate.SessionID("old"), readgate.SessionID("recent"), event.Header{MaxReads: 100}
		next := func(kind event.Kind, owner readgate.ID, body wire.Message) {
			h.Position, h.Time = h.Position+1, h.Time+2*timing.CommitLifetime
			s.happen(&h, event.New(kind, owner, body))
			if s.checkpoint(s.replica()); shrinks {
				s.save()
				s.save()
			}
		}
		next(event.KindDecision, old, &event.Decision{Effect: event.Reset})
		next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: 1})
		next(event.KindDecision, recent, &event.Decision{Effect: event.Reset, View: 2})
		for range 2 {
			next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: h.Position, All: true})
		}
		s.must(s.Close())
		s.open()
		gaps := s.replica().gaps
		if len(gaps) != 2 || s.replica().session(old, false).Pruned() || !s.view(recent, false).Pruned {
			t.Errorf("with shrinking %t and gaps %v, only the session that was not forgotten before them should be pruned", shrinks, gaps)
		}
		s.must(s.Close())
	}
}

func TestATombstoneOutlastsNewReadsUntilAReset(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	id, h := readgate.SessionID("agent"), event.Header{MaxReads: 100}
	next := func(kind event.Kind, owner readgate.ID, body wire.Message) {
		h.Position, h.Time = h.Position+1, h.Time+2*timing.CommitLifetime
		s.happen(&h, event.New(kind, owner, body))
		s.save()
	}
	next(event.KindRead, id, readOf("a", 1))
	next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: 1})
	next(event.KindRead, id, readOf("b", 3))
	if v := s.view(id, false); !v.Pruned || len(v.Reads) != 0 || s.replica().session(id, false).Pruned() {
		t.Fatalf("only the fingerprint should show it to be pruned: %+v", v)
	}
	next(event.KindDecision, id, &event.Decision{Effect: event.Reset, View: 3})
	if _, err := (&viewQuery{ViewRequest: ViewRequest{Key: readgate.KeyID(id, "new"), Session: id, Fenced: true, At: 3}}).answer(s.replica()); !errors.Is(err, ErrGone) {
		t.Errorf("a commit from before the reset would be judged by only some of its reads: %v", err)
	}
	if s.view(id, false).Pruned {
		t.Error("it is still pruned")
	}
}

func TestPrunedSessionsAreShrunkAFewAtATime(t *testing.T) {
	const pruned = 2*maxShrunk + 1
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	h := event.Header{MaxReads: 100}
	for h.Position = 1; h.Position <= pruned+1; h.Position++ {
		s.happen(&h, event.New(event.KindRead, readgate.SessionID(fmt.Sprint(h.Position)), readOf("a", h.Position)))
	}
	s.save()
	s.moveToTable()
	h.Time += 2 * timing.CommitLifetime
	s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: pruned}))
	for _, want := range []int{2*maxShrunk + 2, maxShrunk + 2, 2, 1, 1} {
		s.save()
		if records, _ := s.stored(); records != want {
			t.Fatalf("%d records are left, not %d", records, want)
		}
	}
	if !s.view(readgate.SessionID("1"), false).Pruned || s.view(readgate.SessionID(fmt.Sprint(pruned+1)), false).Pruned {
		t.Error("the wrong sessions were pruned")
	}
}

func TestPagesOfPrunedSessionsAreDroppedAFewAtATime(t *testing.T) {
	const pruned = 2*maxShrunk + 1
	s := newLoneStore(t) // whose pages hold one record each
	defer func() { s.must(s.Close()) }()
	h := event.Header{MaxReads: 100}
	for h.Position = 1; h.Position <= pruned+1; h.Position++ {
		s.happen(&h, event.New(event.KindRead, readgate.SessionID(fmt.Sprint(h.Position)), readOf("a", h.Position)))
	}
	s.save()
	h.Time += 2 * timing.CommitLifetime
	s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: h.Position - 1}))
	for _, want := range []int{maxShrunk + 2, 2, 0, 0} {
		s.save()
		if records, _ := s.stored(); records != want {
			t.Fatalf("%d records are left, not %d", records, want)
		}
	}
	if !s.view(readgate.SessionID("1"), false).Pruned || !s.view(readgate.SessionID(fmt.Sprint(pruned+1)), false).Pruned {
		t.Error("a session has gone without a tombstone")
	}
}

// A pass finds its sessions in the last checkpoint, and they may have been saved again since.
func TestShrinkingGoesByASessionsLatestRecord(t *testing.T) {
	id := readgate.SessionID("agent")
	for name, meanwhile := range map[string]func(*loneStore){
		"an earlier pass has shrunk it": func(s *loneStore) { s.must(shrinkNow(s)) },
		"a redaction has rewritten it": func(s *loneStore) {
			s.must(s.replica().with(func() { redactor{replica: s.replica()}.rewriteSession(id, anyQuote) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoneStore(t) // which stores every session in parts
			defer func() { s.must(s.Close()) }()
			h := event.Header{Stamp: cluster.Stamp{Position: 1}, MaxReads: 100}
			s.happen(&h, event.New(event.KindRead, id, readOf("a", 1)))
			s.save()
			h.Position, h.Time = 2, 2*summaryAge+2*timing.CommitLifetime
			s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{}))
			s.moveToTable()
			h.Position = 3
			s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: 1}))
			meanwhile(s)
			s.must(shrinkNow(s))
			s.checkpoint(s.replica())
			if records, _ := s.stored(); records != 0 || s.Usage().SessionBytes != 0 || !s.view(id, false).Pruned {
				t.Errorf("%d records are left, %d bytes are counted, and the view is %+v", records, s.Usage().SessionBytes, s.view(id, false))
			}
		})
	}
}

func shrinkNow(s *loneStore) error {
	r := s.replica()
	r.shrinking = shrinking{}
	return s.shrink(r, r.cutoff)
}

// Up to format 3 an event pruned one session. A replica that applied it before the upgrade
// must agree with one that replays it after, although its neighbours' events may have been dropped.
func TestAnOldLogsPruneTakesOnlyItsSession(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	spared, named := readgate.SessionID("spared"), readgate.SessionID("named")
	h := event.Header{MaxReads: 100}
	for _, e := range []event.Event{
		event.New(event.KindRead, spared, readOf("a", 1)),
		event.New(event.KindRead, named, readOf("a", 2)),
		event.New(event.KindPrune, named, &event.Prune{Idle: 2}),
	} {
		h.Position++
		s.happen(&h, e)
	}
	if s.view(spared, false).Pruned || !s.view(named, false).Pruned {
		t.Errorf("spared: %+v, named: %+v", s.view(spared, false), s.view(named, false))
	}
}

// A session with thousands of reads outweighs the rest of a sample, though it is little of the partition.
func TestALargeSessionInTheSampleCostsNoOthersTheirReads(t *testing.T) {
	const small = 20_000
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	h := event.Header{MaxReads: 10_000}
	for h.Position = 1; h.Position <= small; h.Position++ {
		s.happen(&h, event.New(event.KindRead, readgate.SessionID(fmt.Sprint(h.Position)), readOf("a", h.Position)))
	}
	for large := (readgate.ID{2: 1}); h.Position <= small+8000; h.Position++ {
		s.happen(&h, event.New(event.KindRead, large, readOf(fmt.Sprintf("services/billing/internal/invoices/%d.go", h.Position), h.Position)))
	}
	s.save()
	idle, err := s.chooseCutoff([]*replica{s.replica()}, 0.2)
	if s.must(err); idle > small/2 {
		t.Errorf("to free a fifth, it prunes %d of %d small sessions", min(idle, small), small)
	}
}
