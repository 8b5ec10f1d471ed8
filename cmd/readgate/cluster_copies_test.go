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

// With one copy on three nodes, a disk holds about a third of so many shards.
const spreadShards = 60

// insist sends a request until its answer is not one that asks for a retry.
func insist(t *testing.T, method, url, body string) (status int, answer string) {
	t.Helper()
	eventually(t, "a node answers", func() bool {
		status, answer = ask(method, url, body)
		return status != 0 && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests
	})
	return status, answer
}

func expectAnswer(t *testing.T, method, url, body string, want int) (answer string) {
	t.Helper()
	status, answer := insist(t, method, url, body)
	if status != want {
		t.Fatalf("%s %s: got %d %s, want %d", method, url, status, answer, want)
	}
	return answer
}

func writeSpread(t *testing.T, base string) {
	t.Helper()
	for i := range spreadShards {
		expectAnswer(t, http.MethodPut, fmt.Sprint(base, "/s/ann/v1/shards/x", i), fmt.Sprint("text ", i), http.StatusOK)
	}
}

func expectSpread(t *testing.T, base string) {
	t.Helper()
	for i := range spreadShards {
		if got := expectAnswer(t, http.MethodGet, fmt.Sprint(base, "/s/reader/v1/shards/x", i), "", http.StatusOK); got != fmt.Sprint("text ", i) {
			t.Errorf("shard %d has %q", i, got)
		}
	}
}

func TestAClusterThatBeganOnOneHostLosesNoShardWithADisk(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	s.awaitStatus(0, "with 3 replicas and 0 partitions moving") // or the disk that is lost might hold nothing yet
	writeSpread(t, s.url(1))
	_ = stops[1](syscall.SIGKILL)
	must(t, os.RemoveAll(s.home(1, "data")))
	s.start(1)
	awaitReady(t, s.port+1)
	expectSpread(t, s.url(1))
}

// The operator never asks for one copy, and does as up says.
func TestUpGrownFromOneNodeLosesNoShardWithADisk(t *testing.T) {
	small, large, port := t.TempDir(), t.TempDir(), ports.Reserve(t)
	backup := filepath.Join(t.TempDir(), "backup")
	t.Setenv("READGATE_URL", urlOf(port))
	up := func(dir string, more ...string) []string {
		return append([]string{"up", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB"}, more...)
	}
	stop := startProgram(t, up(small, "--nodes", "1")...)
	awaitClusterFile(t, small, 1)
	writeSpread(t, urlOf(port))
	runProgram(t, "backup", backup)
	must(t, stop(syscall.SIGTERM))
	if out, err := program(t, up(small, "--nodes", "3")...).CombinedOutput(); err == nil || !strings.Contains(string(out), "up --for-restore") {
		t.Fatalf("adding nodes to one copy ended with %v: %s", err, out)
	}

	startProgram(t, up(large, "--nodes", "3", "--for-restore", backup)...)
	loser := awaitClusterFile(t, large, 3)[1]
	runProgram(t, "restore", backup)
	must(t, syscall.Kill(loser.PID, syscall.SIGKILL))
	eventually(t, "the node is dead", func() bool { return syscall.Kill(loser.PID, 0) != nil })
	must(t, os.RemoveAll(loser.Dir))
	startProgram(t, loser.Command[1:]...)
	awaitReady(t, port+1)
	expectSpread(t, loser.URL)
}
