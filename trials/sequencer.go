//go:build linux

package main

import "math"

const (
	leader       = 0
	voters       = 3
	windowWrites = 1 << 16
)

// The sequencer orders events at the leader, ahead of the log, and remembers recent writes.
type sequencer struct {
	log     *group
	ordered uint64
	window  map[uint64]uint64 // shard to its last write, for all writes after floor
	recent  []record
	floor   uint64
}

func (n *node) startSequencer() {
	n.window = map[uint64]uint64{}
	if n.self < voters {
		n.log = n.joinGroup(math.MaxUint16, [3]int{0, 1, 2}, n.applyEntry)
	}
}

// orderRecord puts a read into the log, with the version that is current at its place there.
func (n *node) orderRecord(m message) {
	n.ordered++
	m.position = n.ordered
	if r := &m.records[0]; n.Sabotage != "old-read" {
		if r.asOf < n.floor {
			panic("a replica is behind the window")
		}
		r.version, r.asOf = max(r.version, n.window[r.shard]), n.ordered
	}
	n.log.propose(m)
}

// orderCommit puts a verdict into the log: the window's own, or that of the vote.
func (n *node) orderCommit(m message) {
	n.ordered++
	m.kind, m.position = kindVerdict, n.ordered
	for _, r := range m.records {
		m.version = max(m.version, r.id) // the verdict retires the session's records up to here
	}
	if n.Validation == "window" {
		m.verdict, m.records = n.validate(m.records), nil
	}
	if m.verdict == accepted {
		n.remember(m.shard)
	}
	n.log.propose(m)
}

func (n *node) validate(records []record) verdict {
	v := accepted
	for _, r := range records {
		if n.window[r.shard] > r.version {
			return stale
		}
		if r.asOf < n.floor {
			v = undecided
		}
	}
	return v
}

func (n *node) remember(shard uint64) {
	n.window[shard], n.recent = n.ordered, append(n.recent, record{shard: shard, version: n.ordered})
	if oldest := n.recent[0]; len(n.recent) > windowWrites {
		if n.window[oldest.shard] == oldest.version {
			delete(n.window, oldest.shard)
		}
		n.floor, n.recent = oldest.version, n.recent[1:]
	}
}

// applyEntry projects a committed entry. The leader also feeds each node outside the group the
// events that concern it, and answers the gateways.
func (n *node) applyEntry(entry []byte) {
	last := n.applied
	eachMessage(entry, func(m message) {
		last = m.position
		n.project(m)
		if n.self == leader {
			n.feed(m)
		}
	})
	for to := voters; n.self == leader && to < n.Nodes; to++ {
		n.send(to, message{kind: kindApplied, position: last})
	}
	n.advance(last)
}

func (n *node) feed(m message) {
	concerned, answer := n.holders(m.session), message{position: m.position, verdict: m.verdict}
	if m.kind == kindRecord {
		answer.version = m.records[0].version
	} else {
		concerned |= n.holders(m.shard)
		for _, r := range m.records { // only after a vote, to release its locks
			concerned |= n.holders(r.shard)
		}
		m.records = nil
	}
	for to := voters; to < n.Nodes; to++ {
		if concerned>>to&1 == 1 {
			n.send(to, m)
		}
	}
	n.reply(m, answer)
}
