package replica

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A Cursor is a place in one partition's shards or keys. Its zero From is the start.
type Cursor struct {
	Partition int
	From      readgate.ID
}

func (c Cursor) query(atLeast readgate.Position) pageQuery {
	return pageQuery{target{c.Partition, atLeast}, c.From}
}

// A pageQuery asks for the page that starts at a cursor.
type pageQuery struct {
	target
	from readgate.ID
}

func (q *pageQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.from[:])
}

// A PageEnd says whether another page follows, and where it starts.
type PageEnd struct {
	More bool
	Next readgate.ID
}

// Fields implements wire.Message.
func (e *PageEnd) Fields(c *wire.Codec) {
	c.Bool(&e.More)
	c.Array(e.Next[:])
}
