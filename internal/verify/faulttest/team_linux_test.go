package faulttest

import "testing"

func TestTeamsLoseTheirLeader(t *testing.T) {
	onEach(t, []shape{{3, 3}}, teams, func(c *trial) {
		leader := c.victims(true)
		c.kill(leader...)
		c.carriesOn()
		c.start(leader...)
	}, "--parts=swarm/")
}
