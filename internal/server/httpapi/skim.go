package httpapi

import (
	"bytes"
	"io"
	"os"
	"time"

	"readgate"
	"readgate/internal/server/http1"
)

// skimBody passes all of a refused body through scan, which returns its reader's error, and keeps no more of it.
// It reports whether all of it came. It begins no read after http1.LingerTimeout.
func (x *exchange) skimBody(scan func(io.Reader) error) (whole bool) {
	x.leaveBatch()
	rest := timedReader{io.LimitReader(&x.req, readgate.MaxCommitBytes), time.Now().Add(http1.LingerTimeout)}
	if err := scan(io.MultiReader(bytes.NewReader(x.body.bytes()), rest)); err != nil || x.req.Unread() {
		x.req.MakeLast()
		return false
	}
	return true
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
