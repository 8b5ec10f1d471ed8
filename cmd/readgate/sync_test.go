package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A limit on the size of files stands for a full disk.
func TestASyncEndsWhenItsDiskTakesNoMore(t *testing.T) {
	node, dir := upAlone(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "notes"), []byte("short\n"), 0o600))
	typeIn(t, "", "1 sent", "sync", dir, "--once")
	long := strings.Repeat("A line of the plan.\n", 40_000)
	annSends(node, "notes", "GET", "")
	annSends(node, "notes", "PUT", long)
	for _, blocks := range []string{"200", "1", "0"} {
		sync := program(t, "sync", dir, "--once")
		sync.Path, sync.Args = "/bin/sh", append([]string{"sh", "-c", "ulimit -f " + blocks + `; exec "$@"`, "sh"}, sync.Args...)
		if said, _ := sync.CombinedOutput(); sync.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "make room") {
			t.Errorf("with %s blocks it ended with %v, and said: %s", blocks, sync.ProcessState, said)
		}
	}
	typeIn(t, "", "1 received", "sync", dir, "--once")
}

func TestAnImportLeavesAShardWhoseFileWasEditedOnAnOldBranch(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	node, dir := upAlone(t), t.TempDir()
	git := func(commands string) {
		t.Helper()
		for command := range strings.SplitSeq(commands, ";") {
			git := exec.Command("git", append([]string{"-C", dir, "-c", "user.name=a", "-c", "user.email=a@example.com"}, strings.Fields(command)...)...)
			git.Env = []string{"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "PATH=" + os.Getenv("PATH")}
			if out, err := git.CombinedOutput(); err != nil {
				t.Fatalf("git %s: %v: %s", command, err, out)
			}
		}
	}
	imports := func(text, want string) {
		t.Helper()
		must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte(text), 0o600))
		typeIn(t, "", want, "import", dir, "--exclude", ".git")
	}
	imports("Plan\nhall\n", "1 shard new")
	git("init -b main;add plan;commit -m first;switch -c trial")
	imports("Plan\nhall\ntrial\n", "1 shard new")
	git("commit -am trial;switch main")
	imports("A plan\nhall\n", "1 shard new") // which goes back only over its own import
	path := os.Getenv("PATH")
	t.Setenv("PATH", "") // as in a container
	must(t, os.Remove(filepath.Join(dir, "plan")))
	imports("A plan\nhall\nagain\n", "1 shard new")
	t.Setenv("PATH", path)
	git("commit -am second;switch -c review")
	annSends(node, "plan", "GET", "")
	annSends(node, "plan", "PUT", "A plan\nhall\npaid\n")
	imports("A plan\nhall\npaid\n", "0 shards new")
	git("commit -am agents")
	imports("A plan\nhall\npaid\nband\n", "1 shard new")
	git("commit -am band;switch main")
	for range 2 {
		imports("The plan\nhall\n", "and left so.*error: ")
	}
}
