package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/verify/ports"
)

// scopeAt finds out by one sequence of requests which scope a node applies. The session must be new.
func scopeAt(t *testing.T, url, session string) string {
	t.Helper()
	shard := "/v1/shards/" + session
	ask(http.MethodGet, url+"/s/"+session+shard+"-budget", "")
	first, _ := ask(http.MethodPut, url+"/s/"+session+shard+"-first", "x")
	ask(http.MethodPut, url+"/s/"+session+"-teammate"+shard+"-budget", "300")
	second, body := ask(http.MethodPut, url+"/s/"+session+shard+"-second", "x")
	scope := map[int]string{http.StatusOK: "commit", http.StatusConflict: "session"}[second]
	if first != http.StatusOK || scope == "" {
		t.Fatalf("the commits got %d, and %d %s", first, second, body)
	}
	return scope
}

func TestNodesThatJoinHaveTheScopeThatTheClusterWasFoundedWith(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	config := func(i int) string { return filepath.Join(dir, fmt.Sprint(i), "node.toml") }
	enrol := func(i int, args ...string) string {
		return runProgram(t, append(args, "--home", filepath.Dir(config(i)), "--memory", "256MiB", "--tokens", "auto",
			"--address", fmt.Sprint("127.0.0.1:", port+100+i), "--listen", fmt.Sprint("127.0.0.1:", port+i))...)
	}
	enrol(0, "cluster", "init", "--replicas", "2", "--read-scope", "commit", "--session-from", "address", "--session-networks", "127.0.0.0/8", "--session-query", "task")
	secret := filepath.Join(dir, "0", "cluster.secret")
	enrol(1, "cluster", "join", "--secret", secret, "--id", "1")
	startProgram(t, "node", "--config", config(0))
	startProgram(t, "node", "--config", config(1))
	awaitReady(t, port, port+1)
	for i := range 2 {
		if got := scopeAt(t, urlOf(port+i), fmt.Sprint("agent", i)); got != "commit" {
			t.Errorf("node %d is in scope %s", i, got)
		}
		// Each names sessions as the cluster does: by the query, or else by the address and not by the fleet's login.
		fleet, shard := fmt.Sprint("http://fleet:old@127.0.0.1:", port+i, "/v1/shards/"), fmt.Sprint("named", i)
		for session, url := range map[string]string{"127.0.0.1": fleet + shard, "17": fleet + shard + "?task=17"} {
			ask(http.MethodGet, url, "")
			if _, reads := ask(http.MethodGet, urlOf(port)+"/s/"+session+"/v1/session", ""); !strings.Contains(reads, shard) {
				t.Errorf("the read of %s is not in session %s, which has %s", url, session, reads)
			}
		}
	}

	enrol(2, "cluster", "join", "--secret", secret, "--id", "2", "--read-scope", "session", "--session-from", "request")
	out, err := program(t, "node", "--config", config(2)).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "readgate cluster set --read-scope=session --session-from=request") {
		t.Errorf("a node that disagrees ended with %v: %s", err, out)
	}
}

func TestUpKeepsItsSettingsUntilOthersAreGiven(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	t.Setenv("READGATE_URL", urlOf(port))
	for i, run := range []struct{ flag, scope string }{
		{"--read-scope=commit", "commit"}, {"--key-retention=90m", "commit"}, {"--read-scope=session", "session"},
	} {
		stop := startProgram(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--drain", "1ms", run.flag)
		if command := strings.Join(awaitClusterFile(t, dir, 1)[0].Command, " "); strings.Contains(command, run.flag) {
			t.Errorf("this would be refused after a change of the setting: %s", command)
		}
		if got := scopeAt(t, urlOf(port), fmt.Sprint("agent", i)); got != run.scope {
			t.Errorf("run %d, with %s, is in scope %s", i, run.flag, got)
		}
		must(t, stop(syscall.SIGTERM))
		must(t, os.Remove(filepath.Join(dir, "cluster.json")))
	}
}

func TestSettingsAreChangedShownAndBackedUp(t *testing.T) {
	url, file := upAlone(t), filepath.Join(t.TempDir(), "backup")
	typeIn(t, "", "error: name a setting", "cluster", "set")
	typeIn(t, "", "error: --max-reads=0: give a number", "cluster", "set", "--max-reads", "0")
	if status, body := ask(http.MethodPatch, url+"/v1/admin/settings", `{"turns": "false", "scope": "commit"}`); status != http.StatusBadRequest {
		t.Errorf("an unknown setting got %d %s", status, body)
	}
	typeIn(t, "", "read-scope is now commit; it was session.\nturns is true, as it was", "cluster", "set", "--read-scope", "commit", "--turns")
	typeIn(t, "", "key-retention is now 2h0m0s", "cluster", "set", "--key-retention", "2h")
	typeIn(t, "", "--key-retention=2h0m0s --max-reads=10000 .*--read-scope=commit --turns=true\n$", "cluster", "status")
	if got := scopeAt(t, url, "agent"); got != "commit" {
		t.Errorf("it is in scope %s", got)
	}
	typeIn(t, "", "Saved", "backup", file)
	upAlone(t, "--for-restore", file, "--key-retention", "3h")
	typeIn(t, "", "--key-retention=3h0m0s .*--read-scope=commit", "cluster", "status")
}

func TestTheFlagsShowTheClustersDefaults(t *testing.T) {
	for name, want := range cluster.Defaults() {
		if f := newRuleFlags().Lookup(name); f.DefValue != want {
			t.Errorf("--%s shows the default %s, which is %s", name, f.DefValue, want)
		}
	}
}
