package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestABarredHostIsRefusedAndExits(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	home := func(host int, name string) string { return filepath.Join(dir, fmt.Sprint(host), name) }
	node := func(host int) []string { return []string{"node", "--config", home(host, "node.toml")} }
	enrol := func(host, slot int, args ...string) func(os.Signal) error {
		runProgram(t, append(args, "--home", home(host, ""), "--memory", "256MiB",
			"--address", fmt.Sprint("127.0.0.1:", port+100+slot), "--listen", fmt.Sprint("127.0.0.1:", port+slot))...)
		return startProgram(t, node(host)...)
	}
	join := func(host, slot, id int) func(os.Signal) error {
		return enrol(host, slot, "cluster", "join", "--secret", home(0, "cluster.secret"), "--id", fmt.Sprint(id))
	}
	// With no data, the host can only have it from its peers.
	exits := func(host int, reason string) {
		t.Helper()
		must(t, os.RemoveAll(home(host, "data")))
		if out, err := program(t, node(host)...).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
			t.Errorf("host %d ended with %v, and said:\n%s", host, err, out)
		}
	}
	enrol(0, 0, "cluster", "init")
	join(1, 1, 1)
	stopLost := join(2, 2, 2)
	awaitReady(t, port, port+1, port+2)
	writePlan(t, urlOf(port))

	_ = stopLost(syscall.SIGKILL)
	stopSuccessor := join(3, 3, 2)
	awaitReady(t, port+3)
	exits(2, "this host has been replaced")

	join(4, 2, 3)
	awaitReady(t, port+2)
	runProgram(t, "cluster", "remove", "2", "--url", urlOf(port+3)) // through the node itself
	must(t, stopSuccessor(syscall.Signal(0)))                       // which sends nothing, and waits
	exits(3, "this node has been removed")
	expectPlan(t, urlOf(port+2))
}
