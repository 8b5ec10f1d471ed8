package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/s2"

	"readgate/internal/net/wire"
)

// A file is the magic line, which holds the format's version, and then an S2
// stream of records: the header, the ops in any order, and an empty record that
// marks the end. Each record follows its length as a uvarint. The end mark
// matters because a history that lost its tail would look like a broken promise.
const magic = "readgate history 2\n"

const maxRecordBytes = 16 << 20

// ErrTruncated is the error for a file whose Writer was never closed.
var ErrTruncated = errors.New("history: the file has no end mark; its writer did not finish")

// A Writer streams ops to a file. It is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	out    *s2.Writer
	record []byte
	length [binary.MaxVarintLen64]byte
	err    error // the first failure
}

// NewWriter starts a history in w. It does its own buffering.
func NewWriter(w io.Writer, h Header) (*Writer, error) {
	if _, err := io.WriteString(w, magic); err != nil {
		return nil, fmt.Errorf("history: %w", err)
	}
	hw := &Writer{out: s2.NewWriter(w, s2.WriterConcurrency(2))}
	hw.put(wire.Marshal(&h))
	return hw, nil
}

// Write records op, and keeps none of its memory. Close reports any failure.
func (w *Writer) Write(op *Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record = wire.Append(w.record[:0], op)
	w.put(w.record)
}

// Close ends the history. It does not close the underlying writer.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.put(nil)
	return errors.Join(w.err, w.out.Close())
}

func (w *Writer) put(record []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(binary.AppendUvarint(w.length[:0], uint64(len(record))))
	}
	if w.err == nil {
		_, w.err = w.out.Write(record)
	}
}

// A Reader streams ops from a file.
type Reader struct {
	Header Header
	in     *bufio.Reader
	record []byte
	ended  bool
}

// NewReader reads the header of the history in r.
func NewReader(r io.Reader) (*Reader, error) {
	var line [len(magic)]byte
	if _, err := io.ReadFull(r, line[:]); err != nil {
		return nil, fmt.Errorf("history: no header: %w", err)
	}
	if string(line[:]) != magic {
		return nil, fmt.Errorf("history: the file starts with %q, not %q", line[:], magic)
	}
	hr := &Reader{in: bufio.NewReaderSize(s2.NewReader(r), 64<<10)}
	if err := hr.next(); err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(hr.record, &hr.Header); err != nil {
		return nil, fmt.Errorf("history: header: %w", err)
	}
	return hr, nil
}

// Read fills op with the next one, reusing its slices. After the last it
// returns io.EOF.
func (r *Reader) Read(op *Op) error {
	if r.ended {
		return io.EOF
	}
	if err := r.next(); err != nil {
		return err
	}
	if r.ended = len(r.record) == 0; r.ended {
		return io.EOF
	}
	*op = Op{Writes: op.Writes[:0], Stale: op.Stale[:0], Shards: op.Shards[:0]}
	if err := wire.Unmarshal(r.record, op); err != nil {
		return fmt.Errorf("history: op: %w", err)
	}
	return nil
}

func (r *Reader) next() error {
	n, err := binary.ReadUvarint(r.in)
	if err == nil {
		if n > maxRecordBytes {
			return fmt.Errorf("history: a record of %d bytes is over the limit", n)
		}
		r.record = append(r.record[:0], make([]byte, n)...)
		_, err = io.ReadFull(r.in, r.record)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return ErrTruncated
	default:
		return fmt.Errorf("history: %w", err)
	}
}
