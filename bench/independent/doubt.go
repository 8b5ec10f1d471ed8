package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
)

// doubt holds a decided read of a busy shard, and plans from it alone. Nothing that follows may excuse that read:
// not a fetch after the commit was first sent, nor an MCP read that it cancelled.
func (r *Run) doubt() {
	for ; !r.stopping.Load(); nap(20, 40) {
		r.work.Go(func() {
			s, shard, n := r.session("doubt"), fmt.Sprint("par/", rand.IntN(12)), pick(r.cluster().nodes())
			if chance(20) { // a lost answer must permit no write
				s.role = "canary"
				if s.fetch(n, shard).Status == lost {
					s.commit(put(shard, "blind\n"))
				}
				return
			}
			s.scope, s.holder, s.token = r.holders[0].scope, r.holders[0].holder, r.holders[0].token
			if s.get(shard); s.dead || !s.commit(put("sleeper/"+r.tag(), "x\n")).outcome() {
				return
			}
			nap(300, 900)
			q := s.request(r.tag(), []Write{put("sleeper/"+r.tag(), "x\n")})
			q.op.Role = "doubted"
			if chance(40) {
				read := tool("read", map[string]any{"shard": shard})
				s.send(n, Op{Kind: "probe", Want: []string{"200", "404"}}, read)
				read.body = []byte(`{"jsonrpc":"2.0","method":"notifications/cancelled","params":{"requestId":1}}`)
				if o, _ := s.send(s.node(), Op{Kind: "probe", Want: []string{"202"}}, read); o.Status != 202 {
					q.op.Role = "uncancelled"
				}
			} else if s.attempt(n, q).failed() {
				s.get(shard)
			}
			s.settle(q, nil)
		})
	}
}

func (w *world) doubts() {
	first, notice, rejected := map[string]*Op{}, map[string]*Op{}, map[string]bool{}
	for _, o := range w.ops {
		if o.Role == "doubt" && o.Kind == "probe" && o.Want[0] == "202" {
			notice[o.Sess] = o
		} else if o.Role == "doubt" && o.Code == "stale_read" {
			rejected[o.Sess] = true
		}
		if o.Role == "doubt" && o.reveals() && first[o.Sess] == nil {
			first[o.Sess] = o
		}
	}
	for _, c := range w.commits {
		o := c.op()
		if o.Role != "doubted" && o.Role != "uncancelled" {
			continue
		}
		g := first[o.Sess]
		stale := c.pos != 0 && w.version(g.Shard, c.pos-1).pos > g.Ver
		if o.failed() && c.answer != nil && c.answer.Status == 409 {
			w.Notes["retries after a failure and a fetch that were rejected"]++
		}
		if stale && o.Scope != "commit" {
			shape, lead := "retry", o
			if o.Role == "uncancelled" {
				shape, lead = "cancellation", notice[o.Sess]
			}
			known(shape, lead, c, map[string]any{"rejected": rejected[o.Sess]})
		}
		switch {
		case o.Scope == "commit": // its first commit may have retired the read
		case stale && o.Role == "uncancelled" && rejected[o.Sess]:
			w.Notes["KNOWN kb11: accepted after a failed cancellation, and another commit was rejected for that read"]++
		case stale && o.Role == "uncancelled" && notice[o.Sess].Status == notSent:
			w.Notes["KNOWN kb11: accepted after a cancellation that reached no node"]++
		case stale && o.Role == "uncancelled":
			w.hold("failed cancellation", false, "the notice was %v: %v", notice[o.Sess], c.answer)
		case stale && o.failed() && rejected[o.Sess]:
			w.Notes["KNOWN kb7: a retry passed after another commit was rejected for that read"]++
		case stale && o.Status == notSent:
			w.Notes["KNOWN commit-delayed-in-network: a retry passed whose first copy reached no node"]++
		case stale && o.failed():
			w.hold("retry after a failure", false, "its first copy was %v: %v", o, c.answer)
		default:
			w.hold("cancels and retries", !stale, "it had read %v: %v", g, c.answer)
		}
	}
}

// mountDisk gives a node an ext4 file system of its own. The loop device ends with the scenario's mount namespace.
func (n *Node) mountDisk(fresh bool) {
	if fresh {
		must(os.MkdirAll(n.home, 0o700))
		must(sh("", "mkfs.ext4", "-q", "-F", "-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1", n.home+".img", "3G"))
	}
	must(sh("", "mount", "-o", "loop,noinit_itable", n.home+".img", n.home))
	os.Remove(n.home + "/lost+found")
}

// powerCut loses all that the nodes have not synced, and their notes.
func (f *fault) powerCut(ns ...*Node) {
	f.kill(ns...)
	for _, n := range ns {
		d, err := os.Open(n.home)
		must(err)
		must(shutDown(d))
		d.Close()
	}
	for _, n := range ns {
		must(syscall.Unmount(n.home, 0))
		n.mountDisk(false)
		must(os.RemoveAll(n.notes()))
		must(os.Mkdir(n.notes(), 0o700))
	}
}

func (n *Node) notes() string { return "/dev/shm/" + n.ns }

// known prints a stale accept of a known shape if $SHAPES is set, for shapes.py to hold against the bug's exact conditions.
func known(shape string, first *Op, c *commit, more map[string]any) {
	if os.Getenv("SHAPES") != "" {
		more["shape"], more["first"], more["copies"], more["answer"] = shape, first, c.attempts, c.answer
		b, _ := json.Marshal(more)
		fmt.Printf("SHAPE %s\n", b)
	}
}
