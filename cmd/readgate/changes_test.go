package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
)

// act has a session fetch a shard, and then write or delete it. It returns the commit's position.
func act(t *testing.T, session, method, shard, content string) string {
	t.Helper()
	url := os.Getenv("READGATE_URL") + "/s/" + session + "/v1/shards/" + shard
	ask(http.MethodGet, url, "")
	var accepted struct{ Position int }
	must(t, json.Unmarshal([]byte(expectAnswer(t, method, url, content, http.StatusOK)), &accepted))
	return fmt.Sprint(accepted.Position)
}

// onWrite calls a function before its first write.
type onWrite struct {
	strings.Builder
	first func()
}

func (w *onWrite) Write(p []byte) (int, error) {
	if w.Len() == 0 {
		w.first()
	}
	return w.Builder.Write(p)
}

func TestASessionsChangesAreFoundAndUndone(t *testing.T) {
	serveInMemory(t, nil)
	for _, shard := range []string{"changed", "deleted", "between", "after", "raced", "earlier", "reborn"} {
		typeIn(t, "old", "", "put", shard)
	}
	typeIn(t, "", "", "rm", "reborn")
	since := act(t, "rogue", "PUT", "earlier", "fine")
	for _, shard := range []string{"changed", "changed", "created", "reborn", "fleeting", "between", "after", "raced"} {
		act(t, "rogue", "PUT", shard, "bad")
	}
	act(t, "rogue", "DELETE", "deleted", "")
	act(t, "rogue", "DELETE", "fleeting", "")
	act(t, "ann", "PUT", "between", "ann's")
	act(t, "ann", "PUT", "after", "ann's")
	ask(http.MethodDelete, os.Getenv("READGATE_URL")+"/s/rogue/v1/session", "")
	act(t, "rogue", "PUT", "between", "ann's and bad")

	typeIn(t, "", `^(\d+ [^\n]* rogue  \w+  \w+\n){11}$`, "changes", "--session", "rogue", "--since", since)
	typeIn(t, "", `^\{[^\n]*"shard":"earlier"[^\n]*\n$`, "changes", "--session", "rogue", "--since", "1h", "--until", since, "--json")
	typeIn(t, "", `^\d+ [^\n]* \(rm\)  deleted  reborn\n$`, "changes", "--session", "(rm)")
	typeIn(t, "", "is not a time", "changes", "--since", "lunch")
	typeIn(t, "", "error: .*since", "revert", "--session", "rogue")
	typeIn(t, "", "error: name the session", "revert", "--session", "", "--since", "1h")
	typeIn(t, "", "has changed nothing", "revert", "--session", "nobody", "--since", "1h")
	revert := []string{"revert", "--session", "rogue", "--since", since}
	typeIn(t, "", `after [^\n]*LEAVE: changed by ann.*between +2 [^\n]*LEAVE: changed by ann.*changed +2 [^\n]*go back.*created [^\n]*delete it`+
		`.*deleted [^\n]*create it again.*fleeting [^\n]*none.*reborn [^\n]*delete it.*reverts 5 shards`, append(revert, "--dry-run")...)
	typeIn(t, "", "^bad$", "get", "changed")

	out := &onWrite{first: func() { act(t, "bob", "PUT", "raced", "bob's") }}
	root := rootCommand()
	root.SetArgs(revert)
	root.SetOut(out)
	root.SetIn(strings.NewReader(""))
	if must(t, root.ExecuteContext(t.Context())); !strings.Contains(out.String(), "changed by bob") || !strings.Contains(out.String(), "Reverted 4 shards. Left 3") {
		t.Errorf("with a write after its preview, revert printed:\n%s", out)
	}
	typeIn(t, "", "Reverted 0 shards. Left 3", revert...)
	for shard, want := range map[string]string{
		"changed": "^old$", "deleted": "^old$", "created": "was deleted", "reborn": "was deleted", "fleeting": "was deleted",
		"between": "^ann's and bad$", "after": "^ann's$", "raced": "^bob's$", "earlier": "^fine$",
	} {
		typeIn(t, "", want, "get", shard)
	}
}

func TestRevertingAMoveNeverDeletesTheOnlyCopy(t *testing.T) {
	serveInMemory(t, nil)
	for _, shard := range []string{"reused", "v/old.json", "free", "x", "y"} {
		typeIn(t, "was "+shard, "", "put", shard)
	}
	base := os.Getenv("READGATE_URL") + "/s/rogue/v1/"
	for _, m := range [][2]string{{"reused", "r1"}, {"r1", "r2"}, {"v/old.json", "invalid"}, {"free", "f1"}, {"x", "tmp"}, {"y", "x"}, {"tmp", "y"}} {
		ask(http.MethodGet, base+"shards/"+m[0], "")
		expectAnswer(t, http.MethodPost, base+"commits", fmt.Sprintf(`{"writes": [{"shard": %q, "copy": %[2]q}, {"shard": %[2]q, "delete": true}]}`, m[1], m[0]), http.StatusOK)
	}
	act(t, "ann", "PUT", "reused", "ann's")
	typeIn(t, "", "", "cluster", "set", "--valid", "v/")

	revert := []string{"revert", "--session", "rogue", "--since", "1d"}
	typeIn(t, "", `r2 [^\n]*moved from reused.*undoes 2 commits only in part`, append(revert, "--dry-run")...)
	typeIn(t, "", `does not allow.*Reverted 4 shards.*Left 2 shards that may have the only copy.*error: 1 shard could not`, revert...)
	for shard, want := range map[string]string{
		"reused": "^ann's$", "r2": "^was reused$", "invalid": "^was v/old.json$", "free": "^was free$", "f1": "was deleted", "x": "^was x$", "y": "^was y$",
	} {
		typeIn(t, "", want, "get", shard)
	}
}

func TestAShardIsOutdatedOnceAnInputOfItsCommitChanges(t *testing.T) {
	serveInMemory(t, nil)
	base := os.Getenv("READGATE_URL") + "/s/"
	typeIn(t, "", "", "cluster", "set", "--parts", "specs/")
	typeIn(t, "900", "", "put", "budget")
	typeIn(t, "# Dates\nMay\n# Style\nplain\n", "", "put", "specs/trip.md")
	typeIn(t, "draft", "", "put", "plans/fly")
	ask(http.MethodGet, base+"flier/v1/shards/budget", "")
	fly := act(t, "flier", "PUT", "plans/fly", "for 900")
	ask(http.MethodGet, base+"dater/v1/parts/specs/trip.md?section=Dates", "")
	act(t, "dater", "PUT", "plans/when", "in May")
	ask(http.MethodGet, base+"lister/v1/shards?prefix=plans/", "")
	act(t, "lister", "PUT", "plans/index", "fly, when")

	typeIn(t, "# Dates\nMay\n# Style\ngrand\n", "", "put", "specs/trip.md", "--force")
	typeIn(t, "", "^Outdated: 0 of 3 shards.\n$", "outdated", "plans")
	typeIn(t, "", `flier  changed  plans/fly.*budget +\d+ +unchanged\nplans/fly +\d+ +unchanged.*2 reads, with 0`, "why", "--commit", fly)

	cut := typeIn(t, "300", "", "put", "budget", "--force")
	typeIn(t, "", `budget +\d+ +CHANGED, last by \(put\) at version `+cut, "why", "--commit", fly)
	typeIn(t, "", "operator's commit", "why", "--commit", cut)
	typeIn(t, "", "No accepted commit", "why", "--commit", "9000000")
	typeIn(t, "# Dates\nJune\n", "", "put", "specs/trip.md", "--force")
	typeIn(t, "", "", "put", "plans/new")
	typeIn(t, "", `^plans/fly .*\n  budget: .*\nplans/index .*\n  plans/\* \(listing\): .*\nplans/when .*\n  specs/trip.md \(.*Outdated: 3 of 4 shards.\n$`, "outdated", "plans/")
	ask(http.MethodGet, base+"again/v1/shards/budget", "")
	act(t, "again", "PUT", "plans/fly", "for 300")
	typeIn(t, "", `^\{"shard":"plans/index".*Outdated: 2 of 6`, "outdated", "--json")
}
