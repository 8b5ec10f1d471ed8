//go:build linux

// Command trials measures rival designs of the metadata path against each other: where read
// records go, and who validates a commit. It starts one process per node, joined by TCP on
// loopback, drives them with stand-in agents, checks every answer and prints one line of JSON.
//
// It is an instrument, not a product: there are no bodies, no HTTP, no elections after the
// first and no recovery, and any error ends the run.
package main

import (
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"time"
)

type config struct {
	Records    string // quorum, groups or log
	Validation string // window, vote or vote3
	Nodes      int
	Partitions int
	Load       int
	PaceMs     float64
	RTTMs      float64
	Overlap    bool
	ReadsOnly  bool
	Sabotage   string
	Seed       uint64

	dir           string
	port          int
	warm, measure time.Duration
	startNs       int64
}

func (c config) fromNs() int64  { return c.startNs + int64(c.warm) }
func (c config) untilNs() int64 { return c.fromNs() + int64(c.measure) }

func main() {
	var c config
	flag.StringVar(&c.Records, "records", "log", "where read records go: quorum, groups or log")
	flag.StringVar(&c.Validation, "validation", "window", "window, vote (one replica, unsynced) or vote3 (a majority, synced)")
	flag.IntVar(&c.Nodes, "nodes", 3, "processes, 3 to 64")
	flag.IntVar(&c.Partitions, "partitions", 256, "partitions, each on three nodes")
	flag.IntVar(&c.Load, "load", 1, "multiple of the peak of 60,000 reads/s and 8,000 commits/s")
	flag.Float64Var(&c.PaceMs, "pace-ms", 0, "mean time between two turns of a node; 0 for a turn on every input")
	flag.Float64Var(&c.RTTMs, "rtt-ms", 0, "round trip added between nodes")
	flag.BoolVar(&c.Overlap, "overlap", true, "write a read's record while its barrier is under way")
	flag.BoolVar(&c.ReadsOnly, "reads-only", false, "send no commits")
	flag.StringVar(&c.Sabotage, "sabotage", "", "break the protocol, to try the checker: lose-record, old-read or no-locks")
	flag.Uint64Var(&c.Seed, "seed", 1, "seed of the traffic")
	flag.StringVar(&c.dir, "dir", os.TempDir(), "folder for the nodes' logs")
	flag.IntVar(&c.port, "port", 7500, "node i listens on this port plus i")
	flag.DurationVar(&c.warm, "warm", 700*time.Millisecond, "traffic before the measurement")
	flag.DurationVar(&c.measure, "measure", 2*time.Second, "length of the measurement")
	flag.Int64Var(&c.startNs, "start-ns", 0, "internal: when the traffic starts")
	self := flag.Int("node", -1, "internal: run as this node")
	flag.Parse()

	if *self >= 0 {
		newNode(c, *self).run()
		return
	}
	c.startNs = nowNs() + int64(300*time.Millisecond)
	result := summarize(c, runNodes(c))
	must(json.NewEncoder(os.Stdout).Encode(result))
	if result.Wrong > 0 {
		os.Exit(1)
	}
}

// runNodes starts the nodes and returns their reports. A node exits when its input is closed.
func runNodes(c config) []report {
	var nodes []*exec.Cmd
	var outputs []*gob.Decoder
	hold, release, err := os.Pipe()
	must(err)
	for i := range c.Nodes {
		cmd := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-node=", i), fmt.Sprint("-start-ns=", c.startNs))...)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=400")
		cmd.Stdin, cmd.Stderr = hold, os.Stderr
		out, err := cmd.StdoutPipe()
		must(err)
		must(cmd.Start())
		nodes, outputs = append(nodes, cmd), append(outputs, gob.NewDecoder(out))
	}
	time.AfterFunc(c.warm+c.measure+20*time.Second, func() { log.Fatal("the nodes did not finish") })
	reports := make([]report, c.Nodes)
	for i, out := range outputs {
		must(out.Decode(&reports[i]))
	}
	must(release.Close())
	for _, cmd := range nodes {
		must(cmd.Wait())
	}
	return reports
}

// result holds one run's figures. Those of single nodes are per second; node 0 is the sequencer.
type result struct {
	config
	ReadsPerS, CommitsPerS, AcceptedPerS           float64
	ReadP50Ms, ReadP99Ms, CommitP50Ms, CommitP99Ms float64
	Stale, GaveUp, Needless, Retries               float64 // per commit attempt
	HotTried, HotAccepted                          float64 // writes to the most read shards, over the whole run
	Checked, Wrong                                 int
	PerNode                                        []counters
}

func summarize(c config, reports []report) result {
	r := result{config: c}
	var reads []readAnswer
	var commits []commitAnswer
	for _, rep := range reports {
		reads, commits = append(reads, rep.Reads...), append(commits, rep.Commits...)
		r.PerNode = append(r.PerNode, rep.Rates)
	}
	r.Checked, r.Wrong = len(reads)+len(commits), check(reads, commits)

	// Rates count what ended within the measurement; latencies, what was due within it.
	within := func(ns int64) bool { return c.fromNs() <= ns && ns < c.untilNs() }
	each := 1 / c.measure.Seconds()
	var readNs, commitNs []int64
	for _, a := range reads {
		if within(a.DueNs) {
			readNs = append(readNs, a.EndNs-a.DueNs)
		}
		if within(a.EndNs) {
			r.ReadsPerS += each
		}
	}
	for _, a := range commits {
		if a.Target < hottestShards {
			r.HotTried++
			r.HotAccepted += count(a.Verdict == accepted)
		}
		if within(a.EndNs) {
			r.CommitsPerS += each
			r.AcceptedPerS += each * count(a.Verdict == accepted)
		}
		if within(a.DueNs) {
			commitNs = append(commitNs, a.EndNs-a.DueNs)
			r.Stale += count(a.Verdict == stale)
			r.GaveUp += count(a.Verdict == undecided)
			r.Needless += count(a.Verdict == undecided && a.wasCurrent)
			r.Retries += float64(a.Retries)
		}
	}
	for _, share := range []*float64{&r.Stale, &r.GaveUp, &r.Needless, &r.Retries} {
		*share /= float64(max(1, len(commitNs)))
	}
	r.ReadP50Ms, r.ReadP99Ms = percentilesMs(readNs)
	r.CommitP50Ms, r.CommitP99Ms = percentilesMs(commitNs)
	return r
}

func percentilesMs(ns []int64) (p50, p99 float64) {
	if len(ns) == 0 {
		return 0, 0
	}
	slices.Sort(ns)
	return float64(ns[len(ns)/2]) / 1e6, float64(ns[len(ns)*99/100]) / 1e6
}

func count(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
