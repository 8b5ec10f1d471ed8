package httpapi_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// probesOf returns a function that gets one of a node's health checks.
func probesOf(t *testing.T, n *node.Node) func(path string) answer {
	dial := listenOnPipes(t, httpapi.New(httpapi.Config{Gateway: n.Gateway(), Check: n.Check}))
	return func(path string) answer { return answerOn(t, dial(head("GET "+path, "Connection: close"))) }
}

func TestANodeIsReadyOnlyIfTheNextMayBeTakenDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader, s := c.Leader(), c.Script()
		probe := probesOf(t, c.Nodes[leader])
		probe("/readyz").ok()
		c.Stop((leader + 1) % 3)
		time.Sleep(10 * time.Second)
		s.Run("ann put plan 1 => accepted v1")
		status := probe("/readyz").status
		c.Stop((leader + 2) % 3)
		s.Run("ann get plan => unavailable")
		knownbug.Open(t, "ready-with-no-node-to-spare", status == 503, "with one of three nodes down, /readyz answered %d", status)
	})
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
}

func TestAPodWhoseDiskIsNearlyFullHoldsUpARollout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := nodetest.Start(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.FS = nearlyFull{cfg.FS} }}).Nodes[0]
		time.Sleep(10 * time.Second)
		equal(t, "whether the disk is nearly full", n.Reasons().Has(node.DiskFull), true)
		probe := probesOf(t, n)
		probe("/readyz").want(503, readgate.Unavailable)
		status := probe("/servez").status
		knownbug.Open(t, "rollout-passes-unwell-pod", status == 503, "the pod's probe got %d", status)
	})
}

func TestAPodThatHasFallenBehindHoldsUpARollout(t *testing.T) {
	var check atomic.Value
	check.Store(unwellFor())
	s := serve(t, httpapi.Config{Gateway: newStub(), Check: func(e node.Effect) node.Reasons { return check.Load().(func(node.Effect) node.Reasons)(e) }})
	s.do("GET", "/servez", "").ok()
	check.Store(unwellFor(node.CatchingUp))
	s.do("GET", "/readyz", "").want(503, readgate.Unavailable)
	status := s.do("GET", "/servez", "").status
	knownbug.Open(t, "rollout-passes-unwell-pod", status == 503, "the pod's probe got %d", status)
}
