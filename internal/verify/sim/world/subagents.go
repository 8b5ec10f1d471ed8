package world

import (
	"net/http"
	"time"

	"readgate/internal/verify/history"
)

// spendTwice plays two sub-agents that share a session's MCP tools. Both fetch one version of a
// shard, and then each replaces it, with or without naming that version. At most one may be accepted.
func (c *client) spendTwice(shard, notes string) {
	first := c.send(readCall(c.unique("call"), shard))
	if chance(0.3) {
		c.put(notes) // with a decision between them, the second fetch replaces the first
	}
	second := c.send(readCall(c.unique("call"), shard))
	if first.Status != http.StatusOK || second.Status != http.StatusOK || first.Version != second.Version {
		return
	}
	var outcomes [2]history.Op
	for i := range outcomes {
		p := c.planPut(shard)
		if p.call = c.unique("call"); chance(0.7) {
			p.writes[0].RestsOn, p.expected[0].Named, p.expected[0].RestsOn = &first.Version, true, first.Version
		}
		outcomes[i] = c.commit(p)
		time.Sleep(spread(time.Millisecond, 4*c.pace))
	}
	if c.reach("sub-agents shared a version"); outcomes[0].Status == http.StatusOK && outcomes[1].Status == http.StatusOK {
		c.failf("a sub-agent's update was lost:\n%v\n%v", outcomes[0], outcomes[1])
	}
}
