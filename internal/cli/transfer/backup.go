package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/objects"
)

// A backup file is an archive, compressed with Zstandard.

// StandardStream is the file name that stands for standard input or output.
const StandardStream = "-"

// Backup writes the cluster, as it stood at one position, to a file. If it fails,
// any file of that name stays as it was.
func Backup(ctx context.Context, client *admin.Client, file string, progress Progress) (contents Contents, err error) {
	if file, err = destination(file); err != nil {
		return contents, err
	}
	err = pastPurges(func() error {
		return durable.Stream(file, func(out *os.File) (err error) {
			contents, err = BackupTo(ctx, client, out, progress)
			return err
		})
	})
	return contents, err
}

// BackupTo is Backup for a stream. If it fails, what it has written is no backup that a restore would take.
func BackupTo(ctx context.Context, client *admin.Client, out io.Writer, progress Progress) (Contents, error) {
	answer, err := client.Open(ctx, http.MethodGet, operator.BackupPath, nil, nil)
	if err != nil {
		return Contents{}, err
	}
	defer answer.Body.Close()
	return Pack(ctx, answer.Body, out, progress)
}

// Pack makes a backup file of an archive, and checks it on the way.
func Pack(ctx context.Context, from io.Reader, out io.Writer, progress Progress) (contents Contents, err error) {
	packed, err := zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(4))
	if err != nil {
		return contents, err
	}
	source, err := NewSource("", io.TeeReader(from, packed))
	if err == nil {
		contents, err = source.Check(ctx, "Backing up", progress)
	}
	return contents, cmp.Or(err, packed.Close())
}

// destination returns the file that a backup is to replace: the one that is named, or that a link of that name leads to.
func destination(name string) (file string, err error) {
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) && !objects.IsURL(name) {
		return name, nil
	}
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file, or a link to one: name a file for the backup, or - for standard output, or add --follow for a folder or a bucket", name)
	}
	return filepath.EvalSymlinks(name)
}

// withFile calls use with the backup in a file. It reads that only once, since it may be a pipe.
func withFile(file string, use func(Source) error) (err error) {
	f := os.Stdin
	if file == StandardStream {
		file = "standard input"
	} else {
		if f, err = os.Open(file); err != nil {
			return unreadable(file, err)
		}
		defer f.Close()
	}
	in, err := zstd.NewReader(f)
	if err != nil {
		return err
	}
	defer in.Close()
	source, err := NewSource(file, in)
	if err != nil {
		return unreadable(file, err)
	}
	return use(source)
}

func unreadable(file string, err error) error {
	if errors.Is(err, zstd.ErrMagicMismatch) {
		err = archive.ErrFormat
	}
	if err != nil {
		err = fmt.Errorf("cannot use %s as a backup: %w", file, err)
	}
	return err
}

// ReadHeader returns the header of a backup file, without checking the rest.
func ReadHeader(file string) (header archive.Header, err error) {
	err = withFile(file, func(s Source) error {
		header = s.Header
		return nil
	})
	return header, err
}

// Verify reads all of a backup file.
func Verify(ctx context.Context, file string, progress Progress) (contents Contents, err error) {
	err = withFile(file, func(s Source) (err error) {
		contents, err = s.Check(ctx, "Verifying", progress)
		return unreadable(s.Name, err)
	})
	return contents, err
}
