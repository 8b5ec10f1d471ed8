// Command docs gathers the documents that ship in a release into one directory.
//
// They keep their paths, so links between them still work. A release has no source, so a
// link into that becomes plain text. A link to a file that does not exist is an error.
package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// shipped matches the files of a release, from the top of the repository.
var shipped = []string{"README.md", "LICENSE*", "CHANGELOG.md", "docs/*", "packaging/*.toml", "packaging/*.service", "packaging/proxies/*"}

// link matches an inline link to a relative path. Its groups are the text and the path.
var link = regexp.MustCompile(`\[([^\[\]]*)\]\(([^\s():#]+)(?:#[^\s()]*)?\)`)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage, at the top of the repository: go run ./packaging/docs NEW-DIRECTORY")
		os.Exit(2)
	}
	if err := gather(os.DirFS("."), os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func gather(source fs.FS, dir string) error {
	names, err := shippedFiles(source)
	if err != nil {
		return err
	}
	var dead error
	for name := range names {
		content, err := fs.ReadFile(source, name)
		if err != nil {
			return err
		}
		if path.Ext(name) == ".md" {
			content, err = unlinkSource(source, names, name, content)
			dead = errors.Join(dead, err)
		}
		to := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, content, 0o644)); err != nil {
			return err
		}
	}
	return dead
}

// shippedFiles returns the files that match shipped, or lie in a directory that does.
func shippedFiles(source fs.FS) (map[string]bool, error) {
	names := map[string]bool{}
	for _, pattern := range shipped {
		matches, err := fs.Glob(source, pattern)
		for _, match := range matches {
			err = errors.Join(err, fs.WalkDir(source, match, func(name string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					names[name] = true
				}
				return err
			}))
		}
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// unlinkSource rewrites a page's links to what is not shipped, and reports those that are dead.
func unlinkSource(source fs.FS, names map[string]bool, page string, content []byte) (rewritten []byte, dead error) {
	rewritten = link.ReplaceAllFunc(content, func(whole []byte) []byte {
		groups := link.FindSubmatch(whole)
		text, target := string(groups[1]), path.Join(path.Dir(page), string(groups[2]))
		if _, err := fs.Stat(source, target); err != nil {
			dead = errors.Join(dead, fmt.Errorf("%s links to %s, which does not exist", page, target))
		}
		switch {
		case names[target]:
			return whole
		case strings.Trim(text, "`/") == target:
			return fmt.Appendf(nil, "`%s` in the source", target)
		default:
			return fmt.Appendf(nil, "%s (`%s` in the source)", text, target)
		}
	})
	return rewritten, dead
}
