//go:build linux && amd64

package main

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	rules "readgate/internal/core/session"
)

type id [2]uint64

func idOf(name []byte) id {
	sum := sha256.Sum256(name)
	return id{le.Uint64(sum[:]) | 1, le.Uint64(sum[8:])}
}

const (
	readOp = iota
	commitOp
	deliveredOp // at is the read
	sentOp      // the loop has written all its answers up to at
)

// An op is followed in the log by a change if it is a commit, then by the shard's name and the new bytes.
type op struct {
	shard, session         id
	at                     uint64
	size, fd, generation   uint32
	nameBytes              uint16
	origin, kind, features uint8
}

type change struct {
	key                    id
	checksum, digest, base uint64
	prefix, suffix, middle uint32
}

const opBytes, changeBytes = int(unsafe.Sizeof(op{})), int(unsafe.Sizeof(change{}))

// A shard is one cache line. A loop holds mu to make a delta, and the core to change the body.
type shard struct {
	mu                sync.Mutex
	id                id
	version, lent, at uint64 // lent is the last read that a loop was given this body for
	size, room        uint32
	dirty             bool
}

type read struct {
	shard          id
	version, at    uint64
	slot, name     uint32
	nameBytes      uint16
	origin         uint8
	awaitsDelivery bool
}

type session struct {
	id      id
	decided uint64
	dirty   bool
	reads   []read
	names   []byte
	rules   *rules.State
	keys    []uint32 // with -claims, a hash of each key that it has used
}

type outcome struct {
	key              id
	position, digest uint64
}

// A result is all that a loop needs for an answer.
type result struct {
	fd, generation uint32
	status         uint16
	proof, replay  bool
	version, at    uint64
	body           []byte
}

type results struct {
	all     []result
	text    []byte
	through uint64
	kind    uint32 // with -claims it is a frame of this kind
	frame   []byte
}

type retired struct {
	at, lent uint64
	room     uint32
}

const shardSlots, sessionSlots, outcomeSlots, step = 1 << 19, 1 << 21, 1 << 22, 512

type state struct {
	loops        []*loop
	shards       []shard
	names        []string
	sessionIndex []struct{ tag, number uint32 }
	sessions     [][]session // in blocks
	sessionCount uint32
	outcomes     []outcome
	arena, moved []byte
	free         [1024][]uint64
	retired      []retired
	sent         [256]uint64
	position     uint64
	accepts      int
	out          []*results
	shadow       shadow
	replica
	keeper
}

func (s *state) init() {
	s.shards, s.names, s.outcomes, s.arena = offHeap[shard](shardSlots), make([]string, shardSlots), offHeap[outcome](outcomeSlots), offHeap[byte](6 << 30)[:0]
	s.sessionIndex, s.out = offHeap[struct{ tag, number uint32 }](sessionSlots), make([]*results, *loopsN)
	clear(s.outcomes)
	clear(s.sessionIndex)
	s.keeper.open()
}

func (s *state) slot(x id) uint32 {
	for i := x[1]; ; i++ {
		if held := s.shards[i%shardSlots].id; held == x || held[0] == 0 {
			return uint32(i % shardSlots)
		}
	}
}

func (s *state) session(x id) *session {
	for i := x[1]; ; i++ {
		e := &s.sessionIndex[i%sessionSlots]
		if e.tag == 0 {
			if s.sessionCount%4096 == 0 {
				s.sessions = append(s.sessions, make([]session, 4096))
			}
			e.tag, e.number = uint32(x[0]), s.sessionCount
			s.sessionCount++
			s.sessions[e.number/4096][e.number%4096] = session{id: x, reads: make([]read, 0, 10), names: make([]byte, 0, 256)}
		}
		if e.tag == uint32(x[0]) {
			if found := &s.sessions[e.number/4096][e.number%4096]; found.id == x {
				return found
			}
		}
	}
}

func (s *state) body(h *shard) []byte { return s.arena[h.at : h.at+uint64(h.size)] }

// apply runs an entry on every node alike. It takes 64 operations through each step together, so that their misses overlap.
func (s *state) apply(entry []byte) {
	var ops [64]*op
	var sessions [64]*session
	for len(entry) > 0 {
		n := 0
		for ; len(entry) > 0 && n < len(ops); n++ {
			o := (*op)(unsafe.Pointer(&entry[0]))
			prefetch(unsafe.Pointer(&s.shards[o.shard[1]%shardSlots]))
			prefetch(unsafe.Pointer(&s.sessionIndex[o.session[1]%sessionSlots]))
			ops[n], entry = o, entry[o.size:]
		}
		for _, o := range ops[:n] {
			if e := s.sessionIndex[o.session[1]%sessionSlots]; e.tag != 0 {
				prefetch(unsafe.Pointer(&s.sessions[e.number/4096][e.number%4096]))
			}
			if o.kind == commitOp {
				prefetch(unsafe.Pointer(&s.outcomes[(*change)(unsafe.Add(unsafe.Pointer(o), opBytes)).key[1]%outcomeSlots]))
			}
		}
		for i, o := range ops[:n] {
			x := s.session(o.session)
			for j := 0; j <= len(x.reads); j += 2 {
				prefetch(unsafe.Add(unsafe.Pointer(unsafe.SliceData(x.reads)), min(j, cap(x.reads)-1)*int(unsafe.Sizeof(read{}))))
			}
			for j := uintptr(0); x.rules != nil && j < unsafe.Sizeof(*x.rules); j += 128 {
				prefetch(unsafe.Add(unsafe.Pointer(x.rules), j))
			}
			sessions[i] = x
		}
		for i, o := range ops[:n] {
			if r := sessions[i].rules; r != nil {
				r.Expect()
			}
			for j := 0; o.kind == commitOp && j < len(sessions[i].reads); j++ {
				prefetch(unsafe.Pointer(&s.shards[sessions[i].reads[j].slot]))
			}
		}
		for i, o := range ops[:n] {
			x, rest := sessions[i], unsafe.Slice((*byte)(unsafe.Pointer(o)), o.size)[opBytes:]
			switch s.position++; o.kind {
			case readOp:
				s.record(o, x, rest[:o.nameBytes])
			case commitOp:
				s.commit(o, x, (*change)(unsafe.Pointer(&rest[0])), rest[changeBytes:])
			case deliveredOp:
				x.replace(o.shard, o.at)
			case sentOp:
				s.sent[o.origin] = o.at
			}
			if o.features&durable != 0 && !x.dirty {
				x.dirty, s.dirtySessions = true, append(s.dirtySessions, x)
			}
		}
	}
	for i, r := range s.out {
		if r != nil {
			r.through, s.loops[i].given, s.out[i] = s.position, s.position, nil
			s.loops[i].inbox <- r
		}
	}
	for len(s.retired) > 0 && s.returned(s.retired[0].lent) {
		r := s.retired[0]
		s.free[r.room/step], s.retired = append(s.free[r.room/step], r.at), s.retired[1:]
	}
	s.checkpoint()
}

// returned reports whether the loops are done with the bodies that they were lent up to a position.
func (s *state) returned(lent uint64) bool {
	for i, l := range s.loops {
		if done := l.done.Load(); done < lent && (done < l.given || s.out[i] != nil) {
			return false
		}
	}
	return true
}

func (s *state) resultsFor(o *op) *results {
	if int(o.origin>>4) != *me {
		return nil
	}
	i := o.origin & 15
	if s.out[i] == nil {
		s.out[i] = spareResults.Get().(*results)
	}
	return s.out[i]
}

var spareResults = sync.Pool{New: func() any { return new(results) }}

func (x *session) add(r read, name []byte) {
	r.name, r.nameBytes = uint32(len(x.names)), uint16(len(name))
	x.reads, x.names = append(x.reads, r), append(x.names, name...)
}

// replace ends the reads that a delivered fetch replaces: those of its shard from before a decision that came before it.
func (x *session) replace(shard id, at uint64) {
	for i := range x.reads {
		if r := &x.reads[i]; r.at == at && r.awaitsDelivery {
			r.awaitsDelivery = false
			x.reads = slices.DeleteFunc(x.reads, func(r read) bool { return r.shard == shard && r.at < min(at, x.decided) })
			return
		}
	}
}

func (s *state) record(o *op, x *session, name []byte) {
	slot, renews, held := s.slot(o.shard), false, false
	h := &s.shards[slot]
	for i := range x.reads {
		if r := &x.reads[i]; r.shard == o.shard {
			renews, held = renews || r.version != h.version && r.at < x.decided, held || r.version == h.version && !r.awaitsDelivery
		}
	}
	if !held || renews {
		x.add(read{shard: o.shard, version: h.version, at: s.position, slot: slot, origin: o.origin, awaitsDelivery: renews}, name)
	}
	if o.features&realRules != 0 {
		s.shadow.tellRules(x, s.position, name, h.version, renews || held)
	}
	if renews && o.features&proof == 0 {
		x.replace(o.shard, s.position)
	}
	if out := s.resultsFor(o); out != nil {
		r := result{fd: o.fd, generation: o.generation, status: 200, version: h.version, at: s.position, body: s.body(h), proof: renews && o.features&proof != 0}
		if h.lent = s.position; h.version == 0 {
			r.status = 404
		}
		out.all = append(out.all, r)
	}
}

func (s *state) commit(o *op, x *session, c *change, rest []byte) {
	slot, out, name := s.slot(o.shard), s.resultsFor(o), rest[:o.nameBytes]
	h, r, text, stale, fetched := &s.shards[slot], result{fd: o.fd, generation: o.generation, status: 409}, s.text[:0], 0, false
	kept := &s.outcomes[c.key[1]%outcomeSlots]
	for i := range x.reads {
		read := &x.reads[i]
		fetched = fetched || read.shard == o.shard && !read.awaitsDelivery && (o.features&proof == 0 || read.at <= s.sent[read.origin] || read.at == read.version)
		now := &s.shards[read.slot]
		if read.version == 0 {
			now = &s.shards[s.slot(read.shard)]
		}
		if now.version != read.version {
			if stale++; out != nil {
				text = append(append(text, `{"shard":"`...), x.names[read.name:][:read.nameBytes]...)
				text = append(number(number(text, `","read":`, read.version), `,"current":`, now.version), "},"...)
			}
		}
	}
	from, answer := 0, []byte(nil)
	if s.text = text; out != nil {
		from, answer = len(out.text), out.text
	}
	switch {
	case o.features&durable != 0 && kept.key == c.key: // the swarm never retries without a fault, so only the look-up is real
		r.status, r.replay, answer = 410, true, append(answer, `{"code":"key_expired"}`...)
	case stale > 0:
		if out != nil {
			answer = append(number(append(append(answer, `{"code":"stale_read","stale":[`...), text[:len(text)-1]...), `],"position":`, s.position), '}')
		}
	case h.version != 0 && !fetched, c.base != h.version:
		answer = append(number(append(append(answer, `{"code":"unread_target","shards":["`...), name...), `"],"position":`, s.position), '}')
	default:
		s.write(h, slot, o, c, rest)
		if r.status, r.version = 200, h.version; out != nil {
			answer = append(number(answer, `{"position":`, s.position), '}')
		}
	}
	if o.features&durable != 0 && !r.replay {
		*kept = outcome{c.key, s.position, c.digest}
		s.page = append(append(append(s.page, raw(kept)...), raw(o)...), name...)
		for i := range x.reads { // what it rested on
			read := &x.reads[i]
			s.page = append(le.AppendUint64(s.page, read.version), x.names[read.name:][:read.nameBytes]...)
		}
	}
	if o.features&realRules != 0 {
		s.shadow.takeView(x, s.position-1)
		s.shadow.decideByRules(x, s.position, name, r.status == 200)
	}
	if x.decided = s.position; r.status == 200 && *scope == "commit" {
		x.reads, x.names = x.reads[:0], x.names[:0]
	} else if r.status == 200 {
		x.reads = slices.DeleteFunc(x.reads, func(r read) bool { return r.shard == o.shard })
		x.add(read{shard: o.shard, version: s.position, at: s.position, slot: slot}, name)
	}
	if out != nil {
		r.body, out.text = answer[from:], answer
		out.all = append(out.all, r)
	}
}

// write changes a body in place, unless a loop has yet to send it.
func (s *state) write(h *shard, slot uint32, o *op, c *change, rest []byte) {
	h.mu.Lock()
	if h.id[0] == 0 {
		h.id, s.names[slot] = o.shard, string(rest[:o.nameBytes])
	}
	old := s.body(h)
	if h.version, h.size = s.position, c.prefix+c.middle+c.suffix; h.size > h.room || !s.returned(h.lent) {
		if h.room > 0 {
			s.retired = append(s.retired, retired{h.at, h.lent, h.room})
		}
		h.room = (h.size + 128 + step) &^ (step - 1)
		if free := &s.free[h.room/step]; len(*free) > 0 {
			h.at, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
		} else {
			h.at = uint64(len(s.arena))
			s.arena = s.arena[:len(s.arena)+int(h.room)]
		}
		copy(s.body(h), old[:c.prefix])
	}
	body := s.body(h)
	copy(body[c.prefix+c.middle:], old[len(old)-int(c.suffix):])
	copy(body[c.prefix:], rest[o.nameBytes:])
	if h.mu.Unlock(); xxh3.Hash(body) != c.checksum {
		panic("a wrong body")
	}
	if s.accepts++; s.accepts%7 == 0 && c.base != 0 { // stands for the cleaner of a log that is also the store
		s.moved = append(s.moved, body...)
	}
	if o.features&durable != 0 && !h.dirty {
		h.dirty, s.dirtyHeads = true, append(s.dirtyHeads, slot)
	}
}

func number(b []byte, before string, n uint64) []byte {
	return strconv.AppendUint(append(b, before...), n, 10)
}

// A keeper saves what has changed, evenly over a cycle, and then flushes. Nothing reads it back.
type keeper struct {
	db                         *pebble.DB
	batches                    chan *pebble.Batch
	dirtySessions, dueSessions []*session
	dirtyHeads, dueHeads       []uint32
	cycleEnds, saved           time.Time
	page, text, value          []byte
}

const cycle = 8 * time.Second

func (k *keeper) open() {
	k.db = must(pebble.Open(fmt.Sprint(*dir, "/db", *me), &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20, L0CompactionThreshold: 8, L0StopWritesThreshold: 100}))
	k.batches = make(chan *pebble.Batch, 256)
	go func() {
		for b := range k.batches {
			if b == nil {
				must(k.db.AsyncFlush())
			} else {
				check(b.Commit(pebble.NoSync))
				check(b.Close())
			}
		}
	}()
}

func (s *state) checkpoint() {
	now := time.Now()
	if now.Sub(s.saved) < 40*time.Millisecond {
		return
	}
	share := 1.0
	if now.Before(s.cycleEnds) {
		share = min(1, float64(now.Sub(s.saved))/float64(s.cycleEnds.Sub(s.saved)))
	}
	b, sessions, heads := s.db.NewBatch(), int(share*float64(len(s.dueSessions))), int(share*float64(len(s.dueHeads)))
	for _, x := range s.dueSessions[:sessions] {
		v := le.AppendUint64(s.value[:0], x.decided)
		for i := range x.reads {
			r := &x.reads[i]
			v = append(le.AppendUint64(le.AppendUint64(v, r.version), r.at), x.names[r.name:][:r.nameBytes]...)
		}
		x.dirty, s.value = false, v
		check(b.Set(raw(&x.id), v, nil))
	}
	for _, slot := range s.dueHeads[:heads] {
		h := &s.shards[slot]
		h.dirty, s.value = false, append(le.AppendUint64(le.AppendUint64(s.value[:0], h.version), h.at), s.names[slot]...)
		check(b.Set(raw(&h.id), s.value, nil))
	}
	if len(s.page) > 0 {
		check(b.Set(number(nil, "page", s.position), s.page, nil))
	}
	s.dueSessions, s.dueHeads, s.page, s.saved = s.dueSessions[sessions:], s.dueHeads[heads:], s.page[:0], now
	if s.batches <- b; share == 1 {
		s.batches <- nil
		s.dueSessions, s.dueHeads, s.dirtySessions, s.dirtyHeads, s.cycleEnds = s.dirtySessions, s.dirtyHeads, nil, nil, now.Add(cycle)
	}
}
