package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

// With this variable set the test binary is the program, so that tests can run real processes.
const asProgram = "RUN_AS_READGATE"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func program(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// startProgram runs the program until the test ends, or until the function that it
// returns is called with a signal.
func startProgram(t *testing.T, args ...string) (stop func(os.Signal) error) {
	t.Helper()
	cmd := program(t, args...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return func(signal os.Signal) error {
		must(t, cmd.Process.Signal(signal))
		return cmd.Wait()
	}
}

func runProgram(t *testing.T, args ...string) string {
	t.Helper()
	out, err := program(t, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("readgate %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func urlOf(port int) string { return fmt.Sprint("http://127.0.0.1:", port) }

// ask returns the status and body of an answer, or 0 if there is none.
func ask(method, url, body string) (int, string) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	request.Close = true
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text)
}

func awaitReady(t *testing.T, ports ...int) {
	t.Helper()
	for _, port := range ports {
		eventually(t, fmt.Sprint("the node on port ", port, " is ready"), func() bool {
			status, _ := ask(http.MethodGet, urlOf(port)+"/readyz", "")
			return status == http.StatusOK
		})
	}
}

func writePlan(t *testing.T, base string) {
	t.Helper()
	if status, body := ask(http.MethodPut, base+"/s/writer/v1/shards/plan", "the plan"); status != http.StatusOK {
		t.Fatalf("writing the plan: %d %s", status, body)
	}
}

func expectPlan(t *testing.T, base string) {
	t.Helper()
	if status, body := ask(http.MethodGet, base+"/s/reader/v1/shards/plan", ""); status != http.StatusOK || body != "the plan" {
		t.Fatalf("reading the plan: %d %s", status, body)
	}
}

type listedNode struct {
	URL, Dir string
	PID      int
	Command  []string
}

func awaitClusterFile(t *testing.T, dir string, nodes int) []listedNode {
	t.Helper()
	var file struct{ Nodes []listedNode }
	eventually(t, "cluster.json is written", func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(text, &file) == nil && len(file.Nodes) == nodes
	})
	return file.Nodes
}

func TestUpKeepsItsContract(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	stopUp := startProgram(t, "up", "--dir", dir, "--port", fmt.Sprint(port), "--memory", "256MiB")
	nodes := awaitClusterFile(t, dir, 3)
	for i, n := range nodes {
		if n.URL != urlOf(port+i) || filepath.Dir(n.Dir) != dir {
			t.Errorf("node %d is %+v", i, n)
		}
	}
	writePlan(t, urlOf(port))

	must(t, syscall.Kill(nodes[0].PID, syscall.SIGKILL))
	eventually(t, "node 0 is dead", func() bool { return syscall.Kill(nodes[0].PID, 0) != nil })
	must(t, os.RemoveAll(nodes[0].Dir))
	stopNode := startProgram(t, nodes[0].Command[1:]...)
	awaitReady(t, port)
	expectPlan(t, urlOf(port))
	must(t, stopNode(syscall.SIGTERM))

	must(t, stopUp(syscall.SIGINT))
	for i, n := range nodes {
		if syscall.Kill(n.PID, 0) == nil {
			t.Errorf("node %d outlived up", i)
		}
	}

	port = ports.Reserve(t)
	again := []string{"up", "--dir", dir, "--port", fmt.Sprint(port), "--nodes", "4", "--memory", "256MiB"}
	stopUp = startProgram(t, again...)
	awaitClusterFile(t, dir, 4)
	expectPlan(t, urlOf(port+3))

	// A node that has been removed is never ready, and must not be waited for.
	runProgram(t, "cluster", "remove", "3", "--url", urlOf(port))
	must(t, stopUp(syscall.SIGTERM))
	must(t, os.Remove(filepath.Join(dir, "cluster.json")))
	startProgram(t, again...)
	awaitClusterFile(t, dir, 4)
	expectPlan(t, urlOf(port))
}

func TestAClusterIsFoundedJoinedAndLeft(t *testing.T) {
	dir, port := t.TempDir(), ports.Reserve(t)
	home := func(i int, name string) string { return filepath.Join(dir, fmt.Sprint(i), name) }
	run := func(i int) func(os.Signal) error { return startProgram(t, "node", "--config", home(i, "node.toml")) }
	enrol := func(i int, args ...string) func(os.Signal) error {
		runProgram(t, append(args, "--home", home(i, ""), "--memory", "256MiB",
			"--address", fmt.Sprint("127.0.0.1:", port+100+i), "--listen", fmt.Sprint("127.0.0.1:", port+i))...)
		return run(i)
	}
	join := func(i int) func(os.Signal) error {
		return enrol(i, "cluster", "join", "--secret", home(0, "cluster.secret"), "--id", fmt.Sprint(i))
	}
	stopFirst := enrol(0, "cluster", "init")
	token, err := os.ReadFile(home(0, "admin.token"))
	must(t, err)
	t.Setenv("READGATE_TOKEN", string(token))
	t.Setenv("READGATE_URL", urlOf(port))
	asAdmin := "/t/" + strings.TrimSpace(string(token))

	stopSecond := join(1)
	eventually(t, "two have joined", func() bool {
		out, _ := program(t, "cluster", "status").Output()
		return strings.Contains(string(out), "Not serving. The cluster is about to be founded: 2 of 3 nodes are up.")
	})
	join(2)
	awaitReady(t, port, port+1, port+2)
	writePlan(t, urlOf(port+2)+asAdmin)
	if out, err := program(t, "cluster", "remove", "1").CombinedOutput(); err == nil || !strings.Contains(string(out), "too few") {
		t.Errorf("removing one of three: %v, %s", err, out)
	}

	join(3)
	awaitReady(t, port+3)
	runProgram(t, "cluster", "remove", "1")
	must(t, stopSecond(syscall.SIGTERM))

	// The first node was given no seeds, so it must have kept some.
	eventually(t, "node 0 knows of node 3", func() bool {
		seeds, _ := os.ReadFile(home(0, "seeds"))
		return strings.Contains(string(seeds), fmt.Sprint(port+103))
	})
	_ = stopFirst(syscall.SIGKILL)
	must(t, os.RemoveAll(home(0, "data")))
	run(0)
	awaitReady(t, port)
	expectPlan(t, urlOf(port)+asAdmin)
}

func TestANodeOffLoopbackNeedsAnIdentity(t *testing.T) {
	out, err := program(t, "node", "--id", "0", "--cluster-id", "blue", "--dir", t.TempDir(), "--address", "127.0.0.1:1", "--peer-listen", ":0").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "give --identity") {
		t.Errorf("error %v, output %s", err, out)
	}
}
