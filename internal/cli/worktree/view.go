package worktree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Tick is the longest time for which a file system's clock stands still.
const Tick = 10 * time.Millisecond

// A Mark is where a repository stood at some moment. The zero one is before it existed.
type Mark struct {
	// Branch is HEAD if there is none, and empty if it is not known.
	Branch string `json:"branch,omitzero"`
	Commit string `json:"commit,omitzero"`
	// Moves is the length of the log of HEAD, and LastMove has the commit and the time of its end.
	Moves    int    `json:"moves,omitzero"`
	LastMove string `json:"last_move,omitzero"`
	Stash    string `json:"stash,omitzero"`  // a hash of the list
	Staged   bool   `json:"staged,omitzero"` // the index differs from HEAD
	// Indexed is when the index was written, and Stirred when any command last took a lock. Both are in nanoseconds, by the file system's clock.
	Indexed int64 `json:"indexed,omitzero"`
	Stirred int64 `json:"stirred,omitzero"`
}

// Like reports whether two marks differ at most by commands that have changed nothing, such as git status.
func (m Mark) Like(other Mark) bool {
	m.Stirred = other.Stirred
	return m == other
}

// A move is an entry of the log of HEAD, or of the stash.
type move struct {
	commit  string
	seconds int64
	// own is set if it committed what was in the work tree. Any other move may have written files.
	own bool
	// carries is set if it surely took the files along, which a reset need not.
	carries bool
}

func (m move) String() string { return fmt.Sprint(m.commit, " ", m.seconds) }

// A View is what git has said of a repository.
type View struct {
	Mark
	// Busy says what git is in the middle of, during which the files are nobody's work.
	Busy string
	// Locked is when a command that has not ended took the index, or zero.
	Locked time.Time

	repo                     *Repo
	gitDir, commonDir, hooks string
	moves, stashes           []move // oldest first
	times                    times

	mu      sync.Mutex
	index   map[string]byte // has the tag that ls-files gives each file
	guard   *guard
	guarded time.Time
}

// times has when the index was written, and then when git last made or removed a file in each folder where it takes its locks.
type times [6]int64

func (v *View) timesNow() (now times) {
	for i, name := range []string{v.gitDir + "/index", v.gitDir, v.gitDir + "/logs/HEAD", v.gitDir + "/reftable", v.commonDir + "/reftable", v.commonDir + "/refs"} {
		if info, err := os.Stat(name); err == nil {
			now[i] = info.ModTime().UnixNano()
		}
	}
	return now
}

// last passes over those that lie ahead, as after the clock has been set back.
func (t times) last() (last int64) {
	for _, stirred := range t {
		if stirred <= time.Now().Add(time.Second).UnixNano() {
			last = max(last, stirred)
		}
	}
	return last
}

// Stirred returns when a git command last ran, as far as can be told without asking. It is zero before the first Look.
func (r *Repo) Stirred() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view == nil {
		return 0
	}
	return r.view.timesNow().last()
}

// Look returns the present view, or nil if the .git is no repository.
func (r *Repo) Look(ctx context.Context) (*View, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view != nil && r.view.timesNow() == r.view.times {
		return r.view, nil
	}
	out, err := r.ask(ctx, "", "rev-parse", "--path-format=absolute", "--git-dir", "--git-common-dir", "--git-path", "hooks")
	if failure, ok := errors.AsType[*Error](err); ok && strings.Contains(failure.said, "not a git repository") {
		r.view = nil
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	paths := fields(out, "\n")
	if len(paths) != 3 {
		return nil, &Error{top: r.Top, said: "it must be of version 2.31 or later"}
	}
	v := &View{repo: r, gitDir: paths[0], commonDir: paths[1], hooks: paths[2]}
	v.times = v.timesNow()
	v.Indexed, v.Stirred = v.times[0], v.times.last()
	time.Sleep(min(Tick, Tick-time.Since(time.Unix(0, v.Stirred)))) // so that whatever the answers miss has a later time
	if err := v.fill(ctx); err != nil {
		return nil, err
	}
	if r.view != nil && r.view.Indexed == v.Indexed && r.view.gitDir == v.gitDir {
		r.view.mu.Lock()
		v.index = r.view.index
		r.view.mu.Unlock()
	}
	r.view = v
	return v, nil
}

func (v *View) fill(ctx context.Context) error {
	names := []string{"HEAD", "refs/stash", "MERGE_HEAD", "CHERRY_PICK_HEAD", "REVERT_HEAD"}
	out, err := v.repo.ask(ctx, strings.Join(names, "\n")+"\n", "cat-file", "--batch-check=%(objectname)")
	if err != nil {
		return err
	}
	found := map[string]string{}
	for i, line := range fields(out, "\n") {
		if !strings.Contains(line, " ") {
			found[names[i]] = line
		}
	}
	for _, sign := range [][2]string{ // git has no command that tells of a rebase or a bisection
		{"rebase-merge", "a rebase"}, {"rebase-apply", "a rebase"}, {"MERGE_HEAD", "a merge"}, {"CHERRY_PICK_HEAD", "a cherry-pick"}, {"REVERT_HEAD", "a revert"}, {"BISECT_LOG", "a bisection"},
	} {
		if _, err := os.Lstat(filepath.Join(v.gitDir, sign[0])); err == nil || found[sign[0]] != "" {
			v.Busy = cmp.Or(v.Busy, sign[1])
		}
	}
	for _, lock := range []string{"HEAD.lock", "index.lock"} {
		if info, err := os.Lstat(filepath.Join(v.gitDir, lock)); err == nil {
			v.Locked = info.ModTime()
		}
	}
	branch, _, err := v.repo.askWhether(ctx, "", "symbolic-ref", "-q", "HEAD")
	v.Branch, v.Commit = cmp.Or(strings.TrimSpace(branch), "HEAD"), found["HEAD"]
	if err != nil || v.Commit == "" {
		return err
	}
	if v.moves, err = v.repo.log(ctx, "HEAD"); err != nil {
		return err
	}
	if v.Moves = len(v.moves); v.Moves > 0 {
		v.LastMove = v.moves[v.Moves-1].String()
	}
	if top := found["refs/stash"]; top != "" {
		if v.stashes, err = v.repo.log(ctx, "refs/stash"); err != nil {
			return err
		}
		v.Stash = fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, top, v.stashes)))
	}
	_, clean, err := v.repo.askWhether(ctx, "", "diff-index", "--cached", "--quiet", "HEAD", "--")
	v.Staged = !clean
	return err
}

func (r *Repo) log(ctx context.Context, ref string) (moves []move, err error) {
	out, err := r.ask(ctx, "", "log", "--walk-reflogs", "--date=unix", "--format=%H %gd %gs", ref, "--")
	for _, line := range slices.Backward(fields(out, "\n")) {
		commit, rest, _ := strings.Cut(line, " ")
		_, rest, _ = strings.Cut(rest, "@{")
		date, why, _ := strings.Cut(rest, "} ")
		seconds, _ := strconv.ParseInt(date, 10, 64)
		how, _, _ := strings.Cut(why, ":")
		own := how == "commit" || how == "commit (initial)" || how == "commit (amend)"
		moves = append(moves, move{commit, seconds, own, own || how == "checkout"})
	}
	return moves, err
}

// GitDir is the repository's own folder.
func (v *View) GitDir() string { return v.gitDir }

// MarkAt returns a mark that is no later than a time.
func (v *View) MarkAt(t time.Time) Mark {
	m := Mark{Stash: v.Stash, Staged: v.Staged, Indexed: min(v.Indexed, t.UnixNano()), Stirred: min(v.Stirred, t.UnixNano())}
	if v.Stirred < t.UnixNano() {
		return v.Mark
	}
	since := func(m move) bool { return m.seconds >= t.Unix() }
	if slices.ContainsFunc(v.stashes, since) {
		m.Stash = "earlier"
	}
	if m.Moves = slices.IndexFunc(v.moves, since); m.Moves < 0 {
		m.Commit, m.Moves, m.LastMove = v.Commit, v.Moves, v.LastMove
	} else if m.Moves > 0 {
		m.Commit, m.LastMove = v.moves[m.Moves-1].commit, v.moves[m.Moves-1].String()
	}
	m.Stirred = t.UnixNano() - 1
	return m
}

// movesSince returns every move that may have come after a mark. The last is to the present commit.
func (v *View) movesSince(m Mark) []move {
	is := func(found move) bool { return found.String() == m.LastMove }
	if m.Moves == 0 || m.Moves > len(v.moves) || !is(v.moves[m.Moves-1]) { // git drops the oldest
		m.Moves = slices.IndexFunc(v.moves, is) + 1
	}
	moves, last := slices.Clip(v.moves[m.Moves:]), m.Commit
	if len(moves) > 0 {
		last = moves[len(moves)-1].commit
	}
	if last != v.Commit { // the log may be switched off
		moves = append(moves, move{commit: v.Commit})
	}
	return moves
}

// A Status is what the index says of a file.
type Status byte

// The statuses that matter.
const (
	Untracked Status = 0
	Unmerged  Status = 'M'
	Hidden    Status = 'S' // by a sparse checkout
)

// Status takes a file's name from the top.
func (v *View) Status(ctx context.Context, name string) (Status, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.index == nil {
		out, err := v.repo.ask(ctx, "", "ls-files", "-z", "-t")
		if err != nil {
			return Untracked, err
		}
		v.index = map[string]byte{}
		for _, line := range fields(out, "\x00") {
			v.index[line[2:]] = line[0]
		}
	}
	return Status(v.index[name]), nil
}
