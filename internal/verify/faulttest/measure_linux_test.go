package faulttest

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/swarm"
)

var measureScale = flag.Float64("measure", 0, "print what faults cost, at this share of the peak load")

// underLoad runs faults while paced agents use some of the nodes, and describes what they saw.
func (c *trial) underLoad(nodes []int, faults func()) string {
	var config swarm.Config
	for _, i := range nodes {
		config.Cluster.Nodes = append(config.Cluster.Nodes, swarm.Member{URL: c.nodes[i].URL})
	}
	var err error
	config.Workload, err = swarm.Load("peak", "warmup=1s", "duration=10m")
	must(c.t, err)
	config.Workload.Scale(*measureScale)
	agents, err := swarm.Open(c.t.Context(), config)
	must(c.t, err)
	defer agents.Close()
	if faults == nil {
		must(c.t, agents.Seed())
		return ""
	}
	finish := launch(c.t, agents)
	time.Sleep(2 * time.Second)
	faults()
	time.Sleep(time.Second)
	s := finish().Total
	return fmt.Sprintf("gap %4d ms, longest wait %4.0f ms, errors %v", s.LongestGapMillis, max(s.Read.MaxMillis, s.Commit.MaxMillis), s.Errors)
}

// TestMeasure makes the figures in journal/earlier-figures.md. Agents use only the nodes that survive.
func TestMeasure(t *testing.T) {
	if *measureScale == 0 {
		t.Skip("it asserts nothing; run it with -measure 0.1")
	}
	for _, s := range []shape{{3, 3}, {6, 3}} {
		t.Run(s.String(), func(t *testing.T) {
			c := &trial{cluster: startCluster(t, s, "--memory=1GiB"), direct: true}
			c.underLoad(c.all(), nil)
			for _, role := range []string{"leader", "follower"} {
				for _, fault := range []string{"none", "pause", "kill", "kill, older copy", "kill, empty disk"} {
					victim := c.victims(role == "leader")[0]
					var ready time.Duration
					seen := c.underLoad(slices.Delete(c.all(), victim, victim+1), func() { ready = c.inflict(fault, victim) })
					fmt.Printf("%v | %-8s | %-16s | ready in %5.2f s | %s | term %d\n", s, role, fault, ready.Seconds(), seen, c.status().Term)
				}
			}
			fmt.Printf("%v | rolling restart | %s\n", s, c.underLoad(c.all(), c.restartInTurn))
			c.underLoad(c.all(), func() {
				c.kill(c.all()...)
				began := time.Now()
				c.start(c.all()...)
				c.awaitReady()
				fmt.Printf("%v | kill of all | ready in %.2f s\n", s, time.Since(began).Seconds())
			})
		})
	}
}

// inflict takes a node away for two seconds, and returns how long it then takes to be ready.
func (c *trial) inflict(fault string, victim int) time.Duration {
	away, back := func() { c.kill(victim) }, func() { c.start(victim) }
	switch fault {
	case "none":
		away, back = func() {}, func() {}
	case "pause":
		away, back = func() { c.signal(syscall.SIGSTOP, victim) }, func() { c.signal(syscall.SIGCONT, victim) }
	case "kill, older copy":
		restore := c.backUp(victim)
		time.Sleep(2 * time.Second)
		away = func() { c.kill(victim); restore() }
	case "kill, empty disk":
		away = func() { c.kill(victim); c.empty(victim) }
	}
	away()
	time.Sleep(2 * time.Second)
	began := time.Now()
	back()
	c.awaitReady()
	return time.Since(began)
}
