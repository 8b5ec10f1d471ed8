// Package recovery copies one partition from a node to another. It knows nothing of what the data means.
//
// A partition is some files that never change, which may be large, and ranges of keys in a database. The files go first,
// and a copy that starts again keeps those that it has. Only then does the source take a checkpoint, so the time for
// which the log has to be kept does not grow with them. The copy takes the files that have come since, and then the records.
//
// All pages of records come from one checkpoint. Each range of keys is written to a table, and the database
// takes those together. A page may end inside a record, since a session's can be larger than any frame.
package recovery

import (
	"io"

	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/tombstone"
)

const errCopyLost rpc.Error = "the copy is unknown, or a page of it was lost"

// A File is one that never changes. Its name means the same bytes on every node.
type File = tombstone.File

// Files is a node's store of them.
type Files interface {
	// ReadFile fills a buffer from an offset of one that is pinned, and checks it.
	ReadFile(partition int, name string, into []byte, at int64) error
	// Holds reports whether the node has a file, and Adopt checks and stores one.
	Holds(partition int, f File) bool
	Adopt(partition int, f File, from io.Reader) error
}

// A pinRequest asks a source to keep a partition as it is. It does not share a lane with pages: the log moves on while its answer is on the way.
type pinRequest struct {
	partition int
	records   bool   // with a checkpoint, and not only its files
	replaces  uint64 // an earlier pin, or 0
}

func (r *pinRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.partition)
	c.Bool(&r.records)
	wire.Int(c, &r.replaces)
}

type pinned struct {
	id    uint64
	files []File
	index uint64 // of the checkpoint, in the log
}

func (p *pinned) Fields(c *wire.Codec) {
	wire.Int(c, &p.id)
	wire.Slice(c, &p.files)
	wire.Int(c, &p.index)
}

// A copyRequest asks for a page of a pinned file, or for the next page of records if it names none.
type copyRequest struct {
	id   uint64
	file string
	// from is how many bytes of pages have come, and bytes about how many this one should have.
	from, bytes int64
}

func (r *copyRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	c.String(&r.file)
	wire.Int(c, &r.from)
	wire.Int(c, &r.bytes)
}

type copyPage struct {
	// data is a file's bytes, or keys and values in turn, each in the encoding of package wire.
	data []byte
	// unfinished is set if the last record's value goes on in the next page's first record.
	unfinished bool
	endsRange  bool
	final      bool
}

func (p *copyPage) Fields(c *wire.Codec) {
	c.Bytes(&p.data)
	c.Bool(&p.unfinished)
	c.Bool(&p.endsRange)
	c.Bool(&p.final)
}
