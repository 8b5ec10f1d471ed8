package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// parallel reads two shards in a new session, then sends up to four commits and a fetch at once, through any nodes.
// Each commit is retried with its key until it has an outcome.
func (r *Run) parallel() {
	for ; !r.stopping.Load(); r.rest(30, 60) {
		r.work.Go(func() {
			s := r.session("parallel")
			k := rand.IntN(12)
			a, b := fmt.Sprint("par/", k), fmt.Sprint("par/", (k+1)%12)
			s.get(a)
			s.get(b)
			if s.dead {
				return
			}
			var wg sync.WaitGroup
			for range 2 + rand.IntN(3) {
				w := pick([]Write{{Shard: a, Op: "append", Text: r.tag() + "\n"}, {Shard: a, Op: "append", Text: r.tag() + "\n"}, put(a, "%s\n", r.tag()), put("sleeper/"+r.tag(), "x\n")})
				twin := r.session("parallel")
				twin.identity = s.identity
				wg.Go(func() { nap(0, pick([]int{3, 3, 3, 600})); twin.settle(twin.request(r.tag(), []Write{w}), nil) })
			}
			wg.Wait()
		})
	}
}

// blind is rejected, tries once to read again, and commits whatever came of that.
func (r *Run) blind() {
	for ; !r.stopping.Load(); r.rest(40, 80) {
		r.work.Go(func() {
			s := r.session("canary")
			s.get("flip/0")
			nap(200, 500)
			if s.commit(put("sleeper/"+r.tag(), "x\n")).Code == "stale_read" && !s.dead {
				s.fetch(pick(r.cluster().nodes()), "flip/0")
				s.commit(put("sleeper/"+r.tag(), "x\n"))
			}
		})
	}
}

// parallels checks rule 12 on the sessions of parallel, all of whose reads were answered before any commit was sent.
func (w *world) parallels() {
	reads, clouded := map[string][]*Op{}, map[string]bool{}
	for _, o := range w.ops {
		if o.Role == "parallel" && o.reveals() {
			reads[o.Sess] = append(reads[o.Sess], o)
		} else if o.Role == "parallel" && o.Kind != "commit" && o.unsure() {
			clouded[o.Sess] = true
		}
	}
	first := map[string]*commit{}
	for _, c := range w.accepted {
		o := c.op()
		if o.Role != "parallel" {
			continue
		}
		sibling := first[o.Sess]
		if sibling == nil {
			first[o.Sess] = c
		}
		wr := o.Writes[0]
		for _, g := range reads[o.Sess] {
			foreign, overtaker := false, (*commit)(nil)
			for v := w.version(g.Shard, c.pos-1); v.pos > g.Ver; v = w.version(g.Shard, v.pos-1) {
				foreign = foreign || v.by.op().Sess != o.Sess
				if v.by.op().Sess == o.Sess && overtaker == nil {
					overtaker = v.by
				}
			}
			creates := !slices.ContainsFunc(o.Writes, func(wr Write) bool { return w.version(wr.Shard, c.pos-1).exists })
			if o.Scope == "commit" && sibling != nil && foreign && creates {
				why := lateCreate
				if slices.ContainsFunc(c.attempts, w.precedes(sibling)) {
					why = w.away.misdated(c.attempts, w.precedes(sibling), hiddenSibling)
				}
				w.excuse("12 parallel: stale", why, "it came before its sibling was accepted at %d: first %v, then %v", sibling.pos, c.first(), c.answer)
				continue
			}
			w.hold("12 parallel: stale", !foreign, "%s@%d was moved by another session: %v", g.Shard, g.Ver, c.answer)
			if overtaker == nil || wr.Op != "put" || wr.Shard != g.Shard {
				continue
			}
			if slices.ContainsFunc(c.attempts, w.precedes(overtaker)) {
				w.excuse("12 parallel: lost", w.away.misdated(c.attempts, w.precedes(overtaker), hiddenSibling),
					"it came before the sibling that it overwrote was accepted at %d: first %v, then %v", overtaker.pos, c.first(), c.answer)
			} else {
				w.hold("12 parallel: lost", true, "")
			}
		}
	}
	for _, c := range w.commits {
		o := c.answer
		if o == nil || o.Role != "parallel" || o.Code != "stale_read" {
			continue
		}
		wr, called := o.Writes[0], false
		for _, s := range o.Stale {
			called = called || wr.Op == "put" && wr.Shard == s.Shard
			for v := w.version(s.Shard, s.Current); v.pos > s.Read; v = w.version(s.Shard, v.pos-1) {
				called = called || v.by.op().Sess != o.Sess
			}
		}
		if !called && clouded[o.Sess] {
			w.Notes["needless stale_read of a parallel commit, after a fetch that failed"]++
			continue
		}
		w.hold("12 parallel: needless", called, "only its siblings had moved its reads: %v", o)
	}
}

// first is the attempt whose bytes left first.
func (c *commit) first() *Op {
	return slices.MinFunc(c.attempts, func(a, b *Op) int { return cmp.Compare(a.left(), b.left()) })
}
