package session

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
)

// An agent drives a State, one position to an event.
type agent struct {
	State
	header event.Header
	now    readgate.Position
}

func newAgent() *agent { return &agent{header: event.Header{MaxReads: 10_000}} }

func (a *agent) read(shard string, version readgate.Position) *event.Receipt {
	a.header.Barrier = a.now
	a.now++
	read := &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: event.RequestID(a.now)}, Fetch: true}
	a.Read(&a.header, a.now, version, read)
	return &read.Receipt
}

func (a *agent) deliver(receipt *event.Receipt) {
	a.now++
	a.Settle(&a.header, a.now, event.KindDelivered, receipt)
}

func (a *agent) decide(effect event.Effect, view readgate.Position) {
	a.now++
	a.Decide(&a.header, a.now, &event.Decision{Effect: effect, View: view})
}

func (a *agent) view() View {
	v, _ := a.View(a.now)
	return v
}

func TestTimeRetiresNoRead(t *testing.T) {
	a := newAgent()
	a.deliver(a.read("plan", 0))
	for range 1000 {
		a.header.Time += 24 * time.Hour
		a.decide(event.Rejected, a.now)
	}
	if v := a.view(); len(v.Reads) != 1 {
		t.Fatalf("%+v", v)
	}
}

func TestViewIsUnsettledOnlyWhileAReplacementIsInDoubt(t *testing.T) {
	a := newAgent()
	a.read("plan", 1)
	a.decide(event.Rejected, a.now)
	if a.read("plan", 1); a.view().Unsettled {
		t.Error("a fetch of the same version would change no verdict")
	}
	receipt := a.read("plan", 2)
	if !a.view().Unsettled {
		t.Error("a fetch of a later version would")
	}
	if a.deliver(receipt); a.view().Unsettled {
		t.Error("it has been delivered")
	}
}

// A commit arrives after a fetch was answered. Before the fetch's receipt comes, a
// parallel commit retires the read that the fetch replaces.
func TestAFetchReplacesAReadThatEndedBeforeItsReceipt(t *testing.T) {
	a := newAgent()
	a.deliver(a.read("plan", 1))
	a.decide(event.Rejected, a.now)
	parallel := a.now
	receipt := a.read("plan", 2)
	arrival := a.now
	a.decide(event.AcceptedOnly, parallel)
	if v, _ := a.View(arrival); !v.Unsettled || a.Alone(receipt) {
		t.Errorf("the commit must wait for the receipt, and that must be sent: %+v", v)
	}
	a.deliver(receipt)
	if v, _ := a.View(arrival); v.Unsettled || len(v.Reads) != 1 || v.Reads[0].Version != 2 {
		t.Errorf("want the new read alone, got %+v", v)
	}
	if v, _ := a.View(parallel); len(v.Reads) != 1 || v.Reads[0].Version != 1 {
		t.Errorf("want the old read for a commit that came before the fetch, got %+v", v)
	}
}

func TestOldResetSparesTheNextMemory(t *testing.T) {
	a := newAgent()
	a.read("old", 0)
	seen := a.now
	a.decide(event.Reset, seen)
	a.read("new", 0)
	if a.decide(event.Reset, seen); len(a.view().Reads) != 1 {
		t.Fatalf("%+v", a.view())
	}
}

func TestPruneTakesOnlyIdleSessionsWithReads(t *testing.T) {
	a := newAgent()
	a.read("plan", 0)
	idle := a.now
	a.read("spec", 0)
	if a.Prune(idle); a.Pruned() {
		t.Fatal("it has been active since it was chosen")
	}
	if a.Prune(a.now); !a.Pruned() {
		t.Fatal("it was idle")
	}
	if a.read("plan", 0); !a.view().Pruned {
		t.Fatal("reading again made it whole")
	}
	before := a.now
	a.decide(event.Reset, a.now)
	if _, ok := a.View(before); ok {
		t.Fatal("a commit from before the reset would see no reads, and not be refused")
	}
	cutoff := a.Active()
	if a.Prune(a.now); a.Pruned() || a.Forgettable(cutoff) {
		t.Fatal("an empty session has nothing to lose, and must remember its reset for a while")
	}
	if cutoff.Time += timing.CommitLifetime + 1; !a.Forgettable(cutoff) {
		t.Fatal("it can be forgotten by now")
	}
}

// BenchmarkTask applies the 21 events of one task in scope commit: ten reads,
// their receipts and a decision, with the view that the commit takes.
func BenchmarkTask(b *testing.B) {
	const reads = 10
	var shards []string
	for i := range reads {
		shards = append(shards, fmt.Sprintf("projects/notes/%d", i*7%reads))
	}
	a := newAgent()
	for b.Loop() {
		a.header.Time += time.Second
		for _, shard := range shards {
			a.deliver(a.read(shard, 1))
		}
		if len(a.view().Reads) != reads {
			b.Fatal("reads went missing")
		}
		a.decide(event.AcceptedOnly, a.now)
	}
	b.ReportMetric(float64(a.now)/b.Elapsed().Seconds(), "events/s")
}
