package faulttest

import (
	"encoding/json"
	"flag"
	"slices"
	"syscall"
	"testing"
)

var groupedNodes = flag.Int("grouped-nodes", 6, "the size of the cluster that is tested with groups")

// awaitRelays waits until every running node submits through a running relay, and returns the last one's.
func (c *trial) awaitRelays() (relay int) {
	c.t.Helper()
	for _, i := range c.serving() {
		c.await("every node has a relay", func() bool {
			s := struct{ Relay int }{-1}
			err := json.Unmarshal([]byte(c.ask(i, "GET", "/v1/cluster", "", "").body), &s)
			relay = s.Relay
			return err == nil && slices.Contains(c.serving(), relay)
		})
	}
	return relay
}

func TestGroupsUnderFaults(t *testing.T) {
	onEach(t, []shape{{*groupedNodes, 3}}, rough, func(c *trial) {
		relay := c.awaitRelays()
		restore := c.backUp(relay)
		c.signal(syscall.SIGSTOP, relay)
		c.awaitRelays()
		c.serves()
		c.signal(syscall.SIGCONT, relay) // and it passes on what it was sent long ago
		c.recovers()

		c.kill(relay)
		restore()
		c.start(relay)
		c.recovers()

		leader := c.victims(true)
		c.kill(leader...)
		c.awaitRelays()
		c.serves()
		c.start(leader...)
		c.awaitReady()

		// Replicas then need bundles again, of which the relay had one of two sure copies.
		relay = c.awaitRelays()
		c.kill(c.all()...)
		c.empty(relay)
		c.start(c.all()...)
		c.awaitRelays()
	}, "--groups=2")
}
