package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A sight is one kind of read of a folder of the session's own. read makes it, change makes it stale, and again replaces it.
type sight struct {
	read   func(m *mate, dir string) bool
	change func(dir string) Write
	again  func(m *mate, dir string)
}

func sights() map[string]sight {
	rewrite := func(dir string) Write { return put(dir+"doc.md", "## S0\nw0 new\nw1 new\n") }
	create := func(dir string) Write { return put(dir+"open/task", "w1 new\n") }
	whole := func(name string) func(*mate, string) { return func(m *mate, dir string) { m.whole(dir + name) } }
	part := func(name, q string) func(*mate, string) { return func(m *mate, dir string) { m.part(dir+name, q) } }
	search := func(q string) func(*mate, string) { return func(m *mate, dir string) { m.search(dir, q) } }
	list := func(m *mate, dir string) { m.names(dir + "open/") }
	feed := func(m *mate, dir string) { m.page(dir, m.pos, "") }
	twice := func(look func(*mate, string), change func(string) Write) sight {
		return sight{func(m *mate, dir string) bool { look(m, dir); return true }, change, look}
	}
	refusal := func(code string, w func(dir string) Write) func(*mate, string) bool {
		return func(m *mate, dir string) bool { return m.write(w(dir)).Code == code }
	}
	spend := func(dir string) Write { return put(dir+"sum.json", `{"a":1}`) }
	return map[string]sight{
		"whole":            twice(whole("doc.md"), rewrite),
		"absence":          twice(whole("open/task"), create),
		"lines":            twice(part("doc.md", "lines=w0"), rewrite),
		"section":          twice(part("doc.md", "section=S0"), rewrite),
		"pointer":          twice(part("sum.json", "pointer=/a"), spend),
		"search":           twice(search("text=w1"), rewrite),
		"names":            twice(search("names=w1"), create),
		"listing":          twice(list, create),
		"feed":             twice(feed, create),
		"head":             {func(m *mate, dir string) bool { return m.head(dir+"doc.md").Status == 200 }, rewrite, whole("doc.md")},
		"part, then whole": {twice(part("doc.md", "lines=w0"), nil).read, rewrite, whole("doc.md")},
		"out_of_bounds": {refusal("out_of_bounds", func(dir string) Write {
			return Write{Shard: dir + "sum.json", Op: "add", Key: "a", N: 6, Max: 10}
		}), spend, whole("sum.json")},
		"nothing_to_take": {refusal("nothing_to_take", func(dir string) Write {
			return Write{Op: "take", From: dir + "open/", Shard: dir + "doing/"}
		}), create, list},
		"unread_target": {refusal("unread_target", func(dir string) Write { return put(dir+"doc.md", "blind\n") }),
			func(dir string) Write { return Write{Shard: dir + "doc.md", Op: "delete"} }, whole("doc.md")},
	}
}

// firstCopies tries rule 11's retries on every kind of read. The read is surely stale when a commit's first copy is sent and
// abandoned. The session reads again, and the retry must not pass on that. A control sends no first copy, and shows that it would.
func (r *Run) firstCopies() {
	all := sights()
	kinds := slices.Sorted(maps.Keys(all))
	for n := 0; !r.stopping.Load(); n++ {
		r.rest(60, 140)
		r.work.Go(func() {
			kind, m, owner := kinds[n%len(kinds)], r.mate(0), r.mate(0)
			m.role, m.receipts, m.s3, owner.role = "first", false, false, "sniper"
			look, dir := all[kind], "team/p/own/"+m.name+"/"
			keyed := func(s *mate, ws ...Write) *Op {
				if s.dead {
					return &Op{Status: notSent}
				}
				return s.settle(s.request(r.tag(), ws), nil)
			}
			made := keyed(owner, put(dir+"doc.md", "## S0\nw0 old\n"), put(dir+"sum.json", `{"a":5}`))
			if m.pos = made.Ver; made.Status != 200 || !look.read(m, dir) || keyed(m, put("out/"+r.tag(), "x\n")).Status != 200 || keyed(owner, look.change(dir)).Status != 200 {
				return
			}
			if chance(50) && keyed(m, put("out/"+r.tag(), "x\n")).Code != "stale_read" || m.dead {
				return
			}
			q := m.request(r.tag(), []Write{put("out/"+r.tag(), "x\n"), put("out/"+r.tag(), "x\n")})
			if q.op.Q = kind; chance(85) {
				first := q
				first.op.How, first.c.manner.haste = "abandoned", time.Duration(1+rand.IntN(pick([]int{500, 5000, 50000})))*time.Microsecond
				if chance(70) {
					first.c.manner.split, first.c.manner.breaks = -1, true
				}
				m.attempt(pick(r.cluster().nodes()), first)
			}
			nap(60, pick([]int{100, 400, 2500})) // past the doubt of its date
			look.again(m, dir)
			if !m.dead {
				m.settle(q, nil)
			}
		})
	}
}

func (w *world) firstCopies() {
	named, again := map[string]bool{}, map[string]*Op{}
	for _, o := range w.ops {
		switch {
		case o.Role != "first":
		case o.Kind != "commit" && !o.failed():
			again[o.Sess] = o
		case o.Kind == "commit" && o.Q == "":
			named[o.Sess] = named[o.Sess] || slices.ContainsFunc(o.Stale, func(s Stale) bool { return strings.HasPrefix(s.name(), "team/p/own/") })
		}
	}
	for _, c := range w.commits {
		o := c.op()
		if o.Role != "first" || o.Q == "" {
			continue
		}
		switch promise := "first copy: " + o.Q; {
		case !slices.ContainsFunc(c.attempts, func(o *Op) bool { return o.How == "abandoned" }):
			w.Notes[fmt.Sprint("controls with no first copy, ", o.Q, "; accepted: ", c.pos != 0)]++
		case c.pos == 0:
			w.hold(promise, true, "")
		default:
			why := ""
			if f := again[o.Sess]; f != nil {
				why = w.away.staleRetry(c.attempts, f, when(named[o.Sess], hiddenCopy))
			}
			w.excuse(promise, why, "its first copy was %v: %v", c.first(), c.answer)
		}
	}
}
