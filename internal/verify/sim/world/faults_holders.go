package world

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
)

// A drought is the chances that bundles are lost on their way, while all else goes on.
// Without one nearly every bundle is on all its holders, and a mistake about which of them have it does no harm.
type drought struct {
	copies  map[string]float64 // from a relay, by the host that they are for
	fetches float64
	// parts is set if those hosts are sent no feed either.
	parts bool
}

func (d drought) loses(to string, frame []byte) bool {
	kind := rpc.Kind(frame[0])
	if d.parts && (kind == rpc.Push || rpc.Purpose(frame[0]) == "feed_reply") {
		kind = rpc.Bundle
	}
	return kind == rpc.Bundle && chance(d.copies[to]) || kind == rpc.Bundles && chance(d.fetches)
}

// starveHolder keeps bundles from one host, and meanwhile takes away those that have them.
func (w *world) starveHolder() {
	h := w.victim()
	w.logf("%v gets few bundles", h)
	w.drought = drought{copies: map[string]float64{h.name: pick(0.3, 1)}, fetches: pick(0, 0.9, 1, 1)}
	time.Sleep(span())
	others := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
	pick(
		func() { w.outage(others, (*host).stopSomehow) },
		func() { w.outage(w.hosts, (*host).powerOff) },
		func() { w.loseDisks(pick((*host).wipe, (*host).rewind)) },
		func() { w.corruptFileIn(dataDir + "/" + node.BundlesDir) },
	)()
	time.Sleep(span())
	w.drought = drought{}
}

// starveSurvivors may keep bundles from those that will outlive a site, while they still get the log.
func (w *world) starveSurvivors(survivors []*host) {
	if w.groups > 0 && chance(0.5) {
		w.drought = drought{copies: map[string]float64{}, fetches: 1, parts: true}
		for _, h := range survivors {
			w.drought.copies[h.name] = 1
		}
	}
}

// giveUpLostBundles is an operator who does as the status says, after the loss of a site. It returns how many losses that may have caused.
func (w *world) giveUpLostBundles() (losses int) {
	const patience = 20 * time.Second // for the log to be cut, if a blocked replica can copy another
	if w.groups == 0 && !w.regroups {
		return 0
	}
	for quiet, tries := time.Now(), 0; time.Since(quiet) < 5*time.Second && losses < 3; time.Sleep(time.Second) {
		for _, h := range w.hosts {
			if !h.status().Reasons.Has(node.BundleAway) {
				continue
			}
			var err error
			quiet, w.gaveUp = time.Now(), true
			var unreached *feed.Unreached
			h.call(serverDeadline, func(ctx context.Context, n *node.Node) {
				unreached, err = n.Gateway().Partitions.Peer.Feeds().Unreached(), n.GiveUpBundles(ctx)
			})
			if unreached != nil && tries > int(patience/time.Second) {
				w.startEmpty(unreached.Awaited)
			}
			if w.logf("%v is asked to give up bundles: %v", h, err); err == nil {
				losses++
			}
			if tries++; tries > int(recoveryLimit/time.Second) {
				w.failf("a bundle stays out of reach")
			} else if errors.Is(err, consensus.ErrUneven) && tries > int(patience/time.Second) {
				w.reach("a lost site needs a restore")
				w.finish("")
			}
			break
		}
	}
	if losses > 0 { // no partition may have needed a node that had to start afresh
		w.await("every node to be ready after bundles were given up", w.allReady)
	}
	return losses
}

// startEmpty starts those of some nodes that are gone for good, on empty disks. Only they can say that they lack a bundle.
func (w *world) startEmpty(nodes []cluster.NodeID) {
	for _, h := range w.gone {
		if slices.Contains(nodes, h.id) && !slices.Contains(w.hosts, h) {
			h.wipe()
			w.hosts = append(w.hosts, h)
			h.release()
		}
	}
}
