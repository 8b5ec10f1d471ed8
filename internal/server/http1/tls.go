package http1

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"readgate/internal/net/socket"
)

func (c *Conn) handshake() bool {
	c.shaking = true
	err := c.secure.Handshake()
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		_, _ = c.socket.Write(c.server.cfg.NotTLS)
	}
	c.shaking, c.records.began = false, time.Time{}
	return err == nil
}

// PeerCertificate returns the certificate that the client has shown, or nil.
func (c *Conn) PeerCertificate() *x509.Certificate {
	if c.secure == nil {
		return nil
	}
	return c.secure.PeerCertificate()
}

// records is the socket under TLS. That shows nothing of a record until it is whole, and a commit arrives with its first byte.
type records struct {
	net.Conn
	began  time.Time // when the first bytes came that have been read since it was cleared
	reader *Conn     // while it waits for more of a request. Part of a record is progress too
}

func (r *records) Read(p []byte) (n int, err error) {
	n, err = r.Conn.Read(p)
	if dated, ok := r.Conn.(socket.Dated); ok && n > 0 && r.began.IsZero() {
		r.began = dated.Arrived()
	}
	if n > 0 && r.reader != nil {
		r.reader.expectBytes()
	}
	return n, err
}
