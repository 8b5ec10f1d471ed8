package httpapi

import (
	"bytes"
	"io"
	"os"
	"time"

	"readgate"
)

// skimBody passes all of a refused body through scan, which returns its reader's error, and keeps no more of it.
// It reports whether all of it came. It begins no read after lingerTimeout.
func (x *exchange) skimBody(scan func(io.Reader) error) (whole bool) {
	x.leaveBatch()
	x.askForBody()
	var begun []byte
	if x.body != nil {
		begun = *x.body
	}
	rest := io.LimitedReader{R: (*unbuffered)(x), N: int64(x.length - len(begun))}
	if x.length == chunked {
		rest = io.LimitedReader{R: x.chunks, N: readgate.MaxCommitBytes}
	}
	err := scan(io.MultiReader(bytes.NewReader(begun), timedReader{&rest, time.Now().Add(lingerTimeout)}))
	if whole = err == nil && rest.N == 0; x.length == chunked {
		whole = err == nil && rest.N > 0 && x.skipTrailers() == nil
	}
	x.unread, x.last = !whole, x.last || !whole
	return whole
}

type timedReader struct {
	io.Reader
	until time.Time
}

func (r timedReader) Read(p []byte) (int, error) {
	if time.Now().After(r.until) {
		return 0, os.ErrDeadlineExceeded
	}
	return r.Reader.Read(p)
}
