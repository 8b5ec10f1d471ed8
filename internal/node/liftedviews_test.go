package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

const laggard, oldSessions = 3, 4

// liftAheadOfTheLog has some sessions answered in a quarantine, and lifts it. The laggard hears
// of that before its replicas have the sessions' events. They get no more of the log until mend is called.
func (s *stage) liftAheadOfTheLog(answer func(session string)) (mend func()) {
	a := s.Leader()
	b, survivor := (a+1)%3, (a+2)%3
	s.split(a, b, survivor)
	time.Sleep(time.Second)
	s.loseSite(a, b)
	s.vouchAsAsked(a, true)
	s.AwaitReady()
	time.Sleep(5 * time.Second)
	var mends []func()
	for member := range 3 {
		mends = append(mends, s.lose(rpc.Push, member, laggard), s.lose(rpc.Feed, laggard, member), s.lose(rpc.Subscribe, laggard, member))
	}
	eachOldSession(answer)
	lifted := make(chan error, 1)
	go func() { lifted <- s.Nodes[a].Advance(s.t.Context(), consensus.LiftQuarantine()) }()
	for s.Nodes[laggard].Status().Quarantine {
		time.Sleep(time.Millisecond)
	}
	return func() {
		s.must(<-lifted)
		for _, mend := range mends {
			mend()
		}
	}
}

func eachOldSession(f func(session string)) {
	for i := range oldSessions {
		f(fmt.Sprint("old", i))
	}
}

func (s *stage) refuseOldSessions() {
	var answers []func() string
	eachOldSession(func(session string) { answers = append(answers, s.begin(laggard, session+" put "+session+" x")) })
	for _, answer := range answers {
		s.expect(answer, "session_pruned")
	}
}

func TestKeptViewIsPrunedByAReadInTheQuarantine(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		read := func(session string) { s.on(laggard, session+" get plan => v1 absent") }
		mend := s.liftAheadOfTheLog(read)
		for range 7 { // after which a past that was refused is asked for again
			eachOldSession(read)
		}
		s.Run(think)
		mend()
		s.refuseOldSessions()
	})
}

type patientRequest struct{}

func (patientRequest) BeforeWait() {}

func TestAReplicaThatIsAMomentBehindMissesNoAnswerInTheQuarantine(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		defer s.liftAheadOfTheLog(func(session string) {
			s.must(s.Nodes[0].Gateway().Remember(s.t.Context(), session, patientRequest{}))
		})()
		s.refuseOldSessions()
	})
}
