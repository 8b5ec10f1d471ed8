package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// writes are a replica's latest changes to the database, in the order in which they were made.
//
// An indexed batch would put each in a skip list, though hardly any is looked at before the
// checkpoint. And Pebble takes them much faster in the order of their keys, so they are sorted first.
type writes struct {
	list []write
	data []byte // each write's key, and then its value
}

type write struct {
	prefix   uint64 // of its key, which nearly always decides a comparison
	at       uint32 // in data
	keyBytes uint32
	// valueBytes is negative for a deletion.
	valueBytes int32
}

// prefixOf leaves out a key's first byte, which is the partition's number.
func prefixOf(key []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], key[1:])
	return binary.BigEndian.Uint64(prefix[:])
}

func (ws *writes) set(key, value []byte) {
	ws.list = append(ws.list, write{prefixOf(key), uint32(len(ws.data)), uint32(len(key)), int32(len(value))})
	ws.data = append(append(ws.data, key...), value...)
}

func (ws *writes) delete(key []byte) {
	ws.set(key, nil)
	ws.list[len(ws.list)-1].valueBytes = -1
}

func (ws *writes) key(w write) []byte   { return ws.data[w.at:][:w.keyBytes] }
func (ws *writes) value(w write) []byte { return ws.data[w.at+w.keyBytes:][:w.valueBytes] }

// last returns the latest write of a key, if there is one.
func (ws *writes) last(key []byte) (write, bool) {
	prefix := prefixOf(key)
	for _, w := range slices.Backward(ws.list) {
		if w.prefix == prefix && bytes.Equal(ws.key(w), key) {
			return w, true
		}
	}
	return write{}, false
}

// hasAny reports whether a key with some start, of nine bytes or more, has been written.
func (ws *writes) hasAny(start []byte) bool {
	prefix := prefixOf(start)
	return slices.ContainsFunc(ws.list, func(w write) bool { return w.prefix == prefix && bytes.HasPrefix(ws.key(w), start) })
}

// moveTo adds the writes to a batch, and forgets them.
func (ws *writes) moveTo(batch *pebble.Batch) (err error) {
	slices.SortFunc(ws.list, func(a, b write) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(ws.key(a), ws.key(b)), cmp.Compare(a.at, b.at))
	})
	for _, w := range ws.list {
		if w.valueBytes < 0 {
			err = cmp.Or(err, batch.Delete(ws.key(w), nil))
		} else {
			err = cmp.Or(err, batch.Set(ws.key(w), ws.value(w), nil))
		}
	}
	ws.list, ws.data = ws.list[:0], ws.data[:0]
	return err
}

// shrink frees the memory if little of it is in use. It is for just before a checkpoint's moveTo.
func (ws *writes) shrink() {
	if 4*len(ws.data) < cap(ws.data) {
		ws.list, ws.data = slices.Clone(ws.list), slices.Clone(ws.data)
	}
}
