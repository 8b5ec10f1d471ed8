//go:build linux

package main

import "slices"

// A replica holds this node's partitions, in memory: versions, sessions and locks.
type replica struct {
	applied  uint64
	blocked  []waiter
	versions map[uint64]uint64
	sessions map[uint64]*session
	locks
}

type waiter struct {
	position uint64
	then     func()
}

// An agent's records are numbered in sequence here, so a ring holds all that can count.
type session struct {
	records [maxReads]record
	retired uint64
}

func (n *node) startReplica() {
	n.versions, n.sessions, n.locks = map[uint64]uint64{}, map[uint64]*session{}, newLocks()
	for p := range uint64(n.Partitions) {
		if members := n.replicasOf(p); n.Records == "groups" && slices.Contains(members[:], n.self) {
			n.joinGroup(p, members, func(entry []byte) {
				eachMessage(entry, func(m message) {
					if n.add(m); members[0] == n.self {
						n.reply(m, message{})
					}
				})
			})
		}
	}
}

func (n *node) sessionOf(name uint64) *session {
	s := n.sessions[name]
	if s == nil {
		s = &session{}
		n.sessions[name] = s
	}
	return s
}

func (n *node) add(m message) { n.sessionOf(m.session).add(m.records[0]) }

func (s *session) add(r record) {
	if slot := &s.records[r.id%maxReads]; r.id > slot.id || r.id == slot.id && r.version > slot.version {
		*slot = r
	}
}

func (s *session) counted() []record {
	return slices.DeleteFunc(slices.Clone(s.records[:]), func(r record) bool { return r.id <= s.retired })
}

func (n *node) storeRecord(m message) {
	switch {
	case n.Records == "quorum":
		n.add(m)
		n.replyDurably(m, message{})
	case n.Records == "groups":
		n.groups[n.partitionOf(m.session)].propose(m)
	case m.position == 0:
		n.orderRecord(m)
	default:
		n.project(m)
	}
}

func (n *node) project(m message) {
	if m.kind == kindRecord {
		if n.holds(m.session) {
			n.add(m)
		}
		return
	}
	if m.verdict == accepted && n.holds(m.shard) {
		n.versions[m.shard] = m.position
	}
	if n.holds(m.session) {
		n.sessionOf(m.session).retired = m.version
	}
	if m.attempt != 0 {
		n.release(m.attempt)
	}
}

func (n *node) advance(position uint64) {
	n.applied = position
	blocked := n.blocked
	n.blocked = nil
	for _, w := range blocked {
		n.onceApplied(w.position, w.then)
	}
}

func (n *node) onceApplied(position uint64, then func()) {
	if n.applied >= position {
		then()
	} else {
		n.blocked = append(n.blocked, waiter{position, then})
	}
}

func (n *node) lookup(m message) {
	n.onceApplied(m.position, func() { n.reply(m, message{version: n.versions[m.shard], position: n.applied}) })
}

func (n *node) collect(m message) {
	answer := func() {
		n.onceApplied(m.position, func() { n.reply(m, message{records: n.sessionOf(m.session).counted()}) })
	}
	if n.Records == "groups" {
		n.groups[n.partitionOf(m.session)].confirm(answer)
	} else {
		answer()
	}
}
