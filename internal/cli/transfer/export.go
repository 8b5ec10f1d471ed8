package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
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
// in dir, which must be empty or absent. It returns those that cannot be files,
// once the rest are on disk with their BasesFile.
func Export(ctx context.Context, client *admin.Client, dir, prefix string, progress Progress) (header archive.Header, skips []Skip, err error) {
	err = pastPurges(func() (err error) {
		header, skips, err = exportOnce(ctx, client, dir, prefix, progress)
		return err
	})
	return header, skips, err
}

// pastPurges makes an export or a backup again, of a later position, if a purge has taken a version of its own.
func pastPurges(try func() error) (err error) {
	const maxTries = 5
	for range maxTries {
		if err = try(); !errors.Is(err, archive.ErrPurged) {
			break
		}
	}
	return err
}

func exportOnce(ctx context.Context, client *admin.Client, dir, prefix string, progress Progress) (archive.Header, []Skip, error) {
	entries, _ := os.ReadDir(dir)
	for _, e := range slices.Backward(entries) { // hidden files sort first, and the user would not see those
		if e.Name() != "lost+found" || !e.IsDir() { // a new volume has that
			return archive.Header{}, nil, fmt.Errorf("%s is not empty, since it has %q: export to a new directory", dir, e.Name())
		}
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
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir) // refuses any path or link that leads out of dir
	if err != nil {
		return nil, err
	}
	defer root.Close()
	progress.Begin("Exporting", in.Header.Shards)
	var mu sync.Mutex
	folders := map[string]bool{} // that have new entries
	bases := Bases{}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	err = in.Each(func(record archive.Record) error {
		shard, ok := record.(*archive.Shard)
		if !ok || !readgate.ValidShard(shard.Name) || !strings.HasPrefix(shard.Name, prefix) {
			return errors.New("the node sent something that is no shard of the export")
		}
		group.Go(func() error {
			name := shard.Name[len(prefix):]
			err := create(root, name, shard.Content)
			base := baseOf(shard.Content)
			progress.Add(1, int64(len(shard.Content)))
			mu.Lock()
			defer mu.Unlock()
			if reason := Misfit(err); reason != "" {
				skips = append(skips, Skip{shard.Name, reason})
				return nil
			}
			bases[shard.Name] = base
			for folder := path.Dir(name); !folders[folder]; folder = path.Dir(folder) {
				folders[folder] = true
			}
			return err
		})
		return running.Err()
	})
	if err = cmp.Or(group.Wait(), err); errors.Is(err, archive.ErrPurged) {
		return nil, cmp.Or(removeMade(root, prefix, bases, folders), err)
	}
	for folder := range folders {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = syncOpened(root.Open(folder))
		}
	}
	if err == nil {
		err = bases.Write(filepath.Join(dir, BasesFile))
	}
	slices.SortFunc(skips, func(a, b Skip) int { return strings.Compare(a.Name, b.Name) })
	return skips, err
}

// removeMade removes the files and the folders that an export has made, and nothing else.
func removeMade(root *os.Root, prefix string, files Bases, folders map[string]bool) (err error) {
	for shard := range files {
		err = cmp.Or(err, root.Remove(shard[len(prefix):]))
	}
	for _, folder := range slices.Backward(slices.Sorted(maps.Keys(folders))) {
		if folder != "." {
			_ = root.Remove(folder) // the next try names any that is left
		}
	}
	return err
}

var errReservedName = errors.New("an export keeps its record of versions under that name")

// create never replaces a file: two names may be one to the file system.
func create(root *os.Root, name string, content []byte) error {
	if slices.ContainsFunc(strings.Split(name, "/"), isRecord) {
		return errReservedName
	}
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
	return errors.Join(err, syncOpened(f, nil))
}

// syncFile is a variable so that a test can watch it.
var syncFile = (*os.File).Sync

// syncOpened syncs and closes a file, if it could be opened.
func syncOpened(f *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(syncFile(f), f.Close())
}

// MakeDir is os.MkdirAll, and syncs the names that it makes.
func MakeDir(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o777); err != nil {
		return err
	}
	return syncOpened(os.Open(parent))
}

// Misfit returns why a name cannot be a file's, or nothing if err is of another kind.
func Misfit(err error) string {
	switch {
	case errors.Is(err, errReservedName):
		return err.Error()
	case errors.Is(err, fs.ErrExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.EISDIR):
		return "another shard's file or folder is in its place"
	case errors.Is(err, syscall.ENAMETOOLONG), errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.EILSEQ):
		return "the file system does not allow its name"
	}
	return ""
}
