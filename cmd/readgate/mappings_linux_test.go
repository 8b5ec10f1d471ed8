package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"readgate/internal/verify/ports"
)

// A store to a mapped file waits for its disk where Go cannot preempt it, and so stops the whole process.
func TestNodeMapsNoFileOfItsDirectoryForWriting(t *testing.T) {
	dir := t.TempDir()
	up := program(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(ports.Reserve(t)), "--memory", "256MiB")
	up.Stdout, up.Stderr = t.Output(), t.Output()
	must(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	node := awaitClusterFile(t, dir, 1)[0]
	mappings, err := os.ReadFile(fmt.Sprint("/proc/", node.PID, "/maps"))
	must(t, err)
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, " rw-s ") && strings.Contains(line, node.Dir) {
			t.Error("it maps", line)
		}
	}
}
