package sentset

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A File's memory is one sheet for the node's own sent sets, and then one for each
// of the last few incarnations of other nodes that it has heard from.
const (
	ownSheetBytes, heardSheetBytes, heardSheets = 16 << 10, 4 << 10, 64
	// FileBytes is the size of a File's memory.
	FileBytes = ownSheetBytes + heardSheets*heardSheetBytes

	sentFileVersion = 1
	pageHeaderBytes = 6
	// maxEarlierIncarnations is how many of its own sent sets a node carries through restarts in a row.
	maxEarlierIncarnations = 3
)

// A File keeps sent sets in memory that outlives a process, though not a loss of
// power. It is for when all who have heard a sent set are killed before they log it.
// A sent set stays true for ever, so an old or empty file is safe.
type File struct {
	// These are from before this incarnation.
	ownEarlier, earlier event.SentSets

	mu    sync.Mutex
	own   sheet
	heard [heardSheets]sheet
	next  int // the sheet for the next incarnation that is heard from
}

// OpenFile takes over FileBytes of memory. With nil it keeps nothing.
func OpenFile(memory []byte) *File {
	n := new(File)
	if memory == nil {
		return n
	}
	n.own.memory, memory = memory[:ownSheetBytes], memory[ownSheetBytes:]
	for i := range n.heard {
		n.heard[i].memory = memory[i*heardSheetBytes:][:heardSheetBytes]
		for _, l := range n.heard[i].read() {
			n.earlier.Add(l)
			n.next = (i + 1) % heardSheets
		}
	}
	n.ownEarlier = n.own.read()
	for _, l := range n.ownEarlier {
		n.earlier.Add(l)
	}
	return n
}

// noteOwn notes this incarnation's sent set.
func (n *File) noteOwn(l event.SentSet) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.own.write(l, n.ownEarlier)
}

// NoteHeard notes another node's sent set.
func (n *File) NoteHeard(l event.SentSet) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.heard {
		if n.heard[i].incarnation == l.First {
			n.heard[i].write(l, nil)
			return
		}
	}
	n.heard[n.next].requestIDs = 0
	n.heard[n.next].write(l, nil)
	n.next = (n.next + 1) % heardSheets
}

// A sheet has two halves, each with a checksum, a length and a page. They are
// written in turn, so one is always whole.
type sheet struct {
	memory []byte
	writes int
	// These are of the first sent set that it was last given.
	incarnation event.RequestID
	requestIDs  uint64
}

// A Page is some sent sets: what a half holds, newest first, and what a gateway sends.
type Page struct{ SentSets []event.SentSet }

// Fields implements wire.Message.
func (p *Page) Fields(c *wire.Codec) {
	version := sentFileVersion
	if wire.Int(c, &version); version != sentFileVersion {
		c.Fail()
	}
	wire.Slice(c, &p.SentSets)
}

func (s *sheet) half(i int) []byte { return s.memory[i%2*len(s.memory)/2:][:len(s.memory)/2] }

// write puts sent sets in one half, if the first has grown and they fit.
func (s *sheet) write(l event.SentSet, earlier event.SentSets) {
	if s.incarnation = l.First; l.Len() <= s.requestIDs {
		return
	}
	half, encoded := s.half(s.writes), wire.Marshal(&Page{append([]event.SentSet{l}, earlier...)})
	if pageHeaderBytes+len(encoded) <= len(half) {
		binary.BigEndian.PutUint32(half, crc32.ChecksumIEEE(encoded))
		binary.BigEndian.PutUint16(half[4:], uint16(len(encoded)))
		copy(half[pageHeaderBytes:], encoded)
		s.writes, s.requestIDs = s.writes+1, l.Len()
	}
}

// read returns the sent sets of the last few incarnations.
func (s *sheet) read() (all event.SentSets) {
	var pages [2]Page
	for i := range pages {
		if half := s.half(i); len(half) > pageHeaderBytes {
			encoded := half[pageHeaderBytes:]
			encoded = encoded[:min(len(encoded), int(binary.BigEndian.Uint16(half[4:])))]
			if crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(half) || wire.Unmarshal(encoded, &pages[i]) != nil {
				pages[i] = Page{}
			}
		}
	}
	for age := maxEarlierIncarnations - 1; age >= 0; age-- {
		for _, p := range pages {
			if age < len(p.SentSets) {
				all.Add(p.SentSets[age])
			}
		}
	}
	return all[:min(len(all), maxEarlierIncarnations)]
}
