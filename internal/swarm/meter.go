package swarm

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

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
	Command []string `json:"command"`
}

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
	pids     []int
	commands [][]string
	seen     map[int]*process // every process at the last sample; nil before the first
	usage    Usage
}

type process struct {
	followed   bool
	cpuSeconds float64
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
	all, _ := procfs.AllProcs()
	seen, rssBytes := make(map[int]*process, len(all)), 0
	for _, proc := range all {
		p := m.seen[proc.PID]
		if p == nil {
			p = &process{followed: m.follows(proc)}
		}
		if seen[proc.PID] = p; !p.followed {
			continue
		}
		stat, err := proc.Stat()
		if err != nil {
			continue
		}
		if m.seen != nil {
			m.usage.CPUSeconds += stat.CPUTime() - p.cpuSeconds
		}
		p.cpuSeconds = stat.CPUTime()
		rssBytes += stat.ResidentMemory()
		m.usage.LargestRSSBytes = max(m.usage.LargestRSSBytes, stat.ResidentMemory())
	}
	m.seen, m.usage.RSSBytes = seen, max(m.usage.RSSBytes, rssBytes)
	return m.usage
}

func (m *meter) follows(proc procfs.Proc) bool {
	stat, _ := proc.Stat()
	command, _ := proc.CmdLine()
	return slices.Contains(m.pids, proc.PID) || slices.Contains(m.pids, stat.PPID) ||
		slices.ContainsFunc(m.commands, func(c []string) bool { return slices.Equal(c, command) })
}
