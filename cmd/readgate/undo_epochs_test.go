package main

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// createAs has the session team/task-1 create a shard with a new token.
func createAs(t *testing.T, shard string) {
	t.Helper()
	token := tokenIn(typeIn(t, "", "rg_", "token", "issue", "team", "--write", "/"))
	expectAnswer(t, http.MethodPut, os.Getenv("READGATE_URL")+"/t/"+token+"/s/task-1/v1/shards/"+shard, "text of "+shard, http.StatusOK)
}

func TestARevertSparesANamesakeInAnotherEpoch(t *testing.T) {
	upWithAdmin(t)
	createAs(t, "old")
	typeIn(t, "", "^[^:]*$", "epoch", "retire", "0", "--agents-have-stopped")
	createAs(t, "new")

	typeIn(t, "", `error: nothing was changed.*"team \(epoch 0\)/task-1" "team \(epoch 1\)/task-1"`, "revert", "--session", "team/task-1", "--since", "1h")
	typeIn(t, "", "^text of old$", "get", "old")
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "team (epoch 0)/task-1", "--since", "1h")
	typeIn(t, "", "error: ", "get", "old")
	typeIn(t, "", "^text of new$", "get", "new")
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "team (epoch 1)/task-1", "--since", "1h")
}

func TestWhyTakesTheFullNameOfEpochZero(t *testing.T) {
	upWithAdmin(t)
	createAs(t, "draft")
	typeIn(t, "", "draft", "why", "team (epoch 0)/task-1")
}

// upWithAdmin starts a cluster, and has the commands use its first admin token.
func upWithAdmin(t *testing.T) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "admin.token")
	must(t, os.WriteFile(file, []byte("the-first-admin-token"), 0o600))
	upAlone(t, "--admin-token-file", file)
	t.Setenv("READGATE_TOKEN", "the-first-admin-token")
}

func tokenIn(printed string) string { return regexp.MustCompile(`rg_\w+`).FindString(printed) }
