package replica

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/delta"
)

// A traffic is the log of agents that each read eight shards, think, and commit one delta.
type traffic struct {
	*loneStore
	random    *rand.Rand
	sequencer *sequencer.Sequencer
	index     uint64
	cursor    cursor
	now       time.Duration
	shards    []string
	agents    []benchAgent
	latest    map[string]benchVersion
	// effect is that of an accepted commit, and tasks is set if each task has a new name.
	effect event.Effect
	tasks  bool
	// workingSet, unless it is 0, is how many shards each agent keeps to.
	workingSet int
}

type benchVersion struct {
	version readgate.Position
	bytes   int
}

type benchAgent struct {
	session readgate.ID
	// step counts from its task's first read, in batches.
	step  int
	retry bool
	reads [readsPerTask]string
}

const (
	readsPerTask = 8
	// A task lasts half a second of log time, in batches of 5 ms.
	batchesPerTask, batchEvery = 100, 5 * time.Millisecond
	batchesPerRound            = 2048
)

func newTraffic(b *testing.B, agents int) *traffic {
	t := &traffic{
		loneStore: newStoreOf(b, cluster.MaxPartitions, Budgets{MemoryBytes: 2 << 30, DatabaseBytes: 256 << 20, SessionBytes: 1 << 40}),
		random:    rand.New(rand.NewPCG(1, 2)), sequencer: sequencer.New(0, sequencer.NewWindows(8, 0), event.SentSets{}),
		index: consensus.GenesisIndex, agents: make([]benchAgent, agents),
	}
	bodies, err := arena.New(1<<30, false)
	t.must(err)
	t.Bodies, t.latest = bodies, map[string]benchVersion{}
	b.Cleanup(bodies.Close)
	b.Cleanup(func() { t.must(t.Close()) })
	for i := range 200_000 {
		t.shards = append(t.shards, fmt.Sprintf("swarm/docs/%03d/%06d.md", i%997, i))
	}
	for i := range t.agents {
		t.agents[i] = benchAgent{session: readgate.SessionID(fmt.Sprint(i)), step: i % batchesPerTask}
	}
	return t
}

func (t *traffic) order(events ...event.Event) {
	var ops sequencer.Split
	ops.Add(&sequencer.Op{Events: events})
	t.sequencer.Order(new(sequencer.Decoded).Decode(&ops), false)
}

func (t *traffic) revision(shard string, form event.Form) event.Event {
	old, data := t.latest[shard], make([]byte, 20+t.random.IntN(600))
	if t.latest[shard] = (benchVersion{t.sequencer.Position() + 1, len(data)}); form == event.Delta {
		_, _, data = delta.Splice{To: old.bytes, Text: data}.Apply(make([]byte, old.bytes), 0)
	}
	return event.New(event.KindRevision, readgate.ShardID(shard), &event.Revision{
		Shard: shard, Session: "agent-0001", ContentType: "text/markdown", Form: form, Data: data, Base: old.version,
	})
}

func (t *traffic) open() {
	t.now += batchEvery
	t.sequencer.Open(event.Header{Stamp: cluster.Stamp{Time: t.now}, Barrier: t.sequencer.Position()}, t.Directory.Map())
}

func (t *traffic) close() *feed.Stretch {
	t.index++
	batch, err := bundle.Join(t.sequencer.Close())
	t.must(err)
	return &feed.Stretch{Entries: []feed.Entry{{Index: t.index, Batch: batch}}}
}

// create writes every shard, and gives each agent its working set.
func (t *traffic) create() {
	t.open()
	for _, shard := range t.shards {
		t.order(t.revision(shard, event.Inline))
	}
	t.applyLive(t.close())
	for i := range t.agents {
		t.open()
		for j := range t.workingSet {
			t.order(event.New(event.KindRead, t.agents[i].session, readOf(t.shardOf(i, j), t.sequencer.Position()+1)))
		}
		t.applyLive(t.close())
	}
	for _, r := range t.replicas() {
		t.checkpoint(r)
	}
	t.flush()
}

func (t *traffic) shardOf(agent, n int) string { return t.shards[(agent*7919+n*31)%len(t.shards)] }

// next returns a batch, the sessions that commit in the one after it, and its accepts.
func (t *traffic) next() (_ *feed.Stretch, committing []readgate.ID, accepts int) {
	t.open()
	for i := range t.agents {
		a := &t.agents[i]
		switch a.step = (a.step + 1) % batchesPerTask; {
		case a.step < readsPerTask:
			if !a.retry {
				a.reads[a.step] = t.shardOf(i, t.random.IntN(cmp.Or(t.workingSet, len(t.shards))))
			}
			read := readOf(a.reads[a.step], t.sequencer.Position()+1)
			read.Fetch = true
			t.order(event.New(event.KindRead, a.session, read))
			if a.retry || t.workingSet > 0 {
				t.order(event.New(event.KindDelivered, a.session, &read.Receipt))
			}
		case a.step == batchesPerTask-2 && i%3 == 0: // two thirds of the agents ask other replicas
			committing = append(committing, a.session)
		case a.step == batchesPerTask-1 && a.reads[0] != "":
			accepts += t.commit(a)
		}
	}
	return t.close(), committing, accepts
}

func (t *traffic) commit(a *benchAgent) (accepts int) {
	at := t.sequencer.Position()
	d := event.Decision{View: at, Key: readgate.KeyID(a.session, fmt.Sprint(at)), Outcome: wire.Marshal(&event.Outcome{RequestID: 1 << 60})}
	if a.retry = t.random.IntN(6) == 0; a.retry {
		t.order(event.New(event.KindDecision, a.session, &d))
		return 0
	}
	if d.Effect = t.effect; d.Effect == event.Accepted {
		d.Written = a.reads[:1]
	}
	form := event.Delta
	if t.random.IntN(10) == 0 {
		form = event.Inline
	}
	t.order(t.revision(a.reads[0], form), event.New(event.KindDecision, a.session, &d))
	if t.tasks {
		a.session = d.Key
		a.session[0]++
	}
	return 1
}

// BenchmarkAccept measures what one of three replicas spends on an accepted commit, with its
// reads and rejected attempts. An iteration is a round of checkpoints: ten seconds of log time.
// The processor's caches are emptied between the steps, as a node's other work would do.
func BenchmarkAccept(b *testing.B) {
	for _, c := range []struct {
		name               string
		effect             event.Effect
		tasks              bool
		agents, workingSet int
	}{
		{"scope commit", event.AcceptedOnly, false, 5000, 0},
		{"a name for each task", event.Accepted, true, 5000, 0},
		{"500 reads", event.Accepted, false, 1000, 500},
		{"7000 reads", event.Accepted, false, 300, 7000},
	} {
		b.Run(c.name, func(b *testing.B) {
			t := newTraffic(b, c.agents)
			t.effect, t.tasks, t.workingSet = c.effect, c.tasks, c.workingSet
			t.create()
			t.round(map[string]time.Duration{})
			spent, accepts := map[string]time.Duration{}, 0
			for b.Loop() {
				accepts += t.round(spent)
			}
			for step, d := range spent {
				b.ReportMetric(float64(d)/float64(accepts), step+"-ns/accept")
			}
		})
	}
}

var otherWork [24 << 20]byte

func (t *traffic) round(spent map[string]time.Duration) (accepts int) {
	timed := func(step string, f func()) {
		began := time.Now()
		f()
		spent[step] += time.Since(began)
		spent["all"] += time.Since(began)
	}
	for i := range batchesPerRound {
		stretch, committing, n := t.next()
		accepts += n
		for j := 0; j < len(otherWork); j += 64 {
			otherWork[j]++
		}
		timed("apply", func() { t.applyLive(stretch) })
		timed("view", func() {
			for _, id := range committing {
				_, err := t.View(context.Background(), ViewRequest{Session: id, Key: readgate.KeyID(id, "new")})
				t.must(err)
			}
		})
		if every := batchesPerRound / cluster.MaxPartitions; i%every == 0 {
			r := t.live.Load()[i/every]
			timed("checkpoint", func() { t.checkpoint(r) })
			t.must(t.collectFilters(r))
		}
	}
	timed("flush", func() { t.flush() })
	return accepts
}

func (t *traffic) applyLive(stretch *feed.Stretch) {
	t.cursor.point(t.live.Load())
	t.apply(&t.cursor, stretch)
}
