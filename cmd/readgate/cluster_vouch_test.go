package main

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestAnOperatorWhoLosesTwoMembersAndDoesAsToldAcceptsNothingStale(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	const survivor = 2
	_ = stops[1](syscall.SIGKILL) // so that what commits next is on the survivor's disk
	expectAnswer(t, http.MethodGet, s.url(0)+"/s/ann/v1/shards/budget", "", http.StatusNotFound)
	secret := regexp.MustCompile(`rg_\w+`).FindString(runProgram(t, "token", "issue", "team", "--write", "/"))
	asTeam := func(session string) string {
		return urlOf(s.port+survivor) + "/t/" + secret + "/s/" + session + "/v1/shards/notes"
	}
	at := func(host int, session, path string) string { return s.url(host) + "/s/" + session + "/v1/" + path }
	expectAnswer(t, http.MethodPut, at(survivor, "ann", "shards/budget"), "900", http.StatusOK)
	stops[1] = s.start(1)
	awaitReady(t, s.port+1, s.port+survivor)
	_ = stops[survivor](syscall.SIGKILL)
	expectAnswer(t, http.MethodGet, at(0, "bob", "shards/budget"), "", http.StatusOK)
	for host := range 2 {
		_ = stops[host](syscall.SIGKILL)
		must(t, os.RemoveAll(s.home(host, "data")))
		must(t, os.RemoveAll(s.memory(host)))
	}
	for host := range 3 {
		s.start(host, "--seeds", s.peerAddress(survivor))
	}

	s.awaitStatus(0, "readgate cluster vouch 0 (that may lose reads")
	if out := runProgram(t, "cluster", "vouch", "0"); !strings.Contains(out, "will go on in quarantine") {
		t.Errorf("the vouch said: %s", out)
	}
	awaitReady(t, s.port, s.port+1, s.port+2)
	s.awaitStatus(survivor, "in quarantine since")
	eventually(t, "a reset mends the session", func() bool {
		status, _ := ask(http.MethodDelete, at(survivor, "ann", "session"), "")
		return status == http.StatusNoContent
	})
	if got := expectAnswer(t, http.MethodGet, at(survivor, "ann", "shards/budget"), "", http.StatusOK); got != "900" {
		t.Errorf("the budget is %s", got)
	}
	expectAnswer(t, http.MethodPut, at(survivor, "ann", "shards/memo"), "cut it", http.StatusOK)
	runProgram(t, "rm", "budget")
	expectAnswer(t, http.MethodPut, at(survivor, "bob", "shards/plan"), "fly", http.StatusGone)
	expectAnswer(t, http.MethodPut, asTeam("carl"), "x", http.StatusUnauthorized)

	runProgram(t, "token", "resume", "--all")
	runProgram(t, "lift-quarantine", "--earlier-agents-stopped")
	eventually(t, "a new session commits with the resumed token", func() bool {
		status, _ := ask(http.MethodPut, asTeam("dora"), "x")
		return status == http.StatusOK
	})
	expectAnswer(t, http.MethodPut, asTeam("carl"), "y", http.StatusGone) // it was at work in the quarantine
	expectAnswer(t, http.MethodPut, at(survivor, "bob", "shards/plan"), "fly", http.StatusGone)
}
