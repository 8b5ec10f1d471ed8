package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"time"

	"readgate/internal/base/wait"
)

const (
	downloadBytes = 64 << 10
	// A download gives up once so many tries in a row have brought no byte, while the store answered, or while it did not.
	mostTries  = 3
	retryAfter = 250 * time.Millisecond
)

// ErrUnreadable means that reading an object keeps failing, though the store answers otherwise.
var ErrUnreadable = errors.New("it cannot be read")

// A download reads an object, and after a failure goes on where it was.
type download struct {
	store  bounded
	ctx    context.Context
	name   string
	offset int64

	// These belong to one try. A read that has fallen silent may still write to its buffer.
	call   *call
	body   io.ReadCloser
	buffer []byte
	ended  bool
}

func (d *download) Read(p []byte) (int, error) {
	for answered, unanswered := 0, 0; !d.ended; {
		n, err := d.try(p)
		d.offset += int64(n)
		if d.ended = err == io.EOF; err != nil { //nolint:errorlint // a request that gets no answer wraps it
			d.Close()
		}
		switch {
		case n > 0 || err == nil:
			return n, nil
		case d.ended || errors.Is(err, fs.ErrNotExist):
			return 0, err
		case d.ctx.Err() != nil:
			return 0, d.ctx.Err()
		case d.storeAnswers():
			answered++
		default:
			unanswered++
		}
		if answered == mostTries {
			return 0, fmt.Errorf("%w: %v", ErrUnreadable, err) //nolint:errorlint // it must not pass for the end of the object
		}
		if unanswered == mostTries || !wait.For(d.ctx, retryAfter) {
			return 0, fmt.Errorf("the storage is out of reach: %v", err) //nolint:errorlint // nor must this
		}
	}
	return 0, io.EOF
}

func (d *download) try(p []byte) (n int, err error) {
	if d.call == nil {
		c, offset := begin(d.ctx), d.offset
		d.call, d.buffer = c, make([]byte, downloadBytes)
		d.body, err = start(c, func() (io.ReadCloser, error) {
			body, err := d.store.open(c.ctx, d.name, offset)
			if err == nil {
				context.AfterFunc(c.ctx, func() { body.Close() })
			}
			return body, err
		})()
		if err != nil {
			return 0, err
		}
	}
	body, buffer := d.body, d.buffer[:min(len(p), len(d.buffer))]
	n, err = start(d.call, func() (int, error) { return body.Read(buffer) })()
	return copy(p, buffer[:n]), err
}

func (d *download) storeAnswers() bool {
	for _, err := range d.store.List(d.ctx, path.Dir(d.name), path.Base(d.name)) {
		return err == nil
	}
	return true
}

func (d *download) Close() error {
	if d.call != nil {
		d.call.end(nil)
		d.call = nil
	}
	return nil
}
