package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These are about old versions that only absent nodes have.

// writeOld gives the shard an old version, and returns a function that reads it.
func (s shortage) writeOld() (peek func() (string, error)) {
	s.on(s.survivor, "owner put "+s.shard+" "+marked("old")+" => accepted v1", "owner put "+s.shard+" new => accepted v2", "sleep 1s")
	history, err := s.Nodes[s.leader].Gateway().History(s.t.Context(), s.shard)
	s.must(err)
	return func() (string, error) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		doc, err := s.Nodes[s.leader].Gateway().Peek(ctx, s.shard, history[1].Version)
		return string(doc.Content), err
	}
}

func (s shortage) beginRemoval(nodes ...int) {
	for _, i := range nodes {
		s.must(s.Nodes[s.leader].Remove(s.t.Context(), cluster.NodeID(i)))
	}
}

func (s shortage) giveUpVersions(nodes ...int) {
	for _, i := range nodes {
		s.must(s.Nodes[s.leader].GiveUpVersions(s.t.Context(), cluster.NodeID(i)))
	}
}

func (s shortage) awaitRemovals() {
	s.eventually("both are removed", func() bool { return len(s.Nodes[s.leader].Map().Removed) == 2 && !s.moving() })
}

func (s shortage) namedAsLastHolder(i int) bool {
	return slices.ContainsFunc(s.Nodes[s.leader].Status().Nodes, func(n node.Summary) bool { return int(n.ID) == i && n.LastHolder })
}

func TestAnAbsentNodeKeepsTheOldVersionsThatTheOthersDoWithout(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(shortage, *embargo){
		"beside a majority that lacks them": func(s shortage, _ *embargo) {
			s.Crash(s.lost[0])
			s.rot(s.lost[1], "old")
			s.rot(s.survivor, "old")
		},
		"when its removal began before it went": func(s shortage, old *embargo) {
			old.Store(true)
			s.beginRemoval(s.lost[0])
			time.Sleep(2 * time.Second)
			s.Crash(s.lost[0])
			s.rot(s.lost[1], "old")
			s.rot(s.survivor, "old")
			old.Store(false)
		},
		"when the last replica is drained, and the other stays away": func(s shortage, _ *embargo) {
			s.Crash(s.lost...)
			s.rot(s.survivor, "old")
			time.Sleep(time.Minute)
			s.must(s.Nodes[s.leader].SetDrained(s.t.Context(), cluster.NodeID(s.survivor), true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var old embargo
			play(t, nodetest.Options{Nodes: 6, Configure: old.attach}, func(whole *stage) {
				s := whole.shortage()
				peek := s.writeOld()
				fault(s, &old)
				time.Sleep(time.Minute)
				if !s.namedAsLastHolder(s.lost[0]) {
					s.t.Error("the status does not name the last holder")
				}
				s.Restart(s.lost[0])
				time.Sleep(40 * time.Second) // in which it would sweep the body
				s.Crash(s.lost[0])
				time.Sleep(5 * time.Second)
				if got, err := peek(); got != marked("old") {
					s.t.Error("the old version was not copied:", err)
				}
			})
		})
	}
}

func TestLostLastHoldersCanBeRemoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(whole *stage) {
		s := whole.shortage()
		s.on(s.survivor, "owner put "+s.shard+" "+marked("body")+" => accepted v1", "sleep 1s")
		s.Crash(s.lost...)
		s.rot(s.survivor, "body")
		s.beginRemoval(s.lost...)
		time.Sleep(time.Minute)
		if !s.namedAsLastHolder(s.lost[0]) || !s.namedAsLastHolder(s.lost[1]) {
			s.t.Fatal("the holders of a current version are not waited for:", s.Nodes[s.leader].Status().Nodes)
		}
		s.on(s.leader, "owner delete "+s.shard+" => accepted v2")
		time.Sleep(time.Minute)
		if !s.namedAsLastHolder(s.lost[0]) || !s.namedAsLastHolder(s.lost[1]) {
			s.t.Fatal("the holders of an old version are not waited for:", s.Nodes[s.leader].Status().Nodes)
		}
		s.giveUpVersions(s.lost...)
		s.awaitRemovals()
		s.AwaitReady()
		m := s.Nodes[s.leader].Map()
		knows := func(id cluster.NodeID) bool { return s.Nodes[id].Status().Usage.History.Lost }
		if !slices.ContainsFunc(m.Partitions[m.PartitionOf(readgate.ShardID(s.shard))].Replicas, knows) {
			s.t.Error("no replica says that an old version is lost")
		}
	})
}

func TestLastHoldersThatAreStartedDuringTheirRemovalPassOnOldVersions(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(whole *stage) {
		s := whole.shortage()
		peek := s.writeOld()
		s.on(s.survivor, "owner put "+s.shard+" "+marked("body")+" => accepted v3", "sleep 1s")
		s.Crash(s.lost...)
		s.rot(s.survivor, "old")
		s.rot(s.survivor, "body")
		s.beginRemoval(s.lost...)
		time.Sleep(time.Minute)
		for _, i := range s.lost {
			s.Restart(i)
		}
		s.awaitRemovals()
		s.on(s.leader, "auditor get "+s.shard+" => v3 "+marked("body"))
		if got, err := peek(); got != marked("old") {
			s.t.Error("a read of the old version got", err)
		}
	})
}

func TestGivingUpVersionsLosesOnlyThoseThatNoOtherNodeHas(t *testing.T) {
	t.Parallel()
	for _, version := range []cluster.Version{8, 9} { // a converted cluster's map names 8 until it is finalized
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6, Version: version}, func(whole *stage) {
				s := whole.shortage()
				for _, mark := range []string{"earlier", "lost", "later", "current"} {
					s.mustAccept("owner put " + s.shard + " " + marked(mark))
				}
				time.Sleep(time.Second)
				giveUp := func(i int) error { return s.Nodes[s.leader].GiveUpVersions(s.t.Context(), cluster.NodeID(i)) }
				if err := giveUp(s.lost[0]); !errors.Is(err, consensus.ErrNodeIsUp) {
					s.t.Error("giving up the versions of a node that is up got", err)
				}
				s.Crash(s.lost...)
				s.rot(s.survivor, "lost")
				time.Sleep(time.Minute)
				s.beginRemoval(s.lost...)
				s.giveUpVersions(s.lost[0])
				time.Sleep(time.Minute)
				if m := s.Nodes[s.leader].Map(); len(m.Removed) > 0 || !s.namedAsLastHolder(s.lost[1]) {
					s.t.Fatal("with one last holder left, the cluster has removed", m.Removed)
				}
				s.giveUpVersions(s.lost[1])
				s.awaitRemovals()
				s.AwaitReady()
				s.Crash(s.survivor)
				history, err := s.Nodes[s.leader].Gateway().History(s.t.Context(), s.shard)
				s.must(err)
				for i, mark := range []string{"current", "later", "", "earlier"} {
					doc, err := s.Nodes[s.leader].Gateway().Peek(s.t.Context(), s.shard, history[i].Version)
					refusal, _ := errors.AsType[*readgate.Refusal](err)
					if mark == "" && (refusal == nil || refusal.Code != readgate.VersionGone) || mark != "" && string(doc.Content) != marked(mark) {
						s.t.Errorf("the version %q got %v", mark, err)
					}
				}
			})
		})
	}
}
