//go:build linux

package main

import (
	"encoding/binary"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A group is this node's member of one Raft group. A turn makes at most one entry and one
// ReadIndex round. It is never ticked, so an idle group costs nothing.
type group struct {
	node      *node
	id        uint64
	raft      *raft.RawNode
	storage   *raft.MemoryStorage
	apply     func(entry []byte)
	isTouched bool
	batch     []byte
	asking    []func()
	rounds    map[uint64][]func()
	lastRound uint64
}

// joinGroup starts a member. The first of the members leads.
func (n *node) joinGroup(id uint64, members [3]int, apply func([]byte)) *group {
	g := &group{node: n, id: id, storage: raft.NewMemoryStorage(), apply: apply, rounds: map[uint64][]func(){}}
	seats := &raftpb.ConfState{}
	for _, m := range members {
		seats.Voters = append(seats.Voters, uint64(m+1))
	}
	must(g.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: seats, Index: new(uint64(1)), Term: new(uint64(1))}}))
	must(g.storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(n.self + 1), ElectionTick: 10, HeartbeatTick: 1, Storage: g.storage,
		MaxSizePerMsg: 1 << 30, MaxInflightMsgs: 4096, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	if members[0] == n.self {
		must(g.raft.Campaign())
		g.touch()
	}
	n.groups[id] = g
	return g
}

func (g *group) touch() {
	if !g.isTouched {
		g.isTouched, g.node.touched = true, append(g.node.touched, g)
	}
}

func (g *group) step(encoded []byte) {
	m := &raftpb.Message{}
	must(proto.Unmarshal(encoded, m))
	must(g.raft.Step(m))
	g.touch()
}

func (g *group) propose(m message) {
	g.batch = m.appendTo(g.batch)
	g.touch()
}

// confirm calls then once this leader has applied all that was committed before the call.
func (g *group) confirm(then func()) {
	g.asking = append(g.asking, then)
	g.touch()
}

func (g *group) work() {
	n := g.node
	g.isTouched = false
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		if g.batch != nil {
			must(g.raft.Propose(g.batch))
			g.batch = nil
		}
		if g.asking != nil {
			g.lastRound++
			g.rounds[g.lastRound], g.asking = g.asking, nil
			g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, g.lastRound))
		}
	}
	if !g.raft.HasReady() {
		return
	}
	ready := g.raft.Ready()
	must(g.storage.Append(ready.Entries))
	for _, e := range ready.Entries {
		n.disk.unsynced = append(binary.BigEndian.AppendUint64(n.disk.unsynced, e.GetIndex()), e.Data...)
	}
	for _, m := range ready.Messages {
		encoded, err := proto.Marshal(m)
		must(err)
		n.send(int(m.GetTo()-1), message{kind: kindRaft, position: g.id, raft: encoded})
	}
	for _, e := range ready.CommittedEntries {
		g.apply(e.Data)
	}
	for _, state := range ready.ReadStates {
		round := binary.BigEndian.Uint64(state.RequestCtx)
		for _, then := range g.rounds[round] {
			then()
		}
		delete(g.rounds, round)
	}
	n.afterSync = append(n.afterSync, func() {
		if g.raft.Advance(ready); g.raft.HasReady() {
			g.touch()
		}
	})
}
