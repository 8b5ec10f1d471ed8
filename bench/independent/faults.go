package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// fault is one episode. It ends with every node running and the network whole.
type fault struct {
	*Cluster
	op      *Op
	order   []*Node // victims first: the leader more often than not, then mostly other members of the sequencer
	victims []*Node // as many as the cluster can spare
	rest    []*Node
}

func (f *fault) hold()                 { nap(5000, 7000) }
func (f *fault) first() []*Node        { return f.order[:1] }
func (f *fault) down(ns ...*Node)      { f.op.Down = append(f.op.Down, ids(ns)...) }
func (f *fault) beyondSpare()          { f.op.Serve = false }
func (f *fault) copyOf(n *Node) string { return filepath.Join(n.home, "copy") }

func (f *fault) pause(ns ...*Node) {
	f.op.Slow = append(f.op.Slow, ids(ns)...)
	f.signal(syscall.SIGSTOP, ns...)
}

func (f *fault) wipe(ns ...*Node) {
	f.kill(ns...)
	for _, n := range ns {
		f.run.logf("  emptying %d", n.ID)
		must(os.RemoveAll(n.data()))
	}
}

// snapshot copies the disks of nodes that are frozen for the moment, as a volume snapshot would.
func (f *fault) snapshot(ns ...*Node) {
	f.pause(ns...)
	nap(30, 30)
	for _, n := range ns {
		for try := 0; ; try++ {
			must(os.RemoveAll(f.copyOf(n)))
			if err := sh("", "cp", "-a", "--sparse=always", n.data(), f.copyOf(n)); err == nil || try == 3 {
				must(err)
				break
			}
		}
	}
	f.signal(syscall.SIGCONT, ns...)
}

func (f *fault) rollBack(ns ...*Node) {
	f.wipe(ns...)
	for _, n := range ns {
		f.run.logf("  older copy on %d", n.ID)
		must(os.Rename(f.copyOf(n), n.data())) //nolint:forbidigo // it stands for an operator who puts a copy back
	}
}

func (f *fault) network(r rules) {
	f.filter(r)
	f.hold()
	f.filter(nil)
}

func losing(percent int) string { return fmt.Sprintf("numgen random mod 100 < %d", percent) }

// second hits other nodes, whose disks stay whole, while the first are still catching up.
func (f *fault) second() {
	f.beyondSpare()
	nap(0, pick([]int{100, 400, 1200}))
	others := f.rest[:len(f.victims)]
	f.down(others...)
	switch rand.IntN(5) {
	case 0:
		f.kill(others...)
		nap(1000, 3000)
		f.start(others...)
	case 1:
		f.pause(others...)
		nap(1000, 3000)
		f.signal(syscall.SIGCONT, others...)
	case 2:
		f.filter(rules{}.cut(others, without(f.order, others...), ""))
		nap(2000, 4000)
		f.filter(nil)
	case 3:
		f.filter(rules{}.drop(others, f.order, ""))
		nap(2000, 4000)
		f.filter(nil)
	case 4:
		f.down(f.order...)
		f.kill(f.order...)
		f.start(f.order...)
	}
}

// lagging leaves a majority of the sequencer made of nodes that missed commits and nodes
// that have forgotten them, while those that have them are cut off.
func (f *fault) lagging(during func(), forget func(...*Node)) {
	f.beyondSpare()
	f.down(f.order...)
	k := len(f.victims)
	behind, keepers := f.rest[:k], f.rest[k:k+1]
	f.filter(rules{}.cut(behind, without(f.order, behind...), ""))
	nap(1000, 1000)
	during()
	nap(2000, 2000)
	forget(f.victims...)
	f.filter(rules{}.cut(keepers, without(f.order, keepers...), ""))
	if !f.victims[0].running() {
		f.start(f.victims...)
	}
	f.hold()
	f.filter(nil)
}

func (f *fault) told(forget func(...*Node), restart bool) {
	f.lagging(func() { f.snapshot(f.victims...) }, func(ns ...*Node) {
		forget(ns...)
		f.start(ns...)
		nap(3000, 3000)
		if restart {
			f.kill(ns...)
		}
	})
}

func (f *fault) remove(n *Node) {
	f.down(n)
	for try := 0; ; try++ {
		out, err := f.command(pick(without(f.nodes(), n)), 90*time.Second, "cluster", "remove", fmt.Sprint(n.ID))
		if err == nil {
			break
		}
		v := f.view(without(f.nodes(), n))
		if v.Leader >= 0 && !slices.ContainsFunc(v.Nodes, func(m viewNode) bool { return m.ID == n.ID }) {
			break
		}
		if try == 5 || strings.Contains(err.Error(), "killed") {
			f.run.trouble("outage", "cluster remove %d: %v: %s", n.ID, err, out)
			break
		}
		nap(1500, 1500)
	}
	f.forget(n)
}

var faults = map[string]func(f *fault){
	"calm": func(f *fault) { f.op.Down = nil; f.hold() },
	"kill": func(f *fault) { f.kill(f.victims...); f.hold(); f.start(f.victims...) },
	"pause": func(f *fault) {
		f.pause(f.victims...)
		nap(200, 200)
		for range 10 { // commits with no key, whose clients hang up before the node wakes
			s := f.run.session("hangup")
			q := s.request("", []Write{put("hangup/"+s.name, "x\n")})
			q.c.limit = 100 * time.Millisecond
			s.attempt(f.victims[0], q)
		}
		nap(2000, 5000)
		f.signal(syscall.SIGCONT, f.victims...)
	},
	"empty": func(f *fault) { f.wipe(f.victims...); nap(0, 2000); f.start(f.victims...) },
	"older": func(f *fault) {
		f.snapshot(f.victims...)
		nap(1500, 4000)
		f.rollBack(f.victims...)
		f.start(f.victims...)
	},
	"kill-all": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.kill(f.order...)
		nap(0, 1000)
		f.start(f.order...)
	},
	"stop-all": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.stop(syscall.SIGTERM, f.order...)
		f.start(f.order...)
	},
	// Slow moments: any node freezes for up to a quarter of a second.
	"stutter": func(f *fault) {
		f.beyondSpare()
		for range 25 {
			n := pick(f.order)
			f.pause(n)
			nap(20, 250)
			f.signal(syscall.SIGCONT, n)
			nap(0, 200)
		}
	},
	// The number of groups changes while a node is down.
	"regroup": func(f *fault) {
		f.beyondSpare()
		f.kill(f.victims...)
		for _, n := range words("0 2 1") {
			_, _ = f.command(f.rest[0], 10*time.Second, "cluster", "set", "--groups", n)
			nap(500, 2000)
		}
		f.start(f.victims...)
	},
	"kill-all-one-empty": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.kill(f.order...)
		f.wipe(f.victims...)
		f.start(f.order...)
	},
	"kill-all-one-older": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.snapshot(f.victims...)
		nap(2000, 3000)
		f.kill(f.order...)
		f.rollBack(f.victims...)
		f.start(f.order...)
	},
	"rolling-restart": func(f *fault) {
		f.down(f.order...)
		for _, n := range f.order {
			f.stop(syscall.SIGTERM, n)
			f.start(n)
			f.mustBeReady(n)
		}
	},
	// Each disk is emptied the moment that the node before says it is ready.
	"rolling-empty": func(f *fault) {
		f.down(f.order...)
		for _, n := range f.order {
			f.wipe(n)
			f.start(n)
			if !f.mustBeReady(n) {
				return
			}
		}
	},
	"cut":      func(f *fault) { f.network(rules{}.cut(f.victims, f.rest, "")) },
	"deaf":     func(f *fault) { f.network(rules{}.drop(f.rest, f.victims, "")) },
	"mute":     func(f *fault) { f.network(rules{}.drop(f.victims, f.rest, "")) },
	"one-link": func(f *fault) { f.down(f.rest[0]); f.network(rules{}.cut(f.first(), f.rest[:1], "")) },
	// Connections open in one direction only, as with a wrong firewall rule.
	"no-inbound":  func(f *fault) { f.network(rules{}.drop(f.rest, f.victims, "tcp dport 22100")) },
	"no-outbound": func(f *fault) { f.network(rules{}.drop(f.victims, f.rest, "tcp dport 22100")) },
	// Small packets pass and full ones do not, as with a wrong MTU.
	"big-packets": func(f *fault) { f.network(rules{}.cut(f.victims, f.rest, "meta length > 1200")) },
	"long-big-packets": func(f *fault) {
		f.filter(rules{}.cut(f.victims, f.rest, "meta length > 1200"))
		nap(25000, 25000)
		f.filter(nil)
	},
	"long-loss": func(f *fault) {
		f.filter(rules{}.cut(f.victims, f.rest, losing(pick([]int{10, 20, 30}))))
		nap(20000, 20000)
		f.filter(nil)
	},
	"loss": func(f *fault) { f.network(rules{}.cut(f.victims, f.rest, losing(pick([]int{5, 15, 30, 50})))) },
	"loss-all": func(f *fault) {
		f.beyondSpare()
		f.network(rules{}.drop(f.order, f.order, losing(pick([]int{2, 10, 25}))))
	},
	"loss-clients": func(f *fault) {
		f.op.Slow = ids(f.victims)
		r := rules{}
		for _, n := range f.victims {
			r[n] = []string{losing(25) + " drop"}
		}
		f.network(r)
	},
	// Requests reach the victims, and their answers never reach the clients.
	"lose-answers": func(f *fault) {
		f.op.Slow = ids(f.victims)
		set := "table inet answers {\nchain in {\ntype filter hook input priority 0;\n"
		for _, n := range f.victims {
			f.run.leaves(n, unspoken)
			defer f.run.returns(n, unspoken)
			set += "ip saddr " + n.ip + " tcp sport 22000 meta length > 100 drop\n"
		}
		must(sh(set+"}\n}\n", "nft", "-f", "-")) // in the scenario's own namespace
		nap(5500, 6500)
		must(sh("", "nft", "delete", "table", "inet", "answers"))
	},
	"power":        func(f *fault) { f.powerCut(f.victims...); nap(500, 2000); f.start(f.victims...) },
	"power+second": func(f *fault) { f.powerCut(f.victims...); f.start(f.victims...); f.second() },
	"power-all":    func(f *fault) { f.beyondSpare(); f.down(f.order...); f.powerCut(f.order...); f.start(f.order...) },
	// The power fails while partitions move to a new node.
	"add+power-all": func(f *fault) {
		f.beyondSpare()
		f.down(append(f.order, f.add())...)
		nap(800, 4000)
		f.powerCut(f.nodes()...)
		f.start(f.nodes()...)
	},
	// One node is cut off again and again, each time for less than a request's 4 s.
	"flap": func(f *fault) {
		f.beyondSpare()
		for range 5 {
			n := f.rank(chance(35))[:1]
			f.down(n...)
			f.filter(rules{}.cut(n, without(f.order, n...), ""))
			nap(600, 2500)
			f.filter(nil)
			nap(800, 1500)
		}
	},
	// The leader freezes for long enough to be replaced.
	"blink": func(f *fault) {
		f.beyondSpare()
		for range 6 {
			n := f.rank(true)[:1]
			f.down(n...)
			f.pause(n...)
			nap(600, 1200)
			f.signal(syscall.SIGCONT, n...)
			nap(800, 1500)
		}
	},
	// One of three is away for over a minute, and the other two go on as a pair. Each of those then
	// fails in a way that F10 says needs no help, and the third returns as one of them restarts.
	"pair": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		away, pair := f.order[:1], f.order[1:]
		frozen := chance(50)
		if frozen {
			f.pause(away...)
		} else {
			f.kill(away...)
		}
		nap(64000, 66000)
		for _, n := range append(slices.Clone(pair), pair...) {
			if chance(50) && f.run.sc.loop {
				f.powerCut(pair...)
				f.start(pair...)
			} else { // an empty or older disk would need a vouch
				f.kill(n)
				f.start(n)
			}
			if !f.mustBeReady(pair...) {
				break
			}
			nap(1000, 2000)
		}
		if frozen {
			f.signal(syscall.SIGCONT, away...)
		} else {
			f.start(away...)
		}
		nap(0, 1500)
		f.kill(pair[0])
		f.start(pair[0])
	},
	"halves": func(f *fault) {
		f.beyondSpare()
		all := slices.Clone(f.order)
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		f.network(rules{}.cut(all[:len(all)/2], all[len(all)/2:], ""))
	},
	"all-apart": func(f *fault) { f.beyondSpare(); f.network(rules{}.drop(f.order, f.order, "")) },
	"random-links": func(f *fault) {
		f.beyondSpare()
		for range 10 {
			r := rules{}
			for range len(f.order) - 1 {
				r.drop([]*Node{pick(f.order)}, []*Node{pick(f.order)}, "")
			}
			f.filter(r)
			nap(200, 1200)
		}
		f.filter(nil)
	},
	"chase-leader": func(f *fault) {
		f.beyondSpare()
		for range 8 {
			l := f.rank(true)[:1]
			f.filter(rules{}.cut(l, without(f.order, l...), ""))
			nap(400, 1200)
			if chance(30) {
				f.down(l...)
				f.kill(l...)
				f.start(l...)
			}
		}
		f.filter(nil)
	},
	// Longer than the 20 s after which a silent node's share is rebuilt elsewhere.
	"long-cut": func(f *fault) {
		f.filter(rules{}.cut(f.victims, f.rest, ""))
		nap(21000, 25000)
		f.filter(nil)
	},
	"cut-then-kill": func(f *fault) {
		f.filter(rules{}.cut(f.victims, f.rest, ""))
		nap(2000, 4000)
		f.filter(nil)
		f.second()
	},
	"kill+second":  func(f *fault) { f.kill(f.victims...); nap(1000, 3000); f.start(f.victims...); f.second() },
	"empty+second": func(f *fault) { f.wipe(f.victims...); f.start(f.victims...); f.second() },
	"older+second": func(f *fault) {
		f.snapshot(f.victims...)
		nap(2000, 3000)
		f.rollBack(f.victims...)
		f.start(f.victims...)
		f.second()
	},
	"empty+loss": func(f *fault) {
		f.beyondSpare()
		f.filter(rules{}.drop(f.order, f.order, losing(10)))
		nap(500, 1500)
		f.wipe(f.victims...)
		f.start(f.victims...)
		f.hold()
		f.filter(nil)
	},
	"lagging+empty": func(f *fault) { f.lagging(func() {}, f.wipe) },
	"lagging+older": func(f *fault) { // the nodes that are behind have seen the victims further along than the copy
		f.snapshot(f.victims...)
		nap(2500, 2500)
		f.lagging(func() {}, f.rollBack)
	},
	// Only the node that is cut off has seen the victims further along..
	"amnesia": func(f *fault) { f.lagging(func() { f.snapshot(f.victims...) }, f.rollBack) },
	// As amnesia, but the victims first start within reach of the node that knows better.
	"older-told":         func(f *fault) { f.told(f.rollBack, false) },
	"older-told-restart": func(f *fault) { f.told(f.rollBack, true) },
	"empty-told-restart": func(f *fault) { f.told(f.wipe, true) },
	"older-live": func(f *fault) { // copied while it runs, so it may count as damaged and exit once
		for _, n := range f.victims {
			must(os.RemoveAll(f.copyOf(n)))
			_ = sh("", "cp", "-a", "--sparse=always", n.data(), f.copyOf(n)) // files vanish meanwhile
		}
		nap(1500, 3000)
		f.rollBack(f.victims...)
		f.start(f.victims...)
		for _, n := range f.victims {
			n.meant.Store(true)
		}
		nap(2000, 2000)
		for _, n := range f.victims {
			n.meant.Store(false)
		}
	},
	// One node misses the bodies of some seconds, and the others then lose theirs in turn, on the word of /readyz.
	"cut+rolling-empty": func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		absent := f.order[len(f.order)-1:]
		f.filter(rules{}.cut(absent, without(f.order, absent...), ""))
		nap(3000, 3000)
		for _, n := range without(f.order, absent...) {
			f.wipe(n)
			f.start(n)
			if !f.ready(6*time.Second, n) {
				f.filter(nil)
				if !f.mustBeReady(n) {
					return
				}
			}
		}
		f.filter(nil)
	},
	// A node is cut off while it revokes tokens. If it answers 204, it must refuse that token at once.
	"revoke+cut": func(f *fault) {
		n := f.victims[0]
		var ts []token
		for range 12 {
			t := f.run.issue(map[string]any{"holder": "guest", "admin": true})
			t.admin = true
			ts = append(ts, t)
		}
		f.run.use(ts[len(ts)-1]).Wait()
		f.run.work.Go(func() {
			for _, t := range ts {
				if o, _ := f.run.adminCall(n, Op{Kind: "revoke", Token: t.ID}, "DELETE", "/v1/admin/tokens/"+t.ID, nil); o.Status != 204 {
					return
				}
				f.run.use(t)
			}
		})
		nap(0, 20)
		f.filter(rules{}.cut(f.victims, f.rest, ""))
		nap(4200, 4200)
		f.filter(nil)
	},
	// A host that is cut off is replaced by another with its number. It then comes back, and both are used for a while.
	"twin": func(f *fault) {
		old := f.order[0]
		old.meant.Store(true) // it exits once it hears that it has been replaced
		f.filter(rules{}.cut(f.first(), f.order, ""))
		n := f.host()
		n.ID = old.ID
		f.forget(old)
		f.join(n)
		f.filter(rules{}.cut(f.first(), f.all, ""))
		f.start(n)
		f.admit(n)
		f.admit(old)
		nap(500, 5000)
		f.beyondSpare()
		f.down(f.order...)
		for range 5 {
			all := slices.Clone(f.nodes())
			rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			others := without(all, old, n)
			f.filter(rules{}.cut(append([]*Node{old}, others[:len(others)/2]...), append([]*Node{n}, others[len(others)/2:]...), ""))
			nap(700, 2000)
			f.filter(nil)
			nap(0, 700)
		}
		f.forget(old)
		f.wipe(old)
	},
	// A node is removed while it is cut off, and agents still use it after it is back.
	"remove-while-cut": func(f *fault) {
		n := f.order[0]
		n.meant.Store(true)
		f.down(f.add())
		f.mustBeReady(f.nodes()...)
		f.filter(rules{}.cut(f.first(), f.all, ""))
		f.remove(n)
		f.admit(n)
		nap(2000, 2000)
		f.filter(nil)
		f.hold()
		f.forget(n)
		f.wipe(n)
	},
	// The copy is from before every node took a new seat.
	"much-older+second": func(f *fault) {
		f.down(f.order...)
		f.snapshot(f.victims...)
		for _, n := range f.order {
			f.kill(n)
			f.start(n)
			f.mustBeReady(n)
		}
		nap(1000, 1000)
		if chance(50) {
			f.lagging(func() {}, f.rollBack)
			return
		}
		f.rollBack(f.victims...)
		f.start(f.victims...)
		f.second()
	},
	// Longer than the 30 s after which a body that no commit names is swept.
	"long-pause": func(f *fault) {
		f.pause(f.victims...)
		nap(33000, 35000)
		f.signal(syscall.SIGCONT, f.victims...)
	},
	// A node is cut off until its token table is too old to use. It comes back just as two nodes
	// outside the sequencer are cut off, so commits that waited for the table then wait for their bodies.
	"two-waits": func(f *fault) {
		f.beyondSpare()
		f.filter(rules{}.cut(f.victims, f.rest, ""))
		nap(9000, 9000)
		last := f.order[len(f.order)-2:]
		f.network(rules{}.cut(last, f.order, ""))
	},
	"new-host": func(f *fault) {
		n := f.order[0]
		f.kill(n)
		must(os.RemoveAll(n.home))
		f.join(n)
		f.start(n)
	},
	"add-remove": func(f *fault) {
		f.op.Down = nil
		f.down(f.add())
		f.mustBeReady(f.nodes()...)
		n := f.order[0]
		n.meant.Store(true)
		f.remove(n)
		f.wipe(n)
	},
	"add-remove+second": func(f *fault) {
		f.down(f.add())
		f.second()
		f.mustBeReady(f.nodes()...)
		n, done := f.order[0], make(chan struct{})
		n.meant.Store(true)
		go func() { f.remove(n); close(done) }()
		other := f.rest[:1]
		nap(100, 600)
		f.filter(rules{}.cut(other, without(f.nodes(), other...), ""))
		nap(2000, 4000)
		f.filter(nil)
		<-done
		f.wipe(n)
	},
	"lose-and-remove": func(f *fault) {
		n := f.order[0]
		f.wipe(n)
		f.down(f.add())
		f.remove(n)
	},
	// The backup talks to a node that stays up, and another is lost meanwhile.
	"backup": func(f *fault) {
		done := make(chan struct{})
		go func() { f.run.backup(pick(f.rest)); close(done) }()
		nap(20, 150)
		if chance(50) {
			f.kill(f.victims...)
			<-done
			f.start(f.victims...)
		} else {
			f.filter(rules{}.cut(f.victims, f.rest, ""))
			<-done
			f.filter(nil)
		}
	},
	"upgrade-after-stop": func(f *fault) { f.upgrade(syscall.SIGTERM, false) },
	"upgrade-after-kill": func(f *fault) { f.upgrade(syscall.SIGKILL, false) },
	// For diagnosis only: these add by hand the checksum that a33ee10's node.json lacks.
	"summed-upgrade-after-stop": func(f *fault) { f.upgrade(syscall.SIGTERM, true) },
	"summed-upgrade-after-kill": func(f *fault) { f.upgrade(syscall.SIGKILL, true) },
	"quiet-backup":              func(f *fault) { f.op.Down = nil; f.run.backup(f.order[0]) },
}

func (f *fault) upgrade(sig syscall.Signal, addSum bool) {
	f.beyondSpare()
	f.down(f.order...)
	f.stop(sig, f.order...)
	format := func() {
		b, _ := os.ReadFile(filepath.Join(f.order[0].data(), "node.json"))
		f.run.logf("  node.json: %s", strings.Join(strings.Fields(string(b)), " "))
	}
	for _, n := range f.order {
		if path := filepath.Join(n.data(), "node.json"); addSum {
			var label map[string]any
			b, err := os.ReadFile(path)
			must(errors.Join(err, json.Unmarshal(b, &label)))
			label["sum"] = crc32.ChecksumIEEE(fmt.Appendln(nil, label["format"], label["cluster"], label["node"]))
			b, _ = json.Marshal(label)
			must(os.WriteFile(path, b, 0o644))
		}
	}
	format()
	f.bin = f.run.bin
	f.start(f.order...)
	f.mustBeReady(f.order...)
	format()
}

func (c *Cluster) mustBeReady(ns ...*Node) bool {
	if c.ready(60*time.Second, ns...) {
		return true
	}
	for _, n := range ns {
		a := n.do("GET", "/readyz", nil, nil)
		v := n.do("GET", "/v1/cluster", header{"Authorization": "Bearer " + c.admin}, nil)
		c.run.logf("  node %d: %d %s %s", n.ID, a.status, a.body, v.body)
		dump := n.do("GET", "/debug/pprof/goroutine?debug=1", header{"Authorization": "Bearer " + c.admin}, nil)
		_ = os.WriteFile(filepath.Join(c.run.dir, n.ns+".goroutines"), dump.body, 0o644)
	}
	c.run.trouble("outage", "nodes %v are not all ready 60 s after the fault was lifted", ids(ns))
	c.run.stuck = true
	return false
}

// rank orders the nodes as victims.
func (c *Cluster) rank(leader bool) []*Node {
	all := slices.Clone(c.nodes())
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	v := c.view(all)
	members := leader || chance(60)
	score := func(n *Node) int {
		switch {
		case leader && n.ID == v.Leader:
			return 0
		case members && slices.Contains(v.Nodes, viewNode{n.ID, true}):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(all, func(a, b *Node) int { return score(a) - score(b) })
	return all
}

// inflict runs one fault. A name that ends in ! hits the leader for certain.
func (c *Cluster) inflict(name string) {
	name, leader := strings.CutSuffix(name, "!")
	do := faults[name]
	if do == nil {
		must(fmt.Errorf("no fault %q", name))
	}
	f := &fault{Cluster: c, order: c.rank(leader || chance(55))}
	spare := c.replicas / 2
	f.victims, f.rest = f.order[:spare], f.order[spare:]
	f.op = &Op{Kind: "fault", Note: name, T0: c.run.now(), Serve: true, Down: ids(f.victims), Node: c.view(f.order).Leader}
	c.run.logf("%s: victims %v, leader %d", name, f.op.Down, f.op.Node)
	do(f)
	f.op.Heal = c.run.now()
	for _, n := range c.nodes() {
		if !n.running() {
			c.start(n)
		}
	}
	if !c.run.stuck {
		c.mustBeReady(c.nodes()...)
	}
	f.op.T1 = c.run.now()
	c.run.record(f.op)
	nap(500, 1500)
}
