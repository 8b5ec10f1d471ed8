package httpapi_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
)

// probesOf returns a function that gets one of a node's health checks.
func probesOf(t *testing.T, n *node.Node) func(path string) answer {
	probe, _ := probedServer(t, n)
	return probe
}

// probedServer is probesOf, and also returns a function that takes all of the server's connections.
func probedServer(t *testing.T, n *node.Node) (probe func(path string) answer, fill func()) {
	const connections = 4
	server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Check: monitor.Check(n), MaxConnections: connections})
	m := monitor.New(n, slog.New(slog.DiscardHandler))
	server.Admin.MostAreTroubled, server.Admin.KeepsAgentsOff = m.MostAreTroubled, m.KeepsAgentsOff
	server.Admin.Needed = m.Needed
	dial := listenOnPipes(t, server)
	return func(path string) answer { return answerOn(t, dial(head("GET "+path, "Connection: close"))) }, func() {
		for range connections {
			answerOn(t, dial(head("GET /healthz")))
		}
	}
}

func TestAgentsAreSentAwayOnlyIfOtherNodesAreBetterOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 7})
		var probes []func(string) answer
		var fills []func()
		var addresses []string
		for i, n := range c.Nodes {
			probe, fill := probedServer(t, n)
			probes, fills, addresses = append(probes, probe), append(fills, fill), append(addresses, nodetest.Address(i))
		}
		expect := func(when string, want ...int) {
			t.Helper()
			statuses := make([]int, len(want))
			for range 5 {
				time.Sleep(time.Second)
				for i := range want {
					statuses[i] = probes[3+i]("/routez").status
				}
			}
			equal(t, when+", the nodes that are no members answer", fmt.Sprint(statuses), fmt.Sprint(want))
		}
		c.Net.Partition(addresses[:5], addresses[5:])
		expect("with two cut off", 200, 200, 503, 503)
		c.Net.Heal()
		c.Net.Partition(addresses[:3], addresses[3:])
		expect("with no member in reach", 200, 200, 200, 200)
		probes[3]("/readyz").want(503, readgate.Unavailable)
		c.Net.Heal()
		time.Sleep(time.Minute)
		fills[3]()
		expect("with one full", 503, 200, 200, 200)
		for _, fill := range fills[4:] {
			fill()
		}
		expect("with all full", 200, 200, 200, 200)
	})
}

func TestAgentsStayOffAWipedNodeOnlyWhileTheOthersCanTakeThem(t *testing.T) {
	for _, othersAreBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 4})
			for _, n := range c.Nodes[:3] {
				monitor.New(n, slog.New(slog.DiscardHandler)).CoresAreScarce = func() bool { return othersAreBusy }
			}
			c.Net.SetConditions(memnet.Conditions{Delay: 20 * time.Millisecond})
			c.Crash(3)
			c.Disks[3] = vfs.NewCrashableMem()
			c.Restart(3)
			probe := probesOf(t, c.Nodes[3])
			for began := time.Now(); probe("/routez").status != 200; time.Sleep(20 * time.Millisecond) {
				if time.Since(began) > 25*time.Second {
					t.Fatal("it takes no agents")
				}
			}
			if refilling := node.Refilling(c.Nodes[3]); refilling != othersAreBusy {
				t.Errorf("with busy others (%t), it first takes agents while it refills (%t)", othersAreBusy, refilling)
			}
		})
	}
}

func TestANodeSaysWhetherItMayBeTakenDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader := c.Leader()
		first, second := (leader+1)%3, (leader+2)%3
		probe := probesOf(t, c.Nodes[leader])
		probesOf(t, c.Nodes[first])
		probeSecond := probesOf(t, c.Nodes[second])
		probe("/stopz").ok()
		c.Crash(first) // which the leader has yet to miss
		for range 2 {
			probe("/stopz").want(503, readgate.Unavailable)
			probeSecond("/stopz").want(503, readgate.Unavailable)
			time.Sleep(10 * time.Second)
		}
		probe("/readyz").ok()
		c.Restart(first)
		probesOf(t, c.Nodes[first])
		c.AwaitReady()
		time.Sleep(5 * time.Second)
		probeSecond("/stopz").ok()
		c.Stop(second)
		c.Script().Run("ann put plan 1 => accepted v1")
	})
}

func TestTheOnlyMemberThatReachesTheOthersMayNotBeTakenDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		var probes []func(string) answer
		for _, n := range c.Nodes {
			probes = append(probes, probesOf(t, n))
		}
		c.Net.Cut(nodetest.Address(1), nodetest.Address(2))
		c.Net.Cut(nodetest.Address(2), nodetest.Address(1))
		time.Sleep(10 * time.Second)
		probes[0]("/stopz").want(503, readgate.Unavailable)
		for _, n := range monitor.Survey(t.Context(), c.Nodes[0], 0, monitor.Filter{}).Nodes {
			equal(t, fmt.Sprint("the need for node ", n.ID), n.Needed, n.ID == 0)
		}
		c.Net.Heal()
		time.Sleep(5 * time.Second)
		probes[0]("/stopz").ok()
		c.Stop(0)
		c.Script().Run("ann put plan 1 => accepted v1")
	})
}

func TestNodesSayThatAPartitionNeedsThemAndThenThatItIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 7})
		var probes []func(string) answer
		for _, n := range c.Nodes {
			probes = append(probes, probesOf(t, n))
		}
		time.Sleep(30 * time.Second)
		m := c.Nodes[0].Map()
		i := slices.IndexFunc(m.Partitions, func(p cluster.Partition) bool {
			return m.Node(p.Replicas[0]).MemberID == 0 && m.Node(p.Replicas[1]).MemberID == 0
		})
		set := m.Partitions[i].Replicas
		for _, n := range m.Nodes { // so that it answers its fellow, but gets no log
			if n.MemberID != 0 {
				c.Net.Cut(n.Address, nodetest.Address(int(set[0])))
			}
		}
		time.Sleep(2 * timing.SilentAfter)
		probes[set[1]]("/stopz").want(503, readgate.Unavailable)
		c.Net.Heal()
		time.Sleep(5 * time.Second)
		probes[set[1]]("/stopz").ok()
		c.Crash(int(set[0]))
		probes[set[1]]("/stopz").want(503, readgate.Unavailable)
		c.Crash(int(set[1]))
		time.Sleep(2 * timing.SilentAfter)
		if reasons := c.Nodes[c.Leader()].Reasons(); !reasons.Has(node.PartitionsDown) {
			t.Errorf("with two replicas of a partition down, the reasons are %q", reasons)
		}
	})
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
}

func TestAPodWhoseDiskIsNearlyFullHoldsUpARollout(t *testing.T) {
	for name, tc := range map[string]struct {
		nodes      int
		full, down []int
		want       string
	}{
		"one of three":       {3, []int{1}, nil, "[200 503 200]"},
		"all three":          {3, []int{0, 1, 2}, nil, "[503 200 200]"},
		"another pod is out": {3, []int{1}, []int{2}, "[200 200]"},
		"the only pod":       {1, []int{0}, nil, "[200]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var full []int
				c := nodetest.Start(t, nodetest.Options{Nodes: tc.nodes, Configure: func(cfg *node.Config) {
					if slices.Contains(full, int(cfg.ID)) {
						cfg.FS = nearlyFull{cfg.FS}
					}
				}})
				full = tc.full
				for _, i := range full {
					c.Stop(i)
					c.Restart(i)
					c.AwaitReady()
				}
				for _, i := range tc.down {
					c.Stop(i)
				}
				time.Sleep(10 * time.Second)
				var probes []func(string) answer
				for _, n := range c.Nodes[:tc.nodes-len(tc.down)] {
					probes = append(probes, probesOf(t, n))
				}
				probes[full[0]]("/readyz").want(503, readgate.Unavailable)
				var statuses []int
				for _, probe := range probes {
					statuses = append(statuses, probe("/servez").status)
					probe("/routez").ok()
				}
				equal(t, "the pods' probes", fmt.Sprint(statuses), tc.want)
			})
		})
	}
}
