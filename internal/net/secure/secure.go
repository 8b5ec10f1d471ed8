// Package secure is a server's side of a TLS connection.
//
// crypto/tls makes the handshake. If that agrees on TLS 1.3 with AES-GCM, as nearly every client does, this package takes the
// traffic keys and frames the records itself, as the kernel's TLS would. crypto/tls keeps a buffer of 16 KB or more for each
// connection, and hides whether that holds anything. Here an idle connection has no buffer, and an answer takes one write.
// Any other connection stays with crypto/tls, which is given one whole record at a time. See journal/tls-records.md.
package secure

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	headerBytes = 5
	// maxTextBytes is the most plain text in a record, and maxRecordBytes the longest record of any version.
	maxTextBytes   = 16 << 10
	maxRecordBytes = headerBytes + maxTextBytes + 2048
	// farewellTimeout bounds the write of the last alert.
	farewellTimeout = 5 * time.Second
)

// The types of record.
const (
	changeCipherSpec = 20
	alert            = 21
	handshake        = 22
	applicationData  = 23
)

// An input buffer takes a usual commit in one read. An output buffer has the records of one write.
type (
	input  [2 * maxRecordBytes]byte
	output [5 * maxRecordBytes]byte
)

var (
	inputs  = sync.Pool{New: func() any { return new(input) }}
	outputs = sync.Pool{New: func() any { return new(output) }}
)

// A Conn is used by one goroutine at a time. A read that the socket fails leaves it usable.
type Conn struct {
	net.Conn // the socket

	memory *input // while either of the next two has anything
	raw    []byte // has been read from the socket, and not opened
	text   []byte // has been opened, and not used; or the rest of the record that crypto/tls is reading

	in, out           keys
	library           *tls.Conn // nil once the keys have been taken
	libraryHolds      bool      // it may have more text
	owesUpdate        bool      // the client has asked for a KeyUpdate
	readErr, writeErr error     // these last

	spied *spied // during the handshake
	peer  *x509.Certificate
}

// Config returns the configuration to give to Server. adjust is applied to that of each connection.
func Config(given *tls.Config, adjust func(*tls.Config)) *tls.Config {
	shared := given.Clone() // whose keys for tickets serve all connections
	shared.GetConfigForClient = func(hello *tls.ClientHelloInfo) (own *tls.Config, err error) {
		if given.GetConfigForClient != nil {
			if own, err = given.GetConfigForClient(hello); err != nil {
				return nil, err
			}
		}
		if own == nil {
			own = given
		}
		own = own.Clone()
		own.KeyLogWriter = hello.Conn.(*libraryEnd).spied
		own.DynamicRecordSizingDisabled = true // a client has no use for part of an answer
		adjust(own)
		return own, nil
	}
	return shared
}

// Server returns a connection that is ready for Handshake.
func Server(socket net.Conn, config *tls.Config) *Conn {
	c := &Conn{Conn: socket, spied: new(spied)}
	c.library = tls.Server((*libraryEnd)(c), config)
	return c
}

// Unread puts back bytes that were taken from the socket before the handshake.
func (c *Conn) Unread(p []byte) {
	if len(p) > 0 {
		c.memory = inputs.Get().(*input)
		c.raw = append(c.memory[:0], p...)
	}
}

// Handshake must succeed before any other call.
func (c *Conn) Handshake() error {
	defer func() { c.spied = nil }()
	if err := c.library.Handshake(); err != nil {
		return err
	}
	state := c.library.ConnectionState()
	if len(state.PeerCertificates) > 0 {
		c.peer = state.PeerCertificates[0]
	}
	if in, out, ok := c.spied.keys(state.CipherSuite); ok && len(c.text) == 0 {
		c.in, c.out, c.library = in, out, nil
	}
	return nil
}

// PeerCertificate returns the certificate that the client has shown, or nil.
func (c *Conn) PeerCertificate() *x509.Certificate { return c.peer }

// Holds reports whether any input may have been taken from the socket that Read has not returned, such as half a record.
// It is exact after a read that has failed. It may be called on nil.
func (c *Conn) Holds() bool { return c != nil && (len(c.raw)+len(c.text) > 0 || c.libraryHolds) }

// Prefetch begins to load the keys into the processor's cache.
func (c *Conn) Prefetch() {
	c.in.prefetch()
	c.out.prefetch()
}

// Read returns text from one record.
func (c *Conn) Read(p []byte) (n int, err error) {
	defer c.releaseIfEmpty()
	if c.library != nil {
		c.libraryHolds = false
		n, err = c.library.Read(p)
		c.libraryHolds = n == len(p)
		return n, err
	}
	for useless := 0; len(c.text) == 0; useless++ {
		if c.readErr != nil {
			return 0, c.readErr
		}
		record, err := c.nextRecord()
		if err != nil {
			return 0, err
		}
		if c.text, c.readErr = c.open(record); useless == maxUselessRecords {
			c.text, c.readErr = nil, errUnexpected
		}
	}
	n = copy(p, c.text)
	c.text = c.text[n:]
	return n, nil
}

// nextRecord takes a whole record, with its header. Of input that is no record, such as plain HTTP, it takes all that has come.
func (c *Conn) nextRecord() (record []byte, _ error) {
	for {
		if len(c.raw) >= headerBytes {
			size := headerBytes + int(binary.BigEndian.Uint16(c.raw[3:]))
			if c.raw[0] < changeCipherSpec || c.raw[0] > applicationData || size > maxRecordBytes {
				size = len(c.raw)
			}
			if len(c.raw) >= size {
				record, c.raw = c.raw[:size], c.raw[size:]
				return record, nil
			}
		}
		if c.memory == nil {
			c.memory = inputs.Get().(*input)
		}
		if len(c.raw) == 0 || cap(c.raw) < maxRecordBytes {
			c.raw = append(c.memory[:0], c.raw...)
		}
		n, err := c.Conn.Read(c.raw[len(c.raw):cap(c.raw)])
		switch c.raw = c.raw[:len(c.raw)+n]; {
		case n > 0:
		case errors.Is(err, io.EOF) && len(c.raw) > 0:
			return nil, io.ErrUnexpectedEOF
		case err != nil:
			return nil, err
		}
	}
}

func (c *Conn) releaseIfEmpty() {
	if c.memory != nil && len(c.raw)+len(c.text) == 0 {
		inputs.Put(c.memory)
		c.memory, c.raw, c.text = nil, nil, nil
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	parts := [][]byte{p}
	err := c.Send(parts)
	return len(p) - len(parts[0]), err
}

// Send writes parts in as few records as they fit, and shortens them. After a failure every write fails.
func (c *Conn) Send(parts [][]byte) error {
	memory := outputs.Get().(*output)
	defer outputs.Put(memory)
	for left := sizeOf(parts); left > 0 && c.writeErr == nil; {
		out := memory[:0]
		if c.library != nil {
			out = take(out, parts)
			_, c.writeErr = c.library.Write(out)
			left -= len(out)
			continue
		}
		out = c.appendUpdate(out)
		for ; left > 0 && cap(out)-len(out) >= maxRecordBytes; left = sizeOf(parts) {
			out = c.out.seal(take(append(out, make([]byte, headerBytes)...), parts), len(out), applicationData)
		}
		_, c.writeErr = c.Conn.Write(out)
	}
	return c.writeErr
}

func sizeOf(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}

// take moves the text of one record from parts to out.
func take(out []byte, parts [][]byte) []byte {
	room := maxTextBytes
	for i, part := range parts {
		n := min(room, len(part))
		out, parts[i], room = append(out, part[:n]...), part[n:], room-n
	}
	return out
}

// CloseWrite sends the last alert, which ends this side's stream. The socket stays open.
func (c *Conn) CloseWrite() error {
	if c.library != nil {
		return c.library.CloseWrite()
	}
	if c.writeErr != nil {
		return c.writeErr
	}
	c.writeErr = net.ErrClosed
	_ = c.SetWriteDeadline(time.Now().Add(farewellTimeout)) // if it fails, so will the write
	_, err := c.Conn.Write(c.out.seal(append(make([]byte, headerBytes), farewell(c.readErr)...), 0, alert))
	return err
}

// Close is CloseWrite, and then closes the socket.
func (c *Conn) Close() error {
	_ = c.CloseWrite() // the client may have gone
	return c.Conn.Close()
}

// A libraryEnd is the socket as crypto/tls sees it. So that the library never holds input unseen, each read stops at the end of a record.
type libraryEnd Conn

func (l *libraryEnd) Read(p []byte) (n int, err error) {
	c := (*Conn)(l)
	if len(c.text) == 0 {
		c.text, err = c.nextRecord()
	}
	n = copy(p, c.text)
	c.text = c.text[n:]
	c.releaseIfEmpty()
	return n, err
}

func (l *libraryEnd) Write(p []byte) (int, error) {
	if l.spied != nil && l.spied.server != nil {
		l.spied.written = append(l.spied.written, p...)
	}
	return l.Conn.Write(p)
}
