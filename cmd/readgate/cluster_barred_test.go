package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"readgate/internal/cli/credentials"
	"readgate/internal/net/transport"
	"readgate/internal/verify/ports"
)

func TestABarredHostIsRefusedAndExits(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	home := func(host int, name string) string { return filepath.Join(dir, fmt.Sprint(host), name) }
	node := func(host int) []string { return []string{"node", "--config", home(host, "node.toml")} }
	enrol := func(host, slot int, args ...string) func(os.Signal) error {
		runProgram(t, append(args, "--home", home(host, ""), "--memory", "256MiB", "--tokens", "auto",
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
		cmd := program(t, node(host)...)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
			t.Errorf("host %d ended with %v, and said:\n%s", host, err, out)
		}
		unit, err := os.ReadFile("../../packaging/readgate.service")
		must(t, err)
		if status := cmd.ProcessState.ExitCode(); status == 1 || !strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", status)) {
			t.Errorf("systemd cannot tell status %d from a failure that a restart may mend", status)
		}
		// It would exit on a refused heartbeat too. But its key must not get as far as sending one.
		expectKeyRefused(t, home(host, "node.pem"), fmt.Sprint("127.0.0.1:", port+100), reason)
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

// A knocker is a peer that only notes why its key is refused.
type knocker struct{ told atomic.Value }

func (*knocker) Bars(transport.Key) string { return "" }
func (k *knocker) Barred(reason string)    { k.told.Store(reason) }
func (*knocker) Receive(string, []byte)    {}
func (*knocker) Lost(string)               {}

// expectKeyRefused connects to a node as a peer, with the key in a file.
func expectKeyRefused(t *testing.T, keyFile, address, reason string) {
	t.Helper()
	pem, err := os.ReadFile(keyFile)
	must(t, err)
	identity, err := credentials.ParseIdentity(pem)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var k knocker
	peer := transport.NewTCP(listener, transport.Config{ClusterID: identity.ClusterID, Address: listener.Addr().String(), TLS: func() *tls.Config { return identity.TLS }})
	peer.SetGuard(&k)
	peer.Listen(&k)
	defer peer.Close()
	eventually(t, "the key is refused", func() bool {
		peer.Send(address, transport.Control, nil)
		told, _ := k.told.Load().(string)
		return strings.Contains(told, reason)
	})
}
