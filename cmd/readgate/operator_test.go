package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"readgate/internal/verify/ports"
)

// upAlone starts one node, and points the commands at it.
func upAlone(t *testing.T, flags ...string) (url string) {
	t.Helper()
	dir, port := t.TempDir(), ports.Reserve(t)
	startProgram(t, append([]string{"up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB"}, flags...)...)
	awaitClusterFile(t, dir, 1)
	t.Setenv("READGATE_URL", urlOf(port))
	return urlOf(port)
}

// typeIn runs a command, and checks its output and any error against a pattern.
func typeIn(t *testing.T, stdin, pattern string, args ...string) string {
	t.Helper()
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(args)
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&out)
	root.SetErr(&out)
	if err := root.ExecuteContext(t.Context()); err != nil {
		fmt.Fprint(&out, "error: ", err)
	}
	if !regexp.MustCompile("(?s)" + pattern).MatchString(out.String()) {
		t.Fatalf("readgate %q printed %q, which does not match %q", args, out.String(), pattern)
	}
	return strings.TrimSpace(out.String())
}

func TestAnOperatorLooksAtShardsAndSessions(t *testing.T) {
	url := upAlone(t)
	const budget = "q3/budget é&?"
	first := typeIn(t, "rent 10\n", `^\d+\n$`, "put", budget, "--if-version", "0")
	typeIn(t, "", "precondition_failed", "put", budget, "--if-version", "0")
	typeIn(t, "", `\+rent 10\n$`, "diff", budget)
	ask(http.MethodGet, url+"/s/planner/v1/shards/q3/budget%20%C3%A9&%3F", "")
	ask(http.MethodGet, url+"/s/planner/v1/shards?prefix=q3/", "")
	typeIn(t, "", "Nothing that planner has read has changed", "why", "planner")

	typeIn(t, "rent 12\n", `^\d+\n$`, "put", budget, "--if-version", first)
	ask(http.MethodPut, url+"/s/ann/v1/shards/q3/%1B%5B2J", "\xff")
	typeIn(t, "", `listing\) +\d+ +STALE.*ann created.*budget é&\? +`+first+` +STALE.*written by \(put\).*2 stale reads`, "why", "planner")
	typeIn(t, "", "No read counts for nobody", "why", "nobody")
	typeIn(t, "", "^rent 12\n$", "get", budget)
	typeIn(t, "", "^rent 10\n$", "get", budget, "--version", first)
	typeIn(t, "", "-rent 10\n\\+rent 12\n$", "diff", budget)
	typeIn(t, "", `^VERSION.*\n`+first+` .*8 B +\(put\)\n$`, "history", budget)
	typeIn(t, "", `^"q3/\\x1b\[2J"\nq3/budget é&\?\n$`, "ls", "q3")
	typeIn(t, "", "^Binary", "diff", "q3/\x1b[2J")

	ask(http.MethodDelete, url+"/s/ann/v1/shards/q3/%1B%5B2J", "")
	typeIn(t, "", "was deleted at version", "get", "q3/\x1b[2J")
	typeIn(t, "", "There is no shard", "history", "absent")
	typeIn(t, "", "version_gone", "diff", budget, "999999")
	typeIn(t, "", "bad_name", "get", "/tokens")
	typeIn(t, strings.Repeat("x", 5<<20), "too_large", "put", "large")
}

func TestAnOperatorImportsBacksUpRestoresAndExports(t *testing.T) {
	from, to, file := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(filepath.Join(from, "plan"), []byte("the plan"), 0o644))
	must(t, os.Symlink("plan", filepath.Join(from, "link")))
	upAlone(t)
	typeIn(t, "", "link: .*nothing was imported", "import", from)
	typeIn(t, "", "Imported 1 file", "import", from, "--skip-unfit")
	typeIn(t, "", "Saved 1 shard", "backup", file)
	typeIn(t, "", "Verified 1 shard", "restore", "--verify", file)
	typeIn(t, "", "is no folder or bucket", "restore", file, "--at", "10m")
	typeIn(t, "", "has no continuous backup", "restore", "--verify", from)
	typeIn(t, "", "add --follow", "backup", file, "--keep", "1h")
	piped, err := os.Create(file)
	must(t, err)
	toPipe := rootCommand()
	toPipe.SetArgs([]string{"backup", "-"})
	toPipe.SetOut(piped)
	toPipe.SetErr(t.Output())
	must(t, toPipe.ExecuteContext(t.Context()))
	must(t, piped.Close())
	typeIn(t, "", "not a Readgate archive", "restore", filepath.Join(from, "plan"))
	typeIn(t, "", "--for-restore", "restore", file)

	url := upAlone(t, "--for-restore", file)
	typeIn(t, "", "waiting for readgate restore", "cluster", "status")
	typeIn(t, "", "Restored 1 shard", "restore", file)
	expectPlan(t, url)
	typeIn(t, "", "in quarantine since a restore", "why", "reader")
	typeIn(t, "", "error: stop every agent", "lift-quarantine")
	typeIn(t, "", "not in quarantine", "lift-quarantine", "--earlier-agents-stopped")
	typeIn(t, "", "Exported 1 shard", "export", to)
	if plan, _ := os.ReadFile(filepath.Join(to, "plan")); string(plan) != "the plan" {
		t.Errorf("the exported plan is %q", plan)
	}
}
