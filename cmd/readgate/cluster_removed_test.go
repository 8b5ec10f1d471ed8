package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The host needs none of the cluster's tokens, since it can give itself one. Only its key can keep it out.
func TestAHostWithARemovedOrForeignKeyNeitherReadsNorWrites(t *testing.T) {
	const outsider, ownToken = 3, "rg_AAAAAAAAAAAAAAAAAAAAAAAAAA"
	s := newSite(t)
	s.startAll(3)
	s.join(outsider, outsider)
	must(t, os.WriteFile(s.home(outsider, "admin.token"), []byte(ownToken+"\n"), 0o600))
	shard := func(name string) string {
		return urlOf(s.port+outsider) + "/t/" + ownToken + "/s/bob/v1/shards/" + name
	}

	// With a key that is admitted, the same requests get through.
	stop := s.start(outsider)
	awaitReady(t, s.port+outsider)
	expectAnswer(t, http.MethodPut, shard("early"), "x", http.StatusOK)
	expectAnswer(t, http.MethodGet, shard("early"), "", http.StatusOK)
	runProgram(t, "cluster", "remove", fmt.Sprint(outsider))
	must(t, stop(syscall.Signal(0))) // which sends nothing, and waits
	writePlan(t, s.url(0))

	// intrude starts the host with no data, and sends it requests until it exits or 12 s have passed.
	intrude := func() (exited bool, refusals int, log string) {
		must(t, os.RemoveAll(s.home(outsider, "data")))
		var said bytes.Buffer
		cmd, ended := program(t, "node", "--config", s.home(outsider, "node.toml")), make(chan struct{}, 1)
		cmd.Stderr = &said
		must(t, cmd.Start())
		go func() { _ = cmd.Wait(); ended <- struct{}{} }()
		requests := [][3]string{{http.MethodGet, "plan", ""}, {http.MethodPut, "plan", "overwritten"}, {http.MethodPut, "new", "x"}}
		began, sent := time.Now(), 0
		eventually(t, "the host has had its chance", func() bool {
			r := requests[sent%len(requests)]
			sent++
			if status, body := ask(r[0], shard(r[1]), r[2]); status == http.StatusServiceUnavailable {
				refusals++
			} else if status != 0 {
				t.Fatalf("%v got %d %s", r, status, body)
			}
			return len(ended) > 0 || refusals >= len(requests) && time.Since(began) > 12*time.Second
		})
		exited = len(ended) > 0
		_ = cmd.Process.Kill()
		<-ended
		expectPlan(t, s.url(0))
		expectAnswer(t, http.MethodGet, s.url(0)+"/s/reader/v1/shards/new", "", http.StatusNotFound)
		return exited, refusals, said.String()
	}
	if exited, _, log := intrude(); !exited || !strings.Contains(log, "this node has been removed") {
		t.Errorf("the removed node exited: %t, and said:\n%s", exited, log)
	}
	for host := range 3 { // a program that did not exit when told would get no further
		expectKeyRefused(t, s.home(outsider, "node.pem"), s.peerAddress(host), "this node has been removed")
	}

	other := t.TempDir()
	runProgram(t, "cluster", "init", "--home", other, "--note-dir", other, "--address", s.peerAddress(outsider))
	must(t, os.Rename(filepath.Join(other, "node.pem"), s.home(outsider, "node.pem")))
	if exited, refusals, log := intrude(); exited || refusals == 0 {
		t.Errorf("with another cluster's key the host should run, and refuse; it exited: %t, after %d refusals, and said:\n%s", exited, refusals, log)
	}
}
