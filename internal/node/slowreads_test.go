package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway"
)

// answer takes a fetch through all that a server does with it, within a request's time.
func (s *stage) answer(node int, request gateway.ReadRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), timing.RequestTimeout)
	defer cancel()
	g := s.Nodes[node].Gateway()
	_, receipt, err := g.Read(ctx, request)
	if err == nil && receipt.Overdue() {
		err = g.Late(ctx, receipt)
	}
	if err == nil {
		g.Announce(receipt)
		g.Settle(receipt, true)
	}
	return err
}

func TestFetchesAreAnsweredInTimeOnSlowDisks(t *testing.T) {
	const memoryBytes = 256 << 20 // so that the log stays in one file: a new one takes more syncs
	for _, takes := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(takes.String(), func(t *testing.T) {
			playOnDisksWith(t, 3, memoryBytes, func(s *stage, disks *syncTimes) {
				_, a, b := s.roles()
				s.Run("owner put plan 0 => accepted v1")
				disks.set(takes, a, b)
				for i := range 7 {
					time.Sleep(takes * time.Duration(i) / 7) // so that they meet the syncs at every stage
					if err := s.answer(i%3, agentsPlan); err != nil {
						s.t.Fatalf("fetch %d: %v", i, err)
					}
					s.on(i%3, fmt.Sprint("agent put plan x key=k", i, " within=", timing.RequestTimeout, " => accepted v", i+2))
				}
			})
		})
	}
}

func TestReadNeedsNoSecondRecordWhereRoundsAreSteadilyALittleSlow(t *testing.T) {
	const takes = 80 * time.Millisecond
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		_, a, b := s.roles()
		s.Run("owner put plan 0 => accepted v1")
		overdue := func() bool {
			_, receipt := s.fetch(a, agentsPlan)
			return receipt.Overdue()
		}
		disks.set(takes, a, b)
		if !overdue() {
			s.t.Error("a round that is slower than the last passes for a usual one")
		}
		for range 5 {
			if overdue() {
				s.t.Error("a usual round calls for a second one, which could be no quicker")
			}
		}
		disks.set(3*takes, a, b)
		for range 3 {
			if !overdue() {
				s.t.Error("an answer counts as given long before it can be, should the leader be lost")
			}
		}
	})
}

func TestSecondRecordThatDisksHoldUpIsRepeatedThoughTimeIsShort(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		leader, a, b := s.roles()
		s.Run("owner put plan 0 => accepted v1")
		g, receipt := s.fetch(leader, agentsPlan)
		disks.set(stalled, a, b)
		time.AfterFunc(time.Second, func() { s.Do("agent send early") })
		time.AfterFunc(2*time.Second, func() { disks.set(0, a, b) })
		ctx, cancel := context.WithTimeout(context.Background(), timing.RequestTimeout)
		defer cancel()
		if err := g.Late(ctx, receipt); err != nil {
			s.t.Fatal(err)
		}
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.on(leader, "agent put plan blind sent=early => unread_target plan")
	})
}
