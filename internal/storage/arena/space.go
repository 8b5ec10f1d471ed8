package arena

// The memory is one mapping, cut into regions. Each is a row of chunks, and free neighbours merge, so
// bodies of any sizes share it. The first few regions are open. A further one opens when nothing is
// free, and the last closes when the limit falls: its pages then go back to the system as its readers leave.
//
// Once all that may be open is full, a hand goes through the chunks in the order of their addresses,
// and drops those that have not been read since it last came by. That frees neighbours, which a large body needs.

import (
	"fmt"
	"math"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"readgate/internal/base/memory"
)

// A place is where a chunk begins, in granules.
type place uint32

const nowhere place = math.MaxUint32

const (
	// A budget has at least minRegions regions, unless those would be too small for usual bodies.
	minRegions                     = 8
	minRegionBytes, maxRegionBytes = 16 << 10, 32 << 20
	// minLimitShare is the part of its budget, as a divisor, that the arena never yields.
	minLimitShare = 16
	// classBits is the precision of a free list's sizes.
	classBits = 4
	// gentleSteps is how many chunks the hand passes for one body before it also drops those in use.
	gentleSteps = 256
)

type space struct {
	memory         []byte
	regionGranules uint32
	poisons        bool
	end            atomic.Uint32 // of the open regions, as a place
	limitBytes     atomic.Int64
	usedBytes      atomic.Int64

	mu        sync.Mutex
	freeLists [32 << classBits]place
	nonEmpty  [32 << classBits / 64]uint64 // has a bit for each free list
	formatted []bool                       // for each region, whether it has chunks
	hand      place
	closed    bool
}

func (s *space) init(budgetBytes int64, poison bool) (err error) {
	budgetBytes = min(budgetBytes, int64(nowhere/2)*granule)
	regionBytes := int64(roundUp(int(min(max(budgetBytes/minRegions, minRegionBytes), maxRegionBytes)), os.Getpagesize()))
	s.regionGranules, s.poisons = uint32(regionBytes/granule), poison
	s.formatted = make([]bool, max(1, budgetBytes/regionBytes))
	for i := range s.freeLists {
		s.freeLists[i] = nowhere
	}
	s.memory, err = unix.Mmap(-1, 0, len(s.formatted)*int(regionBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("cannot reserve %d bytes of memory for shards' content: %w", budgetBytes, err)
	}
	if regionBytes == maxRegionBytes { // a small arena would be taken whole by its first pages
		memory.PreferHugePages(s.memory)
	}
	s.limitBytes.Store(int64(len(s.memory)))
	return nil
}

func (s *space) at(p place) *chunk { return (*chunk)(unsafe.Pointer(&s.memory[int(p)*granule])) }

func (s *space) placeOf(c *chunk) place {
	return place((uintptr(unsafe.Pointer(c)) - uintptr(unsafe.Pointer(unsafe.SliceData(s.memory)))) / granule)
}

// after returns a chunk's neighbour, or nil at the end of its region.
func (s *space) after(c *chunk) *chunk {
	if next := s.placeOf(c) + place(c.granules); uint32(next)%s.regionGranules != 0 {
		return s.at(next)
	}
	return nil
}

// closing reports whether a chunk is outside the open regions.
func (s *space) closing(c *chunk) bool { return uint32(s.placeOf(c)) >= s.end.Load() }

// Bytes returns the size of the bodies that are kept or being read.
func (s *space) Bytes() int64 { return s.usedBytes.Load() }

// ResidentBytes returns the memory that has been taken from the system.
func (s *space) ResidentBytes() int64 { return int64(s.end.Load()) * granule }

// LimitBytes returns the most that may be taken now.
func (s *space) LimitBytes() int64 { return s.limitBytes.Load() }

// HasRoom reports whether the arena is well short of that, so that no body has to make way for another.
func (s *space) HasRoom() bool { return s.Bytes() < s.LimitBytes()/16*15 }

// Limit sets that limit, between the budget and a small part of it.
func (a *Arena) Limit(bytes int64) {
	budget := int64(len(a.memory))
	a.shrinkTo(min(max(bytes, budget/minLimitShare, int64(a.regionGranules)*granule), budget))
}

// Close drops everything. The memory is unmapped once its last reader has released it.
func (a *Arena) Close() {
	a.shrinkTo(0)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unmapIfUnused()
}

func (a *Arena) shrinkTo(bytes int64) {
	for more := true; more; {
		a.mu.Lock() // for one region at a time, which takes a few milliseconds
		if !a.closed {
			a.limitBytes.Store(bytes)
			a.closed = bytes == 0
		}
		if more = a.ResidentBytes() > a.limitBytes.Load(); more {
			a.closeRegion()
		}
		a.mu.Unlock()
	}
}

func (s *space) unmapIfUnused() {
	if s.closed && s.end.Load() == 0 && s.usedBytes.Load() == 0 && s.formatted != nil {
		_ = unix.Munmap(s.memory) // it fails only for memory that is not a mapping
		s.formatted = nil
	}
}

func (s *space) openRegion() bool {
	if s.ResidentBytes()+int64(s.regionGranules)*granule > s.limitBytes.Load() {
		return false
	}
	start := place(s.end.Add(s.regionGranules) - s.regionGranules)
	if formatted := &s.formatted[uint32(start)/s.regionGranules]; !*formatted {
		*formatted, *s.at(start) = true, chunk{granules: s.regionGranules, isFree: true}
	}
	for c := s.at(start); c != nil; c = s.after(c) {
		if c.isFree {
			s.link(c)
		}
	}
	// The first touch of a huge page takes milliseconds on a virtual machine, and would come under the lock. So an arena that is growing stays a region ahead.
	if next := s.ResidentBytes(); start > 0 && s.regionGranules*granule == maxRegionBytes && next+maxRegionBytes <= s.LimitBytes() {
		go memory.Touch(s.memory[next:][:maxRegionBytes])
	}
	return true
}

func (a *Arena) closeRegion() {
	first := a.at(place(a.end.Load() - a.regionGranules))
	for c := first; c != nil; c = a.after(c) {
		if c.isFree {
			a.unlink(c)
		}
	}
	if end := a.end.Add(-a.regionGranules); a.hand >= place(end) {
		a.hand = 0
	}
	for c := first; c != nil; c = a.after(c) {
		if !c.isFree && a.evict(c) {
			c = a.merge(c)
		}
	}
	for c := first; c != nil; {
		next := a.after(c)
		if c.isFree {
			a.giveBack(c)
		}
		c = next
	}
}

// giveBack returns the pages of a free chunk in a closed region to the system.
func (s *space) giveBack(c *chunk) {
	page, start := os.Getpagesize(), int(s.placeOf(c))*granule
	from, to := roundUp(start+chunkBytes, page), (start+int(c.bytes()))/page*page
	if c.granules == s.regionGranules {
		from, s.formatted[uint32(s.placeOf(c))/s.regionGranules] = start, false
	}
	if from < to {
		_ = unix.Madvise(s.memory[from:to], unix.MADV_DONTNEED) // it fails only for memory that is locked
	}
}

// allocate returns a chunk of at least some size that has no holders, or nil.
func (a *Arena) allocate(bytes int, urgency Urgency) *chunk {
	granules := uint32(bytes / granule)
	if granules > a.regionGranules {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.findFree(granules)
	for c == nil && a.openRegion() {
		c = a.findFree(granules)
	}
	if c == nil && urgency == Displaces && !a.closed {
		c = a.sweep(granules)
	}
	if c == nil {
		return nil
	}
	a.unlink(c)
	if spare := c.granules - granules; spare >= minHeadBytes/granule {
		c.granules = granules
		rest := a.after(c)
		*rest = chunk{before: granules, isFree: true}
		a.resize(rest, spare)
		a.link(rest)
	}
	c.isFree = false
	c.uses.Store(0)
	a.usedBytes.Add(c.bytes())
	return c
}

// sweep moves the hand until it has freed a chunk of some size. It gives up if readers are in the way.
func (a *Arena) sweep(granules uint32) *chunk {
	for steps, forced := 0, uint32(0); forced < 4*granules || steps < 2*gentleSteps; steps++ {
		c := a.at(a.hand)
		if steps >= gentleSteps {
			forced += c.granules
		}
		switch {
		case c.isFree:
		case steps < gentleSteps && c.uses.Load() > 0:
			c.uses.Add(math.MaxUint32)
		case a.evict(c):
			c = a.merge(c)
		}
		a.hand = (a.placeOf(c) + place(c.granules)) % place(a.end.Load())
		if c.isFree && c.granules >= granules {
			return c
		}
	}
	return nil
}

// free takes back a chunk that has no holders.
func (s *space) free(c *chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c = s.merge(c); s.closing(c) {
		s.giveBack(c)
		s.unmapIfUnused()
	}
}

// merge frees a chunk, and returns the one that it has become a part of.
func (s *space) merge(c *chunk) *chunk {
	if s.usedBytes.Add(-c.bytes()); s.poisons {
		c.poison()
	}
	granules := c.granules
	if next := s.after(c); next != nil && next.isFree {
		s.unlink(next)
		granules += next.granules
	}
	if previous := s.at(s.placeOf(c) - place(c.before)); previous.isFree {
		s.unlink(previous)
		c, granules = previous, granules+previous.granules
	}
	c.isFree = true
	s.resize(c, granules)
	s.link(c)
	if start := s.placeOf(c); s.hand > start && s.hand < start+place(granules) {
		s.hand = start
	}
	return c
}

func (s *space) resize(c *chunk, granules uint32) {
	c.granules = granules
	if next := s.after(c); next != nil {
		next.before = granules
	}
}

// classOf returns the number of the free list for a size.
func classOf(granules uint32) int {
	shift := max(0, bits.Len32(granules)-classBits-1)
	return shift<<classBits + int(granules>>shift)
}

// findFree returns about the smallest free chunk that has some size, or nil.
func (s *space) findFree(granules uint32) *chunk {
	class := classOf(granules)
	if first := s.freeLists[class]; first != nowhere && s.at(first).granules >= granules {
		return s.at(first)
	}
	for class++; class < len(s.freeLists); class = (class/64 + 1) * 64 {
		if larger := s.nonEmpty[class/64] >> (class % 64); larger != 0 {
			return s.at(s.freeLists[class+bits.TrailingZeros64(larger)])
		}
	}
	return nil
}

// link puts a free chunk in its list. Those of closed regions are in none.
func (s *space) link(c *chunk) {
	if s.closing(c) {
		return
	}
	class := classOf(c.granules)
	c.next, c.previous, s.freeLists[class] = s.freeLists[class], nowhere, s.placeOf(c)
	if s.nonEmpty[class/64] |= 1 << (class % 64); c.next != nowhere {
		s.at(c.next).previous = s.placeOf(c)
	}
}

func (s *space) unlink(c *chunk) {
	if s.closing(c) {
		return
	}
	if c.next != nowhere {
		s.at(c.next).previous = c.previous
	}
	if c.previous != nowhere {
		s.at(c.previous).next = c.next
		return
	}
	class := classOf(c.granules)
	if s.freeLists[class] = c.next; c.next == nowhere {
		s.nonEmpty[class/64] &^= 1 << (class % 64)
	}
}
