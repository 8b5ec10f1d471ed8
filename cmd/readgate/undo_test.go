package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOperatorDeletesAndReverts(t *testing.T) {
	url := upAlone(t)
	const budget = "q3/c++ budget"
	first := typeIn(t, "900\n", `^\d+\n$`, "put", budget, "--type", "text/csv")
	typeIn(t, "", "No earlier version", "revert", budget)
	second := typeIn(t, "300\n", `^\d+\n$`, "put", budget, "--type", "text/html", "--force")
	typeIn(t, "", "at version "+second+" already", "revert", budget, second)
	typeIn(t, "", "version_gone", "revert", budget, "999999")
	typeIn(t, "", "not a version", "revert", budget, "last")
	typeIn(t, "", "precondition_failed", "revert", budget, "--if-version", first)
	typeIn(t, "", "There is no shard", "revert", "absent")

	ask(http.MethodGet, url+"/s/ann/v1/shards/q3/c++%20budget", "")
	typeIn(t, "", "with the content of version "+first, "revert", budget)
	if status, body := ask(http.MethodPut, url+"/s/ann/v1/shards/plan", "x"); status != http.StatusConflict || !strings.Contains(body, "(revert)") {
		t.Errorf("a commit on the reverted version got %d %s", status, body)
	}
	answer, err := http.Head(url + "/s/bob/v1/shards/q3/c++%20budget")
	must(t, err)
	must(t, answer.Body.Close())
	if got := answer.Header.Get("Content-Type"); !strings.HasPrefix(got, "text/csv") {
		t.Errorf("its type is %s", got)
	}
	typeIn(t, "", "^900\n$", "get", budget)

	typeIn(t, "", "precondition_failed", "rm", budget, "--if-version", second)
	typeIn(t, "", `^Deleted q3/c\+\+ budget at version \d+\.\nerror: absent: .*There is no shard`, "rm", "absent", budget)
	typeIn(t, "", "^$", "ls")
	typeIn(t, "", "There is no shard", "rm", budget)
	typeIn(t, "", "bad_name", "rm", "/tokens")
	typeIn(t, "", "with the content of version "+second, "revert", budget, second)
	typeIn(t, "", "^300\n$", "get", budget)
	typeIn(t, "", "is deleted at version", "revert", budget)
	typeIn(t, "", `^VERSION[^\n]*\n[^\n]*deleted +\(revert\)\n[^\n]*\(revert\)\n[^\n]*deleted +\(rm\)\n`, "history", budget)
}

func TestImportNamesAndLeavesAnAgentsEdit(t *testing.T) {
	url, dir := upAlone(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "plan"), []byte("draft"), 0o644))
	typeIn(t, "", "1 shard new or changed", "import", dir)
	ask(http.MethodGet, url+"/s/ann/v1/shards/plan", "")
	ask(http.MethodPut, url+"/s/ann/v1/shards/plan", "final")
	typeIn(t, "", `plan: written by ann at version \d+.*0 shards new or changed.*error: it left 1 shard.*--force`, "import", dir)
	typeIn(t, "", "^final$", "get", "plan")
	typeIn(t, "", "1 shard new or changed.\n$", "import", dir, "--force")
	typeIn(t, "", "^draft$", "get", "plan")
}
