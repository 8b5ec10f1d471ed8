package main

import (
	"net/http"
	"path/filepath"
	"regexp"
	"testing"
)

func TestCommandsTakeTheVersionThatARestoredClusterShowsForAnAbsentShard(t *testing.T) {
	file := filepath.Join(t.TempDir(), "backup")
	upAlone(t)
	typeIn(t, "", "Saved 0 shards", "backup", file)
	url := upAlone(t, "--for-restore", file)
	typeIn(t, "", "Restored 0 shards", "restore", file)
	typeIn(t, "", "not in quarantine", "lift-quarantine", "--earlier-agents-stopped")
	ask(http.MethodGet, url+"/s/bob/v1/shards/plan", "")
	shown := regexp.MustCompile(`plan +(\d+)`).FindStringSubmatch(typeIn(t, "", `plan +\d{15} +current`, "why", "bob"))[1]

	typeIn(t, "", "precondition_failed.*at version "+shown, "put", "plan", "--if-version", "1")
	typeIn(t, "spend\n", `^\d+\n$`, "put", "plan", "--if-version", shown)
	typeIn(t, "", "precondition_failed", "put", "plan", "--if-version", shown)
	typeIn(t, "", "readgate diff -- 'plan' "+shown, "why", "bob")
	typeIn(t, "", `\+spend\n$`, "diff", "plan", shown)
	typeIn(t, "", `\+spend\n$`, "diff", "plan", "0")
	typeIn(t, "", "is its absence", "revert", "plan", shown)
}
