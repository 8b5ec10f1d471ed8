// Package wire is the binary encoding of everything that nodes send and store.
//
// A type lists its fields once, in a Fields method, and the same method both
// writes and reads them, so the two directions cannot drift apart. The encoding
// has no tags: the connection or the directory that holds it carries the
// format's version. A stored type can gain fields only through Codec.Added.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
)

// ErrMalformed is the error for input that Marshal cannot have made.
var ErrMalformed = errors.New("wire: malformed input")

// A Message passes each of its fields, in order, to the codec.
type Message interface{ Fields(c *Codec) }

// A Codec is one pass over a message. The zero value writes to a new buffer.
type Codec struct {
	buf     []byte
	reading bool
	failed  bool
}

// Writer returns a codec that appends to buf.
func Writer(buf []byte) Codec { return Codec{buf: buf} }

// Reader returns a codec that reads buf. Byte slices that it yields point into buf.
func Reader(buf []byte) Codec { return Codec{buf: buf, reading: true} }

// These spare each pass an allocation: a codec escapes through Message.
var (
	writers = sync.Pool{New: func() any { return new(Codec) }}
	readers = sync.Pool{New: func() any { return new(Codec) }}
)

// Marshal returns the encodings of the messages, one after the other, in a
// buffer of just their size.
func Marshal(messages ...Message) []byte {
	c := writers.Get().(*Codec)
	defer writers.Put(c)
	c.buf = c.buf[:0]
	for _, m := range messages {
		m.Fields(c)
	}
	return bytes.Clone(c.buf)
}

// Append adds the encoding of m to buf.
func Append(buf []byte, m Message) []byte {
	c := Writer(buf)
	m.Fields(&c)
	return c.buf
}

// Unmarshal fills m from the whole of buf.
func Unmarshal(buf []byte, m Message) error {
	c := readers.Get().(*Codec)
	defer readers.Put(c)
	*c = Reader(buf)
	m.Fields(c)
	return c.Finish()
}

// Buffer returns what has been written, or what is left to read.
func (c *Codec) Buffer() []byte { return c.buf }

// Reading reports whether the pass fills the message in.
func (c *Codec) Reading() bool { return c.reading }

// Fail marks the input as malformed. Later fields read as zero.
func (c *Codec) Fail() { c.buf, c.failed = nil, true }

// Finish ends a reading pass, which must have used all of its input.
func (c *Codec) Finish() error {
	if c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Int codes an integer. Small non-negative ones are the shortest.
func Int[T integer](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	u, n := binary.Uvarint(c.buf)
	if n <= 0 || uint64(T(u)) != u {
		c.Fail()
		u, n = 0, 0
	}
	*v, c.buf = T(u), c.buf[n:]
}

// Bool codes a flag.
func (c *Codec) Bool(v *bool) {
	switch {
	case c.reading:
		b := c.take(1)
		*v = b != nil && b[0] != 0
	case *v:
		c.buf = append(c.buf, 1)
	default:
		c.buf = append(c.buf, 0)
	}
}

// Added reports whether to code a group of fields that was added to a stored message, after
// all its other fields. Data written before the group existed lacks it, and so does a message
// whose writer passes false for present, which then costs no byte:
//
//	if c.Added(1, m.Note != "") {
//		c.String(&m.Note)
//	}
//
// A message numbers its groups from 1 up, and never uses a number again. It must be the last
// thing in its input, or be coded with Nested. Reading leaves an absent group's fields as
// they are, so a message that is used again must clear them.
func (c *Codec) Added(number uint8, present bool) bool {
	if !c.reading {
		if present {
			c.buf = append(c.buf, number)
		}
		return present
	}
	if len(c.buf) == 0 || c.buf[0] != number {
		return false
	}
	c.buf = c.buf[1:]
	return true
}

// Nested codes a message with its length, so that it can have Added fields though others follow it.
func (c *Codec) Nested(m Message) {
	var encoded []byte
	if !c.reading {
		encoded = Marshal(m)
	}
	c.Bytes(&encoded)
	if c.reading && Unmarshal(encoded, m) != nil {
		c.Fail()
	}
}

// Array codes bytes whose number both sides know.
func (c *Codec) Array(v []byte) {
	if c.reading {
		copy(v, c.take(len(v)))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// Bytes codes a byte slice. Reading does not copy it.
func (c *Codec) Bytes(v *[]byte) {
	if n := c.length(len(*v)); c.reading {
		*v = c.take(n)
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// String codes a string. Reading allocates nothing if it is there already.
func (c *Codec) String(v *string) {
	if n := c.length(len(*v)); !c.reading {
		c.buf = append(c.buf, *v...)
	} else if text := c.take(n); *v != string(text) {
		*v = string(text)
	}
}

// Text codes a string or a byte slice, which have the same encoding.
func Text[T string | []byte](c *Codec, v *T) {
	switch v := any(v).(type) {
	case *string:
		c.String(v)
	case *[]byte:
		c.Bytes(v)
	}
}

// Len codes the length of a slice and returns the slice, whose elements the
// caller then codes. Each must take a byte at least, which bounds what a
// malformed length can allocate. Reading reuses the slice's capacity.
func Len[T any](c *Codec, v *[]T) []T {
	if n := c.length(len(*v)); c.reading {
		*v = append((*v)[:0], make([]T, n)...)
	}
	return *v
}

// Slice codes a slice of messages.
func Slice[T any, P interface {
	*T
	Message
}](c *Codec, v *[]T) {
	for i := range Len(c, v) {
		P(&(*v)[i]).Fields(c)
	}
}

// Optional codes a message that may be nil.
func Optional[T any, P interface {
	*T
	Message
}](c *Codec, v **T) {
	present := *v != nil
	if c.Bool(&present); c.reading {
		if *v = nil; present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Fields(c)
	}
}

// Ints codes a slice of integers.
func Ints[T integer](c *Codec, v *[]T) {
	for i := range Len(c, v) {
		Int(c, &(*v)[i])
	}
}

// Strings codes a slice of strings.
func (c *Codec) Strings(v *[]string) {
	for i := range Len(c, v) {
		c.String(&(*v)[i])
	}
}

func (c *Codec) length(n int) int {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(n))
		return n
	}
	u, size := binary.Uvarint(c.buf)
	if size <= 0 || u > uint64(len(c.buf)-size) {
		c.Fail()
		return 0
	}
	c.buf = c.buf[size:]
	return int(u)
}

func (c *Codec) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail()
		return nil
	}
	v := c.buf[:n:n]
	c.buf = c.buf[n:]
	return v
}
