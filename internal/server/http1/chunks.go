package http1

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"strconv"
)

// net/http has a reader of chunks too, but it refuses the white space that RFC 9112 allows before an extension.

// maxFramingBytes is by how much sizes, extensions and trailers may exceed what the chunks' data accounts for.
const maxFramingBytes = 16 << 10

var errBadChunk = errors.New("the chunked framing is not valid")

// A chunkReader says where a chunked body has been read to. The zero value is at its start.
type chunkReader struct {
	leftBytes    int  // of the present chunk's data
	open         bool // the CRLF after that data is yet to be read
	framingBytes int  // see maxFramingBytes
}

// read reads data from one chunk, or else reports that the body has ended, with its trailers.
func (c *chunkReader) read(in *bufio.Reader, p []byte) (n int, ended bool, err error) {
	if c.leftBytes == 0 {
		if err := c.begin(in); err != nil {
			return 0, false, err
		}
	}
	if c.leftBytes == 0 {
		err := c.skipTrailers(in)
		return 0, err == nil, err
	}
	n, err = in.Read(p[:min(len(p), c.leftBytes)])
	c.leftBytes -= n
	return n, false, err
}

// begin reads up to the next chunk's data. It takes only CRLF for the end of a
// line, since a proxy that ends one elsewhere would disagree about where the body ends.
func (c *chunkReader) begin(in *bufio.Reader) error {
	if c.open {
		if end, err := in.Peek(2); string(end) != "\r\n" {
			return cmp.Or(err, errBadChunk)
		}
		_, _ = in.Discard(2)
	}
	line, err := c.line(in)
	if err != nil {
		return err
	}
	line, hasCRLF := bytes.CutSuffix(line, []byte("\r\n"))
	digits, _, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, strconv.IntSize-3)
	if err != nil || !hasCRLF || bytes.ContainsRune(line, '\r') {
		return errBadChunk
	}
	c.leftBytes, c.open = int(size), true
	c.framingBytes = max(0, c.framingBytes-16-2*c.leftBytes) // room for a size, and for an extension such as a signature
	return nil
}

func (c *chunkReader) skipTrailers(in *bufio.Reader) error {
	for {
		line, err := c.line(in)
		if err != nil || len(bytes.TrimRight(line, "\r\n")) == 0 {
			return err
		}
	}
}

func (c *chunkReader) line(in *bufio.Reader) ([]byte, error) {
	line, err := in.ReadSlice('\n')
	if c.framingBytes += len(line); c.framingBytes > maxFramingBytes {
		return nil, errBadChunk
	}
	return line, err
}
