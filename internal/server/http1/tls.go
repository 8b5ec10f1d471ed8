package http1

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"readgate/internal/net/socket"
)

func (c *Conn) handshake() bool {
	c.shaking, c.records.greeting.turns = true, c.server.greetings
	err := c.stream.(*tls.Conn).Handshake()
	c.shaking = false
	c.records.greeting.end()
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		_, _ = c.socket.Write(c.server.cfg.NotTLS)
	}
	if r := c.records; !r.began.IsZero() && r.answered.Sub(r.began) > heldHello {
		c.held = heldRequest{r.began, time.Now().Add(heldHello)}
	}
	c.records.began = time.Time{}
	return err == nil
}

// A client that opens a connection for a request cannot send that until the node has answered its hello. So if the node
// takes longer than heldHello to, a request that follows the handshake within as long is as old as the hello.
const heldHello = 100 * time.Millisecond

// A heldRequest is one that was ready at some time, if it comes by another.
type heldRequest struct{ since, by time.Time }

// PeerCertificate returns the certificate that the client has shown, or nil.
func (c *Conn) PeerCertificate() *x509.Certificate {
	if secure, ok := c.stream.(*tls.Conn); ok {
		if chain := secure.ConnectionState().PeerCertificates; len(chain) > 0 {
			return chain[0]
		}
	}
	return nil
}

const (
	recordHeaderBytes = 5
	maxRecordBytes    = 16 << 10
)

// records is the socket under TLS. It gathers the records of one answer into one write, where
// crypto/tls would make a write of each. It also follows the records that come in, since
// crypto/tls shows nothing of one until it is whole, and a commit arrives with its first byte.
type records struct {
	net.Conn
	ahead    []byte       // has been taken from the socket with a PROXY header
	sending  *sendBuffers // during send
	drained  bool         // TLS has handed on all the whole records that it has been given
	began    time.Time    // when the first bytes came that have been read since it was cleared
	answered time.Time    // when the first record was written
	greeting greeting
	reader   *Conn // while it waits for more of a request. Part of a record is progress too

	header       [recordHeaderBytes]byte
	headerBytes  int // of the record that is coming in
	missingBytes int // of its body
}

func (r *records) Read(p []byte) (n int, err error) {
	r.greeting.pause()
	if n = copy(p, r.ahead); n > 0 {
		r.ahead = r.ahead[n:]
	} else {
		r.drained = true // or it would not ask for more
		n, err = r.Conn.Read(p)
	}
	r.drained = r.drained && n == 0
	if dated, ok := r.Conn.(socket.Dated); ok && n > 0 && r.began.IsZero() {
		r.began = dated.Arrived()
	}
	if n > 0 && r.reader != nil {
		r.reader.expectBytes()
	}
	for rest := p[:n]; len(rest) > 0; {
		body := min(r.missingBytes, len(rest))
		header := copy(r.header[r.headerBytes:], rest[body:])
		r.missingBytes, r.headerBytes, rest = r.missingBytes-body, r.headerBytes+header, rest[body+header:]
		if r.headerBytes == recordHeaderBytes {
			r.headerBytes, r.missingBytes = 0, int(binary.BigEndian.Uint16(r.header[3:]))
		}
	}
	if err == nil {
		err = r.greeting.resume(r.Conn)
	}
	return n, err
}

// midRecord reports whether part of a record has come. It may be called on nil.
func (r *records) midRecord() bool { return r != nil && r.headerBytes+r.missingBytes > 0 }

// mayHoldInput reports whether TLS may have input that it has not handed on. It may be called on nil.
func (r *records) mayHoldInput() bool { return r != nil && !r.drained }

// Write is given each record.
func (r *records) Write(p []byte) (int, error) {
	r.greeting.end()
	b := r.sending
	switch {
	case b == nil:
		if r.answered.IsZero() {
			r.answered = time.Now()
		}
		return r.Conn.Write(p)
	case b.more && len(b.sealed)+len(p) <= cap(b.sealed):
		b.sealed = append(b.sealed, p...)
		return len(p), nil
	}
	b.parts = [2][]byte{b.sealed, p}
	b.sealed = b.sealed[:0]
	return len(p), socket.WriteAll(r.Conn, b.parts[:])
}

// maxJoinedBytes is the size up to which copying parts costs less than a record for each.
const maxJoinedBytes = 4 << 10

// sendBuffers make one write of an answer's records. The last of them, which is mostly the body, is not copied.
type sendBuffers struct {
	joined, sealed []byte
	more           bool // records will follow the one that is being sealed
	parts          [2][]byte
}

var spareSendBuffers = sync.Pool{New: func() any {
	return &sendBuffers{joined: make([]byte, 0, maxJoinedBytes), sealed: make([]byte, 0, socket.MaxUnsentBytes)}
}}

func (r *records) send(secure net.Conn, answer [][]byte) error {
	b := spareSendBuffers.Get().(*sendBuffers)
	defer spareSendBuffers.Put(b)
	r.sending, b.joined, b.sealed = b, b.joined[:0], b.sealed[:0]
	defer func() { r.sending = nil }()
	left := 0
	for _, part := range answer {
		left += len(part)
	}
	if left <= maxJoinedBytes {
		for _, part := range answer {
			b.joined = append(b.joined, part...)
		}
		answer = [][]byte{b.joined}
	}
	for _, part := range answer {
		for record := range slices.Chunk(part, maxRecordBytes) {
			left -= len(record)
			b.more = left > 0
			if _, err := secure.Write(record); err != nil {
				return err
			}
		}
	}
	return nil
}
