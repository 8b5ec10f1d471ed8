package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestClusterSetRenamesNoRunningAgent(t *testing.T) {
	url := upAlone(t)
	bob := strings.Replace(url, "//", "//bob:none@", 1) + "/v1/shards/"
	expectAnswer(t, http.MethodGet, bob+"budget", "", http.StatusNotFound)
	act(t, "ann", http.MethodPut, "budget", "travel: 300")

	set := []string{"cluster", "set", "--session-from", "address", "--session-networks", "127.0.0.0/8"}
	typeIn(t, "", "error: .*--agents-have-stopped", set...)
	expectAnswer(t, http.MethodPut, bob+"plan", "fly", http.StatusConflict)
	typeIn(t, "", "session-from is now address", append(set, "--agents-have-stopped")...)
	typeIn(t, "", "as it was", set...)
}

func TestUpRenamesNoRunningAgent(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	up := func(more ...string) []string {
		return append([]string{"up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--session-query"}, more...)
	}
	serves := func(args ...string) {
		t.Helper()
		stop := startProgram(t, up(args...)...)
		awaitReady(t, port)
		awaitClusterFile(t, dir, 1)
		expectAnswer(t, http.MethodGet, urlOf(port)+"/v1/shards/a?"+args[0]+"=ann", "", http.StatusNotFound)
		must(t, stop(syscall.SIGINT))
	}
	serves("task")
	if out, err := program(t, up("run")...).CombinedOutput(); err == nil || !strings.Contains(string(out), "node0.log") {
		t.Fatalf("up ended with %v, and said %s", err, out)
	}
	if log, err := os.ReadFile(filepath.Join(dir, "node0.log")); err != nil || !strings.Contains(string(log), "add --agents-have-stopped") {
		t.Fatalf("its log has %s (%v)", log, err)
	}
	serves("task")
	serves("run", "--agents-have-stopped")
}
