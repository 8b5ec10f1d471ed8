package admission

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// A session whose attempt has begun has a place. Its first read takes one, its commit ends it, and a rejection gives it back.
// Places are not counted, so an agent that thinks, or has gone, is in nobody's way. They only say who goes first.
//
// A place is good for twice the reads that attempts have lately needed. A session that has used those up is taken
// for one that only reads. It waits among the newcomers for each further read, until it commits, is refused or falls silent.

const (
	// placeLife is how long a place lasts, and how long a refusal or a place that has been used up is remembered.
	placeLife = 2 * time.Minute
	// The longest attempt counts for 1/lengthMemory less after each commit. It is kept in that many parts of a read.
	// Every read looks at it, so each core takes that off for several commits at once.
	lengthMemory = 256
	// The table has an entry for so many bytes of the node's memory, up to maxPlaces.
	bytesPerPlace, maxPlaces = 2 << 10, 1 << 22
)

// A standing says where a request waits in its line.
type standing uint8

const (
	begun     standing = iota // its attempt is under way
	newcomer                  // it would begin one
	returning                 // so would this, and it has been refused before
	standings
)

// A place is an entry of the table. Its fields are packed into one word, the first in the highest bits.
type place struct {
	mark  uint32 // the high bits of its session's key, and never 0
	since ticks  // when the attempt began, when the session first waited if it is returning, or else when it last read
	spent uint32 // 1 once it has been used up
	used  int    // reads, or wasRefused
	// reads is about how many the node has served the session since it last knew their number. See Pass.Reads.
	reads int
}

const (
	markBits, sinceBits, usedBits, readsBits = 19, 18, 12, 14

	wasRefused     = 1<<usedBits - 1
	maxPlaceReads  = wasRefused - 1
	maxRecentReads = 1<<readsBits - 1
)

// ticks tell the time on a clock that goes round in 17 minutes. An old place that seems new again only lets one attempt go first.
type ticks uint32

const tick = 4 * time.Millisecond

func (t ticks) age(now ticks) time.Duration { return time.Duration((now-t)%(1<<sinceBits)) * tick }

func (p place) pack() uint64 {
	return ((uint64(p.mark<<1|p.spent)<<sinceBits|uint64(p.since%(1<<sinceBits)))<<usedBits|uint64(p.used))<<readsBits | uint64(p.reads)
}

func unpack(word uint64) place {
	field := func(width int) uint64 {
		value := word % (1 << width)
		word >>= width
		return value
	}
	reads, used, since := field(readsBits), field(usedBits), field(sinceBits)
	return place{uint32(word >> 1), ticks(since), uint32(word & 1), int(used), int(reads)}
}

// places is the table. It has no lock: a session whose entry is overwritten, or lost in a race, only waits once more.
type places struct {
	entries   []atomic.Uint64
	epoch     time.Time
	longest   atomic.Int64 // of recent attempts; see lengthMemory
	fadeEvery int64        // commits of one core
	commits   striped
}

func (ps *places) init(cfg *Config) {
	ps.fadeEvery = int64(min(cfg.Cores, stripes))
	entries := min(max(cfg.MemoryBytes/bytesPerPlace, 1), maxPlaces)
	ps.entries, ps.epoch = make([]atomic.Uint64, 1<<(bits.Len64(uint64(entries))-1)), time.Now()
}

func (ps *places) now() ticks { return ticks(time.Since(ps.epoch) / tick) }

func (ps *places) entry(key uint64) *atomic.Uint64 {
	return &ps.entries[key&uint64(len(ps.entries)-1)]
}

// of returns a session's entry, or else an empty one for it.
func (ps *places) of(key uint64) (p place, found bool) {
	mark := uint32(key>>(64-markBits)) | 1
	if p = unpack(ps.entry(key).Load()); p.mark != mark {
		return place{mark: mark}, false
	}
	return p, true
}

// standing returns that of a session's next read, and how long ago its attempt or its wait began.
func (ps *places) standing(key uint64) (standing, time.Duration) {
	p, found := ps.of(key)
	if !found {
		return newcomer, 0
	}
	switch age := p.since.age(ps.now()); {
	case age < placeLife && p.used == wasRefused:
		return returning, age
	case age < placeLife && p.spent == 0:
		return begun, age
	}
	return newcomer, 0
}

// usualReads returns the reads that most places are good for.
func (ps *places) usualReads() int { return 1 + int(2*ps.longest.Load()/lengthMemory) }

// readsFor returns those of one session. One in four gets twice the usual number, one in 16 four times, and so on.
// If all attempts are longer than the node expects, some thus reach their commits, and it learns their length.
func (ps *places) readsFor(key uint64) int {
	return min(ps.usualReads()<<min(bits.TrailingZeros64(key/maxPlaces)/2, usedBits), maxPlaceReads)
}

// set gives a session a standing as of some time ago, and returns the reads that its entry had counted.
func (ps *places) set(key uint64, s standing, age time.Duration) (reads int) {
	p, found := ps.of(key)
	if s == newcomer {
		if found {
			ps.entry(key).Store(0)
		}
		return p.reads
	}
	if p.since, p.used, p.spent = ps.now()-ticks(age/tick), 0, 0; s == returning {
		p.used = wasRefused
	}
	ps.entry(key).Store(p.pack())
	return p.reads
}

// read counts a read that has been admitted, and reports whether it has taken a new place.
func (ps *places) read(key uint64) (begins bool) {
	p, found := ps.of(key)
	now, allowed := ps.now(), ps.readsFor(key)
	tooShort := p.spent == 1 && p.used < allowed // as the node has learned since
	if begins = !found || p.used == wasRefused || tooShort || p.since.age(now) >= placeLife; begins {
		p.since, p.used, p.spent = now, 0, 0
	}
	if p.used, p.reads = min(p.used+1, maxPlaceReads), min(p.reads+1, maxRecentReads); p.used >= allowed || p.spent == 1 {
		p.since, p.spent = now, 1
	}
	ps.entry(key).Store(p.pack())
	return begins
}

// learn notes the reads of an attempt that has come to its commit.
func (ps *places) learn(s stripe, reads int) {
	longest := ps.longest.Load()
	kept := longest
	if ps.commits.parts[s].Add(1)%ps.fadeEvery == 0 {
		kept -= longest * ps.fadeEvery / lengthMemory
	}
	if now := max(kept, int64(min(reads, maxPlaceReads))*lengthMemory); now != longest {
		ps.longest.Store(now)
	}
}

// forgetReads is for a session whose reads have been counted exactly.
func (ps *places) forgetReads(key uint64) {
	if p, found := ps.of(key); found {
		p.reads = 0
		ps.entry(key).Store(p.pack())
	}
}
