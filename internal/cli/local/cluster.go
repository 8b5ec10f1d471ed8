// Package local runs a whole cluster on one machine, one process for each node.
//
// It owns a directory with each node's data and log, cluster.json, and a record
// of the cluster's identity. That record lies outside the nodes' directories, so
// a cluster is founded once: a node whose directory is empty has lost its data,
// and rejoins.
package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/cli/credentials"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/operator"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
)

// The defaults for a Shape, and its limit.
const (
	DefaultNodes    = 3
	DefaultReplicas = operator.DefaultReplicas
	DefaultPort     = 7400
	// MaxNodes is the number of ports below the first peer port.
	MaxNodes = peerPortOffset
)

const (
	peerPortOffset = 100
	recordVersion  = 1
	recordFile     = "up.json"
	clusterFile    = "cluster.json"
	lockFile       = "up.lock"
)

// A Shape is the size and place of a cluster. A zero field stands for what the
// directory's cluster has, or else for the default.
type Shape struct {
	Nodes    int `json:"nodes"`
	Replicas int `json:"replicas"`
	Port     int `json:"port"`
}

type record struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	Shape
	// Founded is set once every first node's directory has been made. Before
	// that no node has run, so the directories hold nothing of value.
	Founded bool `json:"founded"`
	// ReplicasChosen is set once an operator has given their number.
	ReplicasChosen bool `json:"replicas_chosen,omitempty"`
	// Backup is the ID of the backup for which the cluster was founded, or 0. Format 5 did not record it.
	Backup *uint64 `json:"backup,omitempty,string"`
	// FormerPorts are those that the cluster has had in place of its present one.
	FormerPorts []int `json:"former_ports,omitempty"`
}

// A Cluster is the directory of a local cluster, locked until Close.
type Cluster struct {
	ID  string
	Dir string // absolute
	Shape
	Nodes []Node
	// Env is the nodes' environment, or nil for this process's.
	Env []string
	// FirstArguments follow each node's Command when Run starts it.
	FirstArguments []string
	// Keep is arguments of the nodes that Run stores once those are ready, for the next run to find with Kept.
	// It stores KeepUntilReady before it starts them.
	Keep, KeepUntilReady []string
	// StopTimeout is how long a node has between SIGTERM and SIGKILL.
	StopTimeout time.Duration
	// Backup is the ID of the backup for which the cluster was, or is to be, founded, or 0. It is nil if that is not known.
	Backup *uint64

	old            record // what Open found
	replicasChosen bool
	fill           func(*Cluster) error
	lock           io.Closer
}

// A Node is one node's entry in cluster.json.
type Node struct {
	ID      cluster.NodeID `json:"id"`
	Address string         `json:"address"`
	URL     string         `json:"url"`
	PID     int            `json:"pid"`
	Dir     string         `json:"dir"`
	Log     string         `json:"log"`
	Command []string       `json:"command"`
	// Listen is the host and port of URL.
	Listen string `json:"-"`
}

// Open returns the cluster in dir, grown to want.Nodes if it has fewer. If there
// is none, it plans one, whose nodes' directories found is to fill. Only Run changes anything.
func Open(dir string, want Shape, found func(*Cluster) error) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := pebbledb.MakeDir(vfs.Default, dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s: is another readgate up running there? (%w)", dir, err)
	}
	c := &Cluster{Dir: dir, fill: found, lock: lock}
	if err := c.plan(want); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// IsNew reports whether Open found no cluster.
func (c *Cluster) IsNew() bool { return !c.old.Founded }

// Close unlocks the directory.
func (c *Cluster) Close() error { return c.lock.Close() }

func (c *Cluster) plan(want Shape) error {
	old, err := c.readRecord()
	if err != nil {
		return err
	}
	if !old.Founded {
		old = record{Version: old.Version, ClusterID: credentials.NewClusterID(), Backup: new(uint64)}
	}
	c.ID, c.Backup, c.old = old.ClusterID, old.Backup, old
	if c.Shape, err = want.resolve(old.Shape); err != nil {
		return err
	}
	c.replicasChosen = old.ReplicasChosen || want.Replicas != 0
	if !c.replicasChosen && c.Shape.Nodes > old.Nodes && c.Replicas < min(DefaultReplicas, c.Shape.Nodes) {
		return fmt.Errorf("the cluster in this directory was founded with --replicas %d, and more nodes would add no copies of its data. "+
			"To get more copies, make a backup and restore it into a new cluster (readgate backup, up --for-restore, restore). "+
			"To add nodes all the same, give --replicas %[1]d", c.Replicas)
	}
	for i := range c.Shape.Nodes {
		name, listen := filepath.Join(c.Dir, "node"+strconv.Itoa(i)), loopback(c.Port+i)
		c.Nodes = append(c.Nodes, Node{
			ID: cluster.NodeID(i), Address: loopback(c.Port + peerPortOffset + i),
			Listen: listen, URL: "http://" + listen, Dir: name, Log: name + ".log",
		})
	}
	for _, n := range c.Nodes {
		if err := node.CheckFormat(vfs.Default, n.Dir, cluster.NewestVersion); err != nil {
			return err
		}
		if err := node.CheckIdle(vfs.Default, n.Dir); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) formerPorts() []int {
	return slices.DeleteFunc(append(slices.Clone(c.old.FormerPorts), c.old.Port), func(port int) bool { return port == 0 || port == c.Port })
}

// FormerAddresses returns those that its nodes may have had, and none has now.
// If the directory is a copy, the original's nodes may still be there.
func (c *Cluster) FormerAddresses() (addresses []string) {
	for _, port := range c.formerPorts() {
		for i := port; i < port+c.Shape.Nodes; i++ {
			if i < c.Port || i >= c.Port+c.Shape.Nodes {
				addresses = append(addresses, loopback(i+peerPortOffset))
			}
		}
	}
	return addresses
}

// establish founds the cluster if it is new, and records its shape.
func (c *Cluster) establish() error {
	if c.IsNew() {
		if err := c.found(c.old.Version != 0); err != nil {
			return err
		}
	}
	if err := c.writeJSON(keptFile, c.KeepUntilReady); err != nil {
		return err
	}
	return c.writeJSON(recordFile, record{recordVersion, c.ID, c.Shape, true, c.replicasChosen, c.Backup, c.formerPorts()})
}

// found makes the nodes' directories. An attempt that was cut short may have left some.
func (c *Cluster) found(attempted bool) error {
	for _, n := range c.Nodes {
		if attempted {
			if err := os.RemoveAll(n.Dir); err != nil {
				return err
			}
		} else if entries, _ := os.ReadDir(n.Dir); len(entries) > 0 {
			return fmt.Errorf("%s is not empty, but there is no %s to say which cluster it is of: choose another directory", n.Dir, recordFile)
		}
	}
	if err := c.writeJSON(recordFile, record{Version: recordVersion, ClusterID: c.ID, Shape: c.Shape}); err != nil {
		return err
	}
	return c.fill(c)
}

// resolve fills in the zero fields of s from have, which is zero for a new cluster.
func (s Shape) resolve(have Shape) (Shape, error) {
	s.Nodes = cmp.Or(s.Nodes, have.Nodes, max(DefaultNodes, s.Replicas))
	s.Replicas = cmp.Or(s.Replicas, have.Replicas, min(DefaultReplicas, s.Nodes))
	s.Port = cmp.Or(s.Port, have.Port, DefaultPort)
	switch {
	case s.Nodes < 1 || s.Nodes > MaxNodes:
		return s, fmt.Errorf("a local cluster has 1 to %d nodes, not %d", MaxNodes, s.Nodes)
	case s.Replicas < 1 || s.Replicas > s.Nodes:
		return s, fmt.Errorf("%d nodes cannot hold %d replicas", s.Nodes, s.Replicas)
	case s.Port < 1 || s.Port+peerPortOffset+s.Nodes > 1<<16:
		return s, fmt.Errorf("port %d leaves no room for the nodes, which also use ports %d higher", s.Port, peerPortOffset)
	case have != Shape{} && (s.Nodes < have.Nodes || s.Replicas != have.Replicas):
		return s, fmt.Errorf("the cluster in this directory has --nodes %d --replicas %d, and can only gain nodes: use those, or another directory",
			have.Nodes, have.Replicas)
	}
	return s, nil
}

func (c *Cluster) readRecord() (r record, err error) {
	if found, err := c.readJSON(recordFile, &r); !found {
		return r, err
	}
	if r.Version != recordVersion {
		return r, fmt.Errorf("%s has version %d, and this program reads version %d", filepath.Join(c.Dir, recordFile), r.Version, recordVersion)
	}
	return r, nil
}

// writeJSON replaces a file atomically and durably.
func (c *Cluster) writeJSON(name string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.Dir, name), append(text, '\n'), 0o644)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
