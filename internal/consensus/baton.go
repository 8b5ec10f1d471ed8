package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
)

// Only one goroutine at a time may run the peer: the one that has the baton. Handing a message to another goroutine
// costs a wake-up, and under load a wait for a core. So the goroutine that brings the peer some work does that work
// itself, if the baton is free: a connection's reader steps Raft, a gateway on the leader orders its own submission,
// and the log's writer counts its own sync. A round is handed to another goroutine only once, to that writer.
//
// # Invariants
//
//  1. Work is queued before the baton is asked for, and a step takes all that is queued.
//     So whoever finds the baton taken can go on, and messages keep their order.
//  2. A borrower never waits for the baton, and makes one step. It leaves any more to the peer's
//     own goroutine, so a reader is soon back at its connection, which may have a vote or a heartbeat.
//  3. The peer's own goroutine waits in line for the baton, so no load can put off a tick.
//
// A step may call the handlers of messages that the node sends to itself, such as verdicts. So nobody
// may send to the node's own peer while holding a lock that those handlers take.

// A baton is the right to run the peer. Nobody can take it before Start, or after Stop.
type baton struct {
	free   chan struct{} // holds it while nobody does
	wanted atomic.Bool   // work has been queued since the last step began
	wake   chan struct{} // for the peer's own goroutine
	ticked chan struct{} // the same
	// pulses counts the ticks in which the process ran. A peer that is busy makes one step for several.
	pulses atomic.Int64
	broken bool // Raft has panicked, and makes no more steps
}

// pass leaves the next step to the peer's own goroutine.
func (b *baton) pass() { signal(b.wake) }

// post queues work for the peer's own goroutine.
func (p *Peer) post(f func()) {
	p.queue(f)
	p.baton.pass()
}

// bring is post for work that its caller may do at once.
func (p *Peer) bring(f func()) {
	p.queue(f)
	p.drive()
}

// queue drops the work, like any message, when the peer is too far behind.
func (p *Peer) queue(f func()) {
	select {
	case p.inbox <- f:
	default:
	}
}

// drive sees to it that a step begins after the call: on this goroutine, if the baton is free.
func (p *Peer) drive() {
	p.baton.wanted.Store(true)
	select {
	case <-p.baton.free:
		p.stepAndRelease(false)
	default:
	}
}

// pulse never waits for the baton. So it misses a tick only if the process does not run, and not for a long step.
func (b *baton) pulse(ctx context.Context) {
	ticker := time.NewTicker(timing.RaftTick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			b.pulses.Add(1)
			signal(b.ticked)
		}
	}
}

// run is the peer's own goroutine.
func (p *Peer) run(ctx context.Context) {
	for ticked := false; ctx.Err() == nil; <-p.baton.free {
		p.stepAndRelease(ticked)
		select {
		case <-ctx.Done():
		case <-p.baton.wake:
			ticked = false
		case <-p.baton.ticked:
			ticked = true
		}
	}
}

func (p *Peer) stepAndRelease(ticked bool) {
	b := &p.baton
	if b.wanted.Store(false); !b.broken {
		p.serve(ticked)
	}
	if b.free <- struct{}{}; b.wanted.Load() {
		b.pass()
	}
}

// serve is one step. It takes all that has arrived, so that one batch and one sync serve it.
func (p *Peer) serve(ticked bool) {
	defer func() {
		if p.Log.Unreadable() { // Raft then panics, and would hide why the node is stopping
			p.baton.broken = recover() != nil
		}
	}()
	if ticked {
		p.takeInbox() // after a stall, the leader's word may be waiting there
		p.tick()
	}
	p.takeInbox()
	p.takeIn()
	if p.member != nil {
		p.member.advance()
	}
	if m := p.member; ticked && m != nil {
		if err := m.applied.observe(); err != nil {
			m.fail(err)
		}
	}
	if p.intake.setFull(p.leaderState() != nil && p.leaderState().full()) {
		p.baton.pass()
	}
}

func (p *Peer) takeInbox() {
	for n := len(p.inbox); n > 0; n-- {
		(<-p.inbox)()
	}
}

// A durableQueue holds Raft's messages to itself that have waited for the disk.
// Unlike the inbox it never drops one.
type durableQueue struct {
	mu       sync.Mutex
	messages []*pb.Message
}

func (p *Peer) onDurable(m *pb.Message) {
	q := &p.durable
	q.mu.Lock()
	q.messages = append(q.messages, m)
	q.mu.Unlock()
	p.drive()
}

func (q *durableQueue) drain() []*pb.Message {
	q.mu.Lock()
	defer q.mu.Unlock()
	messages := q.messages
	q.messages = nil
	return messages
}
