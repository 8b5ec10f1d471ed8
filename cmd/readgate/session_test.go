package main

import (
	"net/http"
	"os"
	"testing"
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
