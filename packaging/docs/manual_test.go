package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

func read(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// The budgets count words as wc does. To make room, cut or simplify: do not raise them.
func TestTheManualIsShort(t *testing.T) {
	for pattern, budget := range map[string]int{"README.md": 999, "docs/*.md": 31000, "docs/design/*.md": 28000} {
		names, err := fs.Glob(repository, pattern)
		if err != nil || len(names) == 0 {
			t.Fatal(pattern, err)
		}
		words := 0
		for _, name := range names {
			words += len(strings.Fields(read(t, name)))
		}
		if words > budget {
			t.Errorf("%s has %d words, and may have %d", pattern, words, budget)
		}
	}
}

var (
	relativeLink = regexp.MustCompile(`\]\(([^\s():#]*)(?:#([^\s()]+))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func hasAnchor(page, anchor string) bool {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

// Links in the journal to code may die, since it describes the code of its time.
func TestEveryLinkToAPageHasItsHeading(t *testing.T) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == "dist") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		for _, l := range relativeLink.FindAllStringSubmatch(read(t, name), -1) {
			target, anchor := path.Join(path.Dir(name), l[1]), l[2]
			if l[1] == "" {
				target = name
			}
			if path.Ext(target) != ".md" {
				continue
			}
			if page, err := fs.ReadFile(repository, target); err != nil || anchor != "" && !hasAnchor(string(page), anchor) {
				t.Errorf("%s has a dead link, %s", name, l[0][1:])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
