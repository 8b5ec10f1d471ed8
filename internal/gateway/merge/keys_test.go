package merge

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

// Sessions store keys and ids, and the dealer is sent keys. The digests were taken from release 9, and must not change while a node of it may serve.
func TestKeysAndIDsAreThoseOfVersion9(t *testing.T) {
	const markdown = "# Board\r\nLast updated: 9\r\nKeep it updated.\n\n## Open\nAnn:\n*  [ ] T1  hall\n    updated: 1\n\tx\n2. T2 after T1\n\n| id | updated |\n|--|--|\n| T3 |  x |\n```\n- y\n```\n{\"id\": \"T4\"}\n"
	for _, c := range []struct {
		kind       Kind
		text, want string
	}{
		{List, markdown, "6637d134f10bd545"},
		{Sections, markdown, "4611b4cef5c76a80"},
		{List, `{"last_updated": 1, "tasks": [{"id": "T1", "n": [1, 2]}, 7]}`, "854003fed62b5c6b"},
		{List, `{"T1": {"owner": null}, "b": "T2"}`, "9151fa3800eb739f"},
	} {
		var entries []Entry
		for _, e := range Between(nil, (&Declaration{Kind: c.kind, Stamp: "updated", ID: regexp.MustCompile(`T[0-9]+`)}).text(c.text)).Added {
			if !e.Frame {
				entries = append(entries, Entry{Key: e.Key, IDs: slices.Compact(slices.Sorted(slices.Values(e.IDs)))})
			}
		}
		if got := fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(entries))); got != c.want {
			t.Errorf("%q has the digest %s", c.text, got)
		}
	}
}
