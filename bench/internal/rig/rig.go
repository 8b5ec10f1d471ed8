// Package rig starts the processes of a benchmark on given CPUs, and stops them.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"readgate/internal/verify/swarm"
)

const (
	startTimeout = 10 * time.Minute // a baseline may have to be installed first
	stopTimeout  = time.Minute
	// SwarmSetUp is the time from a seeded swarm's launch until it can start.
	SwarmSetUp = 3 * time.Second
)

// A Rig is the part of a machine that a benchmark may use.
type Rig struct {
	Nodes, Port           int
	ServerCPUs, AgentCPUs string
	OutDir, DataDir       string

	Program string // the readgate that runs the swarm: this checkout's after Build, unless a flag named another

	// AgeDays is how long each cluster seems to have run at the peak. If Cold, its tombstones are kept out of the page cache.
	AgeDays float64
	Cold    bool

	ageGB       float64
	past        *past
	serverCores int
	used        bool // whether a cluster has run
}

// AddFlags lets the command line set up the rig.
func (r *Rig) AddFlags(f *pflag.FlagSet) {
	f.IntVar(&r.Nodes, "nodes", 3, "nodes of readgate")
	f.IntVar(&r.serverCores, "server-cores", 0, "`number` of this process's CPUs for the servers; the swarm gets the rest (default half, and at most 12)")
	f.StringVar(&r.ServerCPUs, "server-cpus", "", "`list` of CPUs for all server processes, in place of those")
	f.StringVar(&r.AgentCPUs, "agent-cpus", "", "`list` of CPUs for the swarm")
	f.StringVar(&r.Program, "program", "", "`path` of a readgate to use, in place of building this checkout's")
	f.IntVar(&r.Port, "port", 7000, "the first of 400 free ports")
	f.StringVar(&r.OutDir, "out", "bench/results", "`folder` for the results and logs")
	f.StringVar(&r.DataDir, "data", os.TempDir(), "`folder` under which the servers keep their data, on the disk to measure")
	f.Float64Var(&r.AgeDays, "age", 0, "begin with the tombstones of so many `days` at the peak")
	f.Float64Var(&r.ageGB, "age-disk", 4, "`GB` of disk for those; past that, partitions share files")
	f.BoolVar(&r.Cold, "cold", false, "keep them out of the page cache")
}

// Build chooses the rig's CPUs, makes its folders and compiles Program.
func (r *Rig) Build(ctx context.Context) error {
	if err := errors.Join(r.chooseCPUs(), os.MkdirAll(r.OutDir, 0o755), os.MkdirAll(r.DataDir, 0o755)); err != nil {
		return err
	}
	if r.Program != "" {
		return nil
	}
	r.Program = filepath.Join(r.OutDir, "readgate")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", r.Program, "./cmd/readgate").CombinedOutput(); err != nil {
		return fmt.Errorf("building readgate: %w\n%s", err, output)
	}
	return nil
}

// Log opens a log in OutDir, to add to it.
func (r *Rig) Log(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(r.OutDir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
}

// Pinned returns a command that runs on some CPUs only, and gets SIGTERM when ctx ends.
func Pinned(ctx context.Context, cpus string, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", cpus}, argv...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	return cmd
}

// A Cluster is a running system.
type Cluster struct {
	swarm.Cluster
	Dir  string
	Halt func() // ends its processes
}

// Stop ends the cluster's processes and deletes its data.
func (c *Cluster) Stop() {
	c.Halt()
	_ = os.RemoveAll(c.Dir)
}

// File returns the path of the cluster's cluster.json.
func (c *Cluster) File() string { return filepath.Join(c.Dir, "cluster.json") }

// Up returns the command with which a build of readgate runs a cluster in dir.
func (r *Rig) Up(program, dir string) []string {
	return []string{program, "up", "--nodes", fmt.Sprint(r.Nodes), "--dir", dir, "--port", fmt.Sprint(r.Port)}
}

// Start runs a command on an empty folder, and waits for it to write cluster.json there.
// If the rig has an age, it then ages the cluster and starts it again; the caller ends with Close.
func (r *Rig) Start(ctx context.Context, name string, command func(dir string) []string) (*Cluster, error) {
	if r.used {
		syscall.Sync() // or this system pays for the last one's dirty pages
	}
	r.used = true
	dir, err := os.MkdirTemp(r.DataDir, "readgate-bench-")
	if err != nil {
		return nil, err
	}
	c, err := r.startIn(ctx, name, dir, command(dir))
	if err != nil || r.AgeDays == 0 {
		return c, err
	}
	if err := r.age(ctx, c); err != nil {
		c.Stop()
		return nil, err
	}
	return r.startIn(ctx, name, dir, command(dir))
}

func (r *Rig) startIn(ctx context.Context, name, dir string, argv []string) (*Cluster, error) {
	logFile, err := r.Log(name)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	ctx, cancel := context.WithCancel(ctx)
	if r.Cold && r.past != nil {
		go keepCold(ctx, r.past.dir, "*")
	}
	cmd := Pinned(ctx, r.ServerCPUs, argv...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	exited := make(chan struct{})
	var exitErr error
	go func() {
		defer close(exited)
		if exitErr = os.Chmod(dir, 0o755); exitErr == nil { // PostgreSQL may run as another user
			exitErr = cmd.Run()
		}
	}()
	c := &Cluster{Dir: dir, Halt: func() {
		cancel()
		<-exited
	}}
	for deadline := time.After(startTimeout); err == nil; {
		select {
		case <-exited:
			err = errors.Join(errors.New("it stopped before it was ready"), exitErr)
		case <-deadline:
			err = errors.New("it never became ready")
		case <-time.After(100 * time.Millisecond):
			if described, err := swarm.ReadCluster(c.File()); err == nil {
				c.Cluster = described
				return c, nil
			}
		}
	}
	c.Stop()
	return nil, fmt.Errorf("%w; see %s", err, logFile.Name())
}

// DiskBytes returns the space that all files under dir take.
func DiskBytes(dir string) (sum int64) {
	// Files come and go during the walk, so errors only skip them.
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			sum += stat.Blocks * 512
		}
		return nil
	})
	return sum
}

// Get returns the body of an answer, and fails unless its status is 200.
func Get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, answer.Status)
	}
	return io.ReadAll(answer.Body)
}

// GetJSON decodes what Get returns.
func GetJSON(ctx context.Context, url string, into any) error {
	body, err := Get(ctx, url)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}
