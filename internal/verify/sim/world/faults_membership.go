package world

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/node"
)

// loseHost ends a host for good. The cluster has to do without it, and gets help only
// where no proof can be had.
func (w *world) loseHost() {
	h := w.loser()
	if h == nil || w.settings.Replicas == 2 || w.twinned {
		return
	}
	w.logf("%v is gone for good", h)
	w.retire(h)
	w.gone = append(w.gone, h)
	w.missing++
	if len(w.hosts) < w.settings.Replicas || chance(0.5) {
		w.addHost().start()
	}
	go func() {
		// The host can stay a voter for a while after the map has replaced it. The last
		// power cut of a run gets no help, so by then it must have left the voters too.
		for ; !w.stopping; time.Sleep(200 * time.Millisecond) {
			w.vouchInPlaceOf(h)
		}
	}()
	go func() {
		for !w.doesWithout(h) {
			time.Sleep(200 * time.Millisecond)
		}
		w.logf("%v has been replaced", h)
		w.missing--
	}()
}

// vouchInPlaceOf is an honest operator. It vouches for each node that says that it waits for
// a host which is gone for good, if that node's disk really is sound, and no other host has its number.
func (w *world) vouchInPlaceOf(gone *host) {
	for _, h := range w.hosts {
		h.call(time.Second, func(ctx context.Context, n *node.Node) {
			waiting := n.Status().Waiting
			switch {
			case waiting == nil || !slices.Contains(waiting.For, gone.id) || h.lost || h.tainted:
			case slices.ContainsFunc(w.hosts, func(other *host) bool { return other != h && other.id == h.id }):
			case waiting.GiveUp != "":
				w.vouched = true
				_ = n.GiveUpLongerLog(ctx, h.id) // it is tried again
			case waiting.Command != "":
				w.vouched = true
				_ = n.Vouch(ctx, h.id) // likewise
			}
		})
	}
}

// vouchForOneOfAPair is the operator of two voters, one of which has lost its data or is a new host. It vouches
// only for a node that asks for that reason, while no number has two hosts and every other disk really is sound.
func (w *world) vouchForOneOfAPair(h *host) {
	h.call(time.Second, func(ctx context.Context, n *node.Node) {
		waiting := n.Status().Waiting
		unsound := slices.ContainsFunc(w.hosts, func(other *host) bool { return other != h && (other.lost || other.tainted) })
		if !unsound && !w.twinned && waiting != nil && strings.Contains(waiting.Reason, "is one of a pair") {
			w.reach("one of a pair vouched for")
			w.vouched = true
			_ = n.Vouch(ctx, h.id) // it is tried again
		}
	})
}

func (w *world) retire(h *host) {
	h.hold()
	h.powerOff()
	w.hosts = slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
}

// doesWithout reports whether all hosts are ready and a node holds nothing any more.
func (w *world) doesWithout(h *host) bool {
	return w.allReady() && !slices.ContainsFunc(w.hosts, func(witness *host) bool {
		status := witness.status()
		return status.Nodes == nil || slices.ContainsFunc(status.Nodes, func(m node.Summary) bool { return m.ID == h.id && (m.Sequencer || m.Partitions > 0) })
	})
}

// replaceHost gives up a host that is only cut off, and starts a twin with its number,
// on an empty disk or a copy, old or not. The first comes back, often just as the twin gets
// its vote, and each keeps some of the other hosts. In the end one of them is turned off.
func (w *world) replaceHost() {
	if w.spare() <= 0 || w.twinned || w.leaving {
		return
	}
	w.twinned = true
	w.missing++ // whichever has the number lacks what the other was given
	h := pick(w.hosts...)
	others := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
	twin := w.twinOf(h)
	twin.key = pick(twin.key, twin.key, h.key) // a clone of the machine has its key
	w.logf("%v is cut off, and replaced by %v", h, twin)
	w.hosts = append(w.hosts, twin)
	w.separate([]*host{h}, append(slices.Clone(others), twin))
	pick(twin.wipe, twin.rewind, func() { twin.copyDisk(h) })()
	twin.start()
	if chance(0.4) { // with no leader, it may resume the member ID that the first still runs
		w.outage(others, (*host).stopSomehow)
	}

	select {
	case <-w.swapped:
		time.Sleep(pick(0, 0, spread(10*time.Microsecond, 100*time.Millisecond)))
	case <-time.After(pick(span(), 10*time.Second, 10*time.Second)):
	}
	w.mendCuts()
	others = some(len(others), others)
	half := (len(others) + rand.IntN(2)) / 2
	w.separate(append([]*host{h}, others[:half]...), append([]*host{twin}, others[half:]...))
	time.Sleep(2*time.Second + span())
	w.logf("the network is whole")
	w.mendCuts()
	time.Sleep(span())

	pair := some(2, []*host{h, twin})
	w.logf("%v is turned off, and %v stays", pair[0], pair[1])
	w.retire(pair[0])
	w.reach("two hosts had one number")
	go func() {
		for ; !w.stopping && !pair[1].ready(); time.Sleep(200 * time.Millisecond) {
			w.vouchInPlaceOf(pair[0])
		}
	}()
	go func() {
		time.Sleep(2 * maxStraggle) // until then the other's reports may yet take the number back
		pair[1].lost, w.twinned = true, false
		w.missing--
	}()
}

// separate cuts all paths between two groups of hosts.
func (w *world) separate(one, other []*host) {
	w.logf("%v are cut off from %v", one, other)
	w.cut = true
	for _, a := range one {
		for _, b := range other {
			w.net.Partition([]string{a.name}, []string{b.name})
		}
	}
}

const maxHosts = 8

func (w *world) join() {
	if len(w.hosts) < maxHosts && w.settings.Replicas != 2 {
		w.addHost().start()
	}
}

// remove takes a node out as an operator would, and turns it off once it has left.
func (w *world) remove() {
	h := w.victim()
	if w.leaving || w.twinned || len(w.hosts)-w.settings.Replicas/2 <= w.settings.Replicas {
		return // too few might be left to take its place
	}
	w.logf("%v is to be removed", h)
	w.leaving, h.removed = true, true
	go func() {
		for left := false; !left; time.Sleep(200 * time.Millisecond) {
			pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
				h.joined = h.joined || lists(w.statusOf(n), h)
				err := n.Remove(ctx, h.id)
				lostBeforeJoining := !h.joined && !slices.Contains(w.hosts, h) && errors.Is(err, consensus.ErrNoSuchNode)
				left = lostBeforeJoining || err == nil && !lists(n.Status(), h)
			})
		}
		w.logf("%v has been removed", h)
		w.reach("node removed")
		w.retire(h)
		w.leaving = false
	}()
}
