package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// Export writes the shards under prefix, as they stood at one position, as files
// in dir, which must be empty or absent. It returns those that cannot be files.
func Export(ctx context.Context, client *admin.Client, dir, prefix string, progress Progress) (archive.Header, []Skip, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return archive.Header{}, nil, fmt.Errorf("%s is not empty: export to a new directory", dir)
	}
	answer, err := client.Open(ctx, http.MethodGet, operator.ExportPath+"?"+url.Values{"prefix": {prefix}}.Encode(), nil, nil)
	if err != nil {
		return archive.Header{}, nil, err
	}
	defer answer.Body.Close()
	in, err := archive.NewReader(answer.Body)
	if err != nil {
		return archive.Header{}, nil, err
	}
	skips, err := unpack(ctx, in, dir, prefix, progress)
	if err != nil {
		err = fmt.Errorf("the export to %s is incomplete: %w", dir, err)
	}
	return in.Header, skips, err
}

func unpack(ctx context.Context, in *archive.Reader, dir, prefix string, progress Progress) (skips []Skip, err error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir) // refuses any path or link that leads out of dir
	if err != nil {
		return nil, err
	}
	defer root.Close()
	progress.Begin("Exporting", in.Header.Shards, in.Header.Bytes)
	var mu sync.Mutex
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	err = in.Each(func(record archive.Record) error {
		shard, ok := record.(*archive.Shard)
		if !ok || !readgate.ValidShard(shard.Name) || !strings.HasPrefix(shard.Name, prefix) {
			return errors.New("the node sent something that is no shard of the export")
		}
		group.Go(func() error {
			err := create(root, shard.Name[len(prefix):], shard.Content)
			progress.Add(1, int64(len(shard.Content)))
			if reason := misfit(err); reason != "" {
				mu.Lock()
				defer mu.Unlock()
				skips, err = append(skips, Skip{shard.Name, reason}), nil
			}
			return err
		})
		return running.Err()
	})
	err = cmp.Or(group.Wait(), err)
	slices.SortFunc(skips, func(a, b Skip) int { return strings.Compare(a.Name, b.Name) })
	return skips, err
}

// create never replaces a file: two names may be one to the file system.
func create(root *os.Root, name string, content []byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	f, err := root.OpenFile(name, flags, 0o666)
	if errors.Is(err, fs.ErrNotExist) {
		if err = root.MkdirAll(path.Dir(name), 0o777); err == nil {
			f, err = root.OpenFile(name, flags, 0o666)
		}
	}
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Close())
}

// misfit returns why a name cannot be a file's, or nothing if err is of another kind.
func misfit(err error) string {
	switch {
	case errors.Is(err, fs.ErrExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.EISDIR):
		return "another shard's file or folder is in its place"
	case errors.Is(err, syscall.ENAMETOOLONG), errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.EILSEQ):
		return "the file system does not allow its name"
	}
	return ""
}
