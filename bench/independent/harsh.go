package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stalled has the file systems that must be thawed if the harness gives up.
var stalled sync.Map

// freeze stalls or thaws the file system of a node's own loop device.
func (f *fault) freeze(on bool, ns ...*Node) {
	for _, n := range ns {
		var here, parent syscall.Stat_t
		if syscall.Stat(n.home, &here) != nil || syscall.Stat(n.home+"/..", &parent) != nil || here.Dev == parent.Dev || here.Dev>>8&0xfff != 7 {
			must(fmt.Errorf("%s is not a loop device of the kit's", n.home))
		}
		if stalled.Store(n.home, true); !on {
			defer stalled.Delete(n.home)
		}
		if on {
			f.run.leaves(n, frozen)
		}
		if must(sh("", "fsfreeze", map[bool]string{true: "-f", false: "-u"}[on], n.home)); !on {
			f.run.returns(n, frozen)
		}
	}
}

// fill leaves so many bytes free on the nodes' own loop devices.
func (f *fault) fill(left int64, ns ...*Node) {
	for _, n := range ns {
		var st syscall.Statfs_t
		if must(syscall.Statfs(n.home, &st)); !f.run.sc.loop {
			must(fmt.Errorf("a full disk needs a scenario with loop"))
		}
		file, err := os.Create(filepath.Join(n.home, fmt.Sprint("filler", rand.Int())))
		if err != nil { // it is full already
			continue
		}
		err = syscall.Fallocate(int(file.Fd()), 0, 0, int64(st.Bfree)*st.Bsize) // which fails once it has taken all
		if size, _ := file.Seek(0, 2); left > 0 {
			_ = file.Truncate(max(0, size-left))
		}
		file.Close()
		f.run.logf("  disk of %d filled to %d MiB free: %v", n.ID, left>>20, err)
	}
}

func (f *fault) unfill(ns ...*Node) {
	for _, n := range ns {
		names, _ := filepath.Glob(filepath.Join(n.home, "filler*"))
		for _, name := range names {
			must(os.Remove(name))
		}
	}
}

// flood has many more agents write new shards, with no pause. Each is read back in the audit.
func (f *fault) flood(agents, bytes int) (stop func()) {
	var done atomic.Bool
	var wg sync.WaitGroup
	for range agents {
		wg.Go(func() {
			avoid := map[*Node]time.Time{}
			for !done.Load() && !f.run.gaveUp.Load() {
				s := f.run.session("flood")
				s.avoid, s.conn, s.home = avoid, "", pick(f.nodes())
				s.get(account(skewed(accounts)))
				w := put("out/"+s.name, "x\n")
				if bytes > 0 {
					w.Gen = &Gen{Seed: rand.Uint64(), Size: bytes/2 + rand.IntN(bytes/2)}
				}
				q := s.request("k", []Write{w})
				q.c.limit = patience
				s.attempt(s.node(), q) // given up if it fails, so the audit says what became of it
			}
		})
	}
	return func() { done.Store(true); f.run.work.Go(wg.Wait) }
}

// pump fills the log through whatever partitions have a majority: a session that fails is given up at once.
func (f *fault) pump(agents int) (stop func()) {
	var done atomic.Bool
	var wg sync.WaitGroup
	for range agents {
		wg.Go(func() {
			for !done.Load() && !f.run.gaveUp.Load() {
				s, n := f.run.session("flood"), pick(f.nodes())
				s.conn, s.scope, s.holder, s.token = "", f.run.holders[0].scope, f.run.holders[0].holder, f.run.holders[0].token
				for first := true; !done.Load(); first = false {
					q := s.request(f.run.tag(), []Write{{Shard: "pump" + s.name, Op: "put", Gen: &Gen{Seed: rand.Uint64(), Size: 7000}}})
					if first {
						q.c.limit = 400 * time.Millisecond
					}
					if s.attempt(n, q).Status != 200 {
						nap(5, 10)
						break
					}
					nap(0, 20)
				}
			}
		})
	}
	return func() { done.Store(true); f.run.work.Go(wg.Wait) }
}

// supervise starts nodes again whenever they exit, for a while.
func (f *fault) supervise(ms int, ns []*Node, meanwhile func()) {
	for end := time.Now().Add(time.Duration(ms) * time.Millisecond); time.Now().Before(end); nap(100, 400) {
		for _, n := range ns {
			if !n.running() {
				f.run.logf("  starting %d again", n.ID)
				f.run.mayExit.Store(true)
				f.start(n)
			}
		}
		meanwhile()
	}
}

// chaos overlaps short faults at random. At most a minority loses its disk.
func (f *fault) chaos(steps int) {
	f.beyondSpare()
	f.down(f.order...)
	paused, frozen := map[*Node]bool{}, map[*Node]bool{}
	wake := func(n *Node) {
		if frozen[n] {
			f.freeze(false, n)
		}
		if paused[n] {
			f.signal(syscall.SIGCONT, n)
		}
		paused[n], frozen[n] = false, false
	}
	f.op.Slow = ids(f.order)
	for range steps {
		n := pick(f.order)
		switch k := rand.IntN(12); {
		case !n.running():
			f.start(n)
		case paused[n] || frozen[n]:
			wake(n)
		case k < 2:
			f.kill(n)
			if chance(60) {
				f.start(n)
			}
		case k < 3 && f.run.sc.loop:
			f.powerCut(n)
			f.start(n)
		case k < 4 && f.run.sc.loop:
			f.run.logf("  disk of %d frozen", n.ID)
			f.freeze(true, n)
			frozen[n] = true
		case k < 5:
			f.signal(syscall.SIGSTOP, n)
			paused[n] = true
		case k < 6:
			f.filter(rules{}.cut([]*Node{n}, f.order, pick([]string{"", "", losing(20)})))
		case k < 7:
			f.filter(rules{}.drop([]*Node{n}, []*Node{pick(f.order), pick(f.order)}, ""))
		case k < 8 && n == f.victims[0]:
			f.wipe(n)
			f.start(n)
		case k < 9:
			f.stop(syscall.SIGTERM, n)
			f.start(n)
		default:
			f.filter(nil)
		}
		nap(50, pick([]int{200, 700, 1500}))
	}
	for _, n := range f.order {
		wake(n)
	}
	f.filter(nil)
}

func init() {
	faults["chaos"] = func(f *fault) { f.chaos(24) }
	// An operator drains nodes, moves the lead and changes the groups meanwhile.
	faults["chaos+operator"] = func(f *fault) {
		var done atomic.Bool
		var wg sync.WaitGroup
		drained := map[int]bool{}
		wg.Go(func() {
			for ; !done.Load(); nap(300, 2000) {
				id := pick(f.order).ID
				args := [][]string{{"lead", fmt.Sprint(id)}, {"set", "--groups", pick(words("0 1 2"))}, {"drain", fmt.Sprint(id)}}[rand.IntN(3)]
				if args[0] == "drain" && len(drained) > 0 {
					for some := range drained {
						id = some
					}
					args = []string{"drain", "--undo", fmt.Sprint(id)}
				}
				_, err := f.command(pick(f.order), 4*time.Second, append([]string{"cluster"}, args...)...)
				if len(args) == 2 && args[0] == "drain" {
					drained[id] = true
				} else if args[0] == "drain" && err == nil {
					delete(drained, id)
				}
			}
		})
		f.chaos(24)
		done.Store(true)
		wg.Wait()
		for _, n := range f.order {
			if !n.running() {
				f.start(n)
			}
		}
		for id := range drained {
			for try := 0; try < 10; try++ {
				if _, err := f.command(pick(f.order), 5*time.Second, "cluster", "drain", "--undo", fmt.Sprint(id)); err == nil {
					break
				}
				nap(1000, 1000)
			}
		}
	}
	faults["add+chaos"] = func(f *fault) {
		f.order = append(f.order, f.add())
		f.chaos(20)
	}
	faults["remove+chaos"] = func(f *fault) {
		n, done := f.order[0], make(chan struct{})
		n.meant.Store(true)
		f.order, f.victims = f.order[1:], []*Node{nil}
		go func() {
			_, _ = f.command(pick(f.order), 20*time.Second, "cluster", "remove", fmt.Sprint(n.ID))
			close(done)
		}()
		f.chaos(16)
		for _, n := range f.order {
			if !n.running() {
				f.start(n)
			}
		}
		<-done
		f.mustBeReady(f.order...)
		f.remove(n)
		f.wipe(n)
	}
	faults["flood"] = func(f *fault) {
		f.beyondSpare()
		defer f.flood(1500, 0)()
		nap(8000, 8000)
	}
	faults["flood+chaos"] = func(f *fault) {
		defer f.flood(800, 0)()
		f.chaos(14)
	}
	faults["flood+kill"] = func(f *fault) {
		f.beyondSpare()
		defer f.flood(800, 3000)()
		nap(3000, 3000)
		f.kill(f.victims...)
		nap(3000, 3000)
		f.start(f.victims...)
		nap(1000, 2000)
	}
	faults["flood+power-all"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		defer f.flood(400, 20000)()
		nap(2000, 4000)
		f.powerCut(f.order...)
		f.start(f.order...)
	}
	faults["stall-disk"] = func(f *fault) {
		f.op.Slow = ids(f.victims)
		f.freeze(true, f.victims...)
		f.hold()
		f.freeze(false, f.victims...)
	}
	// Every disk stalls again and again, and the power then fails.
	faults["slow-disks+power-all"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		var wg sync.WaitGroup
		for _, n := range f.order {
			wg.Go(func() {
				for end := time.Now().Add(7 * time.Second); time.Now().Before(end); nap(20, 200) {
					f.freeze(true, n)
					nap(50, pick([]int{200, 900}))
					f.freeze(false, n)
				}
			})
		}
		wg.Wait()
		f.powerCut(f.order...)
		f.start(f.order...)
	}
	// A node with a full disk may exit (F10). It gets room, and is started again.
	full := func(ns func(f *fault) []*Node, left int64) func(f *fault) {
		return func(f *fault) {
			f.beyondSpare()
			f.down(ns(f)...)
			for _, n := range ns(f) {
				n.meant.Store(true)
			}
			f.fill(left, ns(f)...)
			nap(7000, 9000)
			f.unfill(ns(f)...)
			nap(1500, 1500)
			for _, n := range ns(f) {
				n.meant.Store(false)
			}
		}
	}
	faults["full"] = full(func(f *fault) []*Node { return f.victims }, 0)
	faults["full-all"] = full(func(f *fault) []*Node { return f.order }, 0)
	faults["low-all"] = full(func(f *fault) []*Node { return f.order }, 100<<20)
	// Half of the nodes stop, but no member, so that partitions have no majority while the log passes its budget.
	arrears := func(then func(f *fault, away []*Node)) func(f *fault) {
		return func(f *fault) {
			f.beyondSpare()
			f.down(f.order...)
			away := f.rank(true)[f.replicas:]
			f.kill(away...)
			stop := f.pump(48)
			nap(12000, 24000)
			then(f, away)
			stop()
		}
	}
	// The disks fill with little left, and a supervisor keeps starting the nodes that exit.
	faults["full-all+restarts"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		f.op.Slow = ids(f.order)
		f.run.mayExit.Store(true)
		defer f.run.mayExit.Store(false)
		f.fill(0, f.order...)
		f.supervise(12000, f.order, func() {
			if n := pick(f.order); chance(15) && n.running() {
				f.stop(pick([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), n)
			} else if chance(30) {
				f.unfill(n)
				f.fill(pick([]int64{8 << 10, 64 << 10, 1 << 20, 4 << 20, 40 << 20}), n)
			}
		})
		if chance(40) {
			f.powerCut(f.order...)
		}
		f.unfill(f.order...)
		f.supervise(2500, f.order, func() {})
	}
	// The file systems fail under the running nodes, which lose all that was not synced. The hosts do not reboot.
	broken := func(ns func(f *fault) []*Node) func(f *fault) {
		return func(f *fault) {
			f.beyondSpare()
			f.down(ns(f)...)
			f.run.mayExit.Store(true)
			defer f.run.mayExit.Store(false)
			for _, n := range ns(f) {
				d, err := os.Open(n.home)
				must(err)
				must(shutDown(d))
				d.Close()
			}
			nap(3000, 4000)
			for _, n := range ns(f) {
				if n.running() {
					f.run.trouble("F10 exit", "node %d still runs 3 s after its disk failed", n.ID)
				}
			}
			f.kill(ns(f)...)
			for _, n := range ns(f) {
				must(syscall.Unmount(n.home, 0))
				n.mountDisk(false)
			}
			f.start(ns(f)...)
		}
	}
	faults["io-error"] = broken(func(f *fault) []*Node { return f.victims })
	faults["io-error-all"] = broken(func(f *fault) []*Node { return f.order })
	faults["arrears+empty"] = arrears(func(f *fault, away []*Node) {
		f.wipe(away[0])
		f.start(away[0])
		nap(2000, 6000)
		f.start(away[1])
		nap(0, 3000)
		l := f.rank(true)[0]
		f.kill(l)
		f.start(l)
		nap(2000, 4000)
	})
	faults["arrears"] = arrears(func(*fault, []*Node) {})
	faults["arrears+kill-all"] = arrears(func(f *fault, away []*Node) {
		rest := without(f.order, away...)
		if f.run.sc.loop {
			f.powerCut(rest...)
		} else {
			f.kill(rest...)
		}
		f.start(rest...)
		nap(3000, 5000)
	})
	faults["arrears+chaos"] = arrears(func(f *fault, _ []*Node) {
		f.victims = []*Node{nil}
		f.chaos(16)
	})
}
