package faulttest

import (
	"slices"
	"syscall"
	"testing"
)

var (
	// These serve without some of their nodes.
	redundant  = []shape{{3, 3}, {5, 3}, {5, 5}}
	everyShape = append([]shape{{1, 1}, {2, 2}}, redundant...)
)

// victims returns as many nodes as the cluster can spare, and at least one. They
// begin with the leader, or with the member after it.
func (c *trial) victims(leader bool) []int {
	nodes := c.byRank()
	if !leader && len(nodes) > 1 {
		nodes = nodes[1:]
	}
	return nodes[:max(1, c.spare())]
}

// carriesOn shows that the cluster serves without its victims, if it can spare any.
func (c *trial) carriesOn() {
	c.t.Helper()
	if c.spare() > 0 {
		c.serves()
	}
}

func TestKill(t *testing.T) {
	onEach(t, everyShape, rough, func(c *trial) {
		for _, leader := range []bool{true, false} {
			victims := c.victims(leader)
			c.kill(victims...)
			c.carriesOn()
			c.start(victims...)
			c.recovers()
		}
	})
}

func TestPause(t *testing.T) {
	onEach(t, everyShape, rough, func(c *trial) {
		for _, leader := range []bool{true, false} {
			victims := c.victims(leader)
			c.signal(syscall.SIGSTOP, victims...)
			c.carriesOn()
			c.signal(syscall.SIGCONT, victims...)
			c.serves() // at once: a leader that wakes must not answer from what it knew
			c.awaitReady()
		}
	})
}

func TestKillOfAll(t *testing.T) {
	onEach(t, everyShape, rough, func(c *trial) {
		c.kill(c.all()...)
		c.start(c.all()...)
		c.recovers()

		// This time the last leader is late.
		late := c.victims(true)[:c.spare()]
		c.kill(c.all()...)
		c.start(slices.DeleteFunc(c.all(), func(i int) bool { return slices.Contains(late, i) })...)
		c.serves()
		c.start(late...)
	})
}

func TestKillDuringRecovery(t *testing.T) {
	onEach(t, redundant, rough, func(c *trial) {
		victims := c.victims(true)
		c.kill(victims...)
		c.serves()
		for _, again := range [][]int{victims, victims, c.all()} {
			before := c.status().Epoch
			c.start(victims...)
			c.await("the cluster hears of the restart", func() bool { return c.status().Epoch > before })
			c.kill(again...)
		}
		c.start(c.all()...)
	})
}

func TestANodeIsGoneForGood(t *testing.T) {
	onEach(t, []shape{{4, 3}, {7, 5}}, rough, func(c *trial) {
		gone := c.victims(true)
		c.kill(gone...)
		c.serves()
		c.await("its work is with others", func() bool {
			s := c.status()
			return s.Moving == 0 && !slices.ContainsFunc(gone, func(i int) bool { return s.Nodes[i].Sequencer || s.Nodes[i].Partitions > 0 })
		})
		c.recovers()

		// So the cluster can spare as many again.
		next := c.victims(true)
		c.kill(next...)
		c.serves()
		c.start(slices.Concat(gone, next)...)
	})
}

func TestARollingRestartLosesNoRequest(t *testing.T) {
	onEach(t, redundant, calm, func(c *trial) {
		c.gentle = true
		c.restartInTurn()
	}, "--drain=1m")
}

// Thinkers pause for longer than the default drain.
func TestAHastyRollingRestartLosesOnlyRequestsThatCrossWithAClose(t *testing.T) {
	onEach(t, redundant, calm, func(c *trial) {
		c.gentle, c.impatient = true, true
		c.restartInTurn()
	})
}

func (c *trial) restartInTurn() {
	for _, i := range c.byRank() {
		c.stop(syscall.SIGTERM, i)
		c.start(i)
		c.awaitReady()
	}
}
