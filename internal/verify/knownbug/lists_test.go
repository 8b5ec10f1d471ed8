package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// untested are the open bugs that have no test. Each one's file says why.
var untested = []string{"contradictions", "fleet-collapses"}

func TestEveryOpenBugAndNoOtherIsListedAndMarked(t *testing.T) {
	root := os.DirFS("../../..")
	read := func(name string) string {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	namesIn := func(pattern, text string) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			names = append(names, match[1])
		}
		return names
	}
	listed := namesIn(`journal/bugs/([\w-]+)\.md`, read("docs/guarantees.md")+read("docs/known-issues.md"))
	open, marked := []string{}, slices.Clone(untested)
	for _, dir := range []string{"journal/bugs", "bench", "cmd", "internal"} {
		err := fs.WalkDir(root, dir, func(name string, _ fs.DirEntry, err error) error {
			switch {
			case strings.HasSuffix(name, "_test.go"):
				marked = append(marked, namesIn(`knownbug\.\w+\([\w.]+, "([^"]+)"`, read(name))...)
			case path.Dir(name) == "journal/bugs" && namesIn(`\nStatus: (fixed|intended)\.`, read(name)) == nil:
				open = append(open, strings.TrimSuffix(path.Base(name), ".md"))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(open, listed, marked)))) {
		o, l, m := slices.Contains(open, name), slices.Contains(listed, name), slices.Contains(marked, name)
		if !o || !l || !m {
			t.Errorf("%s: open in the journal: %t; among the known issues: %t; marked in a test: %t", name, o, l, m)
		}
	}
}
