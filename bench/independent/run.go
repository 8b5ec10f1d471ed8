package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type scenario struct {
	nodes, replicas                                int
	agents, think                                  int // think is in milliseconds
	pace                                           int // stretches the time between probes
	ballast                                        int // the percentage of other sessions that are made long
	families                                       int // of long sessions
	hot                                            int // more agents, who all write one shard
	flags                                          []string
	settings                                       []string // for cluster init alone
	tls                                            bool
	ledger, large, watched, hasty, tuning, toggles bool // see ledger.go
	sleep                                          int  // tenths of a second that the ledger's sessions may idle, beyond 30 s
	fresh                                          bool // every request has a new connection
	faults                                         []string
	prune, tmpfs                                   bool
	loop                                           bool     // each node has a disk that can lose power
	old                                            bool     // it begins on the earlier binary
	rolls                                          bool     // the same, with the whole workload
	afterRestore                                   []string // if not nil, the last backup is restored and these faults follow
}

type decided struct {
	who identity
	q   request
	at  int64
}

// Run is one scenario on one cluster, and on the cluster restored from it.
type Run struct {
	sc       scenario
	dir, bin string
	began    time.Time
	current  atomic.Pointer[Cluster]
	ids      atomic.Int64
	work     sync.WaitGroup
	stopping atomic.Bool
	gaveUp   atomic.Bool
	mayExit  atomic.Bool // a fault has made disks fail
	stuck    bool
	absences absences

	holders   []identity
	launchers map[string]string
	backupAt  int64
	gone      []token // revoked before the backup

	mu      sync.Mutex
	ops     []*Op
	decided []decided
	revoked []token
}

func (r *Run) cluster() *Cluster { return r.current.Load() }
func (r *Run) now() int64        { return time.Since(r.began).Microseconds() }
func (r *Run) tag() string       { return fmt.Sprint("t", r.ids.Add(1)) }

// rest comes between two probes. They start by the clock, however slow the answers are, so a small machine needs fewer.
func (r *Run) rest(lo, hi int) { nap(lo*r.sc.pace, hi*r.sc.pace) }

func (r *Run) logf(format string, a ...any) {
	fmt.Printf("%s %6.2f %s\n", time.Now().UTC().Format("15:04:05.000"), float64(r.now())/1e6, fmt.Sprintf(format, a...))
}

func (r *Run) record(o *Op) {
	if c := r.cluster(); c != nil {
		o.Epoch = c.epoch
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, o)
}

// trouble records a violation that only the harness can see.
func (r *Run) trouble(promise, format string, a ...any) {
	o := &Op{Kind: "trouble", Code: promise, T0: r.now(), T1: r.now(), Note: fmt.Sprintf(format, a...)}
	r.logf("TROUBLE %s", o.Note)
	r.record(o)
}

func (r *Run) remember(s *Session, q request, o *Op) {
	if chance(10) {
		who := s.identity
		who.role = ""
		r.mu.Lock()
		defer r.mu.Unlock()
		r.decided = append(r.decided, decided{who, q, o.T1})
	}
}

func (r *Run) backupFile() string { return filepath.Join(r.dir, "nodes", "backup") }

func (r *Run) backup(n *Node) {
	r.mu.Lock()
	gone := slices.Clone(r.revoked)
	r.mu.Unlock()
	o := &Op{Kind: "backup", Node: n.Host, T0: r.now(), Status: 200}
	out, err := r.cluster().command(n, 60*time.Second, "backup", r.backupFile())
	if err != nil {
		o.Status = 1
	} else {
		r.backupAt, r.gone = o.T0, gone
	}
	o.T1, o.Note = r.now(), out
	r.record(o)
}

func (r *Run) formed() {
	c := r.cluster()
	for i := 0; i < 300; i++ {
		if v := c.view(c.nodes()); v.Formed && v.Moving == 0 && len(v.Nodes) == len(c.nodes()) {
			return
		}
		nap(200, 200)
	}
	r.trouble("outage", "the cluster did not form in 60 s")
}

// load runs the agents through the faults, lets them finish, and reads everything back.
func (r *Run) load(faults []string) {
	r.stopping.Store(false)
	for i := range r.sc.agents {
		r.work.Go(func() { r.agent(tasks[i%len(tasks)]) })
	}
	if !r.sc.old && r.cluster().epoch == 0 {
		r.startTeams()
		r.startMergers()
		r.work.Go(r.firstCopies)
	}
	for i := range r.sc.families {
		r.work.Go(func() { r.family(i) })
	}
	for range r.sc.hot {
		r.work.Go(func() { r.agent(counter) })
	}
	for _, f := range []func(){r.canaries, r.racer, r.parallel, r.blind, r.doubt, r.arrival, r.archivist, r.tokens, r.tokens, r.tokens, r.rights, r.bursts, r.resetter} {
		r.work.Go(f)
	}
	if !r.sc.prune && !r.sc.old && r.cluster().epoch == 0 {
		r.edges()
	}
	nap(2000, 2000)
	for _, name := range faults {
		if !r.stuck {
			r.cluster().inflict(name)
		}
	}
	r.stopping.Store(true)
	limit := 100 * time.Second
	if r.stuck {
		limit = 15 * time.Second
	}
	ended := time.Now()
	timer := time.AfterFunc(limit, func() {
		r.gaveUp.Store(true)
		r.trouble("outage", "the agents or the audit had not finished %v after the last fault", time.Since(ended))
	})
	defer timer.Stop()
	r.work.Wait()
	if r.gaveUp.Load() {
		return
	}
	timer.Reset(4 * limit) // a long run has many shards to read back
	r.logf("auditing")
	r.audit("audit")
	if !r.sc.old && r.cluster().epoch == 0 {
		r.follow("", true)
	}
	for _, t := range r.revoked {
		r.use(t).Wait()
	}
}

// audit reads every shard that any commit named, and lists all.
func (r *Run) audit(role string) {
	set := map[string]bool{"cold/never": true}
	r.mu.Lock()
	for _, o := range r.ops {
		for _, w := range o.Writes {
			if w.Op != "take" {
				set[w.Shard] = true
			} else if o.Shard != "" {
				set[o.Shard] = true
			}
		}
	}
	r.mu.Unlock()
	var wg sync.WaitGroup
	slots := make(chan int, 48)
	for names := range slices.Chunk(slices.Collect(maps.Keys(set)), 100) {
		slots <- 1
		wg.Go(func() {
			s := r.session(role)
			for _, name := range names {
				s.get(name)
				if kind, _, _ := strings.Cut(name, "/"); !slices.Contains([]string{"receipt", "sleeper", "reused", "out", "lib"}, kind) {
					for _, n := range r.cluster().nodes() {
						delete(s.mem, name)
						s.fetch(n, name)
					}
				}
			}
			<-slots
		})
	}
	wg.Wait()
	r.session(role).list("", 5000)
}

// restore follows docs/backup.md onto a cluster of another size, and probes the quarantine.
func (r *Run) restore() {
	old := r.cluster()
	old.kill(old.nodes()...)
	for _, n := range old.all {
		must(os.RemoveAll(n.home))
	}
	old.bin = r.bin
	if out, err := old.command(old.all[0], time.Minute, "restore", "--verify", r.backupFile()); err != nil {
		r.trouble("restore", "--verify: %s", out)
		return
	}
	c := found(r, 1, r.bin, 4, 3, "--for-restore", r.backupFile())
	r.current.Store(c)
	r.formed()
	early := r.session("")
	early.token, early.holder = c.admin, "admin"
	early.send(c.nodes()[0], Op{Kind: "probe", Want: []string{"503"}}, call{method: "GET", path: "/v1/shards/bank/00"})
	_, _ = c.command(c.nodes()[0], 250*time.Millisecond, "restore", r.backupFile()) // cut short
	c.kill(c.nodes()[0])
	c.start(c.nodes()[0])
	nap(2000, 2000)
	if out, err := c.command(c.nodes()[1], 2*time.Minute, "restore", r.backupFile()); err != nil {
		r.trouble("restore", "%v: %s", err, out)
	}
	if !c.mustBeReady(c.nodes()...) {
		return
	}
	r.session("").send(c.nodes()[0], Op{Kind: "probe", Want: []string{"401"}}, call{method: "GET", path: "/v1/shards/bank/00"})
	if out, err := c.command(c.nodes()[1], time.Minute, "token", "resume", "--all"); err != nil {
		r.trouble("restore", "%v: %s", err, out)
	}
	r.audit("snapshot")
	expect := func(s *Session, want string) { s.expect([]Write{put("restored/"+r.tag(), "x\n")}, want) }
	var readers []*Session
	var wg sync.WaitGroup
	decided, done := r.decided, map[string]bool{}
	for _, d := range decided {
		if d.at > r.backupAt || done[d.who.name] || len(done) == 400 {
			continue
		}
		done[d.who.name] = true
		s, reader := r.session(""), r.session("")
		s.identity = d.who
		readers = append(readers, reader)
		wg.Go(func() {
			expect(s, "session_pruned")
			s.reset()
			d.q.op.Want = []string{"key_expired"}
			s.settle(d.q, nil)
			expect(s, "200")
			reader.get("cold/never")
		})
	}
	wg.Wait()
	if out, err := c.command(c.nodes()[2], time.Minute, "lift-quarantine", "--earlier-agents-stopped"); err != nil {
		r.trouble("restore", "%v: %s", err, out)
	}
	for _, s := range readers {
		wg.Go(func() { expect(s, "session_pruned") })
	}
	wg.Wait()
	r.decided, r.revoked = nil, r.gone
	r.load(r.sc.afterRestore)
}

// play runs inside the scenario's own namespaces, and returns the number of violations.
func play(sc scenario, dir, bin, oldBin string) int {
	makeNetwork()
	data := filepath.Join(dir, "nodes")
	must(os.Mkdir(data, 0o700))
	if sc.loop { // so that an unmount also reaches the nodes' mount namespaces
		must(syscall.Mount(data, data, "", syscall.MS_BIND, ""))
		must(syscall.Mount("", data, "", syscall.MS_SHARED, ""))
	}
	if sc.tmpfs {
		must(syscall.Mount("tmpfs", data, "tmpfs", 0, "size=8g"))
	}
	if sc.tls {
		makeCert(data)
	}
	r := &Run{sc: sc, dir: dir, bin: bin, began: time.Now(), launchers: map[string]string{}}
	time.AfterFunc(15*time.Minute, func() { must(fmt.Errorf("the scenario ran for 15 minutes")) })
	go func() { // a starved machine makes answers late too; the log shows when that may be so
		for {
			before := time.Now()
			time.Sleep(20 * time.Millisecond)
			if late := time.Since(before); late > 250*time.Millisecond {
				r.logf("the harness itself stalled for %v", late)
			}
		}
	}()
	conf := &Config{Ledger: sc.ledger, Prune: sc.prune, KeyRetention: 3600 * second}
	if slices.Contains(sc.flags, "--key-retention=5s") {
		conf.KeyRetention = 5 * second
	}
	r.record(&Op{Kind: "config", Conf: conf})
	if lastRelease = oldBin; sc.old || sc.rolls {
		bin = oldBin
	}
	if !sc.old {
		sc.settings = append(sc.settings, "--parts=team/p/", "--merge=decl/log=log", "--merge=decl/list=list", "--merge-id=decl/list=T[0-9]+", "--merge=decl/sum=numbers:1%")
	}
	c := found(r, 0, bin, sc.nodes, sc.replicas, sc.settings...)
	r.current.Store(c)
	r.formed()
	if c.mustBeReady(c.nodes()...) {
		for _, scope := range []string{"session", "commit"} {
			grant := map[string]any{"holder": scope, "write": []string{""}}
			if scope == "commit" || slices.Contains(sc.flags, "--read-scope=commit") {
				grant["scope"] = scope
			}
			if scope == "commit" && slices.Contains(sc.flags, "--read-scope=commit") {
				delete(grant, "scope")
			}
			r.holders = append(r.holders, identity{run: r, holder: scope, scope: scope, token: r.issue(grant).Secret})
			r.launchers[scope] = r.issue(map[string]any{"holder": scope, "reset": true, "scope": scope}).Secret
		}
		if !sc.ledger {
			r.seed()
		}
		if sc.loop { // a power cut just after founding
			c.inflict("power-all")
		}
		if sc.ledger {
			r.ledger(sc.faults)
		} else {
			r.load(sc.faults)
		}
		if sc.afterRestore != nil && !r.stuck {
			r.restore()
		}
	}
	r.cluster().stop(syscall.SIGKILL, r.cluster().all...)
	must(save(filepath.Join(dir, "record.jsonl.gz"), r.ops))
	for _, n := range r.cluster().all {
		if sc.loop {
			must(syscall.Unmount(n.home, 0))
		}
	}
	if sc.tmpfs || sc.loop {
		must(syscall.Unmount(data, 0))
	}
	must(os.RemoveAll(data))
	v := check(r.ops)
	v.print(os.Stdout)
	if sc.prune && v.count() == 0 && v.Notes["answers: commit 410 session_pruned"] == 0 {
		must(fmt.Errorf("no session was pruned, so this run shows nothing about pruning"))
	}
	b, _ := json.Marshal(v)
	must(os.WriteFile(filepath.Join(dir, "verdict.json"), b, 0o644))
	return v.count()
}
