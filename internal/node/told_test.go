package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

func TestARejectionThatNamesAnOvertakenVersionErasesNoWrite(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		disks.set(time.Millisecond, s.all()...)
		for round := range 200 {
			s.mustAccept(fmt.Sprintf("owner%d put log%[1]d -", round))
			var answers []func() string
			for i := range 2 {
				if i == 1 {
					answers = append(answers, s.Go(fmt.Sprintf("bob%d append log%[1]d B version=v0", round)))
					time.Sleep(time.Duration(rand.IntN(3000)) * time.Microsecond)
				}
				answers = append(answers, s.Go(fmt.Sprintf("writer%d-%d append log%[1]d X", round, i)))
				time.Sleep(time.Duration(rand.IntN(1500)) * time.Microsecond)
			}
			for _, answer := range answers {
				answer()
			}
			s.Run(fmt.Sprintf("kid%d copy bob%[1]d => copied 1", round))
			s.Do(fmt.Sprintf("kid%d append log%[1]d K", round))
			if got := s.Do(fmt.Sprintf("reader%d get log%[1]d", round)); strings.Count(got, "X") != 2 {
				s.t.Fatalf("after two appends in round %d the log is %s", round, got)
			}
		}
	})
}

func TestTheVersionThatTheLeadersRejectionNamesIsARead(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		named := 0
		for round := range 200 {
			in := func(request string) string { return strings.ReplaceAll(request, "#", fmt.Sprint(round)) }
			s.mustAccept(in("ann# put budget# 9 + put lock# ann"))
			s.Do(in("bob# get budget#"))
			cut := s.Go(in("ann# put budget# 3"))
			time.Sleep(time.Duration(round%20) * 50 * time.Microsecond)
			told := s.Do(in("bob# append lock# bob version=v0"))
			if cut(); !strings.Contains(told, "lock") {
				continue
			}
			named++
			s.Do(in("bob# get budget#"))
			s.mustAccept(in("ann# delete lock#"))
			if got := s.Do(in("bob# put notes# taken")); !strings.HasPrefix(got, "stale_read") {
				s.t.Fatalf("round %d: %s", round, got)
			}
		}
		if named == 0 {
			s.t.Fatal("no rejection named the lock")
		}
	})
}
