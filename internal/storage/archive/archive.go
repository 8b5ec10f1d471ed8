// Package archive is the format in which shards travel in bulk: in a backup, an
// export, one batch of an import, or a segment of a continuous backup.
//
// An archive is a line that names the format and its version, and then records:
// a Header, any number of Records, and an end. A record is its kind (1
// byte), the length of its body (4), the body, and the CRC-32C of the archive so
// far (4). So a Reader yields nothing that is damaged or out of place, and
// succeeds only on an archive that is whole.
package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

const (
	magic = "readgate archive "
	// Version 2 added the header's settings, 3 deleted shards, and 4 short tombstones. Only a backup has
	// any of those, and it always has settings. Any other archive is still written as version 1.
	firstVersion, secondVersion, thirdVersion, version = "1\n", "2\n", "3\n", "4\n"
	// Only a segment has version 5, or 6 if its header has SettingsSince.
	segmentVersion, datedVersion = "5\n", "6\n"

	maxBodyBytes = readgate.MaxShardBytes + 4<<10
	frameBytes   = 1 + 4
	sumBytes     = 4
)

type kind byte

const (
	kindHeader  kind = 'H'
	kindShard   kind = 'S'
	kindKeys    kind = 'K'
	kindCommit  kind = 'C'
	kindVersion kind = 'V'
	kindEnd     kind = 'E' // its body is empty, or says why the writer gave up
)

// ContentType is that of an archive sent over HTTP.
const ContentType = "application/vnd.readgate.archive"

// A Header says where an archive came from. It is zero in an import.
type Header struct {
	// ID is random, and set only in a backup. In a segment it is the cluster's lineage.
	ID         uint64
	Position   readgate.Position
	WallMillis int64
	Partitions int
	// Shards and Bytes measure the shards at Position, less the system's own.
	Shards int
	Bytes  int64
	// Settings are those that the cluster behind a backup had stored.
	Settings cluster.Choices
	// Span is set only in a segment.
	Span *Span `json:"-"`
	// SettingsSince is set in a segment whose Settings are those of all its positions. It is when they began, in the milliseconds of a Commit.
	SettingsSince int64 `json:"-"`
}

// Fields implements wire.Message.
func (h *Header) Fields(c *wire.Codec) {
	wire.Int(c, &h.ID)
	wire.Int(c, &h.Position)
	wire.Int(c, &h.WallMillis)
	wire.Int(c, &h.Partitions)
	wire.Int(c, &h.Shards)
	wire.Int(c, &h.Bytes)
	if c.Added(1, h.Settings != nil) {
		h.Settings.Fields(c)
	}
	if c.Added(2, h.Span != nil) {
		wire.Optional(c, &h.Span)
	}
	if c.Added(3, h.SettingsSince != 0) {
		wire.Int(c, &h.SettingsSince)
	}
}

// A Record is a *Shard or a *Keys, or in a segment a *Commit or a *Version.
type Record interface {
	wire.Message
	kind() kind
}

// A Shard is one document.
type Shard struct {
	Name, ContentType string
	Content           []byte
	// Deleted is set if all that is left of it is that it was deleted.
	Deleted bool
	// Base, in an import, is the SHA-256 of the content that the file was made from, if there was any.
	Base []byte
}

func (*Shard) kind() kind { return kindShard }

// Fingerprint returns a hash of the shard's content and type. It is never 0.
func (s *Shard) Fingerprint() uint64 {
	if s.Deleted {
		return 2
	}
	return xxh3.HashStringSeed(s.ContentType, xxh3.Hash(s.Content)) | 1
}

// Fields implements wire.Message.
func (s *Shard) Fields(c *wire.Codec) {
	c.String(&s.Name)
	c.String(&s.ContentType)
	c.Bytes(&s.Content)
	if c.Added(1, s.Deleted) {
		c.Bool(&s.Deleted)
	}
	if c.Added(2, len(s.Base) > 0) {
		c.Bytes(&s.Base)
	}
}

// Keys are the tombstones of some idempotency keys that have been used.
type Keys struct {
	Partition int
	event.Spent
}

func (*Keys) kind() kind { return kindKeys }

// Fields implements wire.Message.
func (k *Keys) Fields(c *wire.Codec) {
	wire.Int(c, &k.Partition)
	k.Spent.Fields(c)
}

const abandoned = "the archive was abandoned: "

// ErrPurged is a failure that keeps its identity from End to the reader.
var ErrPurged = errors.New("a shard was purged while it was being made: try again")

type ending struct{ failure string }

func (e *ending) Fields(c *wire.Codec) { c.String(&e.failure) }

func update(sum uint32, p []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), p) // the table is made once
}

// firstSum returns the checksum before the first record. From version 3 it covers the first line, so that no damage makes that another version's.
func firstSum(line string) uint32 {
	if line == magic+firstVersion || line == magic+secondVersion {
		return 0
	}
	return update(0, []byte(line))
}

// A Writer is safe for concurrent use. After an error it writes nothing more.
type Writer struct {
	mu  sync.Mutex
	out io.Writer
	buf []byte
	sum uint32
	err error
}

// NewWriter starts an archive.
func NewWriter(out io.Writer, header Header) *Writer {
	w := &Writer{out: out}
	line := magic + version
	if header.SettingsSince != 0 {
		line = magic + datedVersion
	} else if header.Span != nil {
		line = magic + segmentVersion
	} else if header.Settings == nil {
		line = magic + firstVersion
	}
	w.sum = firstSum(line)
	_, w.err = io.WriteString(out, line)
	_ = w.write(kindHeader, &header) // the next write reports it
	return w
}

// Write adds a record.
func (w *Writer) Write(r Record) error { return w.write(r.kind(), r) }

// End finishes the archive. If failure is not nil, the archive is marked as
// incomplete, and its reader is given the reason.
func (w *Writer) End(failure error) error {
	var end ending
	if failure != nil {
		end.failure = abandoned + failure.Error()
	}
	return w.write(kindEnd, &end)
}

func (w *Writer) write(k kind, body wire.Message) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	w.buf = wire.Append(append(w.buf[:0], byte(k), 0, 0, 0, 0), body)
	binary.BigEndian.PutUint32(w.buf[1:], uint32(len(w.buf)-frameBytes))
	w.sum = update(w.sum, w.buf)
	w.buf = binary.BigEndian.AppendUint32(w.buf, w.sum)
	_, w.err = w.out.Write(w.buf)
	return w.err
}

// Why an archive cannot be read.
var (
	ErrFormat  = errors.New("it is not a Readgate archive")
	ErrDamaged = errors.New("the archive is damaged")
	ErrShort   = errors.New("the archive is cut short")
)

// A Reader steps through an archive.
type Reader struct {
	Header Header
	in     *bufio.Reader
	sum    uint32
}

// NewReader reads an archive's header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, 64<<10)}
	line, err := r.in.ReadSlice('\n')
	got, ok := strings.CutPrefix(string(line), magic)
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull):
		return nil, err
	case !ok:
		return nil, ErrFormat
	case !slices.Contains([]string{firstVersion, secondVersion, thirdVersion, version, segmentVersion, datedVersion}, got):
		return nil, fmt.Errorf("the archive is in format %.20q, and this version of Readgate reads formats up to %s", strings.TrimSpace(got), strings.TrimSpace(datedVersion))
	}
	r.sum = firstSum(string(line))
	k, body, err := r.read()
	if err == nil && (k != kindHeader || wire.Unmarshal(body, &r.Header) != nil) {
		err = ErrDamaged
	}
	return r, err
}

// Each calls visit on the records, which it may keep. It returns nil only if the
// archive was whole.
func (r *Reader) Each(visit func(Record) error) error {
	for {
		k, body, err := r.read()
		var record Record
		switch {
		case err != nil:
			return err
		case k == kindEnd:
			return r.end(body)
		case r.Header.Span != nil && k == kindCommit:
			record = new(Commit)
		case r.Header.Span != nil && k == kindVersion:
			record = new(Version)
		case r.Header.Span != nil:
		case k == kindShard:
			record = new(Shard)
		case k == kindKeys:
			record = new(Keys)
		}
		if record == nil || wire.Unmarshal(body, record) != nil {
			return ErrDamaged
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}

func (r *Reader) end(body []byte) error {
	var end ending
	if wire.Unmarshal(body, &end) != nil {
		return ErrDamaged
	}
	if end.failure == abandoned+ErrPurged.Error() {
		return fmt.Errorf("%s%w", abandoned, ErrPurged)
	} else if end.failure != "" {
		return errors.New(end.failure)
	}
	switch _, err := r.in.ReadByte(); {
	case err == nil:
		return ErrDamaged
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}

func (r *Reader) read() (kind, []byte, error) {
	var frame [frameBytes]byte
	if err := r.fill(frame[:]); err != nil {
		return 0, nil, err
	}
	n := binary.BigEndian.Uint32(frame[1:])
	if n > maxBodyBytes {
		return 0, nil, ErrDamaged
	}
	body := make([]byte, n+sumBytes)
	if err := r.fill(body); err != nil {
		return 0, nil, err
	}
	if r.sum = update(update(r.sum, frame[:]), body[:n]); r.sum != binary.BigEndian.Uint32(body[n:]) {
		return 0, nil, ErrDamaged
	}
	return kind(frame[0]), body[:n], nil
}

func (r *Reader) fill(p []byte) error {
	_, err := io.ReadFull(r.in, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrShort
	}
	return err
}
