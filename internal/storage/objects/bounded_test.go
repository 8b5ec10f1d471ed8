package objects

import (
	"context"
	"errors"
	"io"
	"iter"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// A hungBackend is a disk that has stopped: no call returns, whatever its context says.
type hungBackend struct{ mended chan struct{} }

func (h hungBackend) hang() error {
	<-h.mended
	return errors.New("too late")
}

func (h hungBackend) put(context.Context, string, io.Reader, int64) (Object, error) {
	return Object{}, h.hang()
}

func (h hungBackend) open(context.Context, string, int64) (io.ReadCloser, error) {
	return nil, h.hang()
}
func (h hungBackend) remove(context.Context, string) error                   { return h.hang() }
func (h hungBackend) sweep(context.Context, string, func(string) bool) error { return h.hang() }
func (h hungBackend) list(context.Context, string, string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) { yield(Object{}, h.hang()) }
}

func TestNoCallWaitsForEverForStorageThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, ctx := hungBackend{make(chan struct{})}, t.Context()
		defer close(backend.mended)
		store, failures := bounded{backend}, map[string]error{}
		_, failures["Put"] = store.Put(ctx, "d/1", nil)
		_, failures["Open"] = store.Open(ctx, "d/1")
		failures["Stream"] = store.Stream(ctx, "d/1", func(w io.Writer) error {
			_, err := io.WriteString(w, "text")
			return err
		})
		failures["an empty Stream"] = store.Stream(ctx, "d/1", func(io.Writer) error { return nil })
		failures["Delete"], failures["Sweep"], failures["List"] = store.Delete(ctx, "d/1"), store.Sweep(ctx, "d", nil), nil
		for _, err := range store.List(ctx, "d", "") {
			failures["List"] = err
		}
		for name, err := range failures {
			if err == nil || !strings.Contains(err.Error(), "silent") || errors.Is(err, ErrUnreadable) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})
}

// A slowBackend takes almost the whole limit for each byte. Its downloads stall after two, and cannot pass the end of its text.
type slowBackend struct {
	hungBackend
	text string
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func slowly(from io.Reader) io.Reader {
	return iotest.OneByteReader(readerFunc(func(p []byte) (int, error) {
		time.Sleep(maxSilence - time.Second)
		return from.Read(p)
	}))
}

func (s *slowBackend) put(ctx context.Context, _ string, content io.Reader, _ int64) (Object, error) {
	text, err := io.ReadAll(slowly(progressReader{ctx, content}))
	s.text = string(text)
	return Object{}, err
}

func (s *slowBackend) open(_ context.Context, _ string, offset int64) (io.ReadCloser, error) {
	some := io.LimitReader(strings.NewReader(s.text[offset:]), 2)
	return io.NopCloser(io.MultiReader(slowly(some), readerFunc(func([]byte) (int, error) { return 0, s.hang() }))), nil
}

func (*slowBackend) list(context.Context, string, string) iter.Seq2[Object, error] {
	return func(func(Object, error) bool) {}
}

func TestOnlySilenceOfTheStorageEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &slowBackend{hungBackend: hungBackend{make(chan struct{})}}
		defer close(backend.mended)
		store := bounded{backend}
		if err := store.Stream(t.Context(), "d/1", func(w io.Writer) error {
			_, first := io.WriteString(w, "slow ")
			time.Sleep(time.Hour)
			_, second := io.WriteString(w, "text")
			return errors.Join(first, second)
		}); err != nil {
			t.Fatal(err)
		}
		body, err := store.Open(t.Context(), "d/1")
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		time.Sleep(time.Hour)
		if text, err := io.ReadAll(body); string(text) != "slow text" || !errors.Is(err, ErrUnreadable) {
			t.Errorf("read %q, %v", text, err)
		}
	})
}
