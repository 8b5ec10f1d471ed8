package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"readgate/internal/cli/worktree"
)

// A gitAtWork puts off a pass.
type gitAtWork string

func (g gitAtWork) Error() string { return "git is in the middle of " + string(g) }

// isGitsDelay reports whether an error may pass once git has ended its work. A repository that is being made or removed gives no answers.
func isGitsDelay(err error) bool {
	return errors.As(err, new(gitAtWork)) || errors.As(err, new(*worktree.Error))
}

// A checkout is a git work tree that has some of the directory's files, as one pass knows it.
type checkout struct {
	repo *worktree.Repo
	// key is its folder in the directory, with a slash. It is empty for the one that has the directory, which is then its folder above.
	key, above string
	outer      *checkout
	// first is from before the pass read any of its files.
	first *worktree.View
}

// inGit returns a file's name from the top of the work tree.
func (c *checkout) inGit(name string) string { return c.above + strings.TrimPrefix(name, c.key) }

func (c *checkout) name() string {
	if c == nil {
		return ""
	}
	return c.key
}

func (c *checkout) mark() worktree.Mark {
	if c == nil {
		return worktree.Mark{}
	}
	return c.first.Mark
}

// look returns the present view. It fails if git is changing the files, or has done so during the pass.
func (c *checkout) look(ctx context.Context) (*worktree.View, error) {
	const shortCommand = 2 * time.Second // under an older lock, only the files that git may have made are held back
	now, err := c.repo.Look(ctx)
	switch {
	case err != nil:
		return nil, err
	case now != nil && now.Busy != "":
		return nil, gitAtWork(now.Busy)
	case now == nil || time.Since(now.Locked).Abs() < shortCommand || !now.Like(c.first.Mark):
		return nil, gitAtWork("a command")
	}
	return now, nil
}

var errHidden = errors.New("a sparse checkout hides it")

// holdsBack returns why a job's file is git's for now, if it is.
func (c *checkout) holdsBack(ctx context.Context, j *job) (reason, err error) {
	if c == nil {
		return nil, nil
	}
	now, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	status, err := c.first.Status(ctx, c.inGit(j.name))
	isNew := j.file.born == 0 || j.file.born >= now.Locked.UnixNano() && j.file.born != j.entry.born
	switch {
	case status == worktree.Unmerged:
		reason = errors.New("git has a conflict in it: resolve that, and git add the file")
	case status == worktree.Hidden && j.file.sum == absent && j.entry.base != absent:
		reason = errHidden
	case !now.Locked.IsZero() && isNew && j.file.sum != j.entry.base && j.file.sum != absent:
		reason = fmt.Errorf("a git command may be writing it, since there is a lock in %s", now.GitDir())
	}
	return reason, err
}

// checkouts finds the checkout of each file: the nearest above it.
type checkouts struct {
	*Mirror
	mu      sync.Mutex
	folders map[string]*checkout
	all     []*checkout
}

func (m *Mirror) newCheckouts() *checkouts {
	return &checkouts{Mirror: m, folders: map[string]*checkout{}}
}

// begin finds the checkout that has the directory.
func (g *checkouts) begin(ctx context.Context) (err error) {
	var found *checkout
	for top, last := g.disk.dir, ""; found == nil && err == nil && top != last; top, last = filepath.Dir(top), top {
		found, err = g.at(ctx, top, checkout{above: strings.TrimPrefix(g.disk.dir+"/", strings.TrimSuffix(top, "/")+"/")})
	}
	g.folders["."] = found
	return err
}

// checkApart fails if the repository of the directory would be synced, under another name than .git.
func (g *checkouts) checkApart() error {
	if c := g.folders["."]; c != nil {
		if name, err := filepath.Rel(g.disk.dir, worktree.Resolve(c.first.GitDir())); err == nil && filepath.IsLocal(name) && g.reaches(name) {
			return fmt.Errorf("%s is git's own: give --exclude %s", filepath.Join(g.Dir, name), filepath.Base(name))
		}
	}
	return nil
}

// at completes a checkout, if a folder is the top of one.
func (g *checkouts) at(ctx context.Context, top string, c checkout) (_ *checkout, err error) {
	if !worktree.IsTop(top) {
		return nil, nil
	}
	repo, _ := g.repos.LoadOrStore(top, &worktree.Repo{Top: top})
	c.repo = repo.(*worktree.Repo)
	if c.first, err = c.repo.Look(ctx); c.first == nil {
		return nil, err
	}
	g.all = append(g.all, &c)
	return &c, nil
}

// of returns the checkout of a folder's files, or nil.
func (g *checkouts) of(ctx context.Context, folder string) (*checkout, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.find(ctx, folder)
}

func (g *checkouts) find(ctx context.Context, folder string) (*checkout, error) {
	found, known := g.folders[folder]
	if known {
		return found, nil
	}
	found, err := g.find(ctx, path.Dir(folder))
	if top := g.disk.path(folder); err == nil && worktree.IsTop(top) && worktree.Resolve(top) == top {
		var inner *checkout
		if inner, err = g.at(ctx, top, checkout{key: folder + "/", outer: found}); inner != nil {
			found = inner
		}
	}
	if err == nil {
		g.folders[folder] = found
	}
	return found, err
}

// check fails if any git is changing the files.
func (g *checkouts) check(ctx context.Context) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.all {
		if _, err := c.look(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *checkouts) marks() map[string]worktree.Mark {
	marks := map[string]worktree.Mark{}
	for _, c := range g.all {
		marks[c.key] = c.first.Mark
	}
	return marks
}

// lastStir returns when git last ran, and whether some file has not been looked at since.
func (m *Mirror) lastStir() (_ time.Time, unseen bool) {
	var last, marked int64
	m.repos.Range(func(_, repo any) bool {
		last = max(last, repo.(*worktree.Repo).Stirred())
		return true
	})
	for _, mark := range m.state.Marks {
		marked = max(marked, mark.Stirred)
	}
	return time.Unix(0, last), last > marked
}

// markOf returns where git stood when a job's file was last seen with its base.
func (p *pass) markOf(j *job) worktree.Mark {
	own, shared := decode(j.entry.mark), p.state.Marks[j.checkout.name()]
	if j.entry.mark != "" && (j.entry.unsettled() || own.Stirred > shared.Stirred) {
		return own
	}
	return shared
}

func encode(mark worktree.Mark) string {
	encoded, _ := json.Marshal(mark) // strings and numbers always encode
	return string(encoded)
}

func decode(encoded string) (mark worktree.Mark) {
	_ = json.Unmarshal([]byte(encoded), &mark) // the zero mark casts the most doubt
	return mark
}
