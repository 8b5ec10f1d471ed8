package local

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestShapesFollowTheDirectoryAndThenTheDefaults(t *testing.T) {
	have := Shape{Nodes: 6, Replicas: 5, Port: 9000}
	for _, c := range []struct{ given, have, want Shape }{
		{want: Shape{3, 3, 7400}},
		{given: Shape{Nodes: 1}, want: Shape{1, 1, 7400}},
		{given: Shape{Nodes: 12}, want: Shape{12, 3, 7400}},
		{given: Shape{Replicas: 5}, want: Shape{5, 5, 7400}},
		{have: have, want: have},
		{given: Shape{Nodes: 7, Port: 8000}, have: have, want: Shape{7, 5, 8000}},
		// These are refused.
		{given: Shape{Nodes: 5}, have: have},
		{given: Shape{Replicas: 3}, have: have},
		{given: Shape{Nodes: 3, Replicas: 5}},
		{given: Shape{Nodes: -1}},
		{given: Shape{Nodes: MaxNodes + 1}},
		{given: Shape{Port: 65500}},
	} {
		if got, err := c.given.resolve(c.have); (err != nil) != (c.want == Shape{}) || err == nil && got != c.want {
			t.Errorf("%+v on %+v: got %+v, error %v", c.given, c.have, got, err)
		}
	}
}

// fill stands in for founding, and fails as that does on a directory in use.
func fill(c *Cluster) (err error) {
	for _, n := range c.Nodes {
		err = errors.Join(err, os.Mkdir(n.Dir, 0o700), os.WriteFile(filepath.Join(n.Dir, "data"), nil, 0o600))
	}
	return err
}

func open(t *testing.T, dir string, want Shape) *Cluster {
	t.Helper()
	c, err := Open(dir, want, fill)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, want, fill); err == nil {
		t.Error("the directory was opened twice at once")
	}
	if err := errors.Join(c.establish(), c.Close()); err != nil {
		t.Fatal(err)
	}
	return c
}

func establish(dir string, found func(*Cluster) error) error {
	c, err := Open(dir, Shape{}, found)
	if err != nil {
		return err
	}
	return errors.Join(c.establish(), c.Close())
}

func TestAClusterIsFoundedOnce(t *testing.T) {
	dir, cutShort := t.TempDir(), errors.New("cut short")
	if err := establish(dir, func(c *Cluster) error { return errors.Join(fill(c), cutShort) }); !errors.Is(err, cutShort) {
		t.Fatalf("error %v", err)
	}
	first := open(t, dir, Shape{})
	for _, n := range first.Nodes {
		if err := os.RemoveAll(n.Dir); err != nil {
			t.Fatal(err)
		}
	}
	again := open(t, dir, Shape{Nodes: 4})
	if _, err := os.Stat(again.Nodes[0].Dir); err == nil || again.ID != first.ID || len(again.Nodes) != 4 {
		t.Errorf("with its nodes' data lost, %+v came back as %+v", first, again)
	}
}

func TestAClusterGrowsWithFewCopiesOnlyIfThatIsAskedFor(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		dir := t.TempDir()
		open(t, dir, Shape{Nodes: nodes})
		if _, err := Open(dir, Shape{Nodes: 3}, fill); err == nil || !strings.Contains(err.Error(), "--for-restore") {
			t.Fatalf("it grew from %d nodes, with the error %v", nodes, err)
		}
		if c := open(t, dir, Shape{}); len(c.Nodes) != nodes {
			t.Errorf("after the refusal it has %d nodes", len(c.Nodes))
		}
		open(t, dir, Shape{Nodes: 3, Replicas: nodes})
		open(t, dir, Shape{Nodes: 4})
	}
}

func TestDataWithoutARecordIsLeftAlone(t *testing.T) {
	c := open(t, t.TempDir(), Shape{})
	if err := os.Remove(filepath.Join(c.Dir, recordFile)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := establish(c.Dir, fill); err == nil || !strings.Contains(err.Error(), "not empty") {
			t.Errorf("error %v", err)
		}
	}
}

func TestATakenPortIsNamedBeforeAnyNodeStarts(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	c := Cluster{Nodes: []Node{{Listen: taken.Addr().String()}}}
	if err := c.Run(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), taken.Addr().String()) {
		t.Errorf("error %v", err)
	}
}
