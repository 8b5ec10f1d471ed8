package objects

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
)

const (
	// A file that is being written has pendingPrefix before its name, and a number after it. One that has not grown for deadAfter has no writer.
	pendingPrefix = "."
	deadAfter     = 5 * time.Minute
	// syncBytes keeps each sync short, since a long one cannot be told from a disk that hangs.
	syncBytes = 16 << 20
)

type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) put(ctx context.Context, name string, content io.Reader, _ int64) (Object, error) {
	if err := pebbledb.MakeDir(vfs.Default, filepath.Dir(f.path(name)), 0o700); err != nil {
		return Object{}, err
	}
	var info fs.FileInfo
	err := durable.Stream(f.path(name), func(file *os.File) (err error) {
		for err == nil {
			if _, err = io.CopyN(file, progressReader{ctx, content}, syncBytes); err == nil {
				err = file.Sync()
			}
		}
		if errors.Is(err, io.EOF) {
			info, err = file.Stat()
		}
		return err
	})
	if err != nil {
		return Object{}, err
	}
	return objectOf(name, info), nil
}

func objectOf(name string, info fs.FileInfo) Object {
	return Object{name, info.Size(), strconv.FormatInt(info.ModTime().UnixNano(), 36)}
}

func (f folder) open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	file, err := os.Open(f.path(name))
	if err != nil || offset == 0 {
		return file, err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f folder) list(_ context.Context, dir, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		wanted := func(name string) bool { return name > after && !strings.HasPrefix(name, pendingPrefix) }
		if err := f.each(dir, wanted, func(info fs.FileInfo) bool { return yield(objectOf(dir+"/"+info.Name(), info), nil) }); err != nil {
			yield(Object{}, err)
		}
	}
}

// each visits some of a directory's files in order, for as long as visit returns true.
func (f folder) each(dir string, wanted func(name string) bool, visit func(fs.FileInfo) bool) error {
	names, err := f.names(dir, wanted)
	if err != nil {
		return unlessMissing(err)
	}
	slices.Sort(names)
	for _, name := range names {
		if info, err := os.Lstat(f.path(dir + "/" + name)); unlessMissing(err) != nil || err == nil && !visit(info) {
			return err
		}
	}
	return nil
}

// names returns some of a directory's, in no order. It keeps no others, since mostly a few are wanted of very many.
func (f folder) names(dir string, wanted func(name string) bool) (names []string, err error) {
	file, err := os.Open(f.path(dir))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for {
		some, err := file.Readdirnames(1024)
		if errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		names = append(names, slices.DeleteFunc(some, func(name string) bool { return !wanted(name) })...)
	}
}

func (f folder) remove(_ context.Context, name string) error {
	return unlessMissing(os.Remove(f.path(name)))
}

func (f folder) sweep(ctx context.Context, dir string, ours func(name string) bool) (failed error) {
	pending := func(file string) bool {
		file, hidden := strings.CutPrefix(file, pendingPrefix)
		for end := len(strings.TrimRight(file, "0123456789")); hidden && end < len(file); end++ {
			if ours(dir + "/" + file[:end]) {
				return true
			}
		}
		return false
	}
	err := f.each(dir, pending, func(info fs.FileInfo) bool {
		if info.Mode().IsRegular() && time.Since(info.ModTime()) > deadAfter {
			failed = f.remove(ctx, dir+"/"+info.Name())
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
