package mirror

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	"unicode"
)

// mayPassFor reports whether some file system would take a name for another.
func mayPassFor(name, other string) bool {
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, name)
	return strings.EqualFold(strings.TrimRight(visible, ". "), other)
}

func isGits(name string) bool { return mayPassFor(name, ".git") || mayPassFor(name, "git~1") }

var headContent = regexp.MustCompile(`^(ref:\s*refs/|[[:xdigit:]]{40})`)

// isGitsHead reports whether a file could make git take its folder for a repository, and run the commands in that folder's config.
func isGitsHead(name string, content []byte) bool {
	return mayPassFor(path.Base(name), "HEAD") && headContent.Match(content)
}

// A checkout is the git work tree that a directory is in, if any. It is only ever read.
type checkout struct{ dir, top, gitDir string }

func findCheckout(dir string) checkout {
	for top := dir; ; top = filepath.Dir(top) {
		gitDir := filepath.Join(top, ".git")
		if _, err := os.Stat(gitDir); err == nil {
			link, _ := os.ReadFile(gitDir) // a further work tree or a submodule has a file
			if other, ok := strings.CutPrefix(strings.TrimSpace(string(link)), "gitdir: "); ok {
				if gitDir = other; !filepath.IsAbs(other) {
					gitDir = filepath.Join(top, other)
				}
			}
			return checkout{dir, top, gitDir}
		}
		if top == filepath.Dir(top) {
			return checkout{}
		}
	}
}

// within returns the name of the repository's folder, if that is in the directory.
func (c checkout) within() (name string, ok bool) {
	dir, _ := filepath.EvalSymlinks(c.dir)
	gitDir, _ := filepath.EvalSymlinks(c.gitDir)
	name, err := filepath.Rel(dir, gitDir)
	return name, c.gitDir != "" && err == nil && filepath.IsLocal(name)
}

// A head says where a checkout stands.
type head struct {
	Branch string `json:"branch"` // or else the commit
	// Moves is the length of the log of HEAD, and Last the end of it. Git may have been on another branch and come back.
	Moves int64  `json:"moves"`
	Last  string `json:"last"` // in hexadecimal, since it need not be text
}

func (c checkout) head() (h head) {
	const lastBytes = 400
	if c.gitDir == "" {
		return h
	}
	branch, _ := os.ReadFile(filepath.Join(c.gitDir, "HEAD"))
	h.Branch = strings.TrimPrefix(strings.TrimSpace(string(branch)), "ref: ")
	if log, err := os.Open(filepath.Join(c.gitDir, "logs/HEAD")); err == nil {
		defer log.Close()
		h.Moves, _ = log.Seek(0, io.SeekEnd)
		last := make([]byte, min(h.Moves, lastBytes))
		_, _ = log.ReadAt(last, h.Moves-int64(len(last))) // what is not found again counts as a change
		h.Last = hex.EncodeToString(last)
	}
	return h
}

// busy says what git is in the middle of, during which the files are nobody's work.
func (c checkout) busy() string {
	const longestCheckout = 30 * time.Second // a lock that is older is held for a commit's message, or by a git that has died
	if c.gitDir == "" {
		return ""
	}
	for _, sign := range [][2]string{
		{"rebase-merge", "a rebase"}, {"rebase-apply", "a rebase"}, {"MERGE_HEAD", "a merge"}, {"CHERRY_PICK_HEAD", "a cherry-pick"}, {"REVERT_HEAD", "a revert"}, {"BISECT_LOG", "a bisection"},
	} {
		if _, err := os.Lstat(filepath.Join(c.gitDir, sign[0])); err == nil {
			return sign[1]
		}
	}
	for _, lock := range []string{"index.lock", "HEAD.lock"} {
		if info, err := os.Lstat(filepath.Join(c.gitDir, lock)); err == nil && time.Since(info.ModTime()) < longestCheckout {
			return "a command"
		}
	}
	return ""
}

// leftSince returns the commits that a checkout or a reset has moved away from.
func (c checkout) leftSince(earlier head) map[string]bool {
	log, _ := os.ReadFile(filepath.Join(c.gitDir, "logs/HEAD"))
	last, _ := hex.DecodeString(earlier.Last)
	if _, after, found := bytes.Cut(log, last); found { // git drops the oldest lines
		log = after
	}
	left := map[string]bool{}
	for line := range strings.Lines(string(log)) {
		from, _, _ := strings.Cut(line, " ")
		if _, why, _ := strings.Cut(line, "\t"); strings.Trim(from, "0") != "" && (strings.HasPrefix(why, "checkout:") || strings.HasPrefix(why, "reset:")) {
			left[from] = true
		}
	}
	return left
}

// switchedSince returns a test for the files that differ from an earlier branch's, or whose committed work has been left behind since. If git cannot say, it holds for all.
func (c checkout) switchedSince(ctx context.Context, earlier, now head) func(name string) bool {
	differs, unknown := map[string]bool{}, false
	compare := func(args ...string) {
		diff := exec.CommandContext(ctx, "git", append([]string{"diff-tree", "-r", "-z", "--name-only", "--relative"}, args...)...)
		diff.Dir, diff.Env = c.dir, append(os.Environ(), "GIT_DIR="+c.gitDir, "GIT_WORK_TREE="+c.top) // or git would look for a repository among the shards
		names, err := diff.Output()
		unknown = unknown || err != nil
		for name := range bytes.SplitSeq(names, []byte{0}) {
			differs[string(name)] = true
		}
	}
	if earlier.Branch != now.Branch {
		compare("--end-of-options", earlier.Branch, "HEAD", "--")
	}
	for commit := range c.leftSince(earlier) {
		compare("--merge-base", "--end-of-options", "HEAD", commit, "--")
	}
	return func(name string) bool { return unknown || differs[name] }
}
