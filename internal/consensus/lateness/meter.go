// Package lateness finds the nodes that are slow: up, but often stopped, starved of time or losing packets.
//
// Every node measures its link to each member (meter.go), and puts that in its heartbeats. Every member compares
// the nodes by those measures (board.go), and the leader tells all nodes what it finds. That decides only who leads
// and who is asked first, so a wrong finding costs time and never a right answer.
package lateness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

// A Score says how bad a link has lately been. It is 0 for one that is prompt, however long it is.
type Score uint32

// Late is the score of a link on which agents' waits are well above the usual.
const Late Score = 100

// The figures behind these are in journal/slow-nodes.md.
const (
	// memory is the time in which a measurement loses all but 1/e of its weight.
	memory = 5 * time.Second
	// usualGap is the most that lies between a member's replies on a sound link. A node sends a heartbeat
	// after a number of ticks, and misses those in which it does not run. So its own stops widen the gaps too.
	usualGap = timing.ReportTicks*timing.RaftTick + 20*time.Millisecond
	// A link is Late once its gaps have exceeded that by lateDelay in all, which is about a tenth of the time.
	// One gap counts for maxDelay at most, so a single pause or restart makes no node slow.
	lateDelay, maxDelay = 550 * time.Millisecond, 500 * time.Millisecond
	// It is also Late if lateLoss of its packets are sent again. TCP mends most losses at once, and takes 200 ms over
	// the others. Those are enough to set the p99, and too few to be timed within seconds.
	// An idle link counts as having sent leastPackets, so that one or two losses do not make it Late.
	lateLoss, leastPackets = 0.015, 200
)

// A Link is a node's measure of its way to a member and back.
type Link struct {
	Member cluster.NodeID
	Score  Score
}

// Fields implements wire.Message.
func (l *Link) Fields(c *wire.Codec) {
	wire.Int(c, &l.Member)
	wire.Int(c, &l.Score)
}

// A Meter measures one node's links. The zero value is ready for use.
type Meter struct{ links map[cluster.NodeID]*link }

type link struct {
	replied time.Time
	packets transport.Packets // as of then
	// These sums fade with time.
	delaySeconds, sent, resent float64
}

// Replied notes a member's reply to a heartbeat, and the count of packets to that member so far.
func (m *Meter) Replied(member cluster.NodeID, packets transport.Packets) {
	l := m.links[member]
	if l == nil {
		if m.links == nil {
			m.links = map[cluster.NodeID]*link{}
		}
		m.links[member] = &link{replied: time.Now(), packets: packets}
		return
	}
	gap, added := time.Since(l.replied), packets.Since(l.packets)
	kept := math.Exp(-gap.Seconds() / memory.Seconds())
	l.delaySeconds = l.delaySeconds*kept + min(max(0, gap-usualGap), maxDelay).Seconds()
	l.sent, l.resent = l.sent*kept+float64(added.Sent), l.resent*kept+float64(added.Resent)
	l.replied, l.packets = time.Now(), packets
}

// Links returns those to the members that have replied lately.
func (m *Meter) Links() (links []Link) {
	for member, l := range m.links {
		if time.Since(l.replied) < timing.LiveWithin {
			loss := l.resent / max(leastPackets, l.sent, l.resent)
			links = append(links, Link{member, Score(float64(Late) * (l.delaySeconds/lateDelay.Seconds() + loss/lateLoss))})
		}
	}
	slices.SortFunc(links, func(a, b Link) int { return cmp.Compare(a.Member, b.Member) })
	return links
}
