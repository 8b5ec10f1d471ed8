package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These are about the two stages of a rebuild: current versions, and then old ones.

// An embargo keeps bodies that are marked as old off the network while it is set, as if they took for ever.
type embargo struct{ atomic.Bool }

func (e *embargo) attach(cfg *node.Config) { cfg.Network = underEmbargo{cfg.Network, e} }

type underEmbargo struct {
	transport.Network
	embargo *embargo
}

func (u underEmbargo) Send(to string, lane transport.Lane, frame []byte) bool {
	return u.embargo.Load() && bytes.Contains(frame, []byte("<old")) || u.Network.Send(to, lane, frame)
}

// bodiesOn counts those of some numbered bodies that a node's disk has.
func (s *stage) bodiesOn(node int, mark string, bodies int) (n int) {
	for i := range bodies {
		n += min(1, s.copies(node, fmt.Sprint(mark, i)))
	}
	return n
}

func TestARebuiltNodeFetchesEveryCurrentVersionBeforeOldOnes(t *testing.T) {
	const shards, versions, bodyBytes = 24, 40, 64 << 10
	link := newSlowLink(2)
	play(t, nodetest.Options{Nodes: 3, Configure: link.attach}, func(s *stage) {
		random, noise := rand.NewChaCha8([32]byte{}), make([]byte, bodyBytes) // which is not packed, so that its mark can be found
		put := func(shard, mark string) {
			_, _ = random.Read(noise)
			request := gateway.CommitRequest{Session: "agent", Writes: []readgate.Write{{Shard: shard, Content: append([]byte(marked(mark)), noise...)}}}
			if outcome, err := s.Nodes[0].Gateway().Commit(s.t.Context(), request); err != nil || outcome.Verdict != readgate.Accepted {
				s.t.Fatalf("got %+v, %v", outcome, err)
			}
		}
		for i := range versions {
			put(fmt.Sprint("doc", i%shards), fmt.Sprint("old", i))
		}
		for i := range shards {
			put(fmt.Sprint("doc", i), fmt.Sprint("new", i))
		}
		s.emptyBehind(link)
		link.bytesPerSecond.Store(1 << 20)
		s.eventually("the link has carried as much as the current versions", func() bool { return link.carried.Load() > shards*bodyBytes })
		s.eventually("it has them", func() bool { return s.bodiesOn(2, "new", shards) == shards })
		if old := s.bodiesOn(2, "old", versions); old > 2 { // which is what the link carries between two looks
			s.t.Errorf("it had fetched %d old versions by then", old)
		}
		s.Crash(2)
		s.restart(2)
		if old := s.bodiesOn(2, "old", versions); old != versions {
			s.t.Errorf("it is ready with %d old versions of %d", old, versions)
		}
	})
}

const stagedShards = 48

func (s *stage) writeTwice() {
	for i := range stagedShards {
		for _, mark := range []string{"old", "new"} {
			s.mustAccept(fmt.Sprintf("agent%d put doc%[1]d %s", i, marked(fmt.Sprint(mark, i))))
		}
	}
	time.Sleep(time.Second)
}

// expectThreeCopies counts the bodies of writeTwice that the nodes which are up have between them.
func (s *stage) expectThreeCopies(mark string) {
	s.t.Helper()
	for i := range stagedShards {
		holders := slices.DeleteFunc(s.all(), func(n int) bool { return s.Nodes[n] == nil || s.copies(n, fmt.Sprint(mark, i)) == 0 })
		if len(holders) < 3 {
			s.t.Fatalf("%s%d is only on %v", mark, i, holders)
		}
	}
}

func TestALostNodesPartitionsGetTheirCopyBackBeforeTheirOldVersions(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*stage){
		"at rest":            func(*stage) {},
		"while a node joins": func(s *stage) { s.Add(); time.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			var old embargo
			play(t, nodetest.Options{Nodes: 4, Configure: old.attach}, func(s *stage) {
				s.writeTwice()
				old.Store(true)
				before(s)
				s.Crash(3)
				s.eventually("the lost node is replaced", func() bool { return s.held(3) == 0 })
				s.expectThreeCopies("new")
				up := slices.DeleteFunc(s.all(), func(i int) bool { return i == 3 })
				if !slices.ContainsFunc(up, func(i int) bool { return !s.Nodes[i].Ready() }) {
					s.t.Error("all are ready, though old versions are a copy short")
				}
				s.Kill(up...)
				old.Store(false)
				s.restart(up...)
				s.eventually("the moves end", func() bool { return !s.moving() })
				s.expectThreeCopies("old")
			})
		})
	}
}

func TestTheLastHolderOfAnOldVersionKeepsItsPlaceWhileItIsAway(t *testing.T) {
	t.Parallel()
	for name, loseFirst := range map[string]func(shortage){
		"beside a newcomer":      func(s shortage) { s.Crash(s.lost[0]) },
		"beside an emptied disk": func(s shortage) { s.wipe(s.lost[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			var old embargo
			play(t, nodetest.Options{Nodes: 6, Configure: old.attach}, func(whole *stage) {
				s := whole.shortage()
				s.on(s.survivor, "owner put "+s.shard+" "+marked("old")+" => accepted v1", "owner put "+s.shard+" new => accepted v2", "sleep 1s")
				history, err := s.Nodes[s.leader].Gateway().History(s.t.Context(), s.shard)
				s.must(err)
				peek := func() (readgate.Document, error) {
					ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
					defer cancel()
					return s.Nodes[s.leader].Gateway().Peek(ctx, s.shard, history[1].Version)
				}
				old.Store(true)
				loseFirst(s)
				time.Sleep(35 * time.Second)
				s.Crash(s.lost[1])
				time.Sleep(35 * time.Second)
				s.Crash(s.survivor)
				old.Store(false)
				time.Sleep(35 * time.Second)
				_, err = peek()
				if refusal, ok := errors.AsType[*readgate.Refusal](err); err == nil || ok && refusal.Code == readgate.VersionGone {
					s.t.Error("while its last holder is away, a read of the old version gets", err)
				}
				s.restart(s.survivor)
				s.eventually("the lost node is replaced", func() bool { return s.held(s.lost[1]) == 0 })
				s.AwaitReady()
				s.Crash(s.survivor)
				if doc, err := peek(); string(doc.Content) != marked("old") {
					s.t.Error("the old version was not copied:", err)
				}
			})
		})
	}
}
