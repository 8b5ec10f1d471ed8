package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestOneTeamsQuotasLeaveAnotherAlone(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	startProgram(t, "up", "--nodes", "4", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--quota", "a/=25kB", "--quota", "a/=3 shards")
	nodes := awaitClusterFile(t, dir, 4)
	tokenOf := func(holder string) string {
		return regexp.MustCompile(`rg_\w+`).FindString(runProgram(t, "token", "issue", holder, "--write", "/", "--url", nodes[0].URL))
	}
	ann, bob, turn := tokenOf("ann"), tokenOf("bob"), 0
	send := func(token, method, shard string, size int) (int, string) {
		turn++
		return ask(method, nodes[turn%4].URL+"/t/"+token+"/s/one/v1/shards/"+shard, strings.Repeat("x", size))
	}
	expect := func(token, method, shard string, size, want int, says string) {
		t.Helper()
		if status, text := send(token, method, shard, size); status != want || !strings.Contains(text, says) {
			t.Fatalf("%s of %d bytes to %s: %d %s", method, size, shard, status, text)
		}
	}
	expect(ann, "PUT", "a/1", 12_000, http.StatusOK, "")
	expect(ann, "PUT", "a/deep/2", 12_000, http.StatusOK, "")
	expect(ann, "PUT", "a/3", 1001, http.StatusForbidden, "quota of 25kB")
	expect(ann, "PUT", "a/3", 999, http.StatusOK, "")
	expect(ann, "PUT", "a/4", 1, http.StatusForbidden, "quota of 3shards")
	expect(bob, "PUT", "ab/1", 100_000, http.StatusOK, "")

	runProgram(t, "cluster", "set", "--quota", "a/=1kB,ann=1/s", "--url", nodes[0].URL)
	expect(bob, "PUT", "a/4", 1, http.StatusForbidden, "over_quota")
	expect(bob, "GET", "a/1", 0, http.StatusOK, "")
	expect(bob, "PUT", "a/1", 11_000, http.StatusOK, "")
	expect(bob, "DELETE", "a/1", 0, http.StatusOK, "")
	if out := runProgram(t, "quotas", "--url", nodes[1].URL); !regexp.MustCompile(`a/ +1kB +13 KiB`).MatchString(out) {
		t.Error(out)
	}
	eventually(t, "ann is told to slow down", func() bool {
		status, text := ask("GET", nodes[0].URL+"/t/"+ann+"/s/one/v1/shards/a/3", "")
		return status == http.StatusTooManyRequests && strings.Contains(text, "quota")
	})
	for range 20 {
		expect(bob, "GET", "ab/1", 0, http.StatusOK, "")
	}
	if _, text := ask("GET", nodes[0].URL+"/metrics", ""); !strings.Contains(text, `readgate_holder_over_rate_total{holder="ann"} 1`) {
		t.Error("the metrics do not name the holder")
	}
}

func TestOperatorsAndDenialsAreLogged(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	stop := startProgram(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB")
	url := awaitClusterFile(t, dir, 1)[0].URL
	token := regexp.MustCompile(`rg_\w+`).FindString(runProgram(t, "token", "issue", "ann", "--read", "a/", "--url", url))
	ask("GET", url+"/t/"+token+"/s/one/v1/shards/b/1", "")
	runProgram(t, "cluster", "set", "--observe", "--url", url)
	runProgram(t, "backup", filepath.Join(t.TempDir(), "backup"), "--url", url)
	must(t, stop(syscall.SIGINT))
	log, err := os.ReadFile(filepath.Join(dir, "node0.log"))
	must(t, err)
	for line, want := range map[string]bool{
		`path=/v1/admin/tokens .*for=ann`: true, `denied.*status=403.*holder=ann`: true, `status=200 settings=.*--observe=true`: true, `path=/v1/admin/backup`: true, token: false,
	} {
		if regexp.MustCompile(line).Match(log) != want {
			t.Errorf("%s is wanted: %v\n%s", line, want, log)
		}
	}
}
