package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"readgate/internal/verify/ports"
)

func TestAJoinFromAnOldSecretDoesNotReviveTheFirstAdminToken(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	home := func(host int, name string) string { return filepath.Join(dir, fmt.Sprint(host), name) }
	enrol := func(host int, args ...string) {
		runProgram(t, append(args, "--home", home(host, ""), "--memory", "256MiB",
			"--address", fmt.Sprint("127.0.0.1:", port+100+host), "--listen", fmt.Sprint("127.0.0.1:", port+host))...)
	}
	enrol(0, "cluster", "init", "--replicas", "1")
	first, err := os.ReadFile(home(0, "admin.token"))
	must(t, err)
	second := "rg_" + strings.Repeat("A", 26)
	must(t, os.Rename(home(0, "admin.token"), home(0, "admin.token.old")))
	must(t, os.WriteFile(home(0, "admin.token"), []byte(second), 0o600))
	startProgram(t, "node", "--config", home(0, "node.toml"))
	awaitReady(t, port)
	runProgram(t, "token", "retire", home(0, "admin.token.old"), "--url", urlOf(port), "--token", second)
	enrol(1, "cluster", "join", "--secret", home(0, "cluster.secret"), "--id", "1")
	startProgram(t, "node", "--config", home(1, "node.toml"))
	awaitReady(t, port+1)
	for host := range 2 {
		if status, _ := ask(http.MethodGet, urlOf(port+host)+"/v1/admin/tokens", ""); status != http.StatusUnauthorized {
			t.Errorf("host %d answers %d to a request from loopback without a token", host, status)
		}
	}

	takesIt := func(host int) bool {
		var status int
		eventually(t, "the token is judged", func() bool {
			status, _ = ask(http.MethodGet, urlOf(port+host)+"/t/"+strings.TrimSpace(string(first))+"/v1/admin/tokens", "")
			return status == http.StatusOK || status == http.StatusUnauthorized
		})
		return status == http.StatusOK
	}
	if takesIt(0) {
		t.Error("the node whose file was replaced takes the first token")
	}
	if takesIt(1) {
		t.Error("the new host takes the first token")
	}
}
