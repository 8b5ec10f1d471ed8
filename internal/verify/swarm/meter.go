package swarm

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// A Cluster is what a cluster.json says of the servers. Only the URLs are needed.
type Cluster struct {
	Nodes []Member `json:"nodes"`
	// ExtraPIDs are server processes that agents do not talk to, such as a database's.
	ExtraPIDs []int `json:"extra_pids"`
}

// A Member is one node of a Cluster.
type Member struct {
	URL     string   `json:"url"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Command []string `json:"command"`
}

func (m Member) plain() bool { return !strings.HasPrefix(m.URL, "https://") }

// ReadCluster reads a cluster.json.
func ReadCluster(path string) (c Cluster, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(text, &c); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Usage is what some processes used while the run was measured.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// The most resident memory of all of them together, and of any one.
	RSSBytes        int `json:"rss_bytes"`
	LargestRSSBytes int `json:"largest_rss_bytes"`
}

// A meter follows some processes of this machine, their children, and any
// process that runs one of the nodes' commands: a node that was started again.
// Where there is no /proc it measures nothing.
type meter struct {
	pids       []int
	commands   [][]string
	cpuSeconds map[int]float64 // of each followed process at the last sample; nil before the first
	usage      Usage
}

func newMeter(c Cluster) *meter {
	m := &meter{pids: slices.Clone(c.ExtraPIDs)}
	for _, n := range c.Nodes {
		if n.PID > 0 {
			m.pids = append(m.pids, n.PID)
		}
		if len(n.Command) > 0 {
			m.commands = append(m.commands, n.Command)
		}
	}
	return m
}

func newSelfMeter() *meter { return &meter{pids: []int{os.Getpid()}} }

// sample returns the usage since the first sample. A process that dies loses
// what it used after the last one.
func (m *meter) sample() Usage {
	if len(m.pids)+len(m.commands) == 0 {
		return Usage{}
	}
	all, err := procfs.AllProcs()
	if err != nil {
		return m.usage
	}
	usage, cpuSeconds, rssBytes := m.usage, map[int]float64{}, 0
	for _, proc := range all {
		stat, err := proc.Stat()
		if errors.Is(err, syscall.EMFILE) {
			return m.usage // or the next sample would count the process's whole life
		}
		if err != nil || !m.follows(proc, stat.PPID) {
			continue
		}
		if cpuSeconds[proc.PID] = stat.CPUTime(); m.cpuSeconds != nil {
			usage.CPUSeconds += stat.CPUTime() - m.cpuSeconds[proc.PID]
		}
		rssBytes += stat.ResidentMemory()
		usage.LargestRSSBytes = max(usage.LargestRSSBytes, stat.ResidentMemory())
	}
	usage.RSSBytes = max(usage.RSSBytes, rssBytes)
	m.cpuSeconds, m.usage = cpuSeconds, usage
	return usage
}

func (m *meter) follows(proc procfs.Proc, parent int) bool {
	if _, known := m.cpuSeconds[proc.PID]; known || slices.Contains(m.pids, proc.PID) || slices.Contains(m.pids, parent) {
		return true
	}
	if len(m.commands) == 0 {
		return false
	}
	command, _ := proc.CmdLine()
	return slices.ContainsFunc(m.commands, func(c []string) bool { return slices.Equal(c, command) })
}
