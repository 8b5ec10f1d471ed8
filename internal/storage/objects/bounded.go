package objects

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"
)

// maxSilence is how long a backend may make no progress. Time that is spent waiting for the caller does not count.
const maxSilence = 20 * time.Second

// A backend is a folder or a bucket. Its calls may hang, whatever their context says. One that can be long calls progressed.
type backend interface {
	// put is given -1 for a size that is not known.
	put(ctx context.Context, name string, content io.Reader, size int64) (Object, error)
	open(ctx context.Context, name string, offset int64) (io.ReadCloser, error)
	list(ctx context.Context, dir, after string) iter.Seq2[Object, error]
	remove(ctx context.Context, name string) error
	sweep(ctx context.Context, dir string, ours func(name string) bool) error
}

// bounded is the only Store. It runs each call of its backend in a goroutine, which it leaves behind if that falls silent.
type bounded struct{ backend }

// A call is one piece of work for a backend.
type call struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	progress chan struct{}
}

type progressKey struct{}

func begin(ctx context.Context) *call {
	c := &call{progress: make(chan struct{}, 1)}
	c.ctx, c.end = context.WithCancelCause(context.WithValue(ctx, progressKey{}, c.progress))
	return c
}

// progressed tells the call behind a context that its backend is at work.
func progressed(ctx context.Context) {
	progress, _ := ctx.Value(progressKey{}).(chan struct{})
	select {
	case progress <- struct{}{}:
	default:
	}
}

// A progressReader counts each read as progress.
type progressReader struct {
	ctx context.Context
	io.Reader
}

func (r progressReader) Read(p []byte) (int, error) {
	defer progressed(r.ctx)
	return r.Reader.Read(p)
}

type readCloser struct {
	io.Reader
	io.Closer
}

var errSilent = fmt.Errorf("the storage was silent for %v", maxSilence)

// await receives from a channel, or ends the call if its backend is silent.
func await[T any](c *call, from <-chan T) (value T, err error) {
	for !errors.Is(context.Cause(c.ctx), errSilent) {
		select {
		case value = <-from:
			return value, nil
		case <-c.progress:
		case <-time.After(maxSilence):
			c.end(errSilent)
			return value, errSilent
		}
	}
	return value, errSilent
}

type result[T any] struct {
	value T
	err   error
}

// start begins some work, and returns a function that awaits its result.
func start[T any](c *call, work func() (T, error)) func() (T, error) {
	done := make(chan result[T], 1)
	go func() {
		value, err := work()
		done <- result[T]{value, err}
	}()
	return func() (T, error) {
		r, err := await(c, done)
		return r.value, cmp.Or(err, r.err)
	}
}

// do runs work as a call of its own.
func do[T any](ctx context.Context, work func(context.Context) (T, error)) (T, error) {
	c := begin(ctx)
	defer c.end(nil)
	return start(c, func() (T, error) { return work(c.ctx) })()
}

func (b bounded) Put(ctx context.Context, name string, content []byte) (Object, error) {
	content = bytes.Clone(content) // a call that has failed may go on reading it
	return do(ctx, func(ctx context.Context) (Object, error) {
		return b.put(ctx, name, bytes.NewReader(content), int64(len(content)))
	})
}

func (b bounded) Stream(ctx context.Context, name string, write func(io.Writer) error) error {
	c := begin(ctx)
	defer c.end(nil)
	from, to := io.Pipe()
	stored := start(c, func() (Object, error) {
		o, err := b.put(c.ctx, name, from, -1)
		from.CloseWithError(err)
		return o, err
	})
	err := write(upload{c, to})
	if err != nil { // not with err itself: the S3 library takes io.ErrUnexpectedEOF for the end
		to.CloseWithError(errors.New("the writer gave up"))
	}
	to.Close()
	_, failure := stored()
	return cmp.Or(err, failure)
}

type upload struct {
	*call
	to *io.PipeWriter
}

func (u upload) Write(p []byte) (int, error) {
	p = bytes.Clone(p)
	n, err := start(u.call, func() (int, error) { return u.to.Write(p) })()
	if err != nil {
		u.to.CloseWithError(err)
	}
	return n, err
}

func (b bounded) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{store: b, ctx: ctx, name: name}
	in := bufio.NewReaderSize(d, downloadBytes)
	if _, err := in.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return readCloser{in, d}, nil
}

func (b bounded) List(ctx context.Context, dir, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		c := begin(ctx)
		defer c.end(nil)
		entries := make(chan *result[Object])
		go func() {
			defer close(entries)
			for o, err := range b.list(c.ctx, dir, after) {
				select {
				case entries <- &result[Object]{o, err}:
				case <-c.ctx.Done():
					return
				}
			}
		}()
		for {
			entry, err := await(c, entries)
			if entry == nil {
				if err = cmp.Or(err, ctx.Err()); err != nil { // a list ends early with its context
					yield(Object{}, err)
				}
				return
			}
			if !yield(entry.value, entry.err) || entry.err != nil {
				return
			}
		}
	}
}

func (b bounded) Delete(ctx context.Context, name string) error {
	_, err := do(ctx, func(ctx context.Context) (any, error) { return nil, b.remove(ctx, name) })
	return err
}

func (b bounded) Sweep(ctx context.Context, dir string, ours func(name string) bool) error {
	_, err := do(ctx, func(ctx context.Context) (any, error) { return nil, b.sweep(ctx, dir, ours) })
	return err
}
