package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// A Skip is a file that cannot be a shard, or a shard that cannot be a file.
type Skip struct{ Name, Reason string }

// A Tree is the files of a directory, as they would be imported.
type Tree struct {
	Shards int
	Bytes  int64
	Skips  []Skip

	dir, prefix string
	files       []file
}

type file struct {
	name  string // from the top of the tree, with slashes
	bytes int64
}

// Scan lists the files under dir, which are to be shards under prefix. It leaves
// out files and directories whose last name matches one of the patterns.
func Scan(ctx context.Context, dir, prefix string, exclude Patterns) (*Tree, error) {
	if err := exclude.Check(); err != nil {
		return nil, err
	}
	t := &Tree{dir: dir, prefix: prefix}
	return t, Walk(ctx, dir, "", exclude.Match, func(name string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		if reason := Unfit(prefix+name, info); reason != "" {
			t.Skips = append(t.Skips, Skip{name, reason})
		} else {
			t.files, t.Shards, t.Bytes = append(t.files, file{name, info.Size()}), t.Shards+1, t.Bytes+info.Size()
		}
		return nil
	})
}

// Import makes each file a shard. It returns how many it wrote, and which it left because
// they are no longer as in bases. With overwrite it leaves none. It brings bases up to date, also if it fails.
func (t *Tree) Import(ctx context.Context, client *admin.Client, bases Bases, overwrite bool, progress Progress) (total operator.Loaded, err error) {
	root, err := os.OpenRoot(t.dir)
	if err != nil {
		return total, err
	}
	defer root.Close()
	progress.Begin("Importing", t.Shards)
	var mu sync.Mutex
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	over, imported := &link{client: client}, Bases{}
	for rest := t.files; len(rest) > 0 && running.Err() == nil; {
		files := rest[:batchLength(rest)]
		rest = rest[len(files):]
		group.Go(func() error {
			b, sent, err := t.read(root, files, bases)
			if err != nil {
				return err
			}
			loaded, err := b.send(running, over, fmt.Sprint(operator.ImportPath, "?overwrite=", overwrite), archive.Header{})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				total.Written, total.Left = total.Written+loaded.Written, append(total.Left, loaded.Left...)
				for _, left := range loaded.Left {
					delete(sent, left.Shard)
				}
				maps.Copy(imported, sent)
				progress.Add(b.shards, b.bytes)
			}
			return err
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	maps.Copy(bases, imported)
	slices.SortFunc(total.Left, func(a, b operator.Left) int { return strings.Compare(a.Shard, b.Shard) })
	return total, err
}

// Orphans returns the shards that are in bases and in the cluster, but whose files have gone.
func (t *Tree) Orphans(ctx context.Context, client *admin.Client, bases Bases) (orphans []string, err error) {
	gone := maps.Clone(bases)
	for _, f := range t.files {
		delete(gone, t.prefix+f.name)
	}
	maps.DeleteFunc(gone, func(shard string, _ []byte) bool {
		name, beneath := strings.CutPrefix(shard, t.prefix)
		_, err := os.Lstat(filepath.Join(t.dir, name)) // it may only be excluded
		return !beneath || err == nil
	})
	if len(gone) == 0 {
		return nil, nil
	}
	err = EachName(ctx, client, t.prefix, func(shards []string) error {
		orphans = append(orphans, slices.DeleteFunc(shards, func(shard string) bool { return gone[shard] == nil })...)
		return nil
	})
	return orphans, err
}

// EachName calls visit with each page of the names of the shards beneath a prefix.
func EachName(ctx context.Context, client *admin.Client, prefix string, visit func(shards []string) error) error {
	for query := (url.Values{"prefix": {prefix}}); ; {
		var page operator.Names
		if err := client.Call(ctx, http.MethodGet, operator.NamesPath+"?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		if n := len(page.Shards); n > 0 {
			query.Set("after", page.Shards[n-1])
		}
		if err := visit(page.Shards); err != nil || !page.More {
			return err
		}
	}
}

func batchLength(files []file) (n int) {
	for size := int64(0); n < min(len(files), batchShards) && size < batchBytes; n++ {
		size += files[n].bytes
	}
	return n
}

// read returns a batch of files, and the bases that they have once it is written.
func (t *Tree) read(root *os.Root, files []file, bases Bases) (*batch, Bases, error) {
	b, next := &batch{shards: len(files)}, Bases{}
	for _, f := range files {
		content, err := root.ReadFile(f.name)
		if err != nil {
			return nil, nil, err
		}
		if len(content) > readgate.MaxShardBytes {
			return nil, nil, fmt.Errorf("%q has grown past the limit for a shard", f.name)
		}
		name := t.prefix + f.name
		b.records = append(b.records, &archive.Shard{
			Name: name, ContentType: TypeOfNew(f.name, content), Content: content, Base: bases[name],
		})
		b.bytes, next[name] = b.bytes+int64(len(content)), baseOf(content)
	}
	return b, next, nil
}

// TypeOfNew returns the type of a shard that is made from a file.
func TypeOfNew(name string, content []byte) string {
	return charset.Guess(ContentType(name, content), content)
}

// ContentType returns the type of a file, by its extension or else by its content.
func ContentType(name string, content []byte) string {
	extension := strings.ToLower(path.Ext(name))
	if extension == ".md" { // agents' usual kind, which not every system lists
		return "text/markdown; charset=utf-8"
	}
	if known := mime.TypeByExtension(extension); known != "" {
		return known
	}
	return http.DetectContentType(content)
}
