//go:build linux

package main

import "encoding/binary"

type kind uint8

const (
	kindReply kind = iota
	kindRaft
	kindBarrier
	kindLookup
	kindRecord
	kindCollect
	kindPrepare
	kindSubmit
	kindVerdict
	kindApplied
)

type verdict uint8

const (
	accepted verdict = iota
	stale
	undecided // a lock was taken, or the window was too short
)

// A record says that a session saw a version of a shard, current as of a position.
type record struct{ id, shard, version, asOf uint64 }

// message is the one form of requests, replies, events of the log and records on disk.
type message struct {
	kind    kind
	verdict verdict
	from    int
	call    uint64
	// Which of these mean anything depends on the kind. attempt names one round of prepares.
	position, session, shard, version, attempt uint64
	records                                    []record
	raft                                       []byte
}

// Sessions and shards are numbers here, so padding stands in for their names.
const (
	sessionNameBytes = 16
	shardNameBytes   = 32
	keyBytes         = 32 // an idempotency key and the fingerprint of its request
)

func (m *message) paddingBytes() int {
	names := shardNameBytes * len(m.records)
	switch m.kind {
	case kindLookup:
		return shardNameBytes
	case kindRecord, kindCollect:
		return names + sessionNameBytes
	case kindSubmit, kindVerdict:
		return names + sessionNameBytes + shardNameBytes + keyBytes
	default:
		return names
	}
}

func (m *message) appendTo(b []byte) []byte {
	b = append(b, byte(m.kind), byte(m.verdict), byte(m.from), byte(len(m.records)))
	for _, v := range [...]uint64{m.call, m.position, m.session, m.shard, m.version, m.attempt, uint64(len(m.raft))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, r := range m.records {
		for _, v := range [...]uint64{r.id, r.shard, r.version, r.asOf} {
			b = binary.AppendUvarint(b, v)
		}
	}
	return append(append(b, m.raft...), make([]byte, m.paddingBytes())...)
}

func eachMessage(b []byte, handle func(message)) {
	next := func() uint64 {
		v, size := binary.Uvarint(b)
		b = b[size:]
		return v
	}
	for len(b) > 0 {
		m := message{kind: kind(b[0]), verdict: verdict(b[1]), from: int(b[2]), records: make([]record, b[3])}
		b = b[4:]
		m.call, m.position, m.session, m.shard, m.version, m.attempt = next(), next(), next(), next(), next(), next()
		raftBytes := int(next())
		for i := range m.records {
			m.records[i] = record{next(), next(), next(), next()}
		}
		m.raft, b = b[:raftBytes], b[raftBytes+m.paddingBytes():]
		handle(m)
	}
}
