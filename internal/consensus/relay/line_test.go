package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// A rig has a line whose group is h1, h2 and h3, in incarnations 1 to 3.
type rig struct {
	*testing.T
	*line
	moment
	term    uint64
	ticking bool
	claims  int // bytes in each submission
	due     time.Time
}

func newRig(t *testing.T) *rig {
	m := &cluster.Map{
		Nodes: []cluster.Node{
			{ID: 0, Address: "leader", MemberID: 1}, {ID: 1, Address: "h1", Incarnation: 1}, {ID: 2, Address: "h2", Incarnation: 2},
			{ID: 3, Address: "h3", Incarnation: 3}, {ID: 4, Address: "follower", MemberID: 2},
		},
		Groups: []cluster.Group{{ID: 1, Partition: cluster.Partition{Replicas: []cluster.NodeID{1, 2, 3}, Incoming: cluster.NoNode}}},
	}
	return &rig{T: t, line: newLine(1, &outbox{incarnation: 1}), moment: moment{Map: m, now: time.Unix(1, 0)}, term: 1, claims: 1}
}

func (r *rig) step() {
	r.due = time.Time{}
	if wait := r.advance(r.moment); wait > 0 {
		r.due = r.now.Add(wait)
	}
}

// sleep lets time pass, and wakes the line only when it has asked for that.
func (r *rig) sleep(d time.Duration) {
	end := r.now.Add(d)
	for !r.due.IsZero() && !r.due.After(end) {
		r.now = r.due
		r.step()
	}
	r.now = end
}

// stream reads a name like a1, for gateway a's first submission.
func (r *rig) stream(name string) protocol.Stream {
	return protocol.Stream{Term: r.term, Client: uint64(name[0]), Number: uint64(name[1] - '0')}
}

func nameOf(s protocol.Stream) string { return fmt.Sprintf("%c%d", rune(s.Client), s.Number) }

// submit sends submissions whose payloads are their names.
func (r *rig) submit(names ...string) {
	for _, name := range names {
		ops := sequencer.Split{Count: 1, Claims: make([]byte, r.claims), Payload: []byte(name)}
		r.take(name[:1], &protocol.Relay{Submission: &protocol.Submission{Stream: r.stream(name), Ops: ops, Ticking: r.ticking}}, r.now)
		r.step()
	}
}

func (r *rig) acknowledge(number uint64, incarnations ...uint64) {
	for _, incarnation := range incarnations {
		r.stored(&protocol.Stored{Relay: 1, Number: number, Incarnation: incarnation})
		r.step()
	}
}

func (r *rig) answer(number uint64, names ...string) {
	m := &protocol.Returned{Number: number}
	for _, name := range names {
		m.Verdicts = append(m.Verdicts, protocol.Verdicts{Stream: r.stream(name)})
	}
	r.returned(m, r.now)
	r.step()
}

// expect compares all that has been sent since its last call. One message to several nodes makes one line.
func (r *rig) expect(want ...string) {
	r.Helper()
	var got []string
	for i, m := range r.messages {
		if i == 0 || m.body != r.messages[i-1].body {
			got = append(got, r.describe(m)+" to")
		}
		got[len(got)-1] += " " + m.to
	}
	if r.messages = nil; strings.Join(got, "\n") != strings.Join(want, "\n") {
		r.Fatalf("the line sent %q, want %q", got, want)
	}
}

func (r *rig) describe(m message) string {
	switch body := m.body.(type) {
	case *protocol.Copy:
		if !body.Whole() {
			r.Errorf("%+v is not the name of %q", body.Name, body.Bundle)
		}
		return fmt.Sprintf("bundle %d %s", body.Name.Number, body.Bundle)
	case *protocol.Parcel:
		text := fmt.Sprint("parcel ", body.Bundle.Number)
		for _, s := range body.Submissions {
			text += fmt.Sprintf(" %s%s held %v", nameOf(s.Stream), s.Ops.Payload, s.Held)
		}
		return text + strings.Repeat(" and a sent set", len(body.SentSets))
	case *protocol.Verdicts:
		return "verdicts " + nameOf(body.Stream)
	case *sentset.Page:
		return "sent sets"
	default:
		return "relayed"
	}
}

func TestClaimsLeaveInOrderOnceAMajorityHasTheirPayloads(t *testing.T) {
	r := newRig(t)
	r.submit("a1", "b1", "a2", "b2")
	r.expect("bundle 1 a1 to h1 h2 h3", "bundle 2 b1 to h1 h2 h3")
	r.sleep(2 * time.Millisecond)
	r.acknowledge(2, 1, 2)
	r.acknowledge(1, 1, 1, 9) // one holder twice, and another in an earlier life
	r.stored(&protocol.Stored{Relay: 9, Number: 1, Incarnation: 2})
	r.step()
	r.expect()
	r.acknowledge(1, 3)
	r.expect("parcel 1 a1 held 1.999ms to leader follower", "parcel 2 b1 held 1.999ms to leader follower", "bundle 3 a2b2 to h1 h2 h3")
	r.acknowledge(3, 2, 3)
	r.answer(3, "a2", "b2") // the answers before it are lost
	r.sleep(time.Minute)
	r.expect("parcel 3 a2 held 1.999ms b2 held 1.999ms to leader follower", "verdicts a2 to a", "verdicts b2 to b")
	if !r.due.IsZero() {
		t.Error("an idle line wants to be woken")
	}
}

func TestTickingGatewaysShareABundle(t *testing.T) {
	r := newRig(t)
	r.ticking = true
	r.submit("a1")
	r.acknowledge(1, 1, 2)
	r.sleep(time.Millisecond)
	r.messages = nil
	r.submit("b1")
	r.expect()
	r.submit("a2")
	r.expect("bundle 2 b1a2 to h1 h2 h3")
	r.sleep(time.Millisecond)
	r.submit("a3")
	r.sleep(timing.MaxGathering)
	r.expect("bundle 3 a3 to h1 h2 h3")
}

func TestASlowLeaderIsSparedAndGatewaysAreReassured(t *testing.T) {
	for claims, parcels := range map[int]uint64{1: maxParcels, maxClaimBytes / 2: 2} {
		r := newRig(t)
		for r.claims = claims; r.bundles < parcels; {
			r.submit(fmt.Sprint("a", r.bundles+1))
			r.acknowledge(r.bundles, 1, 2)
		}
		r.messages, r.claims = nil, 1
		r.submit("b1", "c1")
		r.sleep(timing.ReassureEvery - 1)
		r.expect()
		for range 5 {
			r.sleep(timing.ReassureEvery)
			r.expect("relayed to a", "relayed to b", "relayed to c")
		}
		r.answer(1, "a1")
		r.expect("verdicts a1 to a", fmt.Sprintf("bundle %d b1c1 to h1 h2 h3", parcels+1))
	}
}

func TestLostParcelsDoNotHoldALineUpForEver(t *testing.T) {
	r := newRig(t)
	r.claims = maxClaimBytes
	r.submit("a1", "a2")
	r.acknowledge(1, 1, 2)
	if r.sleep(timing.ResendAfter); r.bundles != 2 {
		t.Errorf("it has made %d bundles", r.bundles)
	}
}

// A commit without a key may be among them, whose client hangs up meanwhile.
func TestSubmissionsAreDroppedInSilenceWhenDisksStall(t *testing.T) {
	r := newRig(t)
	r.submit("a1", "a2", "a3")
	r.sleep(timing.SlowStore)
	r.messages = nil
	r.sleep(timing.StoreWithin - timing.SlowStore)
	r.acknowledge(1, 1, 2, 3)
	r.acknowledge(2, 1, 2, 3)
	r.expect()
	r.submit("a4")
	r.expect("bundle 3 a4 to h1 h2 h3")
}

// Otherwise two leaders could each name it.
func TestABundleIsForOneTerm(t *testing.T) {
	r := newRig(t)
	r.submit("a1", "a2", "a3")
	r.messages, r.term = nil, 2
	r.submit("b1")
	r.term = 1
	r.submit("a4")
	r.acknowledge(1, 1, 2)
	r.expect("bundle 3 b1 to h1 h2 h3")
}

func TestSentSetsGoWithTheNextParcelOrAlone(t *testing.T) {
	r, set := newRig(t), event.SentSet{First: 1}
	set.Add(1)
	announce := func() {
		r.take("b", &protocol.Relay{SentSets: []event.SentSet{set}}, r.now)
		r.step()
	}
	r.submit("a1")
	announce()
	r.acknowledge(1, 1, 2)
	r.expect("bundle 1 a1 to h1 h2 h3", "parcel 1 a1 held 0s and a sent set to leader follower")
	announce()
	r.sleep(2 * timing.RelayReview)
	r.expect("sent sets to leader")
}
