// Package relay stands between gateways and the leader of a cluster that has groups. It gathers submissions,
// has their payloads stored as one bundle on a majority of a group's holders, and sends the members only the claims.
// It then hands each gateway its verdicts.
//
// No promise rests on a relay. Gateways number their submissions for the leader, and the leader counts the holders'
// acknowledgements itself. So a relay keeps nothing on disk, is not elected, and never sends anything twice.
// When it cannot do its work it falls silent, and its gateways go another way; see package submit.
//
// A line, in line.go, is all of the logic, as a state machine with no clock. This file connects it to the network.
package relay

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// A relay serves whichever gateways turn to its node. It has no goroutine: whoever brings a message does the work.
type relay struct {
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	stopped   <-chan struct{}

	mu sync.Mutex
	outbox
	lines   []*line // one for each group that it has been asked to use
	sending bool    // some goroutine is emptying the outbox
	timer   *time.Timer
	due     time.Time // when that fires, or zero
}

// Serve registers the handlers of a node's relay, which works until a channel is closed.
func Serve(self cluster.Node, endpoint *rpc.Endpoint, directory *cluster.Directory, stopped <-chan struct{}) {
	r := &relay{rpc: endpoint, directory: directory, stopped: stopped, outbox: outbox{incarnation: self.Incarnation}}
	rpc.OnNotice(endpoint, rpc.Relay, r.onRelay)
	rpc.OnNotice(endpoint, rpc.Stored, r.onStored)
	rpc.OnNotice(endpoint, rpc.Returned, r.onReturned)
}

func (r *relay) onRelay(from string, m *protocol.Relay) {
	r.step(func(now time.Time) { r.lineOf(m.Group).take(from, m, now) })
}

func (r *relay) onStored(_ string, m *protocol.Stored) {
	r.step(func(time.Time) {
		for _, l := range r.lines {
			l.stored(m)
		}
	})
}

func (r *relay) onReturned(_ string, m *protocol.Returned) {
	r.step(func(now time.Time) { r.lineOf(m.Group).returned(m, now) })
}

func (r *relay) lineOf(group cluster.GroupID) *line {
	i := slices.IndexFunc(r.lines, func(l *line) bool { return l.group == group })
	if i < 0 {
		i, r.lines = len(r.lines), append(r.lines, newLine(group, &r.outbox))
	}
	return r.lines[i]
}

// step gives the lines some input, and does what follows from it.
func (r *relay) step(input func(now time.Time)) {
	select {
	case <-r.stopped:
		return
	default:
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	m, now := r.directory.Map(), time.Now()
	if m == nil {
		return
	}
	input(now)
	r.lines = slices.DeleteFunc(r.lines, func(l *line) bool { return m.Group(l.group) == nil })
	leader, _ := r.directory.Leader()
	for _, l := range r.lines {
		if wait := l.advance(moment{m, leader.Node, r.directory.Stamp().Time, now}); wait > 0 {
			r.wakeBy(now.Add(wait))
		}
	}
	r.flush()
}

func (r *relay) wakeBy(due time.Time) {
	switch {
	case r.timer == nil:
		r.due, r.timer = due, time.AfterFunc(time.Until(due), func() { r.step(func(time.Time) { r.due = time.Time{} }) })
	case r.due.IsZero() || due.Before(r.due):
		r.due = due
		r.timer.Reset(time.Until(due))
	}
}

// flush sends the outbox, in order. It lets go of r.mu meanwhile, since a message to this node is handled at once, and may be answered.
func (r *relay) flush() {
	for !r.sending && len(r.messages) > 0 {
		messages := r.messages
		r.messages, r.sending = nil, true
		r.mu.Unlock()
		for _, m := range messages {
			r.rpc.NotifyWith(m.haste, m.to, m.kind, m.body)
		}
		r.mu.Lock()
		r.sending = false
	}
}
