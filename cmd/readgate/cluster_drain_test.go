package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"readgate/internal/verify/ports"
)

func TestAnOperatorDrainsNodesAndMovesTheLead(t *testing.T) {
	t.Parallel()
	port := ports.Reserve(t)
	startProgram(t, "up", "--nodes", "4", "--dir", t.TempDir(), "--port", fmt.Sprint(port))
	awaitReady(t, port, port+1, port+2, port+3)
	for _, step := range []struct {
		command, says string
		fails         bool
	}{
		{"lead 1", "Node 1 leads.", false},
		{"lead 3", "only a member of the sequencer can lead", true},
		{"drain 9", "There is no node 9", true},
		{"set --leader-zone north", `No node is in zone "north"`, true},
		{"set --stop-grace 1s", "give a time from 20s", true},
		{"drain 3", "Node 3 is drained, and can be stopped.", false},
		{"remove 2 --no-wait", "readgate cluster drain 3 --undo", true},
		{"drain 2", "Node 2 keeps a vote and 256 partitions", false},
		{"status", "up, drained", false},
		{"lead 2", "it is drained", true},
		{"drain 2 --undo", "Node 2 takes work again.", false},
	} {
		out, err := program(t, strings.Fields("cluster "+step.command+" --url "+urlOf(port))...).CombinedOutput()
		if (err != nil) != step.fails || !strings.Contains(string(out), step.says) {
			t.Fatalf("cluster %s: %v\n%s", step.command, err, out)
		}
	}
	if status, _ := ask(http.MethodGet, urlOf(port+3)+"/routez", ""); status != http.StatusServiceUnavailable {
		t.Errorf("a drained node's /routez answers %d", status)
	}
}
