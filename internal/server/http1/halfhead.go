package http1

import (
	"bufio"
	"bytes"
	"slices"
)

// InHead reports whether the request has begun, and ReadHead is waiting for the rest of its head or has failed.
func (r *Request) InHead() bool { return r.headless && r.parser != nil }

// HeadBrokeOff reports whether ReadHead has failed because no more came, and not for what had.
func (r *Request) HeadBrokeOff() bool { return r.conn.readFailed }

// MayHaveMethod reports whether what has come of such a head can begin one with any of some methods.
// Under TLS nothing shows of a record until it is whole.
func (r *Request) MayHaveMethod(methods ...string) bool {
	begun, _, ended := bytes.Cut(r.buffered(), []byte(" "))
	return slices.ContainsFunc(methods, func(method string) bool {
		return string(begun) == method || !ended && bytes.HasPrefix([]byte(method), begun)
	})
}

// WholeLines returns as much of such a head as has come in whole lines, or nil if those make no head.
func (r *Request) WholeLines() *Header {
	begun := r.buffered()
	lines := slices.Concat(begun[:bytes.LastIndexByte(begun, '\n')+1], []byte("\r\n"))
	h := new(Header)
	if h.Read(bufio.NewReaderSize(bytes.NewReader(lines), len(lines))) != nil {
		return nil
	}
	return h
}
