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
