package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"readgate/internal/net/socket"
)

const plainToTLS = `{"title":"Bad Request","status":400,"code":"bad_request","detail":"This port speaks TLS: use an https:// URL."}`

func (c *conn) handshake(secure *tls.Conn) bool {
	_ = c.socket.SetDeadline(time.Now().Add(2 * stallTimeout))
	err := secure.Handshake()
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		var head []byte
		head = appendStatus(head, http.StatusBadRequest)
		head = appendHeader(head, "Content-Type", problemType)
		head = appendHeader(head, "Content-Length", strconv.Itoa(len(plainToTLS)))
		_, _ = c.socket.Write(append(head, "Connection: close\r\n\r\n"+plainToTLS...))
	}
	_ = c.socket.SetDeadline(time.Time{})
	return err == nil
}

// A corked is the socket under TLS. It gathers the records of one answer into
// one write, where crypto/tls would make a write of each.
type corked struct {
	net.Conn
	gathered *bufio.Writer // during send
}

var corks = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

func (c *corked) Write(p []byte) (int, error) {
	if c.gathered != nil {
		return c.gathered.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *corked) send(secure net.Conn, answer [][]byte) error {
	c.gathered = corks.Get().(*bufio.Writer)
	c.gathered.Reset(c.Conn)
	err := socket.WriteAll(secure, answer)
	if err == nil {
		err = c.gathered.Flush()
	}
	c.gathered.Reset(nil)
	corks.Put(c.gathered)
	c.gathered = nil
	return err
}
