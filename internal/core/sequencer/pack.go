package sequencer

// A long session's gateway keeps most of its reads in a pack, which seldom changes; see session.Compact. The gateway hears of
// all writes, a few milliseconds late, and checks its packs against those. The sequencer then has only those milliseconds to test.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Pack claims that none of many shards has been written since a position. It needs version 9.
type Pack struct {
	Since readgate.Position
	// ID is a checksum of all the hashes. They may be left out once a result has said that they are kept.
	ID     uint64
	Hashes event.ShardHashes
	// Except has the sorted indexes of the hashes that the claim is not about. Of equal hashes it has all or none.
	Except []uint16
}

// Fields implements wire.Message.
func (p *Pack) Fields(c *wire.Codec) {
	wire.Int(c, &p.Since)
	wire.Int(c, &p.ID)
	c.Bytes((*[]byte)(&p.Hashes))
	wire.Ints(c, &p.Except)
}

// keptPacks has the hashes of each session's latest pack, as far as there is room. They are only a cache, and end with the leader's term.
//
// A pack stays for at least timing.PackKept after its last use. Newcomers push out none, or too many sessions would leave every one missing.
type keptPacks struct {
	// Each is by session. newer has those that have been used since began.
	newer, older           map[uint64]keptPack
	newerBytes, olderBytes int
	began                  time.Duration
	maxBytes               int
}

type keptPack struct {
	id     uint64
	hashes event.ShardHashes
}

// minKeptBytes is the size below which hashes are as cheap to send again.
const minKeptBytes = 512

func (k *keptPacks) age(now time.Duration) {
	if now-k.began >= timing.PackKept {
		k.older, k.olderBytes, k.newer, k.newerBytes, k.began = k.newer, k.newerBytes, nil, 0, now
	}
}

// hashesOf returns those of a session's claim, or nil if they are not known, and reports whether they are kept.
func (k *keptPacks) hashesOf(session uint64, claim *Pack) (_ event.ShardHashes, kept bool) {
	p, isNewer := k.newer[session]
	if isNewer && p.id == claim.ID {
		return p.hashes, true
	} else if isNewer {
		k.newerBytes -= len(p.hashes)
		delete(k.newer, session)
	} else {
		p = k.older[session]
		k.olderBytes -= len(p.hashes)
		delete(k.older, session)
	}
	if p.hashes == nil || p.id != claim.ID {
		if len(claim.Hashes) < minKeptBytes || k.newerBytes+k.olderBytes+len(claim.Hashes) > k.maxBytes {
			return claim.Hashes, false
		}
		p = keptPack{claim.ID, bytes.Clone(claim.Hashes)}
	}
	if k.newer == nil {
		k.newer = map[uint64]keptPack{}
	}
	k.newer[session], k.newerBytes = p, k.newerBytes+len(p.hashes)
	return p.hashes, true
}

// checkPack reports whether the list of writes bears out a commit's claim of a pack, if it has one, and whether its hashes are kept.
func (s *Sequencer) checkPack(c *evidence) (proved, kept bool) {
	if c.pack == nil {
		return true, false
	}
	hashes, kept := s.packs.hashesOf(c.session.tag.Head, c.pack)
	prefetch.Slice(hashes)
	written := s.recent.countAfter(c.pack.Since)
	if len(hashes) == 0 || c.pack.Since < s.recent.horizon || written > maxWritesToTest {
		return false, kept
	}
	//sim:plant unchecked-pack insert written = 0
	return written == 0 || !s.recent.hashed.anyIn(hashes, written, func(i int) bool {
		_, excepted := slices.BinarySearch(c.pack.Except, uint16(i))
		return !excepted
	}), kept
}

// Writes are all the writes of shards after one position, up to and including another.
type Writes struct {
	After, Through readgate.Position
	// list has each one's hash, and its distance from the one before.
	list []byte
}

// Fields implements wire.Message.
func (w *Writes) Fields(c *wire.Codec) {
	wire.Int(c, &w.After)
	wire.Int(c, &w.Through)
	if c.Bytes(&w.list); c.Reading() { // a result outlives its message
		w.list = bytes.Clone(w.list)
	}
}

// Each calls visit for each write, in order.
func (w *Writes) Each(visit func(event.ShardHash, readgate.Position)) error {
	for at, c := w.After, wire.Reader(w.list); ; {
		if len(c.Buffer()) == 0 {
			return c.Finish()
		}
		var hash [event.ShardHashBytes]byte
		var distance readgate.Position
		c.Array(hash[:])
		wire.Int(&c, &distance)
		at += distance
		visit(event.ShardHashes(hash[:]).At(0), at)
	}
}

// Cut reports whether there may have been more writes than one list holds.
func (w *Writes) Cut() bool { return len(w.list) >= maxToldBytes }

// maxToldBytes bounds the leader's work for one list of writes.
const maxToldBytes = 64 << 10

// tell returns the writes after a position, or after a later one if they are not all listed. The order has come as far as now.
func (r *recentWrites) tell(after, now readgate.Position) *Writes {
	told := &Writes{After: min(max(after, r.horizon), now), Through: now}
	last := told.After
	r.after(told.After, func(_ *writeBlock, w *recentWrite) bool {
		if told.Cut() && w.at > last {
			told.Through = last
			return false
		}
		told.list = binary.AppendUvarint(event.ShardHashes(told.list).Append(event.HashOfHead(w.shard.Head)), uint64(w.at-last))
		last = w.at
		return true
	})
	return told
}
