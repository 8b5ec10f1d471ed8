package sequencer

import (
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/bundle"
)

// A window remembers when each recently written tag was last written, and a note of type N about it. Its invariants are:
//
//  1. It has the last write of every tag that was written after the horizon. A slot from before that counts as empty.
//  2. The horizon never goes back.
//  3. No slot between a write's home and its place is older than that write. A tag's home is where a search for it begins.
//
// So a claim "unchanged since p" has three answers. If the window has a later write of the tag, it is false.
// If it has none, and p is no earlier than the horizon, it is true. Otherwise the window cannot tell,
// and the claim is sent back for a later p.
//
// A table of every shard's version would need no horizon. But it would have to fit in one
// node's memory, and a new leader could order nothing until it had loaded it. A cache that drops
// the least used tag would not do either: a tag's absence would then prove nothing.
//
// The leader spends most of its time waiting for these slots to come from memory. By the third invariant a search
// ends at the first slot that is no later than p, which is nearly always the first, and nothing is ever deleted or swept.
// A write takes its home, and pushes older ones along. If it finds no empty slot within reach,
// the oldest that it has met is dropped, and the horizon rises to that. This keeps about 45% of the slots in use.
type window[N any] struct {
	// The parts grow one at a time. Growing a million slots at once would stop the leader
	// for longer than its followers wait, on a machine whose fresh memory is slow.
	parts    []part[N]
	reach    int
	maxHomes uint64 // of a part
	// The seed keeps whoever chooses names from choosing their slots.
	seed [2]uint64

	horizon readgate.Position
	// needless is a position up to which writes are not worth more memory.
	needless readgate.Position
	latest   readgate.Position
}

type part[N any] struct {
	slots []slot[N] // its homes, and the reach of the last
	homes uint64
	// doublings is how often it may still grow.
	doublings int
}

type slot[N any] struct {
	note N
	head uint64
	rest uint64 // its position, and below that its tag's tail
}

func (s *slot[N]) at() readgate.Position { return readgate.Position(s.rest >> bundle.TailBits) }

func (s *slot[N]) tag() bundle.Tag {
	return bundle.Tag{Head: s.head, Tail: uint16(s.rest % (1 << bundle.TailBits))}
}

// A plainWindow has no notes.
type plainWindow = window[struct{}]

const (
	// Homes are at the start of a line of the processor's cache, which most searches then do not leave.
	cacheLine = 64
	maxReach  = 32
	// A full window has slotsPerTenTags slots for each ten tags of its size.
	slotsPerTenTags = 23
	maxParts        = 64
	// A part begins with at least leastHomes, and a window has several only if each can grow to homesPerPart.
	leastHomes, homesPerPart = 64, 1 << 12
)

// newWindow returns a window that knows of no write up to horizon, and grows until it holds about size tags.
func newWindow[N any](size int, horizon readgate.Position) *window[N] {
	w := &window[N]{reach: min(size, maxReach), seed: [2]uint64{rand.Uint64(), rand.Uint64()}, horizon: horizon, latest: horizon}
	homes := 1 + uint64(size-w.reach)*slotsPerTenTags/10
	w.parts = make([]part[N], min(maxParts, max(1, homes/homesPerPart)))
	w.maxHomes = homes / uint64(len(w.parts))
	for i := range w.parts {
		w.parts[i] = w.newPart(max(0, bits.Len64(w.maxHomes/leastHomes)-1))
	}
	return w
}

func (w *window[N]) newPart(doublings int) part[N] {
	homes := w.maxHomes >> doublings
	return part[N]{make([]slot[N], homes+uint64(w.reach)-1), homes, doublings}
}

// home returns a tag's part, and the slots from the one at which a search for it begins.
func (w *window[N]) home(tag bundle.Tag) (*part[N], []slot[N]) {
	high, low := bits.Mul64(tag.Head^w.seed[0], w.seed[1]|1)
	i, rest := bits.Mul64((high^low)*0x9e3779b97f4a7c15, uint64(len(w.parts)))
	p := &w.parts[i]
	home, _ := bits.Mul64(rest, p.homes)
	return p, p.slots[home&^uint64(cacheLine/unsafe.Sizeof(slot[N]{})-1):]
}

// first returns a word of the slot at which a search for a tag begins.
func (w *window[N]) first(tag bundle.Tag) *uint64 {
	_, slots := w.home(tag)
	return &slots[0].rest
}

// withSecond adds that word to a list, and one of the next line of the processor's cache.
func (w *window[N]) withSecond(words []*uint64, tag bundle.Tag) []*uint64 {
	_, slots := w.home(tag)
	return append(words, &slots[0].rest, &slots[min(len(slots)-1, int(cacheLine/unsafe.Sizeof(slots[0])))].rest)
}

// after returns the slot of a tag's last write, if that came after a position and the horizon.
func (w *window[N]) after(tag bundle.Tag, position readgate.Position) *slot[N] {
	position = max(position, w.horizon)
	_, slots := w.home(tag)
	for i := 0; i < len(slots) && slots[i].at() > position; i++ {
		if slots[i].tag() == tag {
			return &slots[i]
		}
	}
	return nil
}

// last returns the position of a tag's last write, or 0 if the window has none.
func (w *window[N]) last(tag bundle.Tag) readgate.Position {
	if s := w.after(tag, 0); s != nil {
		return s.at()
	}
	return 0
}

// proves reports whether the window shows the check to be true. False means
// that it is false or that the window cannot tell.
func (w *window[N]) proves(c check) bool {
	//sim:plant trusting-window true 1
	return w.horizon <= c.asOf && w.after(c.tag, c.asOf) == nil
}

// write records a write.
func (w *window[N]) write(tag bundle.Tag, at readgate.Position, note N) {
	assert.That(at >= w.latest, "a window is given its writes in the order of their positions")
	w.latest = at
	w.put(slot[N]{note, tag.Head, uint64(at)<<bundle.TailBits | uint64(tag.Tail)})
}

// put finds a slot for a write. An earlier write of its tag may stay behind it, where no search gets to.
func (w *window[N]) put(held slot[N]) {
	tag := held.tag()
	p, slots := w.home(tag)
	for i := range slots[:w.reach] {
		s := &slots[i]
		if s.at() > held.at() {
			continue
		}
		if held, *s = *s, held; held.at() <= w.horizon || held.tag() == tag {
			return
		}
	}
	if p.doublings == 0 || held.at() <= w.needless {
		//sim:plant dropped-write-leaves-horizon skip
		w.forget(held.at())
		return
	}
	old := p.slots
	*p = w.newPart(p.doublings - 1)
	for _, s := range old {
		if s.at() > w.horizon {
			w.put(s)
		}
	}
	w.put(held)
}

// forget raises the horizon.
func (w *window[N]) forget(through readgate.Position) { w.horizon = max(w.horizon, through) }
