package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

// upFails runs an up that must fail for a reason, and leave its directory's records as they were.
func upFails(t *testing.T, dir, reason string, flags ...string) {
	t.Helper()
	records := func() string {
		shape, _ := os.ReadFile(filepath.Join(dir, "up.json"))
		nodes, _ := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return string(shape) + string(nodes)
	}
	before := records()
	cmd := program(t, append([]string{"up", "--dir", dir, "--memory", "256MiB"}, flags...)...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "Ready") {
			must(t, cmd.Process.Signal(syscall.SIGTERM))
		}
	}
	if err := cmd.Wait(); err == nil || !strings.Contains(complaint.String(), reason) {
		t.Errorf("up %q ended with %v: %s", flags, err, &complaint)
	}
	if after := records(); after != before {
		t.Fatalf("up %q changed %s into %s", flags, before, after)
	}
}

func TestAnUpThatFailsHasChangedNothing(t *testing.T) {
	dir, other := t.TempDir(), fmt.Sprint(ports.Reserve(t))
	taken, err := net.Listen("tcp", "127.0.0.1:"+other)
	must(t, err)
	defer taken.Close()
	port := ports.Reserve(t)
	upFails(t, dir, "cannot have its port", "--nodes=3", "--port", other)

	stop := startProgram(t, "up", "--dir", dir, "--nodes=1", "--replicas=1", "--port", fmt.Sprint(port), "--memory=256MiB")
	nodes := awaitClusterFile(t, dir, 1)
	must(t, stop(syscall.SIGTERM))
	upFails(t, dir, "cannot have its port", "--nodes=2", "--port", other)
	upFails(t, dir, "--memory must be", "--nodes=2", "--memory=1MiB")
	upFails(t, dir, "no such file", "--nodes=2", "--admin-token-file", filepath.Join(dir, "absent"))

	startProgram(t, nodes[0].Command[1:]...)
	awaitReady(t, port)
	upFails(t, dir, "is in use", "--port", fmt.Sprint(ports.Reserve(t)))
}

func TestUpTakesABackupOnlyForTheClusterThatWasFoundedForIt(t *testing.T) {
	dir, backups := t.TempDir(), t.TempDir()
	monday, tuesday := filepath.Join(backups, "monday"), filepath.Join(backups, "tuesday")
	upAlone(t)
	typeIn(t, "", "Saved", "backup", monday)
	typeIn(t, "", "Saved", "backup", tuesday)
	for _, backup := range []string{"--for-restore=" + monday, "--nodes=1", "--for-restore=" + monday} {
		must(t, os.RemoveAll(filepath.Join(dir, "cluster.json")))
		stop := startProgram(t, "up", "--dir", dir, "--nodes=1", "--port", fmt.Sprint(ports.Reserve(t)), "--memory=256MiB", backup)
		awaitClusterFile(t, dir, 1)
		must(t, stop(syscall.SIGTERM))
	}
	upFails(t, dir, "not founded for", "--for-restore", tuesday)
}

func TestUpComesBackWithoutARemovedNodeThoughTokensAreRequired(t *testing.T) {
	dir, port, token := t.TempDir(), ports.Reserve(t), filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(token, []byte("root"), 0o600))
	up := []string{"up", "--dir", dir, "--nodes=4", "--port", fmt.Sprint(port), "--memory=256MiB", "--tokens=required", "--admin-token-file", token}
	stop := startProgram(t, up...)
	awaitClusterFile(t, dir, 4)
	typeIn(t, "", "has been removed", "cluster", "remove", "3", "--url", urlOf(port), "--token", "root")
	must(t, stop(syscall.SIGTERM))
	must(t, os.Remove(filepath.Join(dir, "cluster.json")))
	startProgram(t, up...)
	awaitClusterFile(t, dir, 4)
	writePlan(t, urlOf(port)+"/t/root")
}

func TestUpLetsItsNodesDrain(t *testing.T) {
	const drain = 9 * time.Second
	dir, port := t.TempDir(), ports.Reserve(t)
	stop := startProgram(t, "up", "--dir", dir, "--nodes=1", "--port", fmt.Sprint(port), "--memory=256MiB", "--drain", drain.String())
	awaitClusterFile(t, dir, 1)
	idle, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
	must(t, err)
	defer idle.Close()
	_, err = io.WriteString(idle, "GET /s/ann/v1/shards/plan HTTP/1.1\r\nHost: localhost\r\n\r\n")
	must(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(idle), nil)
	must(t, err)
	must(t, answer.Body.Close())
	began := time.Now()
	if must(t, stop(syscall.SIGTERM)); time.Since(began) < drain {
		t.Errorf("the node was gone after %v", time.Since(began))
	}
}

func TestAnInitThatWasCutShortCanBeRunAgain(t *testing.T) {
	home := t.TempDir()
	initHome := []string{"cluster", "init", "--home", home, "--address", "127.0.0.1"}
	obstacle := filepath.Join(home, "node.pem", "obstacle") // which stops it once its data has been made
	must(t, os.MkdirAll(obstacle, 0o700))
	typeIn(t, "", "^error: .*node.pem", initHome...)
	must(t, os.RemoveAll(filepath.Dir(obstacle)))
	typeIn(t, "", "^Founded", initHome...)

	// Data that may have served is never taken for what an attempt left.
	label, err := os.ReadFile(filepath.Join(home, "data", "node.json"))
	must(t, err)
	must(t, os.Remove(filepath.Join(home, "node.toml")))
	for range 2 {
		typeIn(t, "", "^error: .*data", initHome...)
	}
	if now, _ := os.ReadFile(filepath.Join(home, "data", "node.json")); string(now) != string(label) {
		t.Errorf("the label %s became %s", label, now)
	}
}
