package record

import (
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A Shelf has the sheets of some partitions.
type Shelf interface {
	// Sheet returns the first sheet of a track that has an entry after a position, or nil. Unless lasting is set, it is good only until the next call.
	Sheet(partition int, t Track, after readgate.Position) (_ Sheet, lasting bool)
	// Before returns a position up to which a partition has no decision of a Unix time or later.
	Before(partition int, wallMillis int64) readgate.Position
}

// A merge walks the partitions in step. So it reads little of each beyond what it returns, however uneven they are.
type merge struct {
	*Search
	shelf Shelf
	found Found
	used  Bounds
	// turnBytes is what one partition may read at a time.
	turnBytes int
	err       error
}

// A cursor is a merge's place in one partition.
type cursor struct {
	sheetReader
	partition int
	// Nothing before at is left to take. If hit is set, the reader's entry is to be taken. Otherwise the sheet has ended.
	at  readgate.Position
	hit bool
}

// cursors is a binary heap, with the earliest first.
type cursors []*cursor

// sink moves a cursor that has gone on to its place.
func (h cursors) sink(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].at < h[child].at {
			child++
		}
		if h[i].at <= h[child].at {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// Run carries out the search on some partitions, which have applied the log through its end. It leaves the horizon to its caller, and each Difference to be made whole.
func (s *Search) Run(shelf Shelf, partitions []int) (*Found, error) {
	m := &merge{Search: s, shelf: shelf, found: Found{Through: s.Through}, turnBytes: s.MaxReadBytes / (2*len(partitions) + 1)}
	all, open := make([]cursor, len(partitions)), make(cursors, len(partitions))
	for i, partition := range partitions {
		all[i], open[i] = cursor{partition: partition, at: s.After + 1}, &all[i]
		if s.FromMillis != 0 {
			all[i].at = max(s.After, shelf.Before(partition, s.FromMillis)) + 1
		}
		m.turn(open[i])
	}
	m.used.MaxReadBytes = 0
	for i := len(open) / 2; i >= 0; i-- {
		open.sink(i)
	}
	for done := readgate.Position(0); len(open) > 0 && open[0].at <= s.Through && m.err == nil; open.sink(0) {
		c := open[0]
		if done != 0 && c.at > done && m.spent() {
			m.found.Through = c.at - 1
			break
		}
		if done = c.at; c.hit {
			m.take(c)
			m.advance(c, c.at)
		} else {
			m.turn(c)
		}
	}
	return &m.found, m.err
}

func (m *merge) spent() bool {
	return m.used.MaxPositions >= m.MaxPositions || m.used.MaxBytes >= m.MaxBytes || m.used.MaxReadBytes >= m.MaxReadBytes
}

// turn takes a cursor through some sheets, until one has something for the search. A database finds the sheet
// after the last one ten times as quickly as any other. Those that prove to lie beyond the answer are read in vain.
func (m *merge) turn(c *cursor) {
	for until := m.used.MaxReadBytes + m.turnBytes; !c.hit && c.at <= m.Through && m.used.MaxReadBytes <= until && m.err == nil; {
		m.turnOnce(c)
	}
}

func (m *merge) turnOnce(c *cursor) {
	from := c.at
	if i, _ := slices.BinarySearch(m.Positions, from); i < len(m.Positions) {
		from = m.Positions[i]
	} else if i > 0 {
		from = m.Through + 1
	}
	if c.at = m.Through + 1; from > m.Through {
		return
	}
	sheet, lasting := m.shelf.Sheet(c.partition, Decisions, from-1)
	if len(sheet) == 0 {
		return
	}
	m.used.MaxReadBytes += len(sheet)
	c.sheetReader = sheetReader{rest: sheet}
	if m.advance(c, from); c.hit && !lasting {
		kept := slices.Clone(sheet[len(sheet)-len(c.rest)-len(c.Body):])
		c.Body, c.rest = kept[:len(c.Body):len(c.Body)], kept[len(c.Body):]
	}
}

// advance takes a cursor to its sheet's next entry that the search takes, of a position or later, or past the sheet.
func (m *merge) advance(c *cursor, from readgate.Position) {
	for c.next() {
		if c.Position >= from && (c.Position > m.Through || m.takesEntry(&c.Entry)) {
			c.at, c.hit = c.Position, true
			return
		}
	}
	if c.at, c.hit = c.Position+1, false; c.malformed || c.Position < from {
		m.err = wire.ErrMalformed
	}
}

func (m *merge) takesEntry(e *Entry) bool {
	if e.Kind != KindCommit {
		return m.Keys
	}
	if len(m.Positions) > 0 {
		if _, sought := slices.BinarySearch(m.Positions, e.Position); !sought {
			return false
		}
	}
	return e.WallMillis >= m.FromMillis && m.takes(e.Body)
}

func (m *merge) take(c *cursor) {
	if hits := m.found.Hits; len(hits) == 0 || hits[len(hits)-1].Position != c.Position {
		m.used.MaxPositions++
	}
	if m.add(c.Entry, c.partition); c.Kind != KindCommit || !m.ReadSets {
		return
	}
	body, sheetBytes := ReadSetAt(m.shelf, c.partition, c.Position)
	if m.used.MaxReadBytes += sheetBytes; body != nil {
		m.add(Entry{Position: c.Position, WallMillis: c.WallMillis, Kind: KindReadSet, Body: slices.Clone(body)}, c.partition)
	}
	if d, is := DifferenceIn(body); is {
		m.used.MaxBytes += d.Bytes
	}
}

func (m *merge) add(e Entry, partition int) {
	m.found.Hits = append(m.found.Hits, Hit{e, partition})
	m.used.MaxBytes += len(e.Body)
}
