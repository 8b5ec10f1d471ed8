//go:build linux && amd64

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

const (
	submission = iota
	raftMessage
	raftTick
	lateBeat
	rulings     // the leader's results, for one node's loops
	feed        // a committed entry, for a node that is no member
	sessionAsks // these and the next go to a replica
	bodyAsks
	replies
)

type input struct {
	kind  uint32
	data  []byte
	round *arrived // a submission with claims
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type node struct {
	state
	raft    *raft.RawNode
	storage *raft.MemoryStorage
	wal     wal
	peers   [6]peer
	started chan struct{}
	leading

	// With -apart these go to and from the goroutine that applies the log.
	toApply   chan input
	toStore   chan []byte
	inbox     chan input
	spare     chan []byte
	leader    atomic.Int32
	gathering atomic.Bool
	pending   []byte
	gathered  int
	scratch   []byte
}

type peer struct {
	sync.Mutex
	net.Conn
}

func newNode() *node {
	n := &node{storage: raft.NewMemoryStorage(), inbox: make(chan input, 4096), spare: make(chan []byte, 64), started: make(chan struct{})}
	n.toApply, n.toStore = make(chan input, 4096), make(chan []byte, 1<<16)
	n.leading.init()
	n.state.init()
	n.wal.open()
	n.leader.Store(-1)
	check(n.storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}}}}))
	n.raft = must(raft.NewRawNode(&raft.Config{
		ID: uint64(*me%3 + 1), Storage: n.storage, Applied: 1, ElectionTick: 60, HeartbeatTick: 1,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, CheckQuorum: true, PreVote: true,
	}))
	listener := must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port+100+*me)))
	for i := range *me {
		for ; n.peers[i].Conn == nil; time.Sleep(10 * time.Millisecond) {
			n.peers[i].Conn, _ = net.Dial("tcp", fmt.Sprint("127.0.0.1:", *port+100+i))
		}
		must(n.peers[i].Write([]byte{byte(*me)}))
		go n.hear(n.peers[i].Conn)
	}
	for range *nodes - 1 - *me {
		c, who := must(listener.Accept()), []byte{0}
		must(c.Read(who))
		n.peers[who[0]].Conn = c
		go n.hear(c)
	}
	if *me == 0 {
		check(n.raft.Campaign())
	}
	return n
}

const frameBytes = 12

func (n *node) buffer() []byte {
	select {
	case b := <-n.spare:
		return b[:0]
	default:
		return nil
	}
}

func (n *node) hear(c net.Conn) {
	in, head := bufio.NewReaderSize(c, 64<<10), make([]byte, frameBytes)
	for <-n.started; ; {
		must(io.ReadFull(in, head))
		b, size := n.buffer(), int(le.Uint32(head))
		if cap(b) < size {
			b = make([]byte, 0, 2*size)
		}
		if must(io.ReadFull(in, b[:size])); crc32.Checksum(b[:size], castagnoli) != le.Uint32(head[8:]) {
			panic("a damaged frame")
		}
		n.route(le.Uint32(head[4:]), b[:size])
	}
}

// send takes a frame that begins with room for its head.
func (p *peer) send(kind uint32, frame []byte) {
	le.PutUint32(frame, uint32(len(frame)-frameBytes))
	le.PutUint32(frame[4:], kind)
	le.PutUint32(frame[8:], crc32.Checksum(frame[frameBytes:], castagnoli))
	p.Lock()
	must(p.Write(frame))
	p.Unlock()
}

// submit is called by each loop at each beat.
func (n *node) submit(frame []byte) {
	if leader := n.leader.Load(); leader == int32(*me) {
		n.route(submission, append(n.buffer(), frame[frameBytes:]...))
	} else {
		n.peers[leader].send(submission, frame)
	}
}

func (n *node) run() {
	for {
		for *me < 3 && n.raft.HasReady() {
			n.ready()
		}
		late := n.take(<-n.inbox)
		for len(n.inbox) > 0 {
			late = n.take(<-n.inbox) || late
		}
		if late || n.gathered >= *nodes**loopsN {
			if *claims {
				n.closeBatch()
			} else if len(n.pending) > 0 {
				check(n.raft.Propose(append([]byte(nil), n.pending...)))
			}
			n.pending, n.gathered = n.pending[:0], 0
		}
		n.gathering.Store(n.gathered > 0)
	}
}

func (n *node) take(in input) (late bool) {
	switch in.kind {
	case submission:
		if *claims {
			n.order(in.round)
		} else {
			n.pending = append(n.pending, in.data...)
		}
		n.gathered++
	case raftMessage:
		m := new(pb.Message)
		check(proto.Unmarshal(in.data, m))
		_ = n.raft.Step(m)
	case raftTick:
		n.raft.Tick()
	case feed:
		n.leader.Store(0)
		n.follow(bytes.Clone(in.data))
		if len(n.moved) > 256<<10 { // it has no log, and so stores its own partitions' revisions
			n.wal.write(nil, n.moved)
			n.moved = n.moved[:0]
		}
	case sessionAsks:
		n.asked = append(n.asked, in.data)
		n.serveSessions()
		return false
	}
	n.release(in.data)
	return in.kind == lateBeat
}

// ready syncs on this goroutine. What comes meanwhile is the next entry.
func (n *node) ready() {
	rd := n.raft.Ready()
	if rd.SoftState != nil {
		n.leader.Store(int32(rd.Lead) - 1)
	}
	early := func(m *pb.Message) bool { return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat }
	n.sendAll(rd.Messages, early)
	for _, e := range rd.CommittedEntries { // a majority has these already
		if *claims {
			n.committed(e.Data)
		} else if *apart {
			n.toApply <- input{kind: feed, data: e.Data}
		} else {
			n.apply(e.Data)
		}
	}
	if rd.MustSync && *apart {
		moved := n.scratch[:0]
		for len(n.toStore) > 0 {
			b := <-n.toStore
			moved = append(moved, b...)
			n.release(b)
		}
		n.wal.write(rd.Entries, moved)
		n.scratch = moved
	} else if rd.MustSync {
		n.wal.write(rd.Entries, n.moved)
		n.moved = n.moved[:0]
	}
	if !raft.IsEmptyHardState(rd.HardState) {
		check(n.storage.SetHardState(rd.HardState))
	}
	check(n.storage.Append(rd.Entries))
	n.sendAll(rd.Messages, func(m *pb.Message) bool { return !early(m) })
	if k := len(rd.CommittedEntries); k > 0 {
		if last := rd.CommittedEntries[k-1].GetIndex(); last > must(n.storage.FirstIndex())+1500 {
			check(n.storage.Compact(last - 1000))
		}
	}
	n.raft.Advance(rd)
}

func (n *node) applyApart() {
	for in := range n.toApply {
		switch {
		case in.kind == sessionAsks:
			n.asked = append(n.asked, in.data)
			n.serveSessions()
		case *claims:
			n.follow(in.data)
		default:
			n.apply(in.data)
		}
		if len(n.moved) > 0 {
			n.toStore <- n.moved
			n.moved = n.buffer()
		}
	}
}

func (n *node) sendAll(all []*pb.Message, wanted func(*pb.Message) bool) {
	for _, m := range all {
		if wanted(m) {
			n.scratch = must(proto.MarshalOptions{}.MarshalAppend(append(n.scratch[:0], make([]byte, frameBytes)...), m))
			n.peers[m.GetTo()-1].send(raftMessage, n.scratch)
		}
	}
}

// A wal has a file for each way of writing.
type wal struct {
	fd, at [3]int
	block  []byte
}

const logBytes = 96 << 20

func (w *wal) open() {
	w.block = offHeap[byte](logBytes)
	for i, flags := range []int{unix.O_DIRECT | unix.O_DSYNC, 0, 0} {
		if w.fd[i] = must(unix.Open(fmt.Sprint(*dir, "/log", *me, ".", i), unix.O_CREAT|unix.O_RDWR|flags, 0o600)); i == 0 {
			must(unix.Write(w.fd[i], w.block))
		}
	}
	for at := 0; at < logBytes; at += 64 << 10 { // in small writes, or the page cache takes huge folios and syncs each whole
		must(unix.Write(w.fd[1], w.block[:64<<10]))
	}
	check(unix.Fsync(w.fd[1]))
}

func (w *wal) write(entries []*pb.Entry, moved []byte) {
	b, i := append(w.block[:0], moved...), 0
	for _, e := range entries {
		b = le.AppendUint32(le.AppendUint32(le.AppendUint64(le.AppendUint64(b, e.GetTerm()), e.GetIndex()), uint32(len(e.Data))), crc32.Checksum(e.Data, castagnoli))
		b = append(b, e.Data...)
	}
	if f := features(); f&growingLog != 0 {
		i = 2
	} else if f&pageCache != 0 {
		i = 1
	}
	if b = b[:(len(b)+4096)&^4095]; i < 2 && w.at[i]+len(b) > logBytes {
		w.at[i] = 0
	}
	if w.at[i] += must(unix.Pwrite(w.fd[i], b, int64(w.at[i]))); i > 0 {
		check(unix.Fdatasync(w.fd[i]))
	}
}
