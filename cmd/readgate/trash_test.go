package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/server/operator"
)

func withoutHistory(c *node.Config) { c.HistoryBytes = 1 }

// awaitTrim waits until only one version of a shard is kept.
func awaitTrim(t *testing.T, shard string) {
	eventually(t, "the old versions are trimmed", func() bool {
		typeIn(t, "", "", "put", "clock", "--force")                         // history ages with the log
		return strings.Count(typeIn(t, "", "", "history", shard), "\n") == 1 // after the heading
	})
}

// inTrash returns the contents that the trash has of a shard or a folder.
func inTrash(t *testing.T, name string) (contents []string) {
	for line := range strings.Lines(typeIn(t, "", `^(\{|$)`, "trash", "list", name, "--json")) {
		var e operator.Trashed
		must(t, json.Unmarshal([]byte(line), &e))
		contents = append(contents, typeIn(t, "", "", "get", e.Shard, "--version", fmt.Sprint(e.Version))+"\n")
	}
	return contents
}

func TestAnOperatorListsTheTrashAndBringsShardsBack(t *testing.T) {
	serveInMemory(t, withoutHistory)
	typeIn(t, "", "^The trash is empty.\n$", "trash", "list")
	const budget = "q3/c++ budget"
	first := typeIn(t, "900\n", "", "put", budget, "--type", "text/csv")
	typeIn(t, "", "^Deleted", "rm", budget)
	act(t, "ann", "DELETE", "q3/c++%20budget", "") // of nothing, as a tool's retry is
	typeIn(t, "scrap", "", "put", "q30")
	typeIn(t, "", "^Deleted", "rm", "q30", "--no-trash")
	awaitTrim(t, budget)
	awaitTrim(t, "q30")

	typeIn(t, "", `^SHARD +VERSION +SIZE +REMOVED +BY +KEPT UNTIL\nq3/c\+\+ budget +`+first+` +4 B +20[^\n]* \(rm\) +20[^\n]*\n\nThat is 1 version of 4 B`, "trash", "list")
	typeIn(t, "", "^900\n$", "get", budget, "--version", first)
	typeIn(t, "", "No earlier version", "revert", "q30")
	typeIn(t, "", "^q3/c.. budget is at version .*, with the content of version "+first, "revert", budget)
	typeIn(t, "", "^900\n$", "get", budget)
	answer, err := http.Head(os.Getenv("READGATE_URL") + "/s/bob/v1/shards/q3/c++%20budget")
	must(t, err)
	must(t, answer.Body.Close())
	if got := answer.Header.Get("Content-Type"); got != "text/csv" {
		t.Errorf("its type is %s", got)
	}

	second := typeIn(t, "300\n", "", "put", budget, "--force")
	typeIn(t, "", "Version "+second+" is in the trash", "revert", budget, first)
	awaitTrim(t, budget)
	typeIn(t, "", `\(revert\) +it is purged\n\nThat is 2 versions`, "trash", "list", "q3/")
	typeIn(t, "", "with the content of version "+second, "revert", budget)

	typeIn(t, "", "error: the name is empty", "trash", "purge", "")
	typeIn(t, "", "^The trash has nothing of q3/c.\n$", "trash", "purge", "q3/c")
	typeIn(t, "", "^Purged 3 versions of 12 B.\n$", "trash", "purge", "q3")
	typeIn(t, "", "^The trash is empty.\n$", "trash", "purge")
	typeIn(t, "", "version_gone", "get", budget, "--version", first)
	typeIn(t, "", "^300\n$", "get", budget)
}

func TestARevertOfASessionTakesFromTheTrashWhatTheHistoryLacks(t *testing.T) {
	n := serveInMemory(t, withoutHistory)
	typeIn(t, undoneTask, "", "put", "open")
	ask(http.MethodGet, os.Getenv("READGATE_URL")+"/s/rogue/v1/shards/open", "")
	_, err := n.Gateway().Commit(t.Context(), gateway.CommitRequest{Session: "rogue", Writes: []readgate.Write{{Shard: "open", Kind: readgate.Delete, Trash: readgate.TrashUntilExpired}}}) // as by S3
	must(t, err)
	awaitTrim(t, "open")
	typeIn(t, "", "Reverted 1 shard.\n$", revertRogue...)
	expectShards(t, map[string]string{"open": "Book the hall"})
}

// No record shows these moves, so the revert takes the only copy out of the agents' sight. It must stay within the operator's reach.
func TestWhatARevertReplacesOutlastsTheHistory(t *testing.T) {
	for name, move := range map[string]func(*testing.T) (since string){
		"a cut and a paste": func(t *testing.T) string {
			act(t, "rogue", "PUT", "open", "")
			act(t, "rogue", "PUT", "doing", "# Doing\n- "+undoneTask)
			act(t, "bob", "PUT", "open", "Order the food.\n")
			return "1d"
		},
		"a cut before the revert begins, and before a reset": func(t *testing.T) string {
			cut := act(t, "rogue", "PUT", "open", "Nothing")
			expectAnswer(t, http.MethodDelete, os.Getenv("READGATE_URL")+"/s/rogue/v1/session", "", http.StatusNoContent)
			act(t, "rogue", "PUT", "doing", strings.ReplaceAll(undoneTask, " for", "\nfor"))
			return cut
		},
		"a copy, whose source another deletes": func(t *testing.T) string {
			commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
			act(t, "cleaner", "DELETE", "open", "")
			return "1d"
		},
	} {
		t.Run(name, func(t *testing.T) {
			serveInMemory(t, withoutHistory)
			typeIn(t, "", "", "cluster", "set", "--trash-retention", "1ms")
			typeIn(t, undoneTask, "", "put", "open")
			typeIn(t, "", "Reverted 1 shard.*version of 1 shard in the trash", "revert", "--session", "rogue", "--since", move(t))
			typeIn(t, "x", "", "put", "scrap")
			typeIn(t, "", "^Deleted", "rm", "scrap")
			eventually(t, "what rm has removed expires", func() bool { return inTrash(t, "scrap") == nil })
			awaitTrim(t, "doing")
			typeIn(t, "", "with the content", "revert", "doing")
			expectShards(t, map[string]string{"doing": "Book the hall"})
		})
	}
}

func TestAnOperatorPurgesALeakedSecret(t *testing.T) {
	serveInMemory(t, nil)
	leaked := typeIn(t, "password: hunter2", "", "put", "notes")
	typeIn(t, "", "^Deleted", "rm", "notes")
	typeIn(t, "", "^password", "get", "notes", "--version", leaked)
	typeIn(t, "", "no shard", "rm", "--purge", "nodes")
	typeIn(t, "", "precondition", "rm", "--purge", "notes", "--if-version", leaked)
	typeIn(t, "", `(?s)^Purged notes at version .*from the trash: 1\..*backup`, "rm", "--purge", "notes")
	typeIn(t, "", "no longer keeps", "get", "notes", "--version", leaked)
	typeIn(t, "", "no longer keeps", "revert", "notes", leaked)
	typeIn(t, "", "No earlier version", "revert", "notes")
	typeIn(t, "", "^The trash is empty", "trash", "list")
	typeIn(t, "", `\n`+leaked+` +20.* erased +\(put\)`, "history", "notes")
}

func TestAPurgeErasesALineThatWasTaken(t *testing.T) {
	url := upAlone(t, "--parts", "tasks")
	asAnn := func(method, path, body string) string {
		request, err := http.NewRequest(method, url+"/s/ann/v1/"+path, strings.NewReader(body))
		must(t, err)
		request.Header.Set("Idempotency-Key", path)
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		defer answer.Body.Close()
		said, err := io.ReadAll(answer.Body)
		must(t, err)
		return string(said)
	}
	const take = `{"shard": "tasks", "old": "[ ]", "new": "[ann]"}`
	typeIn(t, "- [ ] Log in with hunter2\n", "", "put", "tasks")
	asAnn(http.MethodPost, "takes", take)
	var plan struct{ Position json.Number }
	must(t, json.Unmarshal([]byte(asAnn(http.MethodPut, "shards/plan", "log in")), &plan))
	typeIn(t, "another secret", "", "put", "note")
	typeIn(t, "", "^Purged note", "rm", "--purge", "note")
	typeIn(t, "", "hunter2", "why", "ann")

	typeIn(t, "", "^Purged tasks", "rm", "--purge", "tasks")
	// The session's read soon becomes one of the whole shard.
	for command, want := range map[string]string{"why ann": `tasks( \(line\)| +0 )`, "why --commit " + plan.Position.String(): `tasks \(line\)`, "outdated": `tasks \(line\)`} {
		if said := typeIn(t, "", want, strings.Fields(command)...); strings.Contains(said, "hunter2") {
			t.Errorf("%s said: %s", command, said)
		}
	}
	if said := asAnn(http.MethodPost, "takes", take); strings.Contains(said, "hunter2") || !strings.Contains(said, `"position"`) {
		t.Errorf("the take's repeat got: %s", said)
	}
}
