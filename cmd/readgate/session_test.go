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
