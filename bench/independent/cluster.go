package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Every address lies in network namespaces that the kit makes, with no route out.
const (
	clientIP  = "10.91.0.254"
	agentPort = ":22000"
	peerPort  = ":22100"
)

// Half a request's head casts a doubt on every commit from its address (half-head-at-balancer-rejects-fleet). Were that the other agents'
// address, all their replaced reads would count all the time, and no retry would test its dating. So such clients take turns at these.
const loners = 32

func lonerIP(i int) string { return fmt.Sprint("10.91.0.", 200+i%loners) }

type Node struct {
	ID           int // its number in the cluster
	Host         int // its number in the record, which differs only for a twin
	ns, ip, home string
	bin          string // its program, if that is not the cluster's
	cmd          *exec.Cmd
	done         chan struct{}
	meant        *atomic.Bool // its exit is the harness's doing
	pool         pool
}

func (n *Node) data() string { return filepath.Join(n.home, "data") }

type Cluster struct {
	run      *Run
	epoch    int
	bin      string
	replicas int
	admin    string
	nextID   int

	mu      sync.Mutex
	members []*Node
	all     []*Node
}

func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "harness:", err)
		stalled.Range(func(home, _ any) bool { _ = sh("", "fsfreeze", "-u", home.(string)); return true })
		os.Exit(2)
	}
}

func sh(stdin string, argv ...string) error {
	c := exec.Command(argv[0], argv[1:]...)
	c.Stdin = strings.NewReader(stdin)
	if out, err := c.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", argv, err, out)
	}
	return nil
}

// makeNetwork runs inside the scenario's private mount and network namespaces.
func makeNetwork() {
	must(os.MkdirAll("/run/netns", 0o755))
	must(syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, ""))
	must(syscall.Mount("tmpfs", "/dev/shm", "tmpfs", 0, "")) // the nodes' notes end with the scenario
	must(sh("link set lo up\nlink add name br0 address 02:00:00:00:00:fe type bridge\naddr add "+clientIP+"/16 dev br0\nlink set br0 up\n", "ip", "-batch", "-"))
	for i := range loners {
		must(sh("", "ip", "addr", "add", lonerIP(i)+"/16", "dev", "br0"))
	}
	must(os.WriteFile("/proc/sys/net/ipv4/tcp_tw_reuse", []byte("1"), 0)) // of this namespace, whose clients use many ports
}

func (c *Cluster) host() *Node {
	id := c.nextID
	c.nextID++
	n := &Node{ID: id, Host: id, ns: fmt.Sprintf("e%dn%d", c.epoch, id), ip: fmt.Sprintf("10.91.%d.%d", c.epoch+1, id+1)}
	n.home = filepath.Join(c.run.dir, "nodes", n.ns)
	must(sh(fmt.Sprintf("netns add %[1]s\nlink add name %[1]s type veth peer name eth0 netns %[1]s\nlink set %[1]s master br0 up\n", n.ns), "ip", "-batch", "-"))
	must(sh(fmt.Sprintf("link set lo up\naddr add %s/16 dev eth0\nlink set eth0 up\n", n.ip), "ip", "-n", n.ns, "-batch", "-"))
	// Or the kernel of a node that was lost behind a cut would deliver what it had sent, once the cut heals.
	must(sh("", "ip", "netns", "exec", n.ns, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries"))
	must(os.Mkdir(n.notes(), 0o700))
	if c.run.sc.loop {
		n.mountDisk(true)
	}
	c.all = append(c.all, n)
	return n
}

func (c *Cluster) nodeFlags(n *Node) []string {
	return slices.Concat([]string{"--home", n.home, "--address", n.ip + peerPort, "--listen", n.ip + agentPort, "--memory", "640MiB", "--note-dir", n.notes()}, tlsFlags(), c.run.sc.flags)
}

func found(r *Run, epoch int, bin string, nodes, replicas int, extra ...string) *Cluster {
	c := &Cluster{run: r, epoch: epoch, bin: bin, replicas: replicas}
	n := c.host()
	must(sh("", slices.Concat([]string{bin, "cluster", "init", "--replicas", fmt.Sprint(replicas)}, c.nodeFlags(n), extra)...))
	b, err := os.ReadFile(filepath.Join(n.home, "admin.token"))
	must(err)
	c.admin = strings.TrimSpace(string(b))
	must(sh("", "cp", filepath.Join(n.home, "cluster.secret"), c.secret()))
	c.start(n)
	c.members = []*Node{n}
	for range nodes - 1 {
		c.add()
	}
	return c
}

func (c *Cluster) secret() string {
	return filepath.Join(c.run.dir, "nodes", fmt.Sprint("secret", c.epoch))
}

func (c *Cluster) join(n *Node) {
	var seeds []string
	for _, m := range c.nodes() {
		if m != n {
			seeds = append(seeds, m.ip+peerPort)
		}
	}
	must(sh("", append([]string{c.bin, "cluster", "join", "--secret", c.secret(), "--id", fmt.Sprint(n.ID), "--seeds", strings.Join(seeds, ",")}, c.nodeFlags(n)...)...))
}

func (c *Cluster) add() *Node {
	n := c.host()
	c.join(n)
	c.start(n)
	c.admit(n)
	return n
}

// admit makes agents use a node.
func (c *Cluster) admit(n *Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = append(slices.Clone(c.members), n)
}

func (c *Cluster) forget(n *Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = without(c.members, n)
}

func without(all []*Node, some ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(all), func(n *Node) bool { return slices.Contains(some, n) })
}

func (c *Cluster) nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members
}

func (c *Cluster) start(ns ...*Node) {
	for _, n := range ns {
		log, err := os.OpenFile(filepath.Join(c.run.dir, n.ns+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		must(err)
		cmd := exec.Command("ip", "netns", "exec", n.ns, n.program(c.bin), "node", "--config", filepath.Join(n.home, "node.toml"))
		cmd.Stdout, cmd.Stderr = log, log
		must(cmd.Start())
		c.run.returns(n, dead)
		c.run.returns(n, paused)
		log.Close()
		done, meant := make(chan struct{}), new(atomic.Bool)
		n.cmd, n.done, n.meant = cmd, done, meant
		n.pool.drop()
		go func() {
			if err := cmd.Wait(); !meant.Load() && (!c.run.mayExit.Load() || cmd.ProcessState.ExitCode() != 1) {
				c.run.trouble("crash", "node %s exited by itself: %v", n.ns, err)
			}
			c.run.exited(n)
			close(done)
		}()
	}
}

func (n *Node) running() bool {
	select {
	case <-n.done:
		return false
	default:
		return true
	}
}

func (c *Cluster) signal(sig syscall.Signal, ns ...*Node) {
	c.run.logf("  %v %v", sig, ids(ns))
	for _, n := range ns {
		if sig == syscall.SIGSTOP {
			c.run.leaves(n, paused)
		} else if sig != syscall.SIGCONT {
			c.run.leaves(n, dead)
		}
		if _ = n.cmd.Process.Signal(sig); sig == syscall.SIGCONT {
			c.run.returns(n, paused)
		}
	}
}

func (c *Cluster) stop(sig syscall.Signal, ns ...*Node) {
	for _, n := range ns {
		n.meant.Store(true)
	}
	c.signal(sig, ns...)
	for _, n := range ns {
		select {
		case <-n.done:
		case <-time.After(20 * time.Second):
			c.run.trouble("outage", "node %s still runs 20 s after %v", n.ns, sig)
			_ = n.cmd.Process.Kill()
			<-n.done
		}
		n.pool.drop()
	}
}

func (c *Cluster) kill(ns ...*Node) { c.stop(syscall.SIGKILL, ns...) }

func ids(ns []*Node) []int {
	out := []int{}
	for _, n := range ns {
		out = append(out, n.Host)
	}
	return out
}

// rules are nftables rules on what each node receives.
type rules map[*Node][]string

// drop makes each of to lose what any of from sends it, if it also matches cond.
func (r rules) drop(from, to []*Node, cond string) rules {
	for _, t := range to {
		for _, f := range from {
			if f != t {
				r[t] = append(r[t], fmt.Sprintf("ip saddr %s %s drop", f.ip, cond))
			}
		}
	}
	return r
}

func (r rules) cut(a, b []*Node, cond string) rules { return r.drop(a, b, cond).drop(b, a, cond) }

// filter replaces the rules in every node's namespace. No rules is a healed network.
func (c *Cluster) filter(r rules) {
	var wg sync.WaitGroup
	for _, n := range c.all {
		if len(r[n]) > 0 {
			c.run.logf("  node %d: %s", n.Host, strings.Join(r[n], "; "))
		}
		wg.Go(func() {
			set := "flush ruleset\ntable inet faults {\nchain in {\ntype filter hook input priority 0;\n" + strings.Join(r[n], "\n") + "\n}\n}\n"
			lift := c.noteRules(n, r[n])
			must(sh(set, "ip", "netns", "exec", n.ns, "nft", "-f", "-"))
			lift()
		})
	}
	wg.Wait()
	if len(r) == 0 {
		c.run.logf("  network healed")
	}
}

func (c *Cluster) ready(limit time.Duration, ns ...*Node) bool {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
		if !slices.ContainsFunc(ns, func(n *Node) bool { return n.do("GET", "/readyz", nil, nil).status != 200 }) {
			return true
		}
	}
	return false
}

type view struct {
	Leader, Moving int
	Formed         bool
	Nodes          []viewNode
}

type viewNode struct {
	ID        int
	Sequencer bool
}

func (c *Cluster) view(ask []*Node) view {
	for _, n := range ask {
		v := view{Leader: -1}
		a := n.do("GET", "/v1/cluster", header{"Authorization": "Bearer " + c.admin}, nil)
		if a.status == 200 && json.Unmarshal(a.body, &v) == nil && v.Leader >= 0 {
			return v
		}
	}
	return view{Leader: -1}
}

// command runs one of the operators' commands against a node.
func (c *Cluster) command(n *Node, limit time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.bin, args...)
	cmd.Env = append(os.Environ(), "READGATE_URL="+scheme()+n.ip+agentPort, "READGATE_TOKEN="+c.admin)
	out, err := cmd.CombinedOutput()
	text := strings.TrimSpace(string(out))
	c.run.logf("  readgate %v on %d: %v: %.300q", args, n.ID, err, text)
	return text, err
}
