package submit

import (
	"cmp"
	"time"

	"readgate/internal/base/timing"
)

// Where all links are late, every relay seems silent. If gateways left them for that, the leader would get all
// payloads just when it can least take them. So a relay is judged by how late the way straight to the leader has been.
// Its own rounds could not be the measure: one that slowed down by itself would then never be left.

// links has moving averages of the time that submissions have spent outside the leader.
type links struct{ straight, relayed time.Duration }

// note takes in one such time. The way through a relay has three times the hops, so it also shows when the other has recovered.
func (l *links) note(took time.Duration, relayed bool) {
	took = min(took, timing.ResendAfter)
	if !relayed {
		l.straight += (min(took, timing.MaxRelaySilence/2) - l.straight) / 8
		return
	}
	l.relayed = cmp.Or(l.relayed, took)
	l.relayed += (took - l.relayed) / 8
	l.straight = min(l.straight, l.relayed/2)
}

// patience is the silence after which a relay is left.
func (l *links) patience() time.Duration {
	return min(max(4*l.straight, timing.RelaySilence), timing.MaxRelaySilence)
}

// noteLink takes the time that a submission has spent outside the leader, and who brought its verdicts.
func (c *Client) noteLink(from string, took time.Duration) {
	leader, _ := c.directory.Leader()
	c.mu.Lock()
	defer c.mu.Unlock()
	if relayed := from == c.route.taken.address; relayed || from == leader.Address {
		c.route.links.note(took, relayed)
	}
}
