package consensus

import (
	"encoding/binary"
	"hash/crc32"

	"readgate/internal/event"
	"readgate/internal/wire"
)

// NotebookBytes is the size of a Notebook.
const NotebookBytes = 16 << 10

// A Notebook is memory that outlives a process, though not a loss of power. A node
// keeps its ledger there, for when all who have heard it are killed with it before
// they log it. A ledger stays true for ever, so an old or empty notebook is safe.
//
// Each half holds a checksum, a length, a version and ledgers. They are written in
// turn, so one is always whole.
type Notebook []byte

const (
	notebookVersion = 1
	pageHeaderBytes = 6
	// maxEarlierLives is how many ledgers are carried through restarts in a row.
	maxEarlierLives = 3
)

// A page is what a half holds, and what a gateway sends.
type page struct{ ledgers []event.Ledger }

func (p *page) Fields(c *wire.Codec) {
	version := notebookVersion
	if wire.Int(c, &version); version != notebookVersion {
		c.Fail()
	}
	wire.Slice(c, &p.ledgers)
}

func (n Notebook) half(i int) []byte { return n[i%2*len(n)/2:][:len(n)/2] }

// write puts ledgers in one half, if they fit.
func (n Notebook) write(i int, ledgers []event.Ledger) {
	if half, encoded := n.half(i), wire.Marshal(&page{ledgers}); pageHeaderBytes+len(encoded) <= len(half) {
		binary.BigEndian.PutUint32(half, crc32.ChecksumIEEE(encoded))
		binary.BigEndian.PutUint16(half[4:], uint16(len(encoded)))
		copy(half[pageHeaderBytes:], encoded)
	}
}

// read returns the ledgers of the last few lives.
func (n Notebook) read() (all event.Ledgers) {
	var pages [2]page
	for i := range pages {
		if half := n.half(i); len(half) > pageHeaderBytes {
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
