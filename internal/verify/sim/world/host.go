package world

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/httpapi"
	"readgate/internal/storage/raftlog"
	"readgate/internal/verify/sim/kernel"
)

// A host is a machine, with a supervisor that keeps one node running on it.
type host struct {
	*world
	// joined is set once a map has been seen to have it.
	joined bool
	id     cluster.NodeID
	name   string
	key    cluster.HostID
	build  cluster.Version // the latest that its next process can speak
	disk   disk
	// removed is set once an operator has asked for that.
	removed bool
	// note is memory that outlives a process, and not a loss of power.
	note        [raftlog.NoteBytes]byte
	incarnation *incarnation // nil while no process runs
	// holds counts the faults that are keeping the node down.
	holds int
	// lost is set from when its data is lost until it is ready again.
	lost bool
	// tainted is set while its files may be corrupt, which it may find out at any time.
	tainted bool
	// images are copies of its disk from when all was well. Its peers have known it further along.
	images []*vfs.MemFS
}

// An incarnation is one run of a node's process.
type incarnation struct {
	process
	node     *node.Node // nil until it has started, and once it is shutting down
	requests int
	server   *httpapi.Server
	port     *kernel.Listener
	atWrite  func() // or nil; see tripAnswer
	// lastReadNanos is the latest start of a read that it has answered.
	lastReadNanos int64
	ended         chan struct{}
	excused       bool // its disk has failed it, so it may stop
}

func (h *host) String() string { return h.name }

// start starts the node, unless it is running or is held down.
func (h *host) start() {
	if h.incarnation != nil || h.holds > 0 {
		return
	}
	l := &incarnation{ended: make(chan struct{})}
	h.incarnation = l
	h.logf("%v starts", h)
	cfg := h.config
	cfg.Host, cfg.Zone = h.key, h.zones[int(h.id)%len(h.zones)]
	cfg.Version = h.build
	h.noteKey()
	cfg.ID, cfg.Address, cfg.Logger = h.id, h.name, h.logger.With("node", h.id)
	cfg.Note = func() []byte { return h.note[:] }
	cfg.FS, cfg.Network = h.disk.mount(l), &socket{net: h.net.Attach(h.name), process: &l.process, host: h}
	for _, peer := range h.hosts {
		cfg.Seeds = append(cfg.Seeds, peer.name)
	}
	go func() {
		enter(&l.process)
		n, err := node.Start(cfg)
		if err == nil {
			h.serveAgents(l, n)
			l.node = n
			err = <-n.Failed()
			l.excused = h.outgrown(err) || l.excused || h.barred(err) || h.gaveUp && errors.Is(err, consensus.ErrServedLost)
		} else if h.outgrown(err) {
			l.excused = true
		} else if h.tainted && !l.excused {
			h.wipe() // as an operator would, for a node that cannot start
			l.excused = true
		}
		h.exit(l, err.Error())
	}()
}

// exit ends a process that has given up, and starts another. It does not return.
func (h *host) exit(l *incarnation, reason string) {
	enter(nil)
	if !l.excused && !h.tainted {
		h.failf("%v stopped, on a sound disk: %s", h, reason)
	}
	if h.incarnation == l {
		h.logf("%v stops: %s", h, reason)
		h.reach("node stopped itself")
		h.kill()
		if chance(0.5) {
			h.disk.losePower() // the kernel may drop the pages that it could not write
		}
		time.Sleep(spread(50*time.Millisecond, 2*time.Second))
		h.start()
	}
	time.Sleep(forever)
}

// kill ends the process where it stands, if there is one. Its connections close.
func (h *host) kill() {
	h.net.Crash(h.name)
	if h.incarnation != nil {
		h.incarnation.HeldUntilNanos = time.Now().Add(forever).UnixNano()
		h.incarnation.closeSockets(false)
		close(h.incarnation.ended)
		h.incarnation = nil
	}
}

// powerOff ends the process without a word to its peers, and loses unsynced writes.
func (h *host) powerOff() {
	h.net.PowerOff(h.name)
	h.incarnation.closeSockets(true)
	h.kill()
	h.disk.losePower()
	clear(h.note[:])
}

// shutDown ends the process as a signal to it would.
func (h *host) shutDown() {
	l := h.incarnation
	if l == nil || l.node == nil || h.incarnation != l {
		h.kill()
		return
	}
	n, closed := l.node, make(chan error, 1)
	l.node = nil
	go func() {
		enter(&l.process)
		l.leave(n)
		for l.requests > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		closed <- n.Close()
	}()
	select {
	case <-l.ended:
		return
	case err := <-closed:
		removed := h.removed && errors.Is(err, hosts.ErrRemoved) // it may learn that as it stops
		if err != nil && !removed && !l.excused && !h.tainted {
			h.failf("%v did not close cleanly: %v", h, err)
		}
	case <-time.After(2 * time.Minute):
		if !l.excused && !h.tainted {
			h.failf("%v hangs as it closes\n%s", h, stacks())
		}
	}
	h.kill()
}

func (h *host) wipe() {
	h.logf("%v gets an empty disk", h)
	h.disk.files, h.lost, h.tainted = vfs.NewCrashableMem(), true, false
}

// hold keeps the supervisor from starting the node, until release.
func (h *host) hold() { h.holds++ }

func (h *host) release() {
	h.holds--
	h.start()
}

// serve runs f in the node's process, with a deadline. done closes when f has
// returned, and ended when the process has; both are nil if the node is down.
func (h *host) serve(deadline time.Duration, f func(context.Context, *node.Node)) (done, ended <-chan struct{}) {
	l := h.incarnation
	if l == nil || l.node == nil {
		return nil, nil
	}
	n, returned := l.node, make(chan struct{})
	l.requests++
	go func() {
		enter(&l.process)
		ctx, cancel := context.WithTimeout(context.Background(), deadline)
		defer cancel()
		f(ctx, n)
		l.requests--
		close(returned)
	}()
	return returned, l.ended
}

// call is serve for a caller that waits. It reports whether f returned.
func (h *host) call(deadline time.Duration, f func(context.Context, *node.Node)) bool {
	done, ended := h.serve(deadline, f)
	if done == nil {
		return false
	}
	select {
	case <-done:
		return true
	case <-ended:
	case <-time.After(deadline + time.Second):
	}
	return false
}

// ready asks the node whether it is. If so, it has made up for any data that it lost.
func (h *host) ready() bool {
	l, ready := h.incarnation, false
	ready = h.call(2*time.Second, func(_ context.Context, n *node.Node) { ready = n.Ready() }) && ready && h.incarnation == l
	h.joined = h.joined || ready
	if k := h.keyInUse(); ready && k != nil {
		k.admitted = true
	}
	if ready && h.lost {
		h.logf("%v has recovered", h)
		h.lost = false
	}
	return ready
}

// status returns what the node says of the cluster, or no leader if it says nothing.
func (h *host) status() node.Status {
	status := node.Status{Leader: cluster.NoNode, Node: h.id}
	h.call(time.Second, func(_ context.Context, n *node.Node) { status = h.statusOf(n) })
	return status
}

// statusOf returns a node's status, and notes the hosts that it lists.
func (w *world) statusOf(n *node.Node) node.Status {
	status := n.Status()
	for _, h := range w.hosts {
		h.joined = h.joined || lists(status, h)
	}
	return status
}

func lists(status node.Status, h *host) bool {
	return slices.ContainsFunc(status.Nodes, func(m node.Summary) bool { return m.ID == h.id })
}

func (w *world) addHost() *host {
	h := &host{world: w, id: w.nextID, key: w.newKey(), build: w.version, name: fmt.Sprint("n", w.nextID), disk: disk{files: vfs.NewCrashableMem()}}
	w.hosts, w.nextID = append(w.hosts, h), w.nextID+1
	return h
}
