package world

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// Faults around an upgrade. A host runs a build for the version at which the cluster was founded, or one that can also speak the next.
// So some runs go from the oldest version that this build speaks to its newest, and others beyond that.

func (s *scenario) nextVersion() cluster.Version { return s.version + 1 }

// changeBuild restarts a host with a build whose latest version is given.
func (h *host) changeBuild(version cluster.Version) {
	h.outage([]*host{h}, func(h *host) {
		pick(h.kill, h.shutDown)()
		h.logf("%v gets the build for version %d", h, version)
		h.build = version
	})
}

// upgrade gives every host the next build, and asks for that to be finalized. One host may go back before that, or at the same moment.
func (w *world) upgrade() {
	var steps sync.WaitGroup
	for _, h := range w.hosts {
		if h.build != w.nextVersion() {
			steps.Go(func() { h.changeBuild(w.nextVersion()) })
			time.Sleep(spread(10*time.Millisecond, 2*time.Second))
		}
	}
	steps.Wait()
	w.letSettle()
	back := w.victim()
	if chance(0.3) {
		w.finalizeWithout(back)
		back.changeBuild(w.nextVersion())
		w.letSettle()
	}
	defer steps.Wait()
	steps.Go(func() {
		time.Sleep(spread(100*time.Microsecond, 100*time.Millisecond))
		pick(func() {}, func() { back.changeBuild(w.version) }, func() { w.outage(w.victims(), (*host).powerOff) })()
	})
	w.finalize()
}

// letSettle waits a while for every node to be ready, which other faults may prevent.
func (w *world) letSettle() {
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end) && !w.allReady(); {
		time.Sleep(100 * time.Millisecond)
	}
}

// finalize reports whether some node has said that the cluster speaks the next version.
func (w *world) finalize() bool {
	var spoken cluster.Version
	var err error
	w.finalizations++
	if !pick(w.hosts...).call(8*time.Second, func(ctx context.Context, n *node.Node) { spoken, err = n.Finalize(ctx) }) {
		return false
	}
	w.logf("finalizing gave version %d: %v", spoken, err)
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.PreconditionFailed || spoken == w.version {
		w.reach("finalization refused")
		w.finalizations--
	}
	return spoken == w.nextVersion()
}

// finalizeWithout asks for a finalization while a host is down, and on its way back to the earlier build.
func (w *world) finalizeWithout(h *host) {
	h.hold()
	defer h.release()
	h.kill()
	h.build = w.version
	counts := func() bool {
		return slices.ContainsFunc(w.hosts, func(asked *host) bool { return lists(asked.status(), h) }) && slices.Contains(w.hosts, h) && !h.removed && !w.twinned
	}
	if first := counts() && w.finalizations == 0; w.finalize() && first && counts() {
		w.failf("the upgrade was finalized while %v was down", h)
	}
}

// outgrown reports whether a node has stopped because its build is too old. The operator then gives it the next.
func (h *host) outgrown(err error) bool {
	if !errors.Is(err, node.ErrTooOld) {
		return false
	}
	if h.finalizations == 0 {
		h.failf("%v cannot go back, though no upgrade has been finalized: %v", h, err)
	}
	h.build = h.nextVersion()
	return true
}

func (s *scenario) ofNextVersion(frame []byte) bool {
	return cluster.Version(frame[1]) == s.nextVersion()
}

// checkLabel is called for each frame that a process sends. Once the process has had bytes of the next version,
// it may have stored them, so the earlier build must refuse its directory.
func (s *socket) checkLabel(frame []byte) {
	if s.labelled || !s.heardNext && !s.host.ofNextVersion(frame) {
		return
	}
	s.labelled = true
	if h := s.host; !h.tainted && !errors.Is(node.CheckFormat(h.disk.files, dataDir, h.version), node.ErrTooOld) {
		h.failf("%v goes on with frames of version %d, and the earlier build would open its directory", h, h.nextVersion())
	}
}
