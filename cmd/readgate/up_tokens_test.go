package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestUpRequiresTokensUntilItIsToldOtherwise(t *testing.T) {
	dir, port, tokenFile := t.TempDir(), ports.Reserve(t), filepath.Join(t.TempDir(), "admin.token")
	must(t, os.WriteFile(tokenFile, []byte("root\n"), 0o600))
	run := func(what string, want int, args ...string) {
		t.Helper()
		stop := startProgram(t, append([]string{"up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB"}, args...)...)
		awaitReady(t, port)
		awaitClusterFile(t, dir, 1)
		if status, _ := ask(http.MethodGet, urlOf(port)+"/v1/cluster", ""); status != want {
			t.Errorf("%s, a request without a token got %d", what, status)
		}
		if status, _ := ask(http.MethodGet, urlOf(port)+"/t/root/v1/cluster", ""); want != http.StatusOK && status != http.StatusOK {
			t.Errorf("%s, the admin token got %d", what, status)
		}
		must(t, stop(syscall.SIGINT))
	}
	run("at first", http.StatusUnauthorized, "--tokens", "required", "--admin-token-file", tokenFile)
	must(t, os.RemoveAll(filepath.Join(dir, "kept.json")))
	run("in a directory of format 5", http.StatusUnauthorized)
	must(t, os.Remove(filepath.Join(dir, "cluster.json")))
	run("after a start that failed", http.StatusUnauthorized)
	busy, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	must(t, err)
	upFails(t, dir, fmt.Sprint(port), "--tokens", "optional")
	must(t, busy.Close())
	run("after a start that was told otherwise, and failed", http.StatusUnauthorized)
	identities, err := filepath.Glob(filepath.Join(dir, "*", "node.json"))
	must(t, err)
	identity, err := os.ReadFile(identities[0])
	must(t, err)
	must(t, os.WriteFile(identities[0], []byte("damaged"), 0o600))
	if out, _ := program(t, "up", "--dir", dir, "--memory", "256MiB", "--tokens", "optional").CombinedOutput(); !strings.Contains(string(out), "node 0 has stopped") {
		t.Fatalf("up said %s", out)
	}
	must(t, os.WriteFile(identities[0], identity, 0o600))
	run("after a start that was told otherwise, and whose node failed", http.StatusUnauthorized)
	run("when told otherwise", http.StatusOK, "--tokens", "auto")
	run("after that", http.StatusOK)
}

func TestAProxyDoesNotOpenUpToTheNetwork(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	startProgram(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB")
	url := awaitClusterFile(t, dir, 1)[0].URL + "/v1/admin/tokens"
	for client, want := range map[string]int{"": http.StatusOK, "10.0.0.7": http.StatusUnauthorized} {
		request, err := http.NewRequest(http.MethodGet, url, nil)
		must(t, err)
		if request.Close = true; client != "" {
			request.Header.Set("X-Forwarded-For", client)
		}
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, answer.Body.Close())
		if answer.StatusCode != want {
			t.Errorf("a request that was forwarded for %q got %s without a token", client, answer.Status)
		}
	}
}
