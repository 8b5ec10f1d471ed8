package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestASlowRequestCanBeExplained(t *testing.T) {
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	exported := make(chan string, 16)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		exported <- r.URL.Path + string(body)
	}))
	defer collector.Close()
	dir, port := t.TempDir(), ports.Reserve(t)
	stop := startProgram(t, "up", "--nodes", "2", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--slow-request", "1ns", "--trace-url", collector.URL+"/v1/traces")
	url := awaitClusterFile(t, dir, 2)[0].URL

	request, err := http.NewRequest(http.MethodGet, url+"/s/ann/v1/shards/plan", nil)
	must(t, err)
	request.Header["TRACEPARENT"], request.Close = []string{"00-" + traceID + "-00f067aa0ba902b7-01"}, true
	answer, err := http.DefaultClient.Do(request)
	must(t, err)
	must(t, answer.Body.Close())
	id := answer.Header.Get("Request-Id")
	eventually(t, "the metrics time syncs and peers", func() bool {
		_, text := ask(http.MethodGet, url+"/metrics", "")
		return strings.Contains(text, "readgate_peer_round_trip_seconds_count") && regexp.MustCompile(`readgate_disk_sync_seconds_count{purpose="raft"} [1-9]`).MatchString(text)
	})
	must(t, stop(syscall.SIGINT))

	log, err := os.ReadFile(filepath.Join(dir, "node0.log"))
	must(t, err)
	if id == "" || !regexp.MustCompile(`slow request.* request=`+id+` kind=read status=404 session=ann .*steps.order=.* trace=`+traceID).Match(log) {
		t.Errorf("request %q is not in the log:\n%s", id, log)
	}
	if len(exported) == 0 {
		t.Fatal("no span was exported")
	}
	spans := <-exported
	rawID, _ := hex.DecodeString(traceID)
	for _, want := range []string{"/v1/traces", string(rawID), id, "order"} {
		if !strings.Contains(spans, want) {
			t.Errorf("the spans lack %q", want)
		}
	}
}

func TestLogsAndSpansHaveNoMisplacedTokenOrEndlessName(t *testing.T) {
	exported := make(chan string, 16)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		exported <- string(body)
	}))
	defer collector.Close()
	dir, port := t.TempDir(), ports.Reserve(t)
	stop := startProgram(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--slow-request", "1ns", "--trace-url", collector.URL)
	url := awaitClusterFile(t, dir, 1)[0].URL
	token := regexp.MustCompile(`rg_\w+`).FindString(runProgram(t, "token", "issue", "ann", "--read", "a/", "--url", url))
	endless := strings.Repeat("y", 10_000)
	for _, r := range [][3]string{
		{"GET", "/t/" + token + "/s/one/v1/shards/t/" + token},
		{"GET", "/t/" + token + "/s/" + token + "/v1/shards/t/" + token},
		{"DELETE", "/v1/admin/tokens/" + token + "?access_token=" + token},
		{"POST", "/s/one/v1/commits", `{"writes": [{"shard": "` + endless + `", "content": ""}]}`},
	} {
		request, err := http.NewRequest(r[0], url+r[1], strings.NewReader(r[2]))
		must(t, err)
		request.Header["Traceparent"], request.Close = []string{"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"}, true
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, answer.Body.Close())
		eventually(t, "the first request is logged, since those that follow it closely are not", func() bool {
			log, _ := os.ReadFile(filepath.Join(dir, "node0.log"))
			return strings.Contains(string(log), "a slow request")
		})
	}
	must(t, stop(syscall.SIGINT))

	log, err := os.ReadFile(filepath.Join(dir, "node0.log"))
	must(t, err)
	spans := ""
	for len(exported) > 0 {
		spans += <-exported
	}
	for what, text := range map[string]string{"log": string(log), "spans": spans} {
		if strings.Contains(text, token) || strings.Contains(text, endless) || !strings.Contains(text, "t/rg_") {
			t.Errorf("the %s: %.3000q", what, text)
		}
	}
}
