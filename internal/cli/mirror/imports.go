package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/cli/worktree"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// DropDoubted takes out of an import's bases those that git may have made untrue since their record was written, and returns their shards.
// Git puts a file back, and not a record that it ignores. A file may still go back over the directory's own imports.
func DropDoubted(ctx context.Context, client *admin.Client, dir, prefix, record string, bases transfer.Bases) (doubted []string, err error) {
	written, err := os.Stat(record)
	if len(bases) == 0 || err != nil {
		return nil, nil
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	m := &Mirror{remote: remote{client, prefix}}
	if m.disk, err = openToRead(worktree.Resolve(dir)); err != nil {
		return nil, err
	}
	defer m.disk.root.Close()
	git := m.newCheckouts()
	var mute *worktree.Error // as in a container without git, where every file that is newer than the record is in doubt
	if err := git.begin(ctx); err != nil && !errors.As(err, &mute) {
		return nil, err
	}
	if committed, err := isCommitted(ctx, git.folders["."], record); committed || err != nil {
		return nil, err
	}
	var changed []*job
	for _, shard := range slices.Sorted(maps.Keys(bases)) {
		name, beneath := strings.CutPrefix(shard, prefix)
		if !beneath || !filepath.IsLocal(name) {
			continue
		}
		j := &job{name: name}
		if mute == nil {
			if j.checkout, err = git.of(ctx, path.Dir(name)); err != nil {
				return nil, err
			} else if j.checkout == nil || j.checkout.first.MarkAt(written.ModTime()) == j.checkout.mark() {
				continue
			}
		}
		found, err := m.disk.read(name)
		isOlder := found.born != 0 && found.born < written.ModTime().UnixNano()
		if err == nil && found.sum != absent && !bytes.Equal(found.sum[:], bases[shard]) && !isOlder {
			changed = append(changed, j)
		}
	}
	for jobs := range slices.Chunk(changed, batchFiles) {
		asked := inquiries{jobs: jobs}
		for _, j := range jobs {
			var doubt bool
			if doubt, err = m.doubts(ctx, &asked, j, written.ModTime(), bases[prefix+j.name]); err != nil {
				break
			} else if doubt {
				delete(bases, prefix+j.name)
				doubted = append(doubted, prefix+j.name)
			}
		}
		if asked.close(); err != nil {
			return nil, err
		}
	}
	return doubted, nil
}

// isCommitted reports whether a record is as git has it, so that the two have changed together.
func isCommitted(ctx context.Context, c *checkout, record string) (bool, error) {
	record, err := filepath.Abs(record)
	if c == nil || err != nil {
		return false, err
	}
	name, beneath := strings.CutPrefix(worktree.Resolve(record), c.repo.Top+"/")
	content, err := os.ReadFile(record)
	if !beneath || err != nil {
		return false, err
	}
	q := c.first.Since(c.mark(), nil)
	defer q.Close()
	inHead, err := q.InHead(ctx, name)
	return inHead.Like(textOf(content).inGit()), err
}

// doubts reports whether an import would undo somebody's change of a shard that still has its base.
func (m *Mirror) doubts(ctx context.Context, asked *inquiries, j *job, recorded time.Time, base []byte) (bool, error) {
	answer, err := m.remote.client.Open(ctx, http.MethodGet, operator.ShardPath+"?"+url.Values{"name": {m.remote.prefix + j.name}}.Encode(), nil, nil)
	if codeOf(err) == api.NotFound {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	shard := textOf(content)
	if err != nil || !bytes.Equal(shard.sum[:], base) { // the import leaves it anyway
		return false, err
	}
	if j.file, err = m.disk.read(j.name); err != nil {
		return false, err
	}
	defer func() { j.file = file{} }()
	origin := worktree.Origin{Source: worktree.Replaced}
	if j.checkout != nil {
		origin, err = asked.origin(ctx, j, j.checkout.first.MarkAt(recorded), worktree.File{Base: shard.inGit()})
	}
	if err != nil || origin.Source != worktree.Replaced {
		return origin.Source == worktree.Foreign, err
	}
	past, err := m.remote.past(ctx, "", j.name)
	return !past.Whole || slices.ContainsFunc(past.Versions, func(v operator.PastVersion) bool { return !v.Imported }), err
}
