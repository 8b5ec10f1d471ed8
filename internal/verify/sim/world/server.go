package world

import (
	"context"
	"time"

	"readgate/internal/gateway/admission"
	"readgate/internal/node"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/sim/kernel"
)

const maxConnections = 500

// serveAgents starts the HTTP server of a node, in its process, as command readgate does.
func (h *host) serveAgents(l *incarnation, n *node.Node) {
	l.server = httpapi.New(httpapi.Config{
		Gateway: n.Gateway(), Check: n.Check, Spared: n.Spared, Naming: n.Naming, Remove: n.Remove, Status: func() any { return n.Status() },
		Tokens: edge.TokensOptional, Drain: spread(10*time.Millisecond, edge.DefaultDrain), Logger: h.logger.With("node", h.id),
		ShardMounts: []httpapi.ShardMount{s3Bucket}, MaxConnections: maxConnections, Admission: admission.Config{Cores: 1, Serving: n.Gateway().Serving, Lagging: node.LagOf(n), Peers: node.PeersOf(n)},
	})
	l.port = kernel.Listen()
	l.port.WallClock = func() time.Time { return time.Now().Add(time.Duration(l.WallOffsetNanos).Truncate(time.Second)) }
	l.port.AroundWrite = func() {
		if l.atWrite != nil {
			l.atWrite()
		}
	}
	go func() {
		if err := l.server.Serve(l.port); err != nil {
			h.failf("%v cannot serve: %v", h, err)
		}
	}()
}

// leave is what a node's process does on a signal, before it closes the node.
func (l *incarnation) leave(n *node.Node) {
	n.BeginStop()
	n.Gateway().Turns.Release()
	draining, cancel := context.WithTimeout(context.Background(), edge.DefaultDrain+serverDeadline+time.Second)
	defer cancel()
	_ = l.server.Shutdown(draining) // it stops either way
	handingOver, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = n.HandOver(handingOver)
}

// tripAnswer pauses or kills a process just before or just after a write to an agent, which a timer would seldom hit.
func (w *world) tripAnswer() {
	h, killed := w.victim(), false
	l, fuse, d := h.incarnation, pick(1, 2, 3, 4, 9, 10), span()
	if l == nil {
		return
	}
	l.atWrite = func() {
		if fuse--; fuse > 0 || h.incarnation != l {
			return
		}
		defer enter(enter(nil))
		if l.atWrite, killed = nil, chance(0.3); killed {
			w.logf("%v is killed at an answer", h)
			h.hold()
			h.kill()
			return
		}
		w.logf("%v pauses at an answer for %v", h, d)
		w.pauseProcess(l, d)
	}
	time.Sleep(time.Second)
	l.atWrite = nil
	if time.Sleep(d); killed {
		h.release()
	}
}

func (w *world) pauseProcess(l *incarnation, d time.Duration) {
	w.apartFor(d)
	l.HeldUntilNanos = max(l.HeldUntilNanos, time.Now().Add(d).UnixNano())
	w.stallEnds[l.HeldUntilNanos] = true
}

// closeSockets is for a process that has ended. It does nothing if there is none.
func (l *incarnation) closeSockets(powerLost bool) {
	if l != nil && l.port != nil {
		l.port.Kill(powerLost)
	}
}
