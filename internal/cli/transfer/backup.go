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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/core/cluster"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/pebbledb"
)

// A backup file is an archive, compressed with Zstandard.

// Contents is what a backup was found to hold.
type Contents struct {
	archive.Header
	Keys int
}

// Backup writes the cluster, as it stood at one position, to a file. If it fails,
// any file of that name stays as it was.
func Backup(ctx context.Context, client *admin.Client, file string, progress Progress) (Contents, error) {
	file, err := destination(file)
	if err != nil {
		return Contents{}, err
	}
	dir := filepath.Dir(file)
	pending, err := renameio.NewPendingFile(file, renameio.WithTempDir(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return Contents{}, err
	}
	defer func() { _ = pending.Cleanup() }()
	answer, err := client.Open(ctx, http.MethodGet, operator.BackupPath, nil, nil)
	if err != nil {
		return Contents{}, err
	}
	defer answer.Body.Close()
	packed, err := zstd.NewWriter(pending, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(4))
	if err != nil {
		return Contents{}, err
	}
	contents, err := verify(ctx, io.TeeReader(answer.Body, packed), "Backing up", progress)
	if err = cmp.Or(err, packed.Close()); err != nil {
		return Contents{}, err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return Contents{}, err
	}
	return contents, pebbledb.SyncDir(vfs.Default, dir)
}

// destination returns the file that a backup is to replace: the one that is named, or that a link of that name leads to.
func destination(name string) (file string, err error) {
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return name, nil
	}
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file, or a link to one: name a file for the backup", name)
	}
	return filepath.EvalSymlinks(name)
}

// verify reads a backup to its end, and makes every check that a restore does.
func verify(ctx context.Context, from io.Reader, stage string, progress Progress) (Contents, error) {
	in, err := newReader(from)
	if err != nil {
		return Contents{}, err
	}
	progress.Begin(stage, in.Header.Shards, in.Header.Bytes)
	return eachRecord(in, func(record archive.Record) error {
		progress.Add(measure(record))
		return ctx.Err()
	})
}

// newReader reads the header of an archive, which must be that of a backup for which a cluster can be founded.
func newReader(from io.Reader) (*archive.Reader, error) {
	in, err := archive.NewReader(from)
	switch {
	case err != nil:
		return nil, err
	case in.Header.ID == 0:
		return nil, errors.New("it is an export")
	case in.Header.Partitions < 1 || in.Header.Partitions > cluster.MaxPartitions:
		return nil, fmt.Errorf("no cluster has its %d partitions", in.Header.Partitions)
	}
	_, err = cluster.Settings{}.With(in.Header.Settings)
	return in, err
}

// eachRecord calls visit on the records of a backup, once each is known to be fit for a restore.
// It succeeds only if the backup has what its header says.
func eachRecord(in *archive.Reader, visit func(archive.Record) error) (Contents, error) {
	contents, seen, names := Contents{Header: in.Header}, new(batch), map[readgate.ID]bool{}
	err := in.Each(func(record archive.Record) error {
		if err := operator.CheckRecord(in.Header, record); err != nil {
			return err
		}
		switch r := record.(type) {
		case *archive.Keys:
			contents.Keys += r.Count()
		case *archive.Shard:
			id := readgate.ShardID(r.Name)
			if names[id] {
				return fmt.Errorf("it has %.80q twice", r.Name)
			}
			names[id] = true
		}
		shards, bytes := measure(record)
		seen.shards, seen.bytes = seen.shards+shards, seen.bytes+bytes
		return visit(record)
	})
	if err == nil && (seen.shards != contents.Shards || seen.bytes != contents.Bytes) {
		err = fmt.Errorf("%w: it has %d of %d shards", archive.ErrDamaged, seen.shards, contents.Shards)
	}
	return contents, err
}

// measure returns what a record adds to its header's counts.
func measure(record archive.Record) (shards int, bytes int64) {
	if shard, ok := record.(*archive.Shard); ok && !shard.Deleted && !readgate.IsSystemShard(shard.Name) {
		return 1, int64(len(shard.Content))
	}
	return 0, 0
}

// unzip calls read with the archive in a backup file.
func unzip(file string, read func(io.Reader) error) error {
	f, err := os.Open(file)
	if err != nil {
		return err
	}
	defer f.Close()
	in, err := zstd.NewReader(f)
	if err != nil {
		return err
	}
	defer in.Close()
	return read(in)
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
	err = unzip(file, func(from io.Reader) error {
		in, err := newReader(from)
		if err == nil {
			header = in.Header
		}
		return err
	})
	return header, unreadable(file, err)
}

// Verify reads all of a backup file.
func Verify(ctx context.Context, file string, progress Progress) (contents Contents, err error) {
	err = unzip(file, func(from io.Reader) (err error) {
		contents, err = verify(ctx, from, "Verifying", progress)
		return err
	})
	return contents, unreadable(file, err)
}

// Restore loads a backup file into the cluster that was founded for it, and then
// opens that to agents. A cluster that has part of a backup stays closed.
// With trustClock it goes by this host's clock even if the node's, or the backup's date, speaks against that.
func Restore(ctx context.Context, client *admin.Client, file string, trustClock bool, progress Progress) (contents Contents, err error) {
	var header archive.Header
	var begun operator.Begun
	var refused error
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	over := &link{client: client}
	next, size := new(batch), 0
	flush := func() {
		b := next
		next, size = new(batch), 0
		group.Go(func() error {
			_, err := b.send(running, over, operator.RestorePath, header)
			if err == nil {
				progress.Add(b.shards, b.bytes)
			}
			return err
		})
	}
	err = unzip(file, func(from io.Reader) error { // only once, since it may be a pipe
		in, err := newReader(from)
		if err != nil {
			return err
		}
		header = in.Header
		begin := func() string {
			return fmt.Sprintf("%s?now=%d&trust-clock=%t", operator.BeginPath, time.Now().UnixMilli(), trustClock)
		}
		if refused = new(batch).sendTo(ctx, &link{client: client}, begin, header, &begun); refused != nil {
			return refused
		}
		progress.Begin("Restoring", header.Shards, header.Bytes)
		contents, err = eachRecord(in, func(record archive.Record) error {
			shards, bytes := measure(record)
			next.records, next.shards, next.bytes = append(next.records, record), next.shards+shards, next.bytes+bytes
			switch r := record.(type) {
			case *archive.Shard:
				size += len(r.Content)
			case *archive.Keys:
				size += len(r.Keys)*len(readgate.ID{}) + len(r.Marks)
			}
			if size >= batchBytes || len(next.records) == batchShards {
				flush()
			}
			return running.Err()
		})
		return err
	})
	if err == nil {
		flush()
	}
	if err = cmp.Or(refused, group.Wait(), ctx.Err(), unreadable(file, err)); err != nil {
		return contents, err
	}
	_, err = new(batch).send(ctx, over, fmt.Sprint(operator.OpenPath, "?floor=", begun.Floor), header)
	return contents, err
}
