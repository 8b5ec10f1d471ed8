//go:build linux && amd64

package main

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// With -claims the leader runs the product's own sequencer, unchanged, and the log has the product's entries.
// The leader looks at no table of shards or sessions. The other two members keep their windows up from the log.

type leading struct {
	windows   *sequencer.Windows
	sequencer *sequencer.Sequencer
	cluster   cluster.Map
	open      *[6][]byte   // for each node, the frame of the open batch's results
	proposed  []*[6][]byte // those of entries that have not committed
	logTime   time.Duration
	feeding   []byte
	bodyAsks  chan []byte
}

// An arrived round is decoded by the goroutine that brought it, as in the product.
type arrived struct {
	origin  uint8
	sent    event.SentSet
	split   sequencer.Split
	decoded sequencer.Decoded
}

var spareRounds = sync.Pool{New: func() any { return new(arrived) }}

func (l *leading) init() {
	if l.bodyAsks = make(chan []byte, 4096); *claims && *me < 3 {
		l.windows, l.cluster.Partitions = sequencer.NewWindows(*window, 0), make([]cluster.Partition, cluster.MaxPartitions)
	}
}

func logTime(unixNanos int64) time.Duration { return time.Duration(unixNanos) % (240 * time.Hour) }

// route takes a frame on the goroutine that has received it.
func (n *node) route(kind uint32, b []byte) {
	switch {
	case kind == submission && *claims:
		a, in := spareRounds.Get().(*arrived), wire.Reader(b[1:])
		a.origin, a.sent = b[0], event.SentSet{}
		a.sent.Fields(&in)
		a.split.Fields(&in)
		check(in.Finish())
		a.decoded.Decode(&a.split)
		n.inbox <- input{kind, b, a}
	case kind == rulings:
		for rest := b; len(rest) > 0; rest = rest[5+le.Uint32(rest[1:]):] {
			n.loops[rest[0]&15].inbox <- &results{kind: kind, frame: slices.Clone(rest[5:][:le.Uint32(rest[1:])])}
		}
		n.release(b)
	case kind == replies:
		n.loops[b[0]&15].inbox <- &results{kind: kind, frame: b}
	case kind == sessionAsks && *apart:
		n.toApply <- input{kind: kind, data: b}
	case kind == bodyAsks:
		n.bodyAsks <- b
	default:
		n.inbox <- input{kind: kind, data: b}
	}
}

func (n *node) release(b []byte) {
	if b != nil {
		select {
		case n.spare <- b:
		default:
		}
	}
}

// post sends a frame, which begins with room for its head, to any node.
func (n *node) post(to int, kind uint32, frame []byte) {
	if to == *me {
		n.route(kind, append(n.buffer(), frame[frameBytes:]...))
	} else {
		n.peers[to].send(kind, frame)
	}
}

func (n *node) order(a *arrived) {
	if n.sequencer == nil {
		n.sequencer = sequencer.New(0, n.windows, event.SentSets{})
	}
	if n.sequencer.Hear(a.sent); a.split.Count > 0 {
		if n.leading.open == nil {
			now := time.Now()
			n.leading.open, n.logTime = new([6][]byte), max(n.logTime, logTime(now.UnixNano()))
			n.sequencer.Open(event.Header{Stamp: cluster.Stamp{Time: n.logTime}, Barrier: n.sequencer.Position(), WallMillis: now.UnixMilli()}, &n.cluster)
		}
		results, out := n.sequencer.Order(&a.decoded, false), &n.leading.open[a.origin>>4]
		if *out == nil {
			*out = make([]byte, frameBytes, frameBytes+*loopsN*(len(results)+64))
		}
		*out = append(le.AppendUint32(append(*out, a.origin), uint32(len(results))), results...)
	}
	spareRounds.Put(a)
}

func (n *node) closeBatch() {
	if n.leading.open != nil {
		check(n.raft.Propose(n.sequencer.Close()))
		n.proposed, n.leading.open = append(n.proposed, n.leading.open), nil
	}
}

// committed lets an entry's results leave, feeds it to a node that is no member, and applies it.
func (n *node) committed(data []byte) {
	if n.sequencer != nil && len(data) > 0 {
		for to, frame := range n.proposed[0] {
			if frame != nil {
				n.post(to, rulings, frame)
			}
		}
		n.proposed = n.proposed[1:]
	}
	if *nodes > 3 { // whole, where the product would leave out the other partitions
		n.feeding = append(append(n.feeding[:0], make([]byte, frameBytes)...), data...)
		n.peers[*me+3].send(feed, n.feeding)
	}
	if *apart {
		n.toApply <- input{kind: feed, data: data}
	} else {
		n.follow(data)
	}
}

func (n *node) follow(data []byte) {
	if len(data) == 0 {
		return
	}
	e := must(bundle.Open(data))
	n.applyEvents(e)
	n.serveSessions()
	if *me < 3 && n.leader.Load() != int32(*me) {
		check(n.windows.Observe(e, nil))
	}
}
