//go:build linux

package main

// The gateway shares one barrier among all requests that arrive in a turn.
type gateway struct{ awaitBarrier []func(position uint64) }

func (n *node) barrier(then func(position uint64)) { n.awaitBarrier = append(n.awaitBarrier, then) }

func (n *node) sendBarrier() {
	if served := n.awaitBarrier; served != nil {
		n.awaitBarrier = nil
		n.call(leader, message{kind: kindBarrier}, func(m message) {
			for _, then := range served {
				then(m.position)
			}
		})
	}
}

// versionOf fills in the record from a replica that has applied the position.
func (n *node) versionOf(r record, position uint64, then func(record)) {
	n.call(n.nearest(r.shard), message{kind: kindLookup, shard: r.shard, position: position}, func(m message) {
		then(record{r.id, r.shard, m.version, m.position})
	})
}

func (n *node) read(session uint64, r record, answer func(version uint64)) {
	switch {
	case n.Records == "log":
		n.versionOf(r, 0, func(r record) {
			n.call(leader, message{kind: kindRecord, session: session, records: []record{r}}, func(m message) { answer(m.version) })
		})
	case n.Overlap:
		n.readOverlapped(session, r, answer)
	default:
		n.barrier(func(position uint64) {
			n.versionOf(r, position, func(r record) { n.writeRecord(session, r, func() { answer(r.version) }) })
		})
	}
}

// readOverlapped records a guess at the version during the barrier, and again if it was wrong.
func (n *node) readOverlapped(session uint64, r record, answer func(version uint64)) {
	var guessed, checked record
	missing := 2
	join := func() {
		if missing--; missing > 0 {
			return
		}
		if checked.version <= guessed.version || n.Sabotage == "old-read" {
			answer(guessed.version)
			return
		}
		n.writeRecord(session, checked, func() { answer(checked.version) })
	}
	n.versionOf(r, 0, func(r record) { guessed = r; n.writeRecord(session, r, join) })
	n.barrier(func(position uint64) { n.versionOf(r, position, func(r record) { checked = r; join() }) })
}

func (n *node) writeRecord(session uint64, r record, then func()) {
	n.askSession(message{kind: kindRecord, session: session, records: []record{r}}, func(_ message, enough bool) {
		if enough {
			then()
		}
	})
}

// askSession sends a request to as much of the session's partition as the design needs. It
// passes on the replies until there are enough.
func (n *node) askSession(m message, each func(reply message, enough bool)) {
	replicas := n.replicasOf(n.partitionOf(m.session))
	switch n.Records {
	case "quorum":
		replies := 0
		tally := func(reply message) {
			if replies++; replies <= 2 {
				each(reply, replies == 2)
			}
		}
		for _, to := range replicas {
			n.call(to, m, tally)
		}
	case "groups":
		n.call(replicas[0], m, func(reply message) { each(reply, true) })
	default:
		n.call(n.nearest(m.session), m, func(reply message) { each(reply, true) })
	}
}

type outcome func(v verdict, position uint64, retries int)

func (n *node) commit(name, target uint64, answer outcome) {
	n.barrier(func(position uint64) {
		var union session
		n.askSession(message{kind: kindCollect, session: name, position: position}, func(reply message, enough bool) {
			for _, r := range reply.records {
				union.add(r)
			}
			if !enough {
				return
			}
			m := message{kind: kindSubmit, session: name, shard: target, records: union.counted()}
			if n.Sabotage == "lose-record" {
				m.records = m.records[1:]
			}
			if n.Validation == "window" {
				n.call(leader, m, func(m message) { answer(m.verdict, m.position, 0) })
			} else {
				n.holdVote(m, 0, answer)
			}
		})
	})
}
