// Package lateness finds the nodes that are slow: up, but often stopped, starved of time or losing packets.
//
// Every node measures its own stops, and the delay and loss on its links (meter.go), and puts that in its heartbeats. Every member compares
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

// A Score says how bad a node's stops, or a link's delay or loss, have lately been. It is 0 for a prompt link, however long that is.
type Score uint32

// Late is the score at which agents' waits are well above the usual.
const Late Score = 100

// The figures behind these are in journal/slow-nodes.md.
const (
	// memory is the time in which a measurement loses all but 1/e of its weight.
	memory = 5 * time.Second
	// usualGap is the most that lies between a sound node's heartbeats. It sends one after a number
	// of ticks, and misses those in which it does not run.
	usualGap = timing.ReportTicks*timing.RaftTick + 20*time.Millisecond
	// A node or a link is Late once its gaps have exceeded that by lateDelay in all, which is about a tenth of the time.
	// One gap counts for maxDelay at most, so a single pause makes no node slow.
	lateDelay, maxDelay = 550 * time.Millisecond, 500 * time.Millisecond
	// A link is Late if lateLoss of its packets are sent again. TCP mends most losses at once, and takes 200 ms over
	// the others. Those are enough to set the p99, and too few to be timed within seconds.
	// An idle link counts as having sent leastPackets, so that one or two losses do not make it Late.
	lateLoss, leastPackets = 0.012, 200
	// A link is busy with more than busyPackets between two heartbeats. Each such spell weighs the same, so that an old load hides no
	// later calm, and counts for maxResent at most, so that one burst makes no link Late. Load causes loss, and the
	// packets that follow have it mended within a round trip. So busyLoss of the packets beyond busyPackets do not count.
	busyPackets, maxResent, busyLoss = 20, 4, 0.02
)

// Measures are what one node has found.
type Measures struct {
	Stops Score
	Links []Link // by peer
}

// Fields implements wire.Message.
func (m *Measures) Fields(c *wire.Codec) {
	wire.Int(c, &m.Stops)
	wire.Slice(c, &m.Links)
}

// A Link has the gaps in what a node hears from a peer, and the loss of what it sends there. One of the two is a member.
type Link struct {
	Peer        cluster.NodeID
	Delay, Loss Score
}

// Fields implements wire.Message.
func (l *Link) Fields(c *wire.Codec) {
	wire.Int(c, &l.Peer)
	wire.Int(c, &l.Delay)
	wire.Int(c, &l.Loss)
}

// A Meter measures one node. The zero value is ready for use. Its sums fade with time.
type Meter struct {
	beats gaps
	links map[cluster.NodeID]*link
}

type link struct {
	heard        gaps
	packets      transport.Packets // as of the last
	sent, resent float64
}

// gaps are those between events that should come with every heartbeat.
type gaps struct {
	last         time.Time
	delaySeconds float64
}

// end notes an event, and returns how much weight the earlier ones have kept since the last.
func (g *gaps) end() (kept float64) {
	if gap := time.Since(g.last); !g.last.IsZero() {
		kept = math.Exp(-gap.Seconds() / memory.Seconds())
		g.delaySeconds = g.delaySeconds*kept + min(max(0, gap-usualGap), maxDelay).Seconds()
	}
	g.last = time.Now()
	return kept
}

func (g *gaps) score() Score { return Score(float64(Late) * g.delaySeconds / lateDelay.Seconds()) }

// Heard notes a peer's heartbeat or its reply to one, and the count of packets to that peer so far.
func (m *Meter) Heard(peer cluster.NodeID, packets transport.Packets) {
	l := m.links[peer]
	if l == nil {
		if m.links == nil {
			m.links = map[cluster.NodeID]*link{}
		}
		l = &link{packets: packets}
		m.links[peer] = l
	}
	kept, added := l.heard.end(), packets.Since(l.packets)
	// A packet that has come twice was only late, or overtaken.
	sent, lost := float64(added.Sent), float64(added.Resent)-float64(added.Doubled)
	if sent > busyPackets {
		sent, lost = busyPackets, (lost-busyLoss*(sent-busyPackets))*busyPackets/sent
	}
	l.sent, l.resent, l.packets = l.sent*kept+sent, max(0, l.resent*kept+min(lost, maxResent)), packets
}

// Overdue reports whether a heartbeat must go now, though its ticks have not all come. A node that hardly runs would otherwise seem to be down.
func (m *Meter) Overdue() bool { return time.Since(m.beats.last) > timing.LiveWithin/2 }

// Beat notes that the node sends a heartbeat, and returns the measures for it. They have the links to the peers that it has heard lately.
func (m *Meter) Beat() Measures {
	m.beats.end()
	measures := Measures{Stops: m.beats.score()}
	for peer, l := range m.links {
		if time.Since(l.heard.last) < timing.LiveWithin {
			loss := l.resent / max(leastPackets, l.sent, l.resent)
			measures.Links = append(measures.Links, Link{peer, l.heard.score(), Score(float64(Late) * loss / lateLoss)})
		}
	}
	slices.SortFunc(measures.Links, func(a, b Link) int { return cmp.Compare(a.Peer, b.Peer) })
	return measures
}
