package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/verify/ports"
)

// A site is some hosts on loopback, each with a home and a memory of its own. Host 0 has run cluster init.
type site struct {
	t    *testing.T
	dir  string
	port int
	// token is the admin token, which the program's commands find in the environment.
	token string
}

func newSite(t *testing.T, initFlags ...string) *site {
	s := &site{t: t, dir: t.TempDir(), port: ports.Reserve(t)}
	s.enrol(0, append([]string{"cluster", "init"}, initFlags...)...)
	token, err := os.ReadFile(s.home(0, "admin.token"))
	must(t, err)
	must(t, os.Rename(s.home(0, "cluster.secret"), filepath.Join(s.dir, "cluster.secret")))
	s.token = strings.TrimSpace(string(token))
	t.Setenv("READGATE_TOKEN", s.token)
	t.Setenv("READGATE_URL", urlOf(s.port))
	return s
}

func (s *site) home(host int, name string) string {
	return filepath.Join(s.dir, fmt.Sprint(host), name)
}
func (s *site) memory(host int) string { return filepath.Join(s.dir, fmt.Sprint("memory", host)) }

// url returns a host's, with the admin token in it.
func (s *site) url(host int) string { return urlOf(s.port+host) + "/t/" + s.token }

func (s *site) peerAddress(host int) string { return fmt.Sprint("127.0.0.1:", s.port+100+host) }

func (s *site) enrol(host int, args ...string) {
	runProgram(s.t, append(args, "--home", s.home(host, ""), "--note-dir", s.memory(host), "--memory", "256MiB",
		"--address", s.peerAddress(host), "--listen", fmt.Sprint("127.0.0.1:", s.port+host))...)
}

func (s *site) join(host, id int) {
	s.enrol(host, "cluster", "join", "--secret", filepath.Join(s.dir, "cluster.secret"), "--id", fmt.Sprint(id))
}

func (s *site) start(host int, flags ...string) (stop func(os.Signal) error) {
	return startProgram(s.t, append([]string{"node", "--config", s.home(host, "node.toml")}, flags...)...)
}

// startAll joins more hosts to host 0, starts them all, and waits until they are ready.
func (s *site) startAll(hosts int) (stops []func(os.Signal) error) {
	for host := range hosts {
		if host > 0 {
			s.join(host, host)
		}
		stops = append(stops, s.start(host))
	}
	for host := range hosts {
		awaitReady(s.t, s.port+host)
	}
	return stops
}

func (s *site) awaitStatus(host int, want string) {
	s.t.Helper()
	eventually(s.t, "the status says: "+want, func() bool {
		out, _ := program(s.t, "cluster", "status", "--url", urlOf(s.port+host)).Output()
		return strings.Contains(string(out), want)
	})
}

// This is how the pods of one chart start.
func TestNodesThatAllJoinAreFoundedByOneCommand(t *testing.T) {
	s := newSite(t)
	must(t, os.RemoveAll(s.home(0, ""))) // init has only made the secret, and its command must not use the defaults
	for host := range 3 {
		s.join(host, host)
		s.start(host)
	}
	s.awaitStatus(1, "If the cluster is new, run: readgate cluster found")
	found := []string{"cluster", "found", "--url", urlOf(s.port + 1), "--read-scope", "commit"}
	// A slow node 0 can obey an attempt that has timed out. That the nodes become ready still shows who founded them.
	if out := runProgram(t, found...); !strings.Contains(out, "Founded the cluster") && !strings.Contains(out, "an attempt that got no answer") {
		t.Errorf("the command said: %s", out)
	}
	awaitReady(t, s.port, s.port+1, s.port+2)
	writePlan(t, s.url(2))
	if out := runProgram(t, found...); !strings.Contains(out, "founded already") {
		t.Errorf("run again, the command said: %s", out)
	}
	expectPlan(t, s.url(0))
	s.awaitStatus(0, "--read-scope=commit")
}

func TestTheCommandOfInitIsUsedOnce(t *testing.T) {
	s := newSite(t, "--replicas", "2")
	image := filepath.Join(s.dir, "image")
	must(t, os.CopyFS(image, os.DirFS(s.home(0, ""))))
	s.join(1, 1)
	stops := []func(os.Signal) error{s.start(0), s.start(1)}
	awaitReady(t, s.port, s.port+1)
	for _, stop := range stops {
		_ = stop(syscall.SIGKILL)
	}
	if left, _ := filepath.Glob(filepath.Join(s.memory(0), "*", "found-*")); len(left) > 0 {
		t.Errorf("the command is still there: %v", left)
	}

	must(t, os.RemoveAll(s.home(0, "")))
	must(t, os.RemoveAll(s.memory(0)))
	must(t, os.Rename(image, s.home(0, "")))
	s.join(2, 2)
	s.start(2)
	s.awaitStatus(2, "has not found its cluster")
	s.start(0)
	s.awaitStatus(0, "The directory of node 0 is from before the cluster was founded")
}

func TestInitNeverOverwritesASecret(t *testing.T) {
	other, err := os.ReadFile(filepath.Join(newSite(t).dir, "cluster.secret"))
	must(t, err)
	for _, cutShort := range []bool{false, true} {
		home := t.TempDir()
		initHome := []string{"cluster", "init", "--home", home, "--address", "127.0.0.1"}
		if cutShort { // what that attempt left is deleted by the next
			must(t, os.MkdirAll(filepath.Join(home, "node.pem", "obstacle"), 0o700))
			typeIn(t, "", "^error: .*node.pem", initHome...)
			must(t, os.RemoveAll(filepath.Join(home, "node.pem")))
		}
		secret := filepath.Join(home, "cluster.secret")
		must(t, os.WriteFile(secret, other, 0o600))
		typeIn(t, "", "^error: .*cluster.secret exists", initHome...)
		if now, _ := os.ReadFile(secret); string(now) != string(other) {
			t.Errorf("after an attempt that was cut short: %t; the secret became %.20q", cutShort, now)
		}
	}
}
