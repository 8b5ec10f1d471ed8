package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

func TestANodeThatHasLostItsDataStillRefusesAReplacedKey(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	home := func(host int, name string) string { return filepath.Join(dir, fmt.Sprint(host), name) }
	start := func(host int) func(os.Signal) error {
		return startProgram(t, "node", "--config", home(host, "node.toml"))
	}
	enrol := func(host int, args ...string) func(os.Signal) error {
		runProgram(t, append(args, "--home", home(host, ""), "--memory", "256MiB", "--tokens", "auto",
			"--address", fmt.Sprint("127.0.0.1:", port+100+host), "--listen", fmt.Sprint("127.0.0.1:", port+host))...)
		return start(host)
	}
	join := func(host, id int) func(os.Signal) error {
		return enrol(host, "cluster", "join", "--secret", home(0, "cluster.secret"), "--id", fmt.Sprint(id))
	}
	stops := []func(os.Signal) error{enrol(0, "cluster", "init"), join(1, 1)}
	stopLost := join(2, 2)
	awaitReady(t, port, port+1, port+2)
	_ = stopLost(syscall.SIGKILL)
	stops = append(stops, join(3, 2))
	eventually(t, "the bar is kept", func() bool {
		_, err := os.Stat(home(0, "seeds.barred"))
		return err == nil
	})

	for _, stop := range stops {
		_ = stop(syscall.SIGKILL)
	}
	must(t, os.RemoveAll(home(0, "data")))
	log, err := os.Create(home(0, "log"))
	must(t, err)
	defer log.Close()
	emptied := program(t, "node", "--config", home(0, "node.toml"))
	emptied.Stderr = log
	must(t, emptied.Start())
	t.Cleanup(func() { _ = emptied.Wait() })
	expectKeyRefused(t, home(2, "node.pem"), fmt.Sprint("127.0.0.1:", port+100), "this host has been replaced")

	stopReplaced := start(2)
	eventually(t, "the replaced host is ignored", func() bool {
		said, err := os.ReadFile(log.Name())
		must(t, err)
		return strings.Contains(string(said), "ignoring a host that seeds.barred lists")
	})
	time.Sleep(2 * time.Second) // many heartbeats, any of which would name the voters
	eventually(t, "the replaced host still answers", func() bool {
		code, _ := ask(http.MethodGet, urlOf(port+2)+"/healthz", "")
		return code == http.StatusOK
	})
	var status string
	eventually(t, "the node gives its status", func() bool {
		_, status = ask(http.MethodGet, urlOf(port)+"/v1/cluster", "")
		return strings.Contains(status, "has not found its cluster")
	})
	if strings.Contains(status, `"for":[1]`) {
		t.Errorf("the node counts the replaced host as a voter, and waits only for the other: %s", status)
	}
	must(t, stopReplaced(syscall.SIGTERM)) // the file may be from a history that was given up, so it must stop no host
}
