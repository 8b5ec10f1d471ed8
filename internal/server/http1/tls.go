package http1

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"readgate/internal/net/socket"
)

func (c *Conn) handshake() bool {
	err := c.stream.(*tls.Conn).Handshake()
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		_, _ = c.socket.Write(c.server.cfg.NotTLS)
	}
	c.records.began = time.Time{}
	return err == nil
}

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
	ahead    []byte        // has been taken from the socket with a PROXY header
	gathered *bufio.Writer // during send
	began    time.Time     // when the first bytes came that have been read since it was cleared
	reader   *Conn         // while it waits for more of a request. Part of a record is progress too

	header       [recordHeaderBytes]byte
	headerBytes  int // of the record that is coming in
	missingBytes int // of its body
}

func (r *records) Read(p []byte) (n int, err error) {
	if n = copy(p, r.ahead); n > 0 {
		r.ahead = r.ahead[n:]
	} else {
		n, err = r.Conn.Read(p)
	}
	if paced, ok := r.Conn.(socket.Conn); ok && n > 0 && r.began.IsZero() {
		r.began = paced.Arrived()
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
	return n, err
}

// midRecord reports whether part of a record has come. It may be called on nil.
func (r *records) midRecord() bool { return r != nil && r.headerBytes+r.missingBytes > 0 }

func (r *records) Write(p []byte) (int, error) {
	if r.gathered != nil {
		return r.gathered.Write(p)
	}
	return r.Conn.Write(p)
}

// sendBuffers make full records of an answer's pieces, and one write of those records.
type sendBuffers struct{ plain, sealed *bufio.Writer }

var spareSendBuffers = sync.Pool{New: func() any {
	return &sendBuffers{bufio.NewWriterSize(nil, maxRecordBytes), bufio.NewWriterSize(nil, socket.MaxUnsentBytes)}
}}

func (r *records) send(secure net.Conn, answer [][]byte) error {
	b := spareSendBuffers.Get().(*sendBuffers)
	defer spareSendBuffers.Put(b)
	b.plain.Reset(secure)
	b.sealed.Reset(r.Conn)
	r.gathered = b.sealed
	for _, part := range answer {
		_, _ = b.plain.Write(part) // it keeps its first error for Flush
	}
	err := errors.Join(b.plain.Flush(), b.sealed.Flush())
	r.gathered = nil
	return err
}
