package main

// The ledger is a second workload, with a checker of its own (ledgercheck.go). It is small enough to be judged
// exactly through observe mode, vouches that lose commits, pruning and TLS. Every text names the commit that wrote it.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

type clerk struct {
	identity
	home  *Node
	avoid map[*Node]time.Time
	mem   map[string]memo
	old   []request
	dead  bool
}

func ledgerShard() string {
	switch k := rand.IntN(100); {
	case k < 12:
		return fmt.Sprint("hot/", rand.IntN(8))
	case k < 17:
		return fmt.Sprint("log/", rand.IntN(6))
	}
	return fmt.Sprint("warm/", rand.IntN(300))
}

func (r *Run) clerk(avoid map[*Node]time.Time) *clerk {
	who := pick(r.holders)
	who.name = r.tag()
	c := &clerk{identity: who, avoid: avoid, mem: map[string]memo{}}
	if chance(60) {
		c.home, c.own = pick(r.cluster().nodes()), new(ownPools)
	} else if chance(25) {
		c.conn = pick([]string{"new", "close"})
	}
	return c
}

func (c *clerk) node() *Node {
	if c.home != nil && time.Now().After(c.avoid[c.home]) && !chance(2) {
		return c.home
	}
	all := c.run.cluster().nodes()
	n := pick(all)
	for i := 0; i < 6 && time.Now().Before(c.avoid[n]); i++ {
		n = pick(all)
	}
	return n
}

func (c *clerk) retry(n *Node, o *Op) bool {
	if !o.failed() && o.Status != 401 {
		return false
	}
	if !c.run.sc.hasty || o.T1-o.T0 > second/4 || o.Status != lost {
		c.avoid[n] = time.Now().Add(3 * time.Second)
	}
	nap(30, 200)
	c.dead = c.dead || c.run.gaveUp.Load()
	return !c.dead
}

func (c *clerk) fetch(n *Node, shard, kind string) *Op {
	q, m := call{method: "GET", path: "/v1/shards/" + shard}, c.mem[shard]
	switch {
	case kind == "drop":
		q.manner.drop = pick([]string{"tls", "raw"})
	case m.exists && chance(25):
		q.header = header{"If-None-Match": fmt.Sprintf(`"%d"`, m.ver)}
	case m.exists && chance(15):
		q.path = fmt.Sprintf("/v1/diffs/%s?from=%d", shard, m.ver)
	}
	o, a := c.send(n, Op{Kind: kind, Shard: shard}, q)
	if o.Status == 304 {
		a.body = m.body
	} else if o.Status != 200 {
		return o
	} else if a.header.Get("Diff-From") != "" {
		var err error
		if a.body, err = patch(m.body, a.body); err != nil {
			c.run.trouble("diff", "%v: %v", err, o)
			c.dead = true
			return o
		}
		o.How = "diff"
	}
	lines := bytes.Split(bytes.TrimSuffix(a.body, []byte("\n")), []byte("\n"))
	o.Text, o.Hash = string(lines[len(lines)-1]), hash(a.body)
	c.mem[shard] = memo{o.Ver, true, a.body}
	return o
}

func (c *clerk) get(shard string) {
	for try := 0; !c.dead; try++ {
		n := c.node()
		if !c.retry(n, c.fetch(n, shard, "get")) {
			return
		}
		c.dead = try > 150
	}
}

func (c *clerk) request(shards []string) request {
	req := c.run.ids.Add(1)
	tag := fmt.Sprint("w", req, "\n")
	var ws []Write
	plain := len(shards) == 1 && chance(60)
	for _, s := range shards {
		w := Write{Shard: s, Op: "put", Text: tag}
		if strings.HasPrefix(s, "log/") {
			if plain = false; len(c.mem[s].body) < 300 && c.mem[s].exists && chance(90) {
				w.Op = "append"
			}
		} else if c.run.sc.large && chance(30) {
			size := pick([]int{2000, 9000, 30000})
			w.Gen = &Gen{Seed: uint64(pick([]int64{1, req})), Size: size, Tag: "\n" + tag, At: size - len(tag) - 1}
		}
		ws = append(ws, w)
	}
	q := request{op: Op{Kind: "commit", Req: req, Key: c.run.tag()}}
	if plain {
		q.c = call{method: "PUT", path: "/v1/shards/" + ws[0].Shard, body: ws[0].body()}
	} else {
		ws = append(ws, Write{Shard: fmt.Sprint("r/", req), Op: "put", Text: tag})
		var list []map[string]any
		for _, w := range ws {
			list = append(list, map[string]any{"shard": w.Shard, map[string]string{"put": "content", "append": "append"}[w.Op]: string(w.body())})
		}
		b, _ := json.Marshal(map[string]any{"writes": list})
		q.c = call{method: "POST", path: "/v1/commits", body: b}
	}
	q.op.Writes, q.c.header = ws, header{"Idempotency-Key": q.op.Key}
	return q
}

func (c *clerk) try(n *Node, q request) *Op {
	o, a := c.send(n, q.op, q.c)
	o.Obs = a.header.Get("Readgate-Observed")
	return o
}

// commit sends a request until it has an answer. Between two copies it may fetch again, which must not help that request.
func (c *clerk) commit(q request) *Op {
	unsure := false
	for {
		n := c.node()
		sent := q
		if c.run.sc.hasty && !unsure && chance(50) { // it gives up early, perhaps halfway through
			sent.c.manner.haste = time.Duration(1+rand.IntN(pick([]int{500, 5000, 50000}))) * time.Microsecond
			if len(q.c.body) > 1 && chance(15) {
				sent.c.manner.split = -1
				sent.c.manner.breaks = true
			}
		}
		o := c.try(n, sent)
		if unsure = unsure || o.unsure(); !c.retry(n, o) {
			c.dead = c.dead || unsure && !o.outcome()
			if o.outcome() && len(q.c.body) < 3000 {
				c.old = append(c.old, q)
			}
			for _, w := range q.op.Writes {
				if o.Status == 200 && w.Op == "put" && w.Shard[:2] != "r/" && c.scope == "session" {
					c.mem[w.Shard] = memo{o.Ver, true, w.body()}
				} else if o.Status == 200 {
					delete(c.mem, w.Shard)
				}
			}
			return o
		}
		if chance(30) || c.run.sc.hasty {
			for shard := range c.mem {
				c.fetch(c.node(), shard, "get")
			}
		}
	}
}

func (c *clerk) reset() {
	l := c.identity
	l.token = c.run.launchers[c.holder]
	op, key := Op{Kind: "reset", Req: c.run.ids.Add(1)}, c.run.tag()
	for {
		n := c.node()
		if o, _ := l.send(n, op, call{method: "DELETE", path: "/v1/session", header: header{"Idempotency-Key": key}}); !c.retry(n, o) {
			c.dead = c.dead || o.Status != 204
			clear(c.mem)
			return
		}
	}
}

func (c *clerk) step() {
	var shards []string
	for range rand.IntN(3) + 1 {
		if s := ledgerShard(); !slices.Contains(shards, s) {
			shards = append(shards, s)
		}
	}
	for _, s := range shards {
		if _, has := c.mem[s]; (!has || chance(60)) && !chance(2) {
			c.get(s)
		}
	}
	nap(0, 2*c.run.sc.think)
	if c.dead {
		return
	}
	shards = shards[:1+rand.IntN(len(shards))]
	o := c.commit(c.request(shards))
	if o.Code == "stale_read" && !c.dead && chance(20) { // a blind retry, perhaps after answers that it drops unread
		for _, s := range o.Stale {
			if chance(90) {
				c.fetch(c.node(), s.Shard, "drop")
			}
		}
		o = c.commit(c.request(shards))
	}
	for _, s := range o.Stale {
		c.get(s.Shard)
	}
	if len(c.old) > 0 && chance(8) {
		c.try(c.node(), pick(c.old))
	}
	if !c.dead && (o.Status == 410 && chance(70) || chance(4) || o.wouldReject() && chance(25)) {
		c.reset()
	}
}

func (r *Run) clerks() {
	avoid := map[*Node]time.Time{}
	for !r.stopping.Load() {
		c := r.clerk(avoid)
		if chance(60) {
			c.reset()
		}
		for i := rand.IntN(20); i >= 0 && !c.dead && !r.stopping.Load(); i-- {
			c.step()
		}
		if c.avoid = map[*Node]time.Time{}; c.own != nil {
			c.own.m.Range(func(_, p any) bool { p.(*pool).drop(); return true })
			c.own = nil
		}
		r.work.Go(func() { // it comes back, perhaps after a vouch or its pruning
			for range 2 + r.sc.sleep/200 {
				for i := rand.IntN(300 + r.sc.sleep); i > 0 && !r.stopping.Load(); i-- {
					nap(100, 100)
				}
				for _, q := range c.old[max(0, len(c.old)-2):] {
					if chance(40) {
						c.try(c.node(), q)
					}
				}
				if chance(40) {
					c.get(ledgerShard())
					nap(0, 100)
				}
				if !c.dead {
					if o := c.commit(c.request([]string{"out/" + r.tag()})); !c.dead && o.Status == 410 && chance(50) {
						c.reset()
						c.get(ledgerShard())
					}
				}
			}
		})
	}
}

// follower reads the feed. After a 410 it starts again from now.
func (r *Run) follower() {
	since := "now"
	for ; !r.stopping.Load(); nap(50, 200) {
		n := pick(r.cluster().nodes())
		o := &Op{Kind: "feed", Node: n.Host, T0: r.now(), Q: since}
		a := n.do("GET", "/v1/changes?since="+since, header{"Authorization": "Bearer " + r.launchers["feed"]}, nil)
		o.T1, o.Status = r.now(), a.status
		var page struct {
			Commits []Entry
			Next    int64
		}
		if a.status == 200 && json.Unmarshal(a.body, &page) == nil && page.Next != 0 {
			o.Ver, o.Feed, since = page.Next, page.Commits, fmt.Sprint(page.Next)
		} else if a.status == 410 {
			since = "now"
		} else if !o.failed() && a.status != 401 {
			must(fmt.Errorf("feed: %d %.300s", a.status, a.body))
		}
		r.record(o)
	}
}

// operate runs a command, and records when.
func (r *Run) operate(kind string, n *Node, args ...string) bool {
	o := &Op{Kind: kind, T0: r.now(), Status: 200}
	if _, err := r.cluster().command(n, 15*time.Second, args...); err != nil {
		o.Status = 503
	}
	o.T1 = r.now()
	r.record(o)
	return o.Status == 200
}

func (r *Run) toggler() {
	for on := true; !r.stopping.Load(); on = !on {
		nap(300, map[bool]int{true: 4000, false: 1500}[on])
		for !r.operate(fmt.Sprint("observe=", on), pick(r.cluster().nodes()), "cluster", "set", fmt.Sprint("--observe=", on)) && !r.stopping.Load() {
			nap(300, 600)
		}
	}
}

// tuner changes settings that may only cause refusals.
func (r *Run) tuner() {
	for ; !r.stopping.Load(); nap(200, 1500) {
		r.operate("set", pick(r.cluster().nodes()), "cluster", "set", pick(words(
			"--max-reads=2 --max-reads=4 --max-reads=8 --max-reads=10000 --max-reads=10000 --key-retention=1s --key-retention=1h --turns=true --turns=false --groups=0 --groups=1 --groups=2 --patience=4s")))
	}
}

var lossLine = regexp.MustCompile(`putting every session in quarantine.*after=(\d+) floor=(\d+)`)

func (r *Run) ledger(faults []string) {
	c := r.cluster()
	if r.sc.watched {
		r.holders = append(r.holders, identity{run: r, holder: "watched", scope: "session", token: r.issue(map[string]any{"holder": "watched", "write": []string{""}, "observe": true}).Secret})
		r.launchers["watched"] = r.issue(map[string]any{"holder": "watched", "reset": true}).Secret
	}
	r.launchers["feed"] = r.issue(map[string]any{"holder": "feed", "read": []string{""}}).Secret
	all := []string{}
	for kind, n := range map[string]int{"hot/": 8, "log/": 6, "warm/": 300} {
		for i := range n {
			all = append(all, fmt.Sprint(kind, i))
		}
	}
	seeder := r.clerk(map[*Node]time.Time{})
	seeder.commit(seeder.request(all))
	for range r.sc.agents {
		r.work.Go(r.clerks)
	}
	r.work.Go(r.follower)
	if r.sc.toggles {
		r.work.Go(r.toggler)
	}
	if r.sc.tuning {
		r.work.Go(r.tuner)
	}
	nap(2000, 2000)
	for _, name := range faults {
		if !r.stuck {
			c.inflict(name)
		}
	}
	r.stopping.Store(true)
	timer := time.AfterFunc(30*time.Second, func() { r.gaveUp.Store(true); r.trouble("outage", "the agents had not finished after 30 s") })
	r.work.Wait()
	timer.Stop()
	for _, o := range r.ops {
		if o.Kind == "commit" && len(o.Writes) > 1 && (o.Status == 200 || o.unsure()) {
			all = append(all, fmt.Sprint("r/", o.Req))
		}
	}
	slices.Sort(all)
	var wg sync.WaitGroup
	slots := make(chan int, 32)
	for names := range slices.Chunk(slices.Compact(all), 100) {
		slots <- 1
		wg.Go(func() {
			a := r.clerk(map[*Node]time.Time{})
			a.role, a.conn, a.own, a.dead = "audit", "", nil, r.stuck
			for _, name := range names {
				a.get(name)
				for _, n := range c.nodes() {
					if delete(a.mem, name); name[:2] != "r/" && !a.dead {
						a.fetch(n, name, "get")
					}
				}
			}
			<-slots
		})
	}
	wg.Wait()
	out, _ := c.command(c.nodes()[0], 20*time.Second, "observed")
	r.record(&Op{Kind: "observed", Note: out, T0: r.now(), T1: r.now()})
	logs, _ := filepath.Glob(filepath.Join(r.dir, "e0n*.log"))
	for _, name := range logs {
		b, _ := os.ReadFile(name)
		for _, m := range lossLine.FindAllSubmatch(b, -1) {
			after, _ := strconv.ParseInt(string(m[1]), 10, 64)
			floor, _ := strconv.ParseInt(string(m[2]), 10, 64)
			r.record(&Op{Kind: "loss", Since: after, Ver: floor})
		}
	}
}

func (f *fault) members3() (members, others []*Node) {
	v := f.view(f.order)
	for _, n := range f.order {
		if slices.Contains(v.Nodes, viewNode{n.ID, true}) {
			members = append(members, n)
		} else {
			others = append(others, n)
		}
	}
	return members, others
}

func (f *fault) reboot(ns ...*Node) {
	if f.run.sc.loop {
		f.powerCut(ns...)
		return
	}
	f.kill(ns...)
	for _, n := range ns {
		must(os.RemoveAll(n.notes()))
		must(os.Mkdir(n.notes(), 0o700))
	}
}

// revive follows operating.md: a node that exits is started again, and on an empty directory if it keeps exiting with 78.
func (f *fault) revive(ns []*Node, refused map[*Node]int) {
	for _, n := range ns {
		if !n.running() {
			if code := n.cmd.ProcessState.ExitCode(); code == 78 {
				if refused[n]++; refused[n] > 1 {
					f.run.logf("  emptying %d, which keeps exiting with 78", n.ID)
					must(os.RemoveAll(n.data()))
				}
			}
			f.start(n)
		}
		n.meant.Store(true)
	}
}

// vouch gives the operator's word for some members until the cluster serves, and then brings back the others.
func (f *fault) vouch(lossy bool, members, away []*Node) {
	r, refused, up := f.run, map[*Node]int{}, without(f.order, away...)
	r.record(&Op{Kind: "vouching", T0: r.now(), T1: r.now(), More: lossy})
	f.revive(up, refused)
	nap(2500, 3500)
	serves := func() bool {
		return slices.ContainsFunc(members, func(n *Node) bool {
			return n.doWithin(time.Second, "GET", "/v1/admin/tokens", header{"Authorization": "Bearer " + f.admin}, nil, manner{}).status == 200
		})
	}
	for began := time.Now(); !serves() && time.Since(began) < 30*time.Second; nap(500, 500) {
		for _, n := range members {
			args := []string{"cluster", "vouch", fmt.Sprint(n.ID)}
			if lossy && time.Since(began) > 12*time.Second {
				args = append(args, "--give-up-longer-log")
			}
			_, _ = f.command(n, 5*time.Second, args...)
		}
		if chance(25) && !lossy { // the leader to be may die as it declares the quarantine
			nap(0, 600)
			f.kill(pick(members))
		}
		f.revive(up, refused)
	}
	insist := func(kind string, args ...string) {
		for try := 0; try < 8 && !r.operate(kind, pick(members), args...); try++ {
			f.revive(up, refused)
			nap(500, 500)
		}
	}
	nap(0, 1500)
	insist("resume", "token", "resume", "--all")
	for range 8 {
		nap(100, 600)
		f.revive(up, refused)
	}
	if chance(60) {
		insist("lift", "lift-quarantine", "--earlier-agents-stopped")
	}
	for began := time.Now(); time.Since(began) < 50*time.Second; {
		if f.revive(f.order, refused); f.ready(time.Second, f.order...) && time.Since(began) > 3*time.Second {
			break
		}
		nap(300, 300)
	}
	insist("resume", "token", "resume", "--all")
	for _, n := range f.order {
		n.meant.Store(false)
	}
}

func init() {
	begin := func(f *fault) (members, others []*Node) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		return f.members3()
	}
	// All members reboot, and a minority stays away. The word is true, so nothing may be lost.
	faults["vouch"] = func(f *fault) {
		members, others := begin(f)
		k := len(members) / 2
		if chance(50) {
			f.filter(rules{}.cut(members[len(members)-1:], f.order, ""))
			nap(300, 1500)
		}
		if chance(50) {
			members = append(members, others...)
		}
		f.reboot(members...)
		f.filter(nil)
		members = without(members, others...)
		f.vouch(false, members[k:], members[:k])
	}
	// Most members' disks are lost. The one that is left had been cut off for a moment.
	faults["vouch-one-left"] = func(f *fault) {
		members, others := begin(f)
		left := members[len(members)-1:]
		f.filter(rules{}.cut(left, f.order, ""))
		nap(100, 2000)
		gone := members[:len(members)/2+1]
		f.wipe(gone...)
		if chance(40) {
			f.kill(append(others, left...)...)
		}
		f.filter(nil)
		f.vouch(true, members, nil)
	}
	// Most members get older copies, and the rest, who know better, come back after the vouch.
	faults["vouch-older"] = func(f *fault) {
		members, others := begin(f)
		k := len(members) / 2
		f.snapshot(members[k:]...)
		nap(500, pick([]int{3000, 12000}))
		f.reboot(members...)
		f.rollBack(members[k:]...)
		if chance(40) {
			f.stop(pick([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}), others...)
		}
		f.vouch(true, members[k:], members[:k])
	}
}

func init() {
	// Members are restarting and swapping their IDs when all hosts lose power, and one then stays away. No disk is old, so nothing may be lost.
	faults["churn+vouch"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		members, _ := f.members3()
		for range 1 + rand.IntN(3) {
			if n := pick(members); chance(25) {
				f.filter(rules{}.cut([]*Node{n}, f.order, ""))
			} else {
				f.stop(pick([]syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}), n)
				f.start(n)
			}
			nap(100, pick([]int{600, 1800}))
		}
		f.reboot(f.order...)
		f.filter(nil)
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		k := len(members) / 2
		f.vouch(false, members[k:], members[:k])
	}
	// One of a pair loses its disk. Its vouch needs no quarantine, and may lose nothing.
	faults["pair+vouch"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		f.kill(f.order[0])
		nap(66000, 66000)
		f.wipe(f.order[1])
		f.vouch(false, f.order[1:], pick([][]*Node{nil, f.order[:1]}))
	}
	// Two of a group's three holders lose their disks, with bundles that the third has missed.
	faults["give-up"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		all, r, refused := f.nodes(), f.run, map[*Node]int{}
		_, _ = f.command(all[0], 10*time.Second, "cluster", "lead", "1")
		out, _ := f.command(all[0], 10*time.Second, "cluster", "status")
		m := regexp.MustCompile(`(?m)^\d+ +(\d) (\d) (\d) +open`).FindStringSubmatch(out)
		if m == nil {
			return
		}
		holder := func(i int) *Node { id, _ := strconv.Atoi(m[i]); return all[id] }
		gone, third := []*Node{holder(2), holder(3)}, []*Node{holder(1)}
		if leader := f.view(all).Leader; leader >= 0 { // only the leader still hears them
			third = without(all, append(slices.Clone(gone), all[leader])...)
		}
		r.record(&Op{Kind: "vouching", T0: r.now(), T1: r.now(), More: true})
		f.filter(rules{}.drop(gone, third, ""))
		nap(0, 100)
		f.wipe(gone...)
		nap(1500, 1500)
		f.filter(nil)
		for began := time.Now(); time.Since(began) < 70*time.Second; nap(500, 500) {
			f.revive(f.order, refused)
			a := all[0].do("GET", "/v1/cluster", header{"Authorization": "Bearer " + f.admin}, nil)
			if bytes.Contains(a.body, []byte("give-up-bundles")) {
				_, _ = f.command(all[0], 10*time.Second, "cluster", "give-up-bundles", "--lose-latest-commits")
			} else if time.Since(began) > 4*time.Second && f.ready(time.Second, f.order...) {
				break
			}
		}
		for range 8 {
			nap(300, 600)
			f.revive(f.order, refused)
		}
		_, _ = f.command(all[0], 10*time.Second, "cluster", "status")
		r.operate("resume", all[0], "token", "resume", "--all")
		for _, n := range f.order {
			n.meant.Store(false)
		}
	}
}
