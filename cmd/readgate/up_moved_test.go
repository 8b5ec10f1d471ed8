package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

// upAndDown runs up until it is ready, and returns its nodes' logs.
func upAndDown(t *testing.T, dir string, port, nodes int, flags ...string) (logs string) {
	t.Helper()
	must(t, os.RemoveAll(filepath.Join(dir, "cluster.json")))
	stop := startProgram(t, append([]string{"up", "--dir", dir, "--port", fmt.Sprint(port), "--nodes", fmt.Sprint(nodes), "--memory=256MiB"}, flags...)...)
	listed := awaitClusterFile(t, dir, nodes)
	must(t, stop(syscall.SIGTERM))
	for _, n := range listed {
		log, err := os.ReadFile(n.Dir + ".log")
		must(t, err)
		logs += string(log)
	}
	return logs
}

// The directory may be a copy, whose original has those ports.
func TestUpOnAnotherPortLeavesItsFormerPortsAlone(t *testing.T) {
	dir, former, port := t.TempDir(), ports.Reserve(t), ports.Reserve(t)
	first := t.TempDir()
	upAndDown(t, first, former, 3)
	must(t, os.CopyFS(dir, os.DirFS(first)))
	for i := range 3 {
		original, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", former+100+i))
		must(t, err)
		done := make(chan struct{})
		t.Cleanup(func() { _ = original.Close(); <-done })
		go func() {
			defer close(done)
			if call, err := original.Accept(); err == nil {
				t.Errorf("%v was called", original.Addr())
				_, _ = call.Close(), original.Close()
			}
		}()
	}
	for range 2 {
		if logs := upAndDown(t, dir, port, 3); strings.Contains(logs, "second host") {
			t.Fatalf("the nodes logged:\n%s", logs)
		}
	}
}

func TestUpReturnsToAFormerPort(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	for _, p := range []int{port, port + 1, port} {
		upAndDown(t, dir, p, 2, "--replicas=2")
	}
}

func TestUpNamesARememberedTokenFileThatHasGone(t *testing.T) {
	home, port := t.TempDir(), ports.Reserve(t)
	dir, moved := filepath.Join(home, "here"), filepath.Join(home, "there")
	must(t, os.Mkdir(dir, 0o700))
	must(t, os.WriteFile(filepath.Join(dir, "token"), []byte("root"), 0o600))
	upAndDown(t, dir, port, 1, "--tokens=required", "--admin-token-file", filepath.Join(dir, "token"))
	must(t, os.Rename(dir, moved))
	upFails(t, moved, "give --admin-token-file")
	upAndDown(t, moved, port, 1, "--admin-token-file", filepath.Join(moved, "token"))
}

func TestUpTakesABackupForAClusterWhoseRecordIsOfFormat5(t *testing.T) {
	dir, port, backup := t.TempDir(), ports.Reserve(t), filepath.Join(t.TempDir(), "backup")
	upAlone(t)
	typeIn(t, "", "Saved", "backup", backup)
	plain := t.TempDir()
	upAndDown(t, plain, port, 1)
	upFails(t, plain, "not founded for", "--for-restore", backup)

	upAndDown(t, dir, port, 1, "--for-restore", backup)
	var record map[string]any
	text, err := os.ReadFile(filepath.Join(dir, "up.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &record))
	delete(record, "backup")
	text, err = json.Marshal(record)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "up.json"), text, 0o600))
	upAndDown(t, dir, port, 1)
	must(t, os.Remove(filepath.Join(dir, "cluster.json")))
	startProgram(t, "up", "--dir", dir, "--memory=256MiB", "--for-restore", backup)
	typeIn(t, "", "Restored", "restore", backup, "--url", awaitClusterFile(t, dir, 1)[0].URL)
}
