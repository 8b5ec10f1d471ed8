// Package paged packs many small records into pages, in the order in which they were written.
//
// A database that sorts records by ID writes each one again whenever it merges its tables, and pays for
// every key. A page is one value of the database's. It hardly ever changes, and pages are dropped whole,
// oldest first. So the database can leave them in the file that it first wrote them to.
//
// A [Table] finds a record by its ID, and a [Sequence] by its position. Neither is safe for concurrent use.
// Neither knows of durability: what Save has given the Store must be committed as one.
package paged

import (
	"encoding/binary"
	"errors"
	"iter"

	"readgate"
)

// A Store is the database, with the changes that have not been committed yet.
type Store interface {
	// Read returns a copy of a value that has been written. If that fails, it returns nil, and commits nothing more.
	Read(key []byte) []byte
	// Write and Delete keep neither argument.
	Write(key, value []byte)
	Delete(key []byte)
}

// ErrLost means that the database lacks a page, or a part of an index.
var ErrLost = errors.New("a page of records is missing")

// A Page is a mark, and then records. A record is an ID, a length and a value.
type Page []byte

const markBytes = 8

// Mark returns the highest mark that any of the page's records was given.
func (p Page) Mark() uint64 {
	if len(p) < markBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(p)
}

// A Record points into its page.
type Record struct {
	ID    readgate.ID
	Value []byte
	end   int // in the page
}

// Records yields the page's records, oldest first.
func (p Page) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for at := markBytes; at < len(p); {
			id := readgate.ID(p[at:])
			length, lengthBytes := binary.Uvarint(p[at+len(id):])
			from := at + len(id) + lengthBytes
			if at = from + int(length); !yield(Record{id, p[from:at:at], at}) {
				return
			}
		}
	}
}

// add appends a record whose value is in two pieces.
func (p Page) add(id readgate.ID, mark uint64, head, value []byte) Page {
	if len(p) == 0 {
		p = append(p, make([]byte, markBytes)...)
	}
	binary.LittleEndian.PutUint64(p, max(p.Mark(), mark))
	p = binary.AppendUvarint(append(p, id[:]...), uint64(len(head)+len(value)))
	return append(append(p, head...), value...)
}

// emptied returns room for the next page. It does not keep that of a large record.
func (p Page) emptied(pageBytes int) Page {
	if cap(p) > 4*pageBytes {
		return nil
	}
	return p[:0]
}

func numbered(prefix []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(prefix)+12), prefix...), number)
}
