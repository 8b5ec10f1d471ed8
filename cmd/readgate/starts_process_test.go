package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

// singleNode founds a cluster of one, and returns the arguments that run it.
func singleNode(t *testing.T, port int, notes string) []string {
	home := t.TempDir()
	runProgram(t, "cluster", "init", "--home", home, "--replicas", "1", "--memory", "256MiB", "--note-dir", notes, "--tokens", "auto",
		"--address", fmt.Sprint("127.0.0.1:", port+100), "--listen", fmt.Sprint("127.0.0.1:", port))
	return []string{"node", "--config", filepath.Join(home, "node.toml")}
}

func TestARefusedStartLeavesTheNotesAlone(t *testing.T) {
	port, notes := ports.Reserve(t), t.TempDir()
	node, other := singleNode(t, port, notes), singleNode(t, port+1, notes)
	stop := startProgram(t, node...)
	awaitReady(t, port)
	must(t, stop(syscall.SIGTERM))
	read := func() map[string]string {
		files := map[string]string{}
		paths, _ := filepath.Glob(filepath.Join(notes, "*", "*"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			must(t, err)
			files[path] = string(content)
		}
		return files
	}
	before := read()
	out, err := program(t, append(node, "--dir", filepath.Join(filepath.Dir(other[2]), "data"))...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "belongs to") {
		t.Fatalf("it was not refused: %v\n%s", err, out)
	}
	if len(before) == 0 || !maps.Equal(read(), before) {
		t.Error("the refused start changed the notes")
	}
}

func TestNodeAndUpOutliveTheReaderOfTheirOutput(t *testing.T) {
	for _, command := range []string{"node", "up"} {
		port := ports.Reserve(t)
		args := []string{"up", "--nodes", "1", "--dir", t.TempDir(), "--port", fmt.Sprint(port), "--memory", "256MiB"}
		if command == "node" {
			args = singleNode(t, port, t.TempDir())
		}
		reader, writer, err := os.Pipe()
		must(t, err)
		must(t, reader.Close())
		cmd := program(t, args...)
		cmd.Stdout, cmd.Stderr = writer, writer
		must(t, cmd.Start())
		must(t, writer.Close())
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()
		eventually(t, "it serves or has ended", func() bool {
			_, err := os.Stat(filepath.Join(args[min(4, len(args)-1)], "cluster.json"))
			status, _ := ask("GET", urlOf(port)+"/readyz", "")
			return len(ended) > 0 || status == 200 && (command == "node" || err == nil)
		})
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		if err := <-ended; err != nil {
			t.Errorf("%s ended with: %v", command, err)
		}
	}
}
