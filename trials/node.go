//go:build linux

package main

import (
	"encoding/gob"
	"io"
	"math/rand/v2"
	"os"
)

// A node is gateway, replica and perhaps sequencer, all on one goroutine. It works in turns, so
// every design gets the same batching: take all input, sync once, send one frame to each peer.
// Nothing leaves before the turn's sync.
type node struct {
	config
	agents
	gateway
	replica
	sequencer

	self      int
	mesh      *mesh
	disk      *disk
	outbox    [][]byte
	afterSync []func()
	groups    map[uint64]*group
	touched   []*group
	calls     map[uint64]func(message)
	lastCall  uint64
	counters  counters
}

type counters struct{ CPU, Syncs, SyncS, DiskBytes, Messages, Frames, BytesOut, BytesIn float64 }

type report struct {
	Rates   counters
	Reads   []readAnswer
	Commits []commitAnswer
}

// arrivalGapNs is how often an unpaced node looks for new requests when nothing else wakes it.
const arrivalGapNs = 250_000

func newNode(c config, self int) *node {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	n := &node{config: c, self: self, groups: map[uint64]*group{}, calls: map[uint64]func(message){}}
	n.disk, n.mesh, n.outbox = openDisk(c.dir, self), connect(c, self), make([][]byte, c.Nodes)
	n.startSequencer()
	n.startReplica()
	n.hireAgents()
	return n
}

func (n *node) run() {
	wait := n.waiter()
	var measuredFromNs int64
	for measured, reported := false, false; ; {
		now := nowNs()
		if measuredFromNs == 0 && now >= n.fromNs() {
			measuredFromNs, n.counters = now, counters{CPU: -cpuSeconds()}
		} else if !measured && now >= n.untilNs() {
			c, s := n.counters, float64(now-measuredFromNs)/1e9
			n.report.Rates = counters{(c.CPU + cpuSeconds()) / s, c.Syncs / s, c.SyncS / s, c.DiskBytes / s, c.Messages / s, c.Frames / s, c.BytesOut / s, c.BytesIn / s}
			measured = true
		}
		for range len(n.mesh.inbox) {
			n.receive(<-n.mesh.inbox)
		}
		if n.admit(now) && measured && !reported {
			reported = true
			go func() { must(gob.NewEncoder(os.Stdout).Encode(n.report)) }()
		}
		n.finishTurn()
		wait(now)
	}
}

// waiter returns the function that waits for the next turn, given when the last one began.
func (n *node) waiter() func(lastNs int64) {
	alarm := newAlarm()
	if n.PaceMs > 0 {
		// Without jitter the nodes keep whatever phase they began in, and that decides the latency.
		return func(lastNs int64) { alarm.sleepUntil(lastNs + int64(n.PaceMs*1e6*(0.75+rand.Float64()/2))) }
	}
	arrivals := make(chan struct{})
	go func() {
		for {
			alarm.sleepUntil(nowNs() + arrivalGapNs)
			arrivals <- struct{}{}
		}
	}()
	return func(int64) {
		if len(n.touched) == 0 {
			select {
			case frame := <-n.mesh.inbox:
				n.receive(frame)
			case <-arrivals:
			}
		}
	}
}

func (n *node) finishTurn() {
	n.sendBarrier()
	touched := n.touched
	n.touched = nil
	for _, g := range touched {
		g.work()
	}
	if len(n.disk.unsynced) > 0 {
		n.counters.Syncs++
		n.counters.DiskBytes += float64(len(n.disk.unsynced))
		began := nowNs()
		n.disk.sync()
		n.counters.SyncS += float64(nowNs()-began) / 1e9
	}
	synced := n.afterSync
	n.afterSync = nil
	for _, then := range synced {
		then()
	}
	var frames, bytes float64
	for _, frame := range n.outbox {
		frames, bytes = frames+count(frame != nil), bytes+float64(len(frame))
	}
	if frames > 0 {
		n.counters.Frames += frames
		n.counters.BytesOut += bytes
		n.mesh.send(n.outbox)
		n.outbox = make([][]byte, n.Nodes)
	}
}

func (n *node) receive(frame []byte) {
	n.counters.BytesIn += float64(frameHeaderBytes + len(frame))
	eachMessage(frame, n.handle)
}

func (n *node) handle(m message) {
	switch m.kind {
	case kindReply:
		then := n.calls[m.call]
		delete(n.calls, m.call)
		then(m)
	case kindRaft:
		n.groups[m.position].step(m.raft)
	case kindBarrier:
		n.log.confirm(func() { n.reply(m, message{position: n.applied}) })
	case kindLookup:
		n.lookup(m)
	case kindRecord:
		n.storeRecord(m)
	case kindCollect:
		n.collect(m)
	case kindPrepare:
		n.prepare(m)
	case kindSubmit:
		n.orderCommit(m)
	case kindVerdict:
		n.project(m)
	case kindApplied:
		n.advance(m.position)
	}
}

// send queues a message for this turn's frame, or handles it at once if it is for this node.
func (n *node) send(to int, m message) {
	if to == n.self {
		n.handle(m)
		return
	}
	if n.outbox[to] == nil {
		n.outbox[to] = make([]byte, frameHeaderBytes, 1024)
	}
	n.counters.Messages++
	n.outbox[to] = m.appendTo(n.outbox[to])
}

func (n *node) call(to int, m message, then func(message)) {
	n.lastCall++
	m.from, m.call = n.self, n.lastCall
	n.calls[m.call] = then
	n.send(to, m)
}

func (n *node) reply(to, m message) {
	m.kind, m.call = kindReply, to.call
	n.send(to.from, m)
}

// replyDurably writes the request to disk and replies after the sync.
func (n *node) replyDurably(to, m message) {
	n.disk.unsynced = to.appendTo(n.disk.unsynced)
	n.afterSync = append(n.afterSync, func() { n.reply(to, m) })
}

// partitionOf scatters sessions and shards, so that a session's place is unrelated to its gateway.
func (n *node) partitionOf(key uint64) uint64 {
	return (key * 0x9e3779b97f4a7c15 >> 32) % uint64(n.Partitions)
}

func (n *node) replicasOf(partition uint64) [3]int {
	p := int(partition)
	return [3]int{p % n.Nodes, (p + 1) % n.Nodes, (p + 2) % n.Nodes}
}

// holders returns the nodes that hold a session or a shard, as a set of bits.
func (n *node) holders(key uint64) uint64 {
	r := n.replicasOf(n.partitionOf(key))
	return 1<<r[0] | 1<<r[1] | 1<<r[2]
}

func (n *node) holds(key uint64) bool { return n.holders(key)>>n.self&1 == 1 }

// nearest returns this node if it holds the key, and otherwise any node that does.
func (n *node) nearest(key uint64) int {
	if n.holds(key) {
		return n.self
	}
	return n.replicasOf(n.partitionOf(key))[n.lastCall%3]
}
