package paged

import (
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/base/assert"
)

// A Sequence is pages of records that are added in the order of their positions. Its only index is the
// position at which each page ends, which is also the page's key.
type Sequence struct {
	Store     Store
	Prefix    []byte
	PageBytes int

	ends  []readgate.Position
	saved int // of those, by the last Save
	bytes int64
	open  Page
	// last is the page that was read last. A shard that is busy has many records in it.
	last Page
}

// Found tells a new sequence of the next page that the store has.
func (s *Sequence) Found(key []byte, pageBytes int) {
	s.ends = append(s.ends, readgate.Position(binary.BigEndian.Uint64(key[len(s.Prefix):])))
	s.saved, s.bytes = len(s.ends), s.bytes+int64(pageBytes)
}

// Add adds a record. All those of one position are added between the same two calls of Save, and share a page.
func (s *Sequence) Add(id readgate.ID, at readgate.Position, value []byte) {
	if len(s.open) >= s.PageBytes && uint64(at) > s.open.Mark() {
		s.closePage()
	}
	assert.That(uint64(at) >= s.open.Mark() && (len(s.ends) == 0 || at > s.ends[len(s.ends)-1]), "records are added in order")
	var position [binary.MaxVarintLen64]byte
	s.open = s.open.add(id, uint64(at), binary.AppendUvarint(position[:0], uint64(at)), value)
}

func (s *Sequence) closePage() {
	if len(s.open) > 0 {
		s.Store.Write(numbered(s.Prefix, s.open.Mark()), s.open)
		s.ends, s.bytes = append(s.ends, readgate.Position(s.open.Mark())), s.bytes+int64(len(s.open))
		s.open = s.open.emptied(s.PageBytes)
	}
}

// Save gives the store all that it lacks.
func (s *Sequence) Save() {
	s.closePage()
	s.saved, s.last = len(s.ends), nil
}

// Split returns the position and the value of a record of a Sequence.
func (r Record) Split() (at readgate.Position, value []byte) {
	position, n := binary.Uvarint(r.Value)
	return readgate.Position(position), r.Value[n:]
}

// At returns the value that a page of a Sequence has for an ID and a position, or nil.
func (p Page) At(id readgate.ID, at readgate.Position) (found []byte) {
	for record := range p.Records() {
		if record.ID == id {
			if position, value := record.Split(); position == at {
				found = value
			}
		}
	}
	return found
}

// Get returns a copy of a record's value, or nil.
func (s *Sequence) Get(id readgate.ID, at readgate.Position) []byte {
	page := s.open
	if i, _ := slices.BinarySearch(s.ends, at); i < len(s.ends) {
		if s.last.Mark() != uint64(s.ends[i]) {
			s.last = s.Store.Read(numbered(s.Prefix, uint64(s.ends[i])))
		}
		page = s.last
	}
	return slices.Clone(page.At(id, at))
}

// SavedKey returns the key of the first page that reaches a position, or nil if the last Save had none.
// That page can be read from the database with no hold on the sequence.
func (s *Sequence) SavedKey(at readgate.Position) []byte {
	if i, _ := slices.BinarySearch(s.ends, at); i < s.saved {
		return numbered(s.Prefix, uint64(s.ends[i]))
	}
	return nil
}

// Bytes returns the size of the pages.
func (s *Sequence) Bytes() int64 { return s.bytes }

// DropFirst drops the oldest page, which has been saved.
func (s *Sequence) DropFirst(page Page) {
	assert.That(s.saved > 0 && uint64(s.ends[0]) == page.Mark(), "only the oldest saved page is dropped")
	s.Store.Delete(numbered(s.Prefix, page.Mark()))
	s.ends, s.saved, s.bytes = s.ends[1:], s.saved-1, s.bytes-int64(len(page))
}
