package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
)

// doubt holds a decided read of a busy shard, and plans from it alone. Nothing that follows may excuse that read:
// not a fetch after the commit was first sent, nor an MCP read that it cancelled.
func (r *Run) doubt() {
	for ; !r.stopping.Load(); r.rest(20, 40) {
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

// names reports whether a rejection named a read.
func names(rejection, read *Op) bool {
	return rejection != nil && slices.ContainsFunc(rejection.Stale, func(s Stale) bool { return s.Shard == read.Shard && s.Read == read.Ver })
}

func (w *world) doubts() {
	type story struct{ plan, rejection, again, notice *Op }
	stories := map[string]story{}
	for _, o := range w.ops {
		if o.Role != "doubt" {
			continue
		}
		s := stories[o.Sess]
		switch {
		case o.Kind == "probe" && o.Want[0] == "202":
			s.notice = o
		case o.Code == "stale_read":
			s.rejection = o
		case o.reveals() && s.plan == nil:
			s.plan = o
		case o.reveals() || o.Kind == "probe":
			s.again = o
		}
		stories[o.Sess] = s
	}
	for _, c := range w.commits {
		o := c.op()
		if o.Role != "doubted" && o.Role != "uncancelled" || o.Scope == "commit" { // its first commit may have retired the read
			continue
		}
		s := stories[o.Sess]
		if o.failed() && c.answer != nil && c.answer.Status == 409 {
			w.Notes["retries after a failure and a fetch that were rejected"]++
		}
		switch stale, named := c.pos != 0 && w.version(s.plan.Shard, c.pos-1).pos > s.plan.Ver, names(s.rejection, s.plan); {
		case !stale || !w.shows(s.again, s.plan.Shard, c):
			w.hold(cmp.Or(when(o.failed(), "retry after a failure"), "cancels and retries"), !stale, "it had read %v, and then %v: %v", s.plan, s.again, c.answer)
		case s.notice != nil:
			w.excuse("cancels and retries", w.away.lostNotice(s.notice, c.attempts, named), "the notice was %v: %v", s.notice, c.answer)
		default:
			w.excuse("retry after a failure", w.away.staleRetry(c.attempts, s.again, when(named, hiddenCopy)), "its first copy was %v: %v", o, c.answer)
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
