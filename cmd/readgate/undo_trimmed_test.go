package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"readgate/internal/node"
	"readgate/internal/verify/knownbug"
)

func TestARevertKeepsAMovedCopyOfATrimmedSource(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "tmp", "copy": "open"}`, "open")
	commitAs(t, "rogue", `{"shard": "notes", "content": "I have started, and will report later on"}`)
	resetRogue(t)
	act(t, "bob", "PUT", "open", "Something else")
	act(t, "bob", "DELETE", "open", "")
	eventually(t, "the copied version is trimmed", func() bool {
		typeIn(t, "", "", "put", "clock") // history ages with the log
		return !strings.Contains(typeIn(t, "", "", "history", "open"), "(put)")
	})
	moveAs(t, "rogue", "tmp", "doing")
	typeIn(t, "", "", revertRogue...)
	expectShards(t, map[string]string{"doing": "Book the hall"})
}

func TestARevertKeepsCopiesOfATrimmedSourceThatWasRewritten(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
	act(t, "bob", "PUT", "open", "Something else")
	eventually(t, "the copied version is trimmed", func() bool {
		typeIn(t, "", "", "put", "clock")
		return !strings.Contains(typeIn(t, "", "", "history", "open"), "(put)")
	})
	typeIn(t, "", "Reverted 0 shards", revertRogue...)
	expectShards(t, map[string]string{"doing": "Book the hall"})
}

func TestARevertKeepsWhatMayRestOnReadsThatAreNotOnRecord(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	typeIn(t, "# Notes\n", "", "put", "notes")
	act(t, "rogue", "PUT", "early", "Junk")
	reads := []string{"notes", "open"}
	for range 1200 { // these come first, and fill the read set's room
		name := "a/"
		for len(name) < 450 {
			name += rand.Text()
		}
		reads = append(reads, name)
	}
	commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing", "copy": "open"}, {"shard": "notes", "content": %q}`, "# Notes\n"+undoneTask), reads...)
	act(t, "bob", "DELETE", "open", "")
	typeIn(t, "", "not on record.*Reverted 1 shard", revertRogue...)
	expectShards(t, map[string]string{"doing": "Book the hall", "notes": "Book the hall"})
}

func TestAnOldReadOfAnUnchangedPartHoldsNothing(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	const rules = "# Rules\nBe kind\n# Log\n"
	typeIn(t, "", "", "cluster", "set", "--parts", "board")
	typeIn(t, rules, "", "put", "board")
	expectAnswer(t, http.MethodGet, os.Getenv("READGATE_URL")+"/s/rogue/v1/parts/board?section=Rules", "", http.StatusOK)
	act(t, "bob", "PUT", "board", rules+"one\n")
	eventually(t, "the version that was read is trimmed", func() bool {
		typeIn(t, "", "", "put", "clock")
		return !strings.Contains(typeIn(t, "", "", "history", "board"), "(put)")
	})
	commitAs(t, "rogue", `{"shard": "new", "content": "spam"}`)
	typeIn(t, "", "Reverted 1 shard", revertRogue...)
}

// awaitTrim waits until only one version of a shard is kept.
func awaitTrim(t *testing.T, shard string) {
	eventually(t, "the old versions are trimmed", func() bool {
		typeIn(t, "", "", "put", "clock")
		return strings.Count(typeIn(t, "", "", "history", shard), "\n") == 1 // after the heading
	})
}

func TestARevertKeepsTextThatWasCutBeforeTheHistoryBegins(t *testing.T) {
	for name, c := range map[string]struct{ method, rest, later string }{
		"a cut":                         {"PUT", "Nothing", ""},
		"a deletion":                    {"DELETE", "", ""},
		"a cut that another wrote over": {"PUT", "Nothing", "Something else"},
	} {
		t.Run(name, func(t *testing.T) {
			serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
			typeIn(t, undoneTask, "", "put", "open")
			act(t, "rogue", c.method, "open", c.rest)
			if c.later != "" {
				act(t, "rogue", "PUT", "status", "Busy") // so that its next fetch replaces its read
				act(t, "bob", "PUT", "open", c.later)
			}
			awaitTrim(t, "open")
			since := act(t, "bob", "PUT", "mark", "")
			commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing", "content": %q}`, undoneTask), "open")
			typeIn(t, "", "a version of open that is no longer kept.*Reverted 0 shards", "revert", "--session", "rogue", "--since", since)
			expectShards(t, map[string]string{"doing": "Book the hall"})
		})
	}
}

func TestTrimmedVersionsThatTheSessionDidNotReplaceHoldNothing(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, undoneTask, "", "put", "open")
	act(t, "rogue", "PUT", "notes", "I have started")
	act(t, "bob", "PUT", "open", "Nothing")
	awaitTrim(t, "open")
	since := act(t, "bob", "PUT", "mark", "")
	commitAs(t, "rogue", `{"shard": "new", "content": "spam"}`, "open", "notes")
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "rogue", "--since", since)
}

func TestARevertKeepsTextThatWasCutBeforeItsSessionWasReset(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	typeIn(t, undoneTask, "", "put", "open")
	act(t, "rogue", "PUT", "open", "Nothing")
	resetRogue(t)
	awaitTrim(t, "open")
	since := act(t, "bob", "PUT", "mark", "")
	act(t, "rogue", "PUT", "doing", undoneTask)
	said := typeIn(t, "", "Reverted", "revert", "--session", "rogue", "--since", since)
	knownbug.Open(t, "revert-erases-cut-text-after-trim", strings.Contains(said, "Reverted 0 shards"), "the revert said: %s", said)
}
