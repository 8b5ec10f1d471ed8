//go:build linux && amd64

package main

import (
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// With -claims a replica only follows. An event touches one session or one shard, and nothing else.

// firstHolder returns the first of the three nodes in a row that have a partition.
func firstHolder(x id) int { return int(x[0]>>8&255) % *nodes }

func holds(x id) bool { return *nodes == 3 || (*me-firstHolder(x)+*nodes)%*nodes < 3 }

// replicaOf returns the node that this one asks.
func replicaOf(x id) int {
	if holds(x) {
		return *me
	}
	return (firstHolder(x) + *me%3) % *nodes
}

// A fetch is the body of a KindRead, before the shard's name, and of a KindDelivered.
type fetch struct {
	shard id
	at    uint64 // the request's ID, or the position of the read that was delivered
}

const fetchBytes = int(unsafe.Sizeof(fetch{}))

// A former version is kept for a while, since a gateway asks for a body only after its read has been ordered.
type former struct {
	version, at, before uint64
	size, room          uint32
	ended               int64
}

const formerSlots, formerKept = 1 << 18, int64(500 * time.Millisecond)

type replica struct {
	_             [64]byte
	applied       atomic.Uint64
	freed         atomic.Uint64 // the last former version that is gone
	_             [64]byte
	formers       [formerSlots]former
	lastFormer    uint64
	events        []event.Event
	decision      event.Decision
	asked         [][]byte
	sessionAnswer []byte
}

func (s *state) applyEvents(entry *bundle.Entry) {
	all, on, now := s.events[:0], features(), time.Now().UnixNano()
	for i := range entry.Bundles {
		b := &entry.Bundles[i]
		check(b.Join(b.Carried, entry.Partitions, func(e *event.Event) {
			if holds(ownerOf(e)) {
				all = append(all, *e)
			}
		}))
	}
	var sessions [64]*session
	for events := range slices.Chunk(all, len(sessions)) { // the same steps as in apply
		for i := range events {
			if e := &events[i]; e.Kind == event.KindRevision {
				prefetch(unsafe.Pointer(&s.shards[ownerOf(e)[1]%shardSlots]))
			} else {
				prefetch(unsafe.Pointer(&s.sessionIndex[ownerOf(e)[1]%sessionSlots]))
			}
		}
		for i := range events {
			if e := &events[i]; e.Kind != event.KindRevision {
				if e := s.sessionIndex[ownerOf(e)[1]%sessionSlots]; e.tag != 0 {
					prefetch(unsafe.Pointer(&s.sessions[e.number/4096][e.number%4096]))
				}
			}
		}
		for i := range events {
			if sessions[i] = nil; events[i].Kind != event.KindRevision {
				sessions[i] = s.session(ownerOf(&events[i]))
				sessions[i].expect()
			}
		}
		for _, x := range sessions[:len(events)] {
			if x != nil && x.rules != nil {
				x.rules.Expect()
			}
		}
		for i := range events {
			e, x := &events[i], sessions[i]
			switch s.position = uint64(e.Position); e.Kind {
			case event.KindRead:
				x.noteRead(&s.shadow, on, (*fetch)(unsafe.Pointer(&e.Body[0])), e.Body[fetchBytes:], uint64(e.Version), s.position)
			case event.KindDelivered:
				f := (*fetch)(unsafe.Pointer(&e.Body[0]))
				x.replace(f.shard, f.at)
			case event.KindDecision:
				s.keepDecision(x, e, on)
			case event.KindRevision:
				s.revise(e, on, now)
				continue
			}
			if on&durable != 0 && !x.dirty {
				x.dirty, s.dirtySessions = true, append(s.dirtySessions, x)
			}
		}
	}
	s.events, s.position = all, uint64(entry.Header.Position)
	s.applied.Store(s.position)
	freed := s.freed.Load()
	for ; freed < s.lastFormer && s.formers[(freed+1)%formerSlots].ended+formerKept < now; freed++ {
		f := &s.formers[(freed+1)%formerSlots]
		s.free[f.room/step] = append(s.free[f.room/step], f.at)
	}
	s.freed.Store(freed)
	s.checkpoint()
}

func ownerOf(e *event.Event) id { return *(*id)(unsafe.Pointer(&e.Owner)) }

func (x *session) expect() {
	for j := 0; j <= len(x.reads) && j < cap(x.reads); j += 2 {
		prefetch(unsafe.Add(unsafe.Pointer(unsafe.SliceData(x.reads)), j*int(unsafe.Sizeof(read{}))))
	}
	for j := uintptr(0); x.rules != nil && j < unsafe.Sizeof(*x.rules); j += 128 {
		prefetch(unsafe.Add(unsafe.Pointer(x.rules), j))
	}
}

// noteRead and noteDecision are for replicas and hot records alike. A read's origin and slot hold its request's ID.
func (x *session) noteRead(w *shadow, on uint8, f *fetch, name []byte, version, at uint64) {
	renews, held := false, false
	for i := range x.reads {
		if r := &x.reads[i]; r.shard == f.shard {
			renews, held = renews || r.version != version && r.at < x.decided, held || r.version == version && !r.awaitsDelivery
		}
	}
	if !held || renews {
		x.add(read{shard: f.shard, version: version, at: at, slot: uint32(f.at), origin: uint8(f.at>>53 - 1), awaitsDelivery: renews}, name)
	}
	if on&realRules != 0 {
		w.tellRules(x, at, name, version, renews || held)
	}
	if renews && on&proof == 0 {
		x.replace(f.shard, at)
	}
}

func (x *session) noteDecision(w *shadow, on uint8, d *event.Decision, at uint64) {
	var name []byte
	switch x.decided, x.keys = at, append(x.keys, le.Uint32(d.Key[8:])); d.Effect {
	case event.AcceptedOnly:
		if x.reads = slices.DeleteFunc(x.reads, func(r read) bool { return r.at <= uint64(d.View) }); len(x.reads) == 0 {
			x.names = x.names[:0]
		}
	case event.Accepted:
		name = []byte(d.Written[0])
		written := idOf(name)
		x.reads = slices.DeleteFunc(x.reads, func(r read) bool { return r.shard == written && r.at <= uint64(d.View) })
		x.add(read{shard: written, version: at, at: at}, name)
	}
	if on&realRules != 0 {
		w.decideByRules(x, at, name, d.Effect != event.Rejected)
	}
}

func (s *state) keepDecision(x *session, e *event.Event, on uint8) {
	d := &s.decision
	if check(wire.Unmarshal(e.Body, d)); on&durable != 0 {
		key := *(*id)(unsafe.Pointer(&d.Key))
		kept := &s.outcomes[key[1]%outcomeSlots]
		*kept = outcome{key, s.position, le.Uint64(d.Outcome[1:])}
		s.page = append(append(append(s.page, raw(kept)...), e.Owner[:]...), d.Outcome...)
		for i := range x.reads { // what it rested on
			read := &x.reads[i]
			s.page = append(le.AppendUint64(s.page, read.version), x.names[read.name:][:read.nameBytes]...)
		}
	}
	x.noteDecision(&s.shadow, on, d, s.position)
}

// revise never changes a body in place. A shard's field lent is the number of its latest former version.
func (s *state) revise(e *event.Event, on uint8, now int64) {
	var name, by []byte
	in, slot := wire.Reader(e.Body), s.slot(ownerOf(e))
	in.Bytes(&name)
	in.Bytes(&by)
	h, c, middle := &s.shards[slot], (*change)(unsafe.Pointer(&in.Buffer()[0])), in.Buffer()[changeBytes:]
	if c.base != 0 && c.base != h.version {
		panic("a wrong base")
	}
	old, size, at := s.body(h), c.prefix+c.middle+c.suffix, uint64(len(s.arena))
	room := (size + 128 + step) &^ (step - 1)
	if free := &s.free[room/step]; len(*free) > 0 {
		at, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
	} else {
		s.arena = s.arena[:len(s.arena)+int(room)]
	}
	body := append(append(append(s.arena[at:at], old[:c.prefix]...), middle...), old[len(old)-int(c.suffix):]...)
	if xxh3.Hash(body) != c.checksum {
		panic("a wrong body")
	}
	h.mu.Lock()
	if h.id[0] == 0 {
		h.id, s.names[slot] = ownerOf(e), string(name)
	} else {
		s.lastFormer++
		s.formers[s.lastFormer%formerSlots], h.lent = former{h.version, h.at, h.lent, h.size, h.room, now}, s.lastFormer
	}
	h.at, h.size, h.room = at, size, room
	atomic.StoreUint64(&h.version, s.position)
	h.mu.Unlock()
	if *me >= 3 {
		s.moved = append(s.moved, e.Body...)
	}
	if s.accepts++; s.accepts%7 == 0 && len(old) > 0 { // stands for the cleaner of a log that is also the store
		s.moved = append(s.moved, body...)
	}
	if on&durable != 0 && !h.dirty {
		h.dirty, s.dirtyHeads = true, append(s.dirtyHeads, slot)
	}
}

// headOf and bodyOf are for any goroutine.
func (s *state) headOf(x id) (version, asOf uint64) {
	asOf = s.applied.Load()
	h := &s.shards[s.slot(x)]
	if version = atomic.LoadUint64(&h.version); h.id != x {
		return 0, asOf
	}
	return version, max(asOf, version)
}

// bodyOf returns nil if the version has not been applied yet, or is gone.
func (s *state) bodyOf(x id, version uint64) []byte {
	h := &s.shards[s.slot(x)]
	h.mu.Lock()
	f := former{version: h.version, at: h.at, before: h.lent, size: h.size}
	h.mu.Unlock()
	for f.version > version && f.before > s.freed.Load() {
		f = s.formers[f.before%formerSlots]
	}
	if f.version != version {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s.arena)), f.at)), f.size)
}

// An ask is for a body at a version, for a head if that is 0, or for a session as of a position or later.
type ask struct {
	subject, key id
	at           uint64
	job          uint32
}

// A reply is followed by a body, or by a session's reads, names, keys and rules.
type reply struct {
	subject                   id
	version, asOf             uint64 // of a session, version is its last decision
	job, size                 uint32
	reads, names, keys        uint32
	ofSession, found, keyUsed bool
}

const replyBytes = int(unsafe.Sizeof(reply{}))

func asksIn(b []byte) []ask {
	return unsafe.Slice((*ask)(unsafe.Pointer(&b[1])), (len(b)-1)/int(unsafe.Sizeof(ask{})))
}

func bytesOf[T any](all []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), len(all)*int(unsafe.Sizeof(*new(T))))
}

func (n *node) serveBodies() {
	out := make([]byte, frameBytes)
	for b := range n.bodyAsks {
		out = append(out[:frameBytes], b[0])
		for _, a := range asksIn(b) {
			r, body := reply{subject: a.subject, job: a.job}, []byte(nil)
			if r.version, r.asOf = n.headOf(a.subject); a.at != 0 {
				body = n.bodyOf(a.subject, a.at)
			}
			r.size, r.found = uint32(len(body)), body != nil
			out = append(append(out, raw(&r)...), body...)
		}
		n.post(int(b[0]>>4), replies, out)
		n.release(b)
	}
}

// serveSessions runs on the goroutine that applies the log.
func (n *node) serveSessions() {
	n.asked = slices.DeleteFunc(n.asked, func(b []byte) bool {
		if slices.ContainsFunc(asksIn(b), func(a ask) bool { return a.at > n.position }) {
			return false
		}
		out := append(append(n.sessionAnswer[:0], make([]byte, frameBytes)...), b[0])
		for _, a := range asksIn(b) {
			x, from := n.session(a.subject), len(out)
			r := reply{
				subject: a.subject, version: x.decided, asOf: n.position, job: a.job, ofSession: true, keyUsed: a.key[0]|a.key[1] != 0 && n.outcomes[a.key[1]%outcomeSlots].key == a.key,
				reads: uint32(len(bytesOf(x.reads))), names: uint32(len(x.names)), keys: uint32(4 * len(x.keys)),
			}
			if out = append(append(append(append(out, raw(&r)...), bytesOf(x.reads)...), x.names...), bytesOf(x.keys)...); x.rules != nil {
				out = wire.Append(out, x.rules)
			}
			(*reply)(unsafe.Pointer(&out[from])).size = uint32(len(out) - from - replyBytes)
		}
		n.post(int(b[0]>>4), replies, out)
		n.sessionAnswer = out
		n.release(b)
		return true
	})
}
