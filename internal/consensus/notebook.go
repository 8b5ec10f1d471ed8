package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A notebook's memory is one sheet for the node's own ledgers, and then one for each
// of the last few lives of other nodes that it has heard from.
const (
	ownSheetBytes, heardSheetBytes, heardSheets = 16 << 10, 4 << 10, 64
	// NotebookBytes is the size of a Notebook's memory.
	NotebookBytes = ownSheetBytes + heardSheets*heardSheetBytes

	notebookVersion = 1
	pageHeaderBytes = 6
	// maxEarlierLives is how many of its own ledgers a node carries through restarts in a row.
	maxEarlierLives = 3
)

// A Notebook keeps ledgers in memory that outlives a process, though not a loss of
// power. It is for when all who have heard a ledger are killed before they log it.
// A ledger stays true for ever, so an old or empty notebook is safe.
type Notebook struct {
	// These are from before this life.
	ownEarlier, earlier event.Ledgers

	mu    sync.Mutex
	own   sheet
	heard [heardSheets]sheet
	next  int // the sheet for the next life that is heard from
}

// OpenNotebook takes over NotebookBytes of memory. With nil it keeps nothing.
func OpenNotebook(memory []byte) *Notebook {
	n := new(Notebook)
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

// noteOwn notes this life's ledger.
func (n *Notebook) noteOwn(l event.Ledger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.own.write(l, n.ownEarlier)
}

// noteHeard notes another node's ledger.
func (n *Notebook) noteHeard(l event.Ledger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.heard {
		if n.heard[i].life == l.First {
			n.heard[i].write(l, nil)
			return
		}
	}
	n.heard[n.next].tickets = 0
	n.heard[n.next].write(l, nil)
	n.next = (n.next + 1) % heardSheets
}

// A sheet has two halves, each with a checksum, a length and a page. They are
// written in turn, so one is always whole.
type sheet struct {
	memory []byte
	writes int
	// These are of the first ledger that it was last given.
	life    event.Ticket
	tickets uint64
}

// A page is some ledgers: what a half holds, newest first, and what a gateway sends.
type page struct{ ledgers []event.Ledger }

func (p *page) Fields(c *wire.Codec) {
	version := notebookVersion
	if wire.Int(c, &version); version != notebookVersion {
		c.Fail()
	}
	wire.Slice(c, &p.ledgers)
}

func (s *sheet) half(i int) []byte { return s.memory[i%2*len(s.memory)/2:][:len(s.memory)/2] }

// write puts ledgers in one half, if the first has grown and they fit.
func (s *sheet) write(l event.Ledger, earlier event.Ledgers) {
	if s.life = l.First; l.Len() <= s.tickets {
		return
	}
	half, encoded := s.half(s.writes), wire.Marshal(&page{append([]event.Ledger{l}, earlier...)})
	if pageHeaderBytes+len(encoded) <= len(half) {
		binary.BigEndian.PutUint32(half, crc32.ChecksumIEEE(encoded))
		binary.BigEndian.PutUint16(half[4:], uint16(len(encoded)))
		copy(half[pageHeaderBytes:], encoded)
		s.writes, s.tickets = s.writes+1, l.Len()
	}
}

// read returns the ledgers of the last few lives.
func (s *sheet) read() (all event.Ledgers) {
	var pages [2]page
	for i := range pages {
		if half := s.half(i); len(half) > pageHeaderBytes {
			encoded := half[pageHeaderBytes:]
			encoded = encoded[:min(len(encoded), int(binary.BigEndian.Uint16(half[4:])))]
			if crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(half) || wire.Unmarshal(encoded, &pages[i]) != nil {
				pages[i] = page{}
			}
		}
	}
	for age := maxEarlierLives - 1; age >= 0; age-- {
		for _, p := range pages {
			if age < len(p.ledgers) {
				all.Add(p.ledgers[age])
			}
		}
	}
	return all[:min(len(all), maxEarlierLives)]
}
