package objects

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"readgate/internal/storage/pebbledb"
)

// A file that is being written has a name that starts with pendingPrefix. One that has not grown for deadAfter has no writer.
const (
	pendingPrefix = "."
	deadAfter     = 5 * time.Minute
)

// WriteFile makes or replaces a file that only its owner can read, and syncs it. If write fails, any file of that name stays as it was.
func WriteFile(file string, write func(io.Writer) error) error {
	dir := filepath.Dir(file)
	pending, err := renameio.NewPendingFile(file, renameio.WithTempDir(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	if err := write(pending); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return pebbledb.SyncDir(vfs.Default, dir)
}

type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Put(ctx context.Context, name string, content []byte) error {
	return f.Stream(ctx, name, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

func (f folder) Stream(_ context.Context, name string, write func(io.Writer) error) error {
	if err := pebbledb.MakeDir(vfs.Default, filepath.Dir(f.path(name)), 0o700); err != nil {
		return err
	}
	return WriteFile(f.path(name), write)
}

func (f folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) List(_ context.Context, dir, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		wanted := func(name string) bool { return name > after && !strings.HasPrefix(name, pendingPrefix) }
		if err := f.each(dir, wanted, func(info fs.FileInfo) bool { return yield(Object{dir + "/" + info.Name(), info.Size()}, nil) }); err != nil {
			yield(Object{}, err)
		}
	}
}

// each visits some of a directory's files in order, for as long as visit returns true.
func (f folder) each(dir string, wanted func(name string) bool, visit func(fs.FileInfo) bool) error {
	entries, err := os.ReadDir(f.path(dir))
	if err != nil {
		return unlessMissing(err)
	}
	for _, entry := range entries {
		if !wanted(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); unlessMissing(err) != nil || err == nil && !visit(info) {
			return err
		}
	}
	return nil
}

func (f folder) Delete(_ context.Context, name string) error {
	return unlessMissing(os.Remove(f.path(name)))
}

func (f folder) Sweep(ctx context.Context, dir string) (failed error) {
	err := f.each(dir, func(name string) bool { return strings.HasPrefix(name, pendingPrefix) }, func(info fs.FileInfo) bool {
		if info.Mode().IsRegular() && time.Since(info.ModTime()) > deadAfter {
			failed = f.Delete(ctx, dir+"/"+info.Name())
		}
		return failed == nil
	})
	return errors.Join(err, failed)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
