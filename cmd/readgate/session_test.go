package main

import (
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"
)

func TestAnAdminResetsAnotherHoldersSession(t *testing.T) {
	upWithAdmin(t)
	as := func(token, session string) string { return os.Getenv("READGATE_URL") + "/t/" + token + "/s/" + session }
	bob := as(tokenIn(typeIn(t, "", "rg_", "token", "issue", "planners", "--write", "/")), "bob")
	oncall := tokenIn(typeIn(t, "", "rg_", "token", "issue", "oncall", "--admin"))
	expectAnswer(t, http.MethodGet, bob+"/v1/shards/budget", "", http.StatusNotFound)
	expectAnswer(t, http.MethodDelete, as(oncall, "bob")+"/v1/session", "", http.StatusNoContent) // an admin's own fleet may have a bob
	typeIn(t, "300", "", "put", "budget")

	for _, name := range []string{"planners%2Fbob", "bob"} {
		expectAnswer(t, http.MethodDelete, as(oncall, name)+"/v1/session", "", http.StatusBadRequest)
		expectAnswer(t, http.MethodPost, as(oncall, name)+"/v1/session/reset", `{"keep": []}`, http.StatusBadRequest)
	}
	expectAnswer(t, http.MethodPost, as(oncall, "child")+"/v1/session/fork", `{"from": "planners/bob"}`, http.StatusBadRequest)
	expectAnswer(t, http.MethodGet, as(oncall, "bob")+"/v1/shards/budget", "", http.StatusOK)
	expectAnswer(t, http.MethodDelete, as(oncall, "bob")+"/v1/session", "", http.StatusNoContent)

	typeIn(t, "", "error: .*nothing to reset", "session", "reset", "bob")
	expectAnswer(t, http.MethodPut, bob+"/v1/shards/plan", "fly", http.StatusConflict)
	typeIn(t, "", "Reset planners/bob", "session", "reset", "planners/bob")
	expectAnswer(t, http.MethodPut, bob+"/v1/shards/plan", "a new task", http.StatusOK)
}

func TestARetryOfAnOperatorsResetGetsItsFirstOutcome(t *testing.T) {
	upWithAdmin(t)
	url := os.Getenv("READGATE_URL") + "/t/" + tokenIn(typeIn(t, "", "rg_", "token", "issue", "oncall", "--admin"))
	reset := func(key string, want int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, url+"/v1/admin/session?name=oncall/bob", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Idempotency-Key", key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("the reset with the key %s got %d, want %d", key, response.StatusCode, want)
		}
	}
	reset("first", http.StatusNotFound)
	expectAnswer(t, http.MethodGet, url+"/s/bob/v1/shards/budget", "", http.StatusNotFound)
	reset("first", http.StatusNoContent)
	reset("first", http.StatusNoContent)
	reset("second", http.StatusNotFound)
}

func TestAnAdminListsTheSessionsOfEveryHolder(t *testing.T) {
	upWithAdmin(t)
	typeIn(t, "", "^No such session.*\nUses and losses before 20", "session", "list")
	as := func(holder string) string {
		return os.Getenv("READGATE_URL") + "/t/" + tokenIn(typeIn(t, "", "rg_", "token", "issue", holder, "--write", "/")) + "/s/"
	}
	planners, plan := as("planners"), as("plan")
	for _, shard := range []string{"budget", "notes", "budget"} {
		expectAnswer(t, http.MethodGet, planners+"bob/v1/shards/"+shard, "", http.StatusNotFound)
	}
	expectAnswer(t, http.MethodPut, plan+"ann/v1/shards/budget", "300", http.StatusOK)
	for range 2 {
		expectAnswer(t, http.MethodPut, planners+"bob/v1/shards/plan", "fly", http.StatusConflict)
	}
	expectAnswer(t, http.MethodGet, planners+"Only%20Reads/v1/shards/budget", "", http.StatusOK)
	const head, bob, ann, reader = `^SESSION +READS +LOSSES +LAST USE\n`, `planners/bob +2 +2 +20[^\n]*\n`, `plan/ann +1 +0 +20[^\n]*\n`, `planners/Only Reads +1 +0 +20[^\n]*\n`
	all := regexp.MustCompile(head + "(" + reader + "|" + bob + "|" + ann + `){3}\nUses`)
	eventually(t, "every answer has been observed", func() bool { return all.MatchString(typeIn(t, "", "", "session", "list")) })
	typeIn(t, "", head+ann+`\nUses`, "session", "list", "--holder", "plan")
	typeIn(t, "", head+reader+`\nUses`, "session", "list", "only r")
	typeIn(t, "", head+bob+`\nUses`, "session", "list", "--losing", "--within", "1h")
	typeIn(t, "", head+`[^\n]*\n\nThere are more`, "session", "list", "--limit", "1")
	time.Sleep(20 * time.Millisecond)
	typeIn(t, "", "^No such session", "session", "list", "--within", "10ms")
	typeIn(t, "", "error: .*limit from 1 to 1000", "session", "list", "--limit", "0")
	expectAnswer(t, http.MethodGet, planners+"bob/v1/admin/sessions", "", http.StatusForbidden)
	typeIn(t, "", "Reset", "session", "reset", "planners/bob")
	typeIn(t, "", head+`planners/bob +0 +2 `, "session", "list", "bob")
}
