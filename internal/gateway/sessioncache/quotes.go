package sessioncache

import (
	"readgate"
	"readgate/internal/core/session"
)

// DropQuoting drops each session that may have some text of a shard. It is for the time after a purge's redaction, which an entry
// learns of only once a judgement has rested on it. That judgement would have been stored by then, in a bundle or an attachment.
func (c *Cache) DropQuoting() {
	for i := range c.table.buckets {
		b := &c.table.buckets[i]
		b.Lock()
		for way, e := range b.entries {
			if e != nil && e.mayQuote() {
				c.table.drop(b, way)
			}
		}
		b.Unlock()
	}
}

func (e *entry) mayQuote() bool {
	e.catchUp()
	quotes := !e.hasPast || e.at < e.last
	session.QuotesOfCompact(&e.state, func(string, readgate.Position) { quotes = true })
	return quotes
}
