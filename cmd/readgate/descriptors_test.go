package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

func TestIdleConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	const descriptors = 256
	dir, port := t.TempDir(), ports.Reserve(t)
	up := program(t, "up", "--nodes", "1", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB", "--timeout", "1m")
	shell, err := exec.LookPath("sh")
	must(t, err)
	up.Path, up.Args = shell, append([]string{shell, "-c", fmt.Sprint("ulimit -n ", descriptors, ` && exec "$@"`), shell}, up.Args...)
	up.Stdout, up.Stderr = t.Output(), t.Output()
	must(t, up.Start())
	t.Cleanup(func() { _ = up.Wait() })
	node := awaitClusterFile(t, dir, 1)[0]

	dial := func(port int) net.Conn {
		c, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	writer := dial(port)
	answers := bufio.NewReader(writer)
	for range 2 * descriptors {
		dial(port)
		dial(port + 100) // the peers' port
	}
	content := make([]byte, 1<<20)
	for i := range 80 { // enough to need new files for the bodies
		rand.Read(content)
		request, err := http.NewRequest(http.MethodPut, fmt.Sprint(node.URL, "/s/writer/v1/shards/", i), bytes.NewReader(content))
		must(t, err)
		must(t, request.Write(writer))
		answer, err := http.ReadResponse(answers, request)
		must(t, err)
		if body, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK {
			t.Fatalf("write %d got %s", i, body)
		}
	}
	must(t, syscall.Kill(node.PID, 0))
}
