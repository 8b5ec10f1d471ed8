package swarm

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestMeterFindsANodeThatWasStartedAgain(t *testing.T) {
	command := []string{"cat", "-", fmt.Sprint(t.TempDir(), os.Getpid())}
	m := newMeter(Cluster{Nodes: []Member{{Command: command}}})
	if u := m.sample(); u.RSSBytes != 0 {
		t.Fatalf("measured %+v before the node ran", u)
	}
	node := exec.Command(command[0], command[1:]...)
	in, _ := node.StdinPipe()
	out, _ := node.StdoutPipe()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer node.Wait() //nolint:errcheck // it fails on the file that is not there
	defer in.Close()
	fmt.Fprintln(in)
	if _, err := out.Read(make([]byte, 1)); err != nil { // the echo shows that it runs
		t.Fatal(err)
	}
	if m.sample(); len(m.cpuSeconds) != 1 {
		t.Errorf("the meter follows %v, want only %d", m.cpuSeconds, node.Process.Pid)
	}
}
