package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"readgate"
)

// Patterns say which files and directories are left out, by their last names.
type Patterns []string

// Check refuses a pattern that cannot match.
func (p Patterns) Check() error {
	for _, pattern := range p {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("%q: %w", pattern, err)
		}
		if strings.Contains(pattern, "/") {
			return fmt.Errorf("%q would exclude nothing: a pattern matches the last name in a path, so give it without a slash", pattern)
		}
	}
	return nil
}

// Match reports whether a last name is left out. Those of Readgate's own records always are.
func (p Patterns) Match(name string) bool {
	return isRecord(name) || slices.ContainsFunc(p, func(pattern string) bool {
		matched, _ := path.Match(pattern, name) // Check has seen to it
		return matched
	})
}

// Walk visits all that is beneath a folder of dir, which is empty or ends in a slash. It follows no link. It visits a directory before it
// lists it, and once more with the error if it cannot. visit may return fs.SkipDir for a directory. Package io/fs cannot name what is not UTF-8.
func Walk(ctx context.Context, dir, folder string, leftOut func(lastName string) bool, visit func(name string, info fs.FileInfo, err error) error) error {
	entries, err := os.ReadDir(filepath.Join(dir, folder))
	if err != nil {
		return visit(strings.TrimSuffix(folder, "/"), nil, err)
	}
	for _, entry := range entries {
		if leftOut(entry.Name()) {
			continue
		}
		name := folder + entry.Name()
		info, failure := entry.Info()
		if err = visit(name, info, failure); err == nil && failure == nil && info.IsDir() {
			err = Walk(ctx, dir, name+"/", leftOut, visit)
		}
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// Unfit returns why a file cannot be a shard, or nothing.
func Unfit(shard string, info fs.FileInfo) string {
	switch {
	case !info.Mode().IsRegular():
		return "it is a link or a special file"
	case !readgate.ValidShard(shard):
		return fmt.Sprintf("a shard's name is at most %d bytes of UTF-8", readgate.MaxNameBytes)
	case info.Size() > readgate.MaxShardBytes:
		return fmt.Sprintf("a shard is at most %d MiB", readgate.MaxShardBytes>>20)
	}
	return ""
}
