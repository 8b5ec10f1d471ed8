package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A segment file is records with zeros or old contents between them. A record
// is a header and the blob. The header's numbers are little-endian:
//
//	 0  magic
//	 4  ID: shard, born, nonce
//	36  length of the blob
//	40  CRC-32C of the blob
//	44  CRC-32C of the above, seeded with the segment's salt
//
// The salt is random and no client knows it. So neither a blob that contains a
// record nor what is left from the file's last use can pass for a record, and a
// scan may search for the next one after any damage.
//
// An index file lists a sealed segment's records so that Open need not scan it:
// entries in the encoding of package wire, then their salted CRC-32C.
const (
	magic       = "\xf7RGb"
	headerBytes = 48
)

var (
	errDamaged = errors.New("damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// An extent is a record's place in its segment.
type extent struct{ offset, dataBytes uint32 }

func (e extent) recordBytes() int64 { return headerBytes + int64(e.dataBytes) }
func (e extent) end() int64         { return int64(e.offset) + e.recordBytes() }

type entry struct {
	id ID
	extent
}

func (e *entry) Fields(c *wire.Codec) {
	e.id.Fields(c)
	wire.Int(c, &e.offset)
	wire.Int(c, &e.dataBytes)
}

// appendChecksum guards buf[from:].
func appendChecksum(buf []byte, from int, salt uint32) []byte {
	return binary.LittleEndian.AppendUint32(buf, crc32.Update(salt, castagnoli, buf[from:]))
}

// cutChecksum undoes appendChecksum.
func cutChecksum(buf []byte, salt uint32) (guarded []byte, ok bool) {
	n := len(buf) - crc32.Size
	if n < 0 {
		return nil, false
	}
	return buf[:n], crc32.Update(salt, castagnoli, buf[:n]) == binary.LittleEndian.Uint32(buf[n:])
}

func appendRecord(buf []byte, salt uint32, id ID, data []byte) []byte {
	start := len(buf)
	buf = append(append(buf, magic...), id.Shard[:]...)
	buf = binary.LittleEndian.AppendUint64(buf, uint64(id.Born))
	buf = binary.LittleEndian.AppendUint64(buf, id.Nonce)
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(data)))
	buf = binary.LittleEndian.AppendUint32(buf, crc32.Checksum(data, castagnoli))
	return append(appendChecksum(buf, start, salt), data...)
}

// parseRecord returns the record at the start of buf, if it is intact.
func parseRecord(buf []byte, salt uint32) (id ID, data []byte, ok bool) {
	if len(buf) < headerBytes {
		return ID{}, nil, false
	}
	header, ok := cutChecksum(buf[:headerBytes], salt)
	n := int64(binary.LittleEndian.Uint32(header[36:]))
	if !ok || n > int64(len(buf)-headerBytes) {
		return ID{}, nil, false
	}
	id = ID{
		Shard: readgate.ID(header[4:20]),
		Born:  time.Duration(binary.LittleEndian.Uint64(header[20:])),
		Nonce: binary.LittleEndian.Uint64(header[28:]),
	}
	data = buf[headerBytes : headerBytes+n]
	return id, data, crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(header[40:])
}

// scan lists the intact records in the contents of a segment file.
func scan(contents []byte, salt uint32) (entries []entry) {
	for at := 0; ; {
		skip := bytes.Index(contents[at:], []byte(magic))
		if skip < 0 {
			return entries
		}
		at += skip
		if id, data, ok := parseRecord(contents[at:], salt); ok {
			entries = append(entries, entry{id, extent{uint32(at), uint32(len(data))}})
			at += headerBytes + len(data)
		} else {
			at++
		}
	}
}

type index []entry

func (x *index) Fields(c *wire.Codec) { wire.Slice(c, (*[]entry)(x)) }

func encodeIndex(entries index, salt uint32) []byte {
	return appendChecksum(wire.Marshal(&entries), 0, salt)
}

func decodeIndex(buf []byte, salt uint32) (entries index, err error) {
	buf, ok := cutChecksum(buf, salt)
	if !ok || wire.Unmarshal(buf, &entries) != nil {
		return nil, errDamaged
	}
	return entries, nil
}
