package faulttest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/ports"
)

// timeout ends a test that would never end. It is no claim about speed.
const timeout = 2 * time.Minute

type shape struct{ size, replicas int }

func (s shape) String() string { return fmt.Sprintf("%d nodes %d replicas", s.size, s.replicas) }

// spare is how many nodes the cluster can serve without.
func (s shape) spare() int { return (s.replicas - 1) / 2 }

// A cluster is one that readgate up started. Its methods take nodes by number.
type cluster struct {
	shape
	t     *testing.T
	dir   string
	port  int
	up    *exec.Cmd
	nodes []*node
	// supervised has nodes that exit by themselves started again. Otherwise that fails the test.
	supervised bool
}

type node struct {
	URL, Dir string
	PID      int
	Command  []string

	process *os.Process // nil while it is meant to be down
	paused  bool
}

func (n *node) alive() bool { return n.process != nil && n.process.Signal(syscall.Signal(0)) == nil }

func startCluster(t *testing.T, s shape, flags ...string) *cluster {
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	c := &cluster{shape: s, t: t, dir: t.TempDir(), port: ports.Reserve(t)}
	t.Cleanup(c.end)
	c.runUp(flags...)
	return c
}

// spawn starts a process that does not outlive the tests, and appends its output to a log.
func (c *cluster) spawn(log string, command ...string) *exec.Cmd {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(c.t, err)
	defer out.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Dir, cmd.Env = out, out, "/", []string{}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(c.t, cmd.Start())
	return cmd
}

func (c *cluster) runUp(flags ...string) {
	file := filepath.Join(c.dir, "cluster.json")
	must(c.t, os.RemoveAll(file))
	c.up = c.spawn(filepath.Join(c.dir, "up.log"), append([]string{
		program, "up", "--nodes", strconv.Itoa(c.size), "--dir", c.dir, "--port", strconv.Itoa(c.port), "--note-dir", c.notes(),
	}, flags...)...)
	var listed struct{ Nodes []*node }
	c.await("up writes cluster.json", func() bool {
		text, err := os.ReadFile(file)
		return err == nil && json.Unmarshal(text, &listed) == nil
	})
	c.nodes = listed.Nodes
	for _, n := range c.nodes {
		n.process, _ = os.FindProcess(n.PID) // it cannot fail on Unix
	}
}

// notes returns the directory that stands for the memory of the nodes' host.
func (c *cluster) notes() string { return filepath.Join(c.dir, "notes") }

func (c *cluster) stopUp(signal os.Signal) error {
	must(c.t, c.up.Process.Signal(signal))
	defer func() { c.up = nil }()
	return c.up.Wait()
}

// end stops every process, and shows the logs if the test has failed or a node has crashed.
func (c *cluster) end() {
	for _, n := range c.nodes {
		for n.alive() {
			_ = n.process.Kill() // it may just have gone
			time.Sleep(time.Millisecond)
		}
	}
	if c.up != nil {
		_ = c.stopUp(syscall.SIGTERM) // its log says the same
	}
	logs, _ := filepath.Glob(filepath.Join(c.dir, "*.log"))
	for _, log := range logs {
		if text, _ := os.ReadFile(log); bytes.Contains(text, []byte("\ngoroutine ")) {
			c.t.Errorf("%s has a crash", filepath.Base(log))
		}
	}
	for _, log := range logs {
		if text, _ := os.ReadFile(log); c.t.Failed() {
			c.t.Logf("%s:\n%s", filepath.Base(log), text[:min(len(text), 8<<10)])
		}
	}
}

func (c *cluster) await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		for i, n := range c.nodes {
			if n.process != nil && !n.alive() {
				if !c.supervised {
					c.t.Fatalf("node %d exited before %s", i, what)
				}
				c.start(i)
			}
		}
		if time.Now().After(deadline) {
			for _, i := range c.serving() {
				c.t.Log(c.ask(i, "GET", "/v1/cluster", "", "").body)
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) all() (nodes []int) {
	for i := range c.nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

// serving returns the nodes that are meant to be running.
func (c *cluster) serving() []int {
	return slices.DeleteFunc(c.all(), func(i int) bool { return c.nodes[i].process == nil || c.nodes[i].paused })
}

// start runs the nodes' commands.
func (c *cluster) start(nodes ...int) {
	c.t.Log(time.Now().Format(time.StampMilli), "start", nodes)
	for _, i := range nodes {
		n := c.nodes[i]
		cmd := c.spawn(n.Dir+".log", n.Command...)
		n.process = cmd.Process
		go cmd.Wait() //nolint:errcheck // its log says the same
	}
}

func (c *cluster) signal(signal syscall.Signal, nodes ...int) {
	c.t.Log(time.Now().Format(time.StampMilli), signal, nodes)
	for _, i := range nodes {
		must(c.t, c.nodes[i].process.Signal(signal))
		c.nodes[i].paused = signal == syscall.SIGSTOP
	}
}

// stop sends the nodes a signal and waits until they have exited.
func (c *cluster) stop(signal syscall.Signal, nodes ...int) {
	c.signal(signal, nodes...)
	c.awaitExit(nodes...)
}

func (c *cluster) kill(nodes ...int) { c.stop(syscall.SIGKILL, nodes...) }

func (c *cluster) awaitExit(nodes ...int) {
	var leaving []node
	for _, i := range nodes {
		leaving, c.nodes[i].process = append(leaving, *c.nodes[i]), nil
	}
	for _, n := range leaving {
		c.t.Cleanup(func() { _ = n.process.Kill() }) // in case it never does
		c.await("a node exits", func() bool { return !n.alive() })
	}
}

func (c *cluster) awaitReady() {
	c.t.Helper()
	for _, i := range c.serving() {
		c.await(fmt.Sprint("node ", i, " is ready"), func() bool { return c.ask(i, "GET", "/readyz", "", "").status == http.StatusOK })
	}
}

type status struct {
	Leader, Term, Position, Epoch, Moving int
	Nodes                                 []struct {
		Sequencer  bool
		Partitions int
	}
}

// status is the cluster as a running node sees it, once that knows of a running leader.
func (c *cluster) status() (s status) {
	c.t.Helper()
	c.await("there is a leader", func() bool {
		a := c.ask(c.serving()[0], "GET", "/v1/cluster", "", "")
		return json.Unmarshal([]byte(a.body), &s) == nil && slices.Contains(c.serving(), s.Leader)
	})
	return s
}

// byRank returns the running nodes: the leader, the sequencer's other members, and the rest.
func (c *cluster) byRank() []int {
	s, nodes := c.status(), c.serving()
	rank := func(i int) int { return slices.Index([]bool{i == s.Leader, s.Nodes[i].Sequencer, true}, true) }
	slices.SortStableFunc(nodes, func(a, b int) int { return rank(a) - rank(b) })
	return nodes
}

type answer struct {
	status int // 0 if there was none
	body   string
	header http.Header
}

func (c *cluster) ask(node int, method, path, key, body string) answer {
	request, err := http.NewRequest(method, c.nodes[node].URL+path, strings.NewReader(body))
	must(c.t, err)
	if request.Close = true; key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{body: err.Error()}
	}
	return answer{response.StatusCode, string(text), response.Header}
}

// decide sends a request until it is decided.
func (c *cluster) decide(node int, method, path, key, body string) (a answer) {
	c.t.Helper()
	c.await(fmt.Sprint("node ", node, " answers ", method, " ", path), func() bool {
		a = c.ask(node, method, path, key, body)
		return !slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, a.status)
	})
	return a
}

// expect sends a request until it is decided, and fails the test on any other status.
func (c *cluster) expect(status, node int, method, path, key, body string) answer {
	c.t.Helper()
	a := c.decide(node, method, path, key, body)
	if a.status != status {
		c.t.Fatalf("%s %s on node %d: got %d %.200s, want %d", method, path, node, a.status, a.body, status)
	}
	return a
}
