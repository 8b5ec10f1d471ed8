package main

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

func TestANodeOutlivesAReloadFromTheMomentThatItReportsItsStart(t *testing.T) {
	dir, err := os.MkdirTemp("", "") // the test's own would be too long for a socket
	must(t, err)
	defer os.RemoveAll(dir)
	supervisor, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	must(t, err)
	defer supervisor.Close()
	port := ports.Reserve(t)
	cmd := program(t, singleNode(t, port, t.TempDir())...)
	cmd.Env = append(cmd.Environ(), "NOTIFY_SOCKET="+supervisor.LocalAddr().String())
	must(t, cmd.Start())

	message := make([]byte, 64)
	must(t, supervisor.SetDeadline(time.Now().Add(2*time.Minute)))
	n, _, err := supervisor.ReadFrom(message)
	if string(message[:n]) != "READY=1" {
		t.Fatalf("it sent %q: %v", message[:n], err)
	}
	must(t, cmd.Process.Signal(syscall.SIGHUP))
	awaitReady(t, port)
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	must(t, cmd.Wait())
}
