package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestLinksIntoTheSourceBecomeTextAndDeadOnesAreNamed(t *testing.T) {
	dir := t.TempDir()
	err := gather(fstest.MapFS{
		"README.md":    {},
		"docs/page.md": {Data: []byte("[a](../README.md#top) [b](../code/b.go) [code/](../code) [c](https://example.com/c) [d](#d) [e](gone.md)")},
		"code/b.go":    {},
	}, dir)
	if err == nil || err.Error() != "docs/page.md links to docs/gone.md, which does not exist" {
		t.Errorf("the error is %v", err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "docs", "page.md"))
	if want := "[a](../README.md#top) b (`code/b.go` in the source) `code` in the source [c](https://example.com/c) [d](#d) "; !strings.HasPrefix(string(page), want) {
		t.Errorf("the page is %s", page)
	}
}

func TestTheReleaseHasItsDocumentsAndNoDeadLink(t *testing.T) {
	dir := t.TempDir()
	if err := gather(os.DirFS("../.."), dir); err != nil {
		t.Fatal(err)
	}
	// Everything that the gathered pages link to must now be among them.
	if err := gather(os.DirFS(dir), t.TempDir()); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"README.md", "docs/alerts.yml", "docs/operating.md", "packaging/node.toml"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
}
