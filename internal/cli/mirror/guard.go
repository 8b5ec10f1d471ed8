package mirror

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"readgate/internal/cli/worktree"
)

func isGits(name string) bool {
	folded := worktree.Fold(name)
	return folded == ".git" || folded == "git~1"
}

var headContent = regexp.MustCompile(`^(ref:\s*refs/|[[:xdigit:]]{40})`)

// isGitsHead reports whether a file could make git take its folder for a repository, and run the commands in that folder's config.
func isGitsHead(name string, content []byte) bool {
	return worktree.Fold(path.Base(name)) == "head" && headContent.Match(content)
}

// layout has the names in a repository's own folder.
var layout = strings.Fields("head config config.worktree commondir gitdir hooks info objects refs packed-refs reftable index shallow logs modules worktrees remotes branches")

var errHeeded = errors.New("git would run it, or read it as its configuration, so it takes no change from the cluster")

// guard fails if a file is not to be written or removed, since whoever may write its shard could then steer git on this machine.
func (g *checkouts) guard(ctx context.Context, name string) error {
	file := g.disk.path(name)
	if folded := worktree.Fold(file); path.Base(folded) == ".gitconfig" || strings.Contains(folded, "/.config/git/") {
		return errHeeded
	}
	for ; file != filepath.Dir(file); file = filepath.Dir(file) {
		if slices.Contains(layout, worktree.Fold(filepath.Base(file))) && hasGitsHead(filepath.Dir(file)) { // as a bare repository has
			return errHeeded
		}
	}
	c, err := g.of(ctx, path.Dir(name))
	if c == nil && err == nil {
		c = &checkout{first: g.outside}
	}
	for heeded := false; c != nil && err == nil; c = c.outer {
		if heeded, err = c.first.Heeds(ctx, g.disk.dir, name); heeded {
			return errHeeded
		}
	}
	return err
}

func hasGitsHead(folder string) bool {
	opened, err := os.OpenFile(folder, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer opened.Close()
	head, _ := readIn(opened, "HEAD")
	return headContent.Match(head.bytes)
}
