package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

func TestPutNeedsTheVersionThatWasReadOrForce(t *testing.T) {
	url := upAlone(t)
	typeIn(t, "first", `^\d+\n$`, "put", "log")
	read, _, _ := strings.Cut(typeIn(t, "", `^\d+\nfirst$`, "get", "log", "--show-version"), "\n")
	ask(http.MethodGet, url+"/s/ann/v1/shards/log", "")
	ask(http.MethodPut, url+"/s/ann/v1/shards/log", "ann's")

	typeIn(t, "mine", "error: log exists.*--if-version.*--force", "put", "log")
	typeIn(t, "mine", "precondition_failed", "put", "log", "--if-version", read)
	typeIn(t, "mine", "none of the others", "put", "log", "--if-version", read, "--force")
	typeIn(t, "", "^ann's$", "get", "log")
	typeIn(t, "mine", `^\d+\n$`, "put", "log", "--force")
	typeIn(t, "", "^mine$", "get", "log")
}

func TestEditSavesOnlyOverTheVersionThatItShowed(t *testing.T) {
	url := upAlone(t)
	t.Setenv("TMPDIR", t.TempDir())
	edit := func(editor, pattern string) string {
		t.Helper()
		t.Setenv("VISUAL", editor)
		return typeIn(t, "", pattern, "edit", "q3/the plan.md")
	}
	edit("echo one >>", `^\d+\n$`)
	edit("echo two >>", `^\d+\n$`)
	edit("ls", `shard\.md\nNothing was changed`)
	edit("! echo three >>", "error: nothing was saved, since the editor")
	typeIn(t, "", "^one\ntwo\n$", "get", "q3/the plan.md")

	// The editor stays open until an agent's write has been accepted.
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(pipe, 0o600))
	var agent sync.WaitGroup
	agent.Go(func() {
		open, _ := os.OpenFile(pipe, os.O_WRONLY, 0)
		defer open.Close()
		ask(http.MethodGet, url+"/s/ann/v1/shards/q3/the%20plan.md", "")
		ask(http.MethodPut, url+"/s/ann/v1/shards/q3/the%20plan.md", "ann's")
	})
	_, kept, _ := strings.Cut(edit("cat "+pipe+"; echo mine >>", "was changed while you edited it.*readgate diff"), "Your text is in ")
	agent.Wait()
	typeIn(t, "", "^ann's$", "get", "q3/the plan.md")
	if text, err := os.ReadFile(kept); string(text) != "one\ntwo\nmine\n" {
		t.Errorf("the kept text is %q: %v", text, err)
	}
}

func TestEditNamesNoFileThatLacksTheText(t *testing.T) {
	upAlone(t)
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	t.Setenv("VISUAL", "rm")
	typeIn(t, "", "no such file or directory$", "edit", "plan")

	// The write fails in a folder whose path leaves room for the command's folder, of up to 25 bytes, and none for its file.
	for deeper := dir; os.MkdirAll(filepath.Join(deeper, strings.Repeat("x", 24)), 0o700) == nil; deeper += "/deeper" {
		dir = deeper
	}
	t.Setenv("TMPDIR", dir)
	typeIn(t, "", "the editor was not started.*too long$", "edit", "plan.a_long_extension")
	if left, err := filepath.Glob(filepath.Join(dir, "readgate-edit-*")); len(left) > 0 || err != nil {
		t.Errorf("%d folders are left: %v", len(left), err)
	}
}
