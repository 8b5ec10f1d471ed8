package sessioncache

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"readgate"
	"readgate/internal/base/prefetch"
)

const (
	// ways makes a bucket one line of the processor's cache.
	ways = 5
	// bytesPerBucket is the budget for short sessions over the number of buckets. It is that of two small entries, so few buckets are ever full.
	bytesPerBucket = 2 << 10
	// The long ones add a bucket for each longBytesPerBucket, which is what two of them take if they share their packs.
	longBytesPerBucket = 16 << 10
	// keptWhenDone is how many entries stay after their first task, for the case that their sessions go on.
	keptWhenDone = 512
)

// A table finds entries, and keeps them within a budget. It is flat, so that a round's misses in the processor's cache can overlap.
type table struct {
	buckets []bucket
	budgets [lengths]budget
	sweeper sweeper

	mu       sync.Mutex
	done     [keptWhenDone]doneTask // a ring
	nextDone int
}

// A length says which budget a session belongs to.
type length uint8

const (
	short length = iota
	long
	lengths
)

type budget struct {
	maxBytes int64
	bytes    atomic.Int64
	// hand goes round the buckets while its entries are over maxBytes. It drops those that have not been used since it last came by.
	hand atomic.Uint64
}

// A bucket's mutex guards its entries too.
type bucket struct {
	sync.Mutex
	entries [ways]*entry
	tags    [ways]uint16
	used    [ways]bool
}

// A doneTask is a session's first, which has ended at a position.
type doneTask struct {
	session readgate.ID
	at      readgate.Position
}

var spareEntries = sync.Pool{New: func() any { return new(entry) }}

func (t *table) init(shortBytes, longBytes int64) {
	t.buckets = make([]bucket, max(1, shortBytes/bytesPerBucket+longBytes/longBytesPerBucket))
	t.budgets[short].maxBytes, t.budgets[long].maxBytes = shortBytes, longBytes
	t.sweeper.longThink.Store(int64(usualThink))
}

// bucketOf returns a session's bucket, and its tag there.
func (t *table) bucketOf(id readgate.ID) (*bucket, uint16) {
	hash := binary.LittleEndian.Uint64(id[len(id)-8:])
	i, _ := bits.Mul64(hash, uint64(len(t.buckets)))
	return &t.buckets[i], uint16(hash)
}

// expect prefetches some sessions' buckets.
func (t *table) expect(sessions []readgate.ID) {
	for _, id := range sessions {
		b, _ := t.bucketOf(id)
		prefetch.Object(b)
	}
}

// find returns the way of a session's entry, or -1.
func (b *bucket) find(id readgate.ID, tag uint16) int {
	for way, e := range b.entries {
		if b.tags[way] == tag && e != nil && e.id == id {
			return way
		}
	}
	return -1
}

// peek calls f with what is probably a session's entry, if it has one. It touches only the bucket.
func (t *table) peek(id readgate.ID, f func(*entry)) {
	b, tag := t.bucketOf(id)
	b.Lock()
	defer b.Unlock()
	for way, e := range b.entries {
		if b.tags[way] == tag && e != nil {
			f(e)
		}
	}
}

// with calls f with a session's entry, unless it has none and none is to be made. f may keep no pointer to that.
func (t *table) with(id readgate.ID, create bool, f func(*entry)) {
	b, tag := t.bucketOf(id)
	b.Lock()
	way := b.find(id, tag)
	if way < 0 && create {
		way = t.makeRoom(b, tag)
		b.entries[way], b.tags[way] = spareEntries.Get().(*entry), tag
		b.entries[way].id = id
	}
	over, of := false, short
	if way >= 0 {
		e := b.entries[way]
		t.sweeper.noteUse(e)
		f(e)
		over, of, b.used[way] = t.count(e), e.countedLength, true
	}
	if b.Unlock(); over {
		t.shrink(of)
	}
}

// count charges an entry to its budget, and reports whether it has grown past that.
func (t *table) count(e *entry) (over bool) {
	of := e.length
	if e.baselineBytes > maxShortBaselineBytes {
		of = long
	}
	if of != e.countedLength {
		t.budgets[e.countedLength].bytes.Add(-int64(e.countedBytes))
		e.countedBytes, e.countedLength = 0, of
	}
	grown := e.bytes() - e.countedBytes
	e.countedBytes += grown
	return grown != 0 && t.budgets[of].bytes.Add(int64(grown)) > t.budgets[of].maxBytes
}

// makeRoom returns an empty way.
func (t *table) makeRoom(b *bucket, tag uint16) int {
	victim := int(tag) % ways
	for way, e := range b.entries {
		if e == nil {
			return way
		} else if !b.used[way] {
			victim = way
		}
	}
	b.used = [ways]bool{}
	t.drop(b, victim)
	return victim
}

func (t *table) drop(b *bucket, way int) {
	e := b.entries[way]
	t.budgets[e.countedLength].bytes.Add(-int64(e.countedBytes))
	e.giveBack()
	e.pending.drop()
	e.setFork(nil)
	*e, b.entries[way] = entry{}, nil
	spareEntries.Put(e)
}

func (t *table) shrink(of length) {
	for left := 2 * len(t.buckets); left > 0 && t.budgets[of].bytes.Load() > t.budgets[of].maxBytes; left-- {
		t.moveHand(of)
	}
}

func (t *table) moveHand(of length) {
	b := &t.buckets[t.budgets[of].hand.Add(1)%uint64(len(t.buckets))]
	b.Lock()
	defer b.Unlock()
	for way, e := range b.entries {
		switch {
		case e == nil || e.countedLength != of:
			continue
		case b.used[way]:
		case of == long:
			t.leaveOut(e)
		default:
			//sim:probe kept views evicted
			t.drop(b, way)
		}
		b.used[way] = false
	}
}

// dropSoon has a session dropped unless it soon goes on. With a name for each
// task, the sessions that have ended would otherwise crowd out those whose agents are thinking.
func (t *table) dropSoon(task doneTask) {
	t.mu.Lock()
	oldest := t.done[t.nextDone]
	t.done[t.nextDone], t.nextDone = task, (t.nextDone+1)%len(t.done)
	t.mu.Unlock()
	b, tag := t.bucketOf(oldest.session)
	b.Lock()
	defer b.Unlock()
	if way := b.find(oldest.session, tag); way >= 0 && b.entries[way].last == oldest.at {
		//sim:probe finished session dropped from the cache
		t.drop(b, way)
	}
}
