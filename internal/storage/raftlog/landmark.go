package raftlog

import (
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/core/rejoin"
	"readgate/internal/net/wire"
)

// A Landmark is a committed entry. Every log of a cluster agrees with it, unless commits were lost.
type Landmark struct {
	rejoin.Entry
	// Digest tells apart the entries of two leaders with one term. It is 0 if it is not known.
	Digest uint32
}

// Fields implements wire.Message.
func (m *Landmark) Fields(c *wire.Codec) {
	m.Entry.Fields(c)
	wire.Int(c, &m.Digest)
}

// digestOf sums only the start of an entry, where a batch has its log time in nanoseconds.
func digestOf(e *pb.Entry) uint32 {
	const headerBytes = 32
	return crc32.ChecksumIEEE(e.GetData()[:min(len(e.GetData()), headerBytes)])
}

// landmark returns the entry at an index, or zero if the log does not have it. It requires l.mu.
func (l *Log) landmark(index uint64) Landmark {
	term, err := l.term(index)
	if err != nil {
		return Landmark{}
	}
	m := Landmark{Entry: rejoin.Entry{Term: term, Index: index}}
	if index >= l.first() {
		m.Digest = l.slots[index-l.first()].digest
	}
	return m
}

// Contradicts reports whether the log has committed a history in which another's landmark
// cannot occur. Of two logs that differ, the one that has committed more can always tell,
// unless it has been cut beyond the other's end.
func (l *Log) Contradicts(other Landmark) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	nearest := l.landmark(min(max(other.Index, l.first()-1), l.meta.commit))
	switch {
	case other.Index == 0 || nearest.Index == 0:
		return false
	case nearest.Index < other.Index:
		return nearest.Term > other.Term
	case nearest.Index > other.Index:
		return nearest.Term < other.Term
	default:
		return nearest.Term != other.Term || nearest.Digest != other.Digest && nearest.Digest != 0 && other.Digest != 0
	}
}
