package session

import (
	"fmt"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func (a *agent) readPart(question readgate.Question, answer readgate.Digest) {
	a.header.Barrier = a.now
	a.now++
	receipt := event.Receipt{Subject: readgate.Subject{Name: "board", Question: question}, RequestID: event.RequestID(a.now), Answer: answer}
	a.Read(&a.header, a.now, a.now-1, &event.Read{Receipt: receipt, Fetch: true})
	a.deliver(&receipt)
}

func TestAWholeFetchReplacesStoredPartsOnEveryPage(t *testing.T) {
	a := newAgent()
	for i := range 3 * pageRecords {
		a.readPart(readgate.Lines.Of(fmt.Sprint(i)), "answer")
	}
	a.deliver(a.read("board2", 1))
	a.decide(event.Rejected, a.now)
	stored := wire.Marshal(&a.State)
	a.State = State{}
	if err := wire.Unmarshal(stored, &a.State); err != nil || a.view().Reads[0].Answer != "answer" {
		t.Fatal("the answer was not stored", err)
	}
	if a.deliver(a.read("board", a.now)); len(a.view().Reads) != 2 {
		t.Errorf("%+v", a.view().Reads)
	}
}

func TestMergingKeepsNoSingleAnswerForSeveral(t *testing.T) {
	a := newAgent()
	for range 3 * maxPerSubject {
		a.readPart("outline", "same")
	}
	if reads := a.view().Reads; len(reads) != 1 || reads[0].Answer != "same" {
		t.Fatalf("polling left %+v", reads)
	}
	for i := range maxPerSubject {
		a.readPart("outline", readgate.Digest(fmt.Sprint(i)))
	}
	if reads := a.view().Reads; !slices.ContainsFunc(reads, func(r Counted) bool { return r.Answer == Mixed }) {
		t.Errorf("%+v", reads)
	}
}

func TestACancelledFetchGivesBackThePartsThatItReplaced(t *testing.T) {
	for heads := range 5 {
		for others := range 8 { // which moves the shard within its page
			a := newAgent()
			for i := range others {
				a.read(fmt.Sprint("other", i), 0)
			}
			a.now += 10
			part := event.Receipt{Subject: readgate.Subject{Name: "plan", Question: "outline"}, RequestID: 1 << 40}
			a.Read(&a.header, a.now, 1, &event.Read{Receipt: part, Fetch: true})
			a.decide(event.Rejected, a.now)
			for range heads {
				a.head("plan", 2)
			}
			a.deliver(a.call(1, 2))
			a.cancel(1)
			if !slices.ContainsFunc(a.view().Reads, func(r Counted) bool { return r.Name == "plan" && r.Version == 1 }) {
				t.Errorf("after %d HEADs, among %d other reads, the part's version no longer counts", heads, others)
			}
		}
	}
}
