package paged

import (
	"bytes"
	"encoding/binary"
)

// NumberOf undoes Table.PageKey.
func NumberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// Rewrite gives some of a saved page's records other values, unless the page has been dropped. change returns nil for one that stays, and never an empty value.
func (t *Table) Rewrite(number uint64, change func(Record) []byte) {
	if number < t.first {
		return
	}
	old := t.page(number)
	var next Page
	for record := range old.Records() {
		value := change(record)
		if value == nil {
			value = record.Value
		}
		next = next.add(record.ID, old.Mark(), nil, value)
	}
	t.Store.Write(t.PageKey(number), next)
	t.bytes, t.changed = t.bytes+int64(len(next)-len(old)), true
}

// ClearHidden overwrites with zeros the values of a saved page that later records hide.
func (t *Table) ClearHidden(number uint64) {
	t.Rewrite(number, func(record Record) []byte {
		if len(record.Value) == 0 || t.Current(number, record) {
			return nil
		}
		return make([]byte, len(record.Value))
	})
}

// IsCleared reports whether a value is empty, or may have been cleared.
func IsCleared(value []byte) bool { return len(bytes.TrimLeft(value, "\x00")) == 0 }
