package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A history is a small record that is written by hand. Its times are in milliseconds, and each line has a name.
type history struct {
	ops  []*Op
	line map[string]*Op
}

func (h *history) add(name string, t0, t1 int64, o Op) *Op {
	if o.T0, o.T1 = t0*1000, t1*1000; o.Sess != "" && o.Status != notSent {
		o.Wrote = o.T0
	}
	if o.Sess != "" && o.Scope == "" {
		o.Scope = "session"
	}
	h.ops, h.line[name] = append(h.ops, &o), &o
	return &o
}

func (h *history) drop(name string) {
	h.ops = slices.DeleteFunc(h.ops, func(o *Op) bool { return o == h.line[name] })
}

func (h *history) move(name string, t0, t1 int64) {
	o := h.line[name]
	if o.T0, o.T1 = t0*1000, t1*1000; o.Sess != "" {
		o.Wrote = o.T0
	}
}

// text is what each commit of a history writes. Its request has the number of its position, so the ledger can tell its writer too.
func text(pos int64) string { return fmt.Sprint("w", pos) }

func (h *history) write(name string, t int64, sess, role, shard string, pos int64) *Op {
	return h.add(name, t, t+10, Op{Kind: "commit", Sess: sess, Role: role, Status: 200, Ver: pos, Req: pos, Key: text(pos), Writes: []Write{put(shard, "%s", text(pos))}})
}

func (h *history) fetch(name string, t int64, role, shard string, pos int64) *Op {
	return h.add(name, t, t+10, Op{Kind: "get", Sess: "bob", Role: role, Status: 200, Shard: shard, Ver: pos, Text: text(pos), Hash: hash([]byte(text(pos)))})
}

func (h *history) reject(name string, t int64, role, shard string, read, current int64) *Op {
	o := h.write(name, t, "bob", role, "out/"+name, 1000+t)
	o.Status, o.Code, o.Ver, o.Stale = 409, "stale_read", -1, []Stale{{Shard: shard, Read: read, Current: current}}
	return o
}

// firstCopy adds an earlier attempt of a commit, at node 1.
func (h *history) firstCopy(of string, t0, t1 int64, status int) *Op {
	o := *h.line[of]
	o.Node, o.Status, o.Ver, o.Wrote = 1, status, -1, 0
	return h.add("first copy", t0, t1, o)
}

// away has node 1 away, and an episode that names every node.
func (h *history) away(how string, t0, t1 int64) *Op {
	h.add("episode", 0, 20000, Op{Kind: "fault", Note: map[string]string{unheard: "loss-clients", unspoken: "lose-answers", cut: "chaos", dead: "chaos"}[how], Down: []int{0, 1, 2}, Slow: []int{0, 1, 2}})
	return h.add("away", t0, t1, Op{Kind: "away", Note: how, Node: 1, Down: []int{0, 2}})
}

// staleRead has bob read par/0 at 10, which ann makes 20.
func staleRead(h *history, role string) {
	h.write("seed", 100, "ann", "", "par/0", 10)
	h.fetch("plan", 200, role, "par/0", 10)
	h.write("change", 400, "ann", "", "par/0", 20)
}

// retry has bob rejected, send a plan to node 1, fetch again, and retry it at node 0.
func retry(role, retried string, status int) func(*history) {
	return func(h *history) {
		staleRead(h, role)
		h.reject("rejection", 500, role, "par/0", 10, 20)
		h.write("accept", 6000, "bob", retried, "out/plan", 50)
		h.firstCopy("accept", 1000, 1100, status)
		h.fetch("fetch", 5000, role, "par/0", 20)
		h.away(cut, 900, 9000)
	}
}

func cancellation(status int) func(*history) {
	return func(h *history) {
		retry("doubt", "uncancelled", 503)(h)
		h.drop("first copy")
		h.line["fetch"].Kind, h.line["fetch"].Want = "probe", []string{"200"}
		h.add("first copy", 5100, 5200, Op{Kind: "probe", Sess: "bob", Role: "doubt", Node: 1, Status: status, Want: []string{"202"}})
	}
}

// crossing has bob send a commit to a node at 1000, while a fetch at node 1 is answered at some time.
func crossing(node int, t0, t1 int64, how string) func(*history) {
	return func(h *history) {
		staleRead(h, "arrival")
		h.fetch("fetch", 0, "excuse", "par/0", 20).Node = 1
		h.move("fetch", t0, t1)
		h.write("accept", 0, "bob", "arriving", "out/plan", 50).Node = node
		h.move("accept", 1000, 3000)
		if how != "" {
			h.away(how, 800, 1900)
		}
	}
}

func blindWrite(role string) func(*history) {
	return func(h *history) {
		h.write("seed", 100, "ann", "", "par/0", 10)
		h.add("first copy", 1000, 1100, Op{Kind: "get", Sess: "bob", Role: role, Shard: "par/0", Node: 1, Status: lost, Ver: -1})
		h.write("accept", 6000, "bob", role, "par/0", 50)
		h.away(dead, 1050, 9000).Heal = 1060e3
	}
}

func siblings(h *history) {
	h.write("seed", 100, "ann", "", "par/0", 10)
	h.fetch("plan", 200, "parallel", "par/0", 10)
	h.write("sibling", 2000, "bob", "parallel", "par/0", 15)
	h.write("accept", 6000, "bob", "parallel", "par/0", 50)
	h.firstCopy("accept", 1000, 1100, 503)
	h.away(cut, 900, 9000)
}

func inLedger(write func(*history)) func(*history) {
	return func(h *history) {
		write(h)
		h.add("config", 0, 0, Op{Kind: "config", Conf: &Config{Ledger: true}})
	}
}

// A lack takes one condition out of a history, and leaves its shape.
type lack struct {
	what string
	edit func(*history)
}

var (
	noneAway   = lack{"no node was away", func(h *history) { h.drop("away") }}
	otherAway  = lack{"another node was away", func(h *history) { h.line["away"].Node, h.line["away"].Down = 2, []int{0} }}
	backInTime = lack{"the node was long back", func(h *history) { h.move("away", 900, 4000) }}
	sameNode   = lack{"one node had both", func(h *history) { h.line["accept"].Node = 1 }}
	staleAgain = lack{"the new fetch was stale too", func(h *history) {
		t := h.line["accept"].T1/1000 - 5
		h.write("later change", t-900, "ann", "", "par/0", 40)
	}}
	noFetch   = lack{"there was no new fetch", func(h *history) { h.drop("fetch") }}
	otherName = lack{"the rejection named another shard", func(h *history) { h.line["rejection"].Stale[0].Shard = "par/1" }}
	changed   = lack{"the shard had changed since", func(h *history) { h.write("change", 3000, "ann", "", "par/0", 20) }}
	otherRead = lack{"the fetch was of another shard", func(h *history) { h.line["first copy"].Shard = "par/1" }}
	longDead  = lack{"the node had died before the fetch", func(h *history) { h.move("away", 500, 9000); h.line["away"].Heal = 510e3 }}
	reached   = lack{"another copy had reached a sound node", func(h *history) {
		o := *h.line["first copy"]
		o.Status, o.Node = 503, 2
		h.drop("away")
		h.add("second copy", 1200, 1300, o)
	}}
)

// Each limit has a history that must pass and be counted. With any one of its lacks, that must break one of its promises.
var limits = []struct {
	name, why, promises string
	write               func(*history)
	lacks               []lack
}{
	{"kb7", hiddenCopy, "retry after a failure|cancels and retries", retry("doubt", "doubted", 503), []lack{noneAway, otherAway, backInTime, sameNode, staleAgain, noFetch, otherName}},
	{"kb7, backlog", hiddenCopy, "retry after a failure", func(h *history) {
		retry("doubt", "doubted", 503)(h)
		h.move("away", 500, 950)
		h.line["away"].Note, h.line["first copy"].T1 = paused, 4000e3
		h.fetch("prompt", 7000, "canary", "par/0", 20).Node = 1
	}, []lack{noneAway, {"the node had answered in time", func(h *history) { h.move("prompt", 3000, 3010) }}}},
	{"kb7, ledger", hiddenCopy, "2 reads current: retry", inLedger(retry("", "", 503)), []lack{noneAway, otherAway, backInTime, sameNode, staleAgain, otherName}},
	{"kb7, any read", hiddenCopy, "first copy: part", func(h *history) {
		retry("first", "first", 503)(h)
		h.line["rejection"].Stale[0].Shard = "team/p/own/doc.md"
		h.line["accept"].Q, h.line["first copy"].Q, h.line["first copy"].How = "part", "part", "abandoned"
	}, []lack{noneAway, otherAway, backInTime, sameNode, otherName}},
	{"kb7, two attempts", twoSetbacks, "2 reads current: retry", inLedger(func(h *history) {
		retry("", "", 503)(h)
		h.drop("rejection")
		h.write("other seed", 110, "ann", "", "par/1", 11)
		h.write("other change", 410, "ann", "", "par/1", 21)
		h.fetch("other fetch", 450, "", "par/1", 21)
		h.reject("one", 500, "", "par/1", 11, 21)
		h.reject("two", 600, "", "par/1", 11, 21)
	}), []lack{noneAway, {"it had lost one attempt", func(h *history) { h.drop("two") }}, {"no replaced read had cost them", func(h *history) { h.drop("other fetch") }}}},
	{"kb7, blind", hiddenBlind, "6 no unread target", inLedger(func(h *history) {
		h.write("seed", 100, "ann", "", "par/0", 10)
		h.write("accept", 6000, "bob", "", "par/0", 50)
		h.firstCopy("accept", 1000, 1100, 503)
		h.fetch("fetch", 5000, "", "par/0", 10)
		h.away(cut, 900, 9000)
	}), []lack{noneAway, backInTime, sameNode, staleAgain, noFetch}},
	{"kb7, sibling", hiddenSibling, "12 parallel: lost", siblings, []lack{noneAway, otherAway, backInTime, sameNode,
		{"its one copy waited at a paused node", func(h *history) {
			h.drop("first copy")
			h.move("accept", 1000, 6000)
			h.line["accept"].Node, h.line["away"].Note = 1, paused
		}}}},
	{"no node", reachedNoNode, "retry after a failure|cancels and retries", retry("doubt", "doubted", notSent), []lack{staleAgain, noFetch, reached}},
	{"held in the network", heldInNetwork, "11 arrival", crossing(1, 1500, 1510, unheard), []lack{noneAway, otherAway, staleAgain,
		{"the loss began after it had come", func(h *history) { h.move("away", 1200, 1900) }}}},
	{"kb8, close", closeFetch, "11 arrival|11 late answer", crossing(0, 900, 1100, ""), []lack{staleAgain,
		{"the answer came 200 ms later", func(h *history) { h.move("fetch", 900, 1200) }},
		{"the fetch was sent 100 ms later", func(h *history) { h.move("fetch", 1100, 1110) }},
		{"the fetch got no answer", func(h *history) { h.line["fetch"].Status = lost }}}},
	{"kb8, on its way", answerOnWay, "11 arrival|11 late answer", crossing(0, 900, 2000, unspoken), []lack{noneAway, otherAway, staleAgain,
		{"the answer came after the verdict", func(h *history) { h.move("fetch", 900, 4000) }}}},
	{"kb9", lostAnswer, "no unread target", blindWrite("canary"), []lack{noneAway, otherAway, changed, longDead}},
	{"kb9, mate", lostAnswer, "no unread target", blindWrite("team"), []lack{noneAway, otherAway, changed, longDead, otherRead}},
	{"kb9, ledger", lostAnswer, "6 no unread target", inLedger(blindWrite("")), []lack{noneAway, otherAway, changed, longDead}},
	{"kb11", noticeHidden, "cancels and retries", cancellation(503), []lack{noneAway, otherAway, backInTime, sameNode, staleAgain, otherName}},
	{"kb11, no node", noticeUnsent, "cancels and retries", cancellation(notSent), []lack{staleAgain,
		{"the cancelled read had failed", func(h *history) { h.line["fetch"].Status = 503 }}}},
	{"kb12", lateCreate, "12 parallel: stale", func(h *history) {
		staleRead(h, "parallel")
		h.write("sibling", 300, "bob", "parallel", "out/a", 15).Scope = "commit"
		h.write("accept", 6000, "bob", "parallel", "out/b", 50).Scope = "commit"
	}, []lack{{"it came before its sibling", func(h *history) { h.move("accept", 220, 6000) }},
		{"a first copy had come before its sibling", func(h *history) { h.firstCopy("accept", 220, 230, 503) }}}},
	{"silent agent", silentAgent, "2 reads current", inLedger(func(h *history) {
		staleRead(h, "")
		h.add("vouching", 1000, 1000, Op{Kind: "vouching", More: true})
		h.add("loss", 0, 0, Op{Kind: "loss", Since: 15, Ver: 30})
		h.fetch("witness", 1500, "", "par/0", 10).Sess = "cat"
		h.line["witness"].Ver = 30
		h.add("lift", 2000, 2100, Op{Kind: "lift", Status: 200})
		h.write("accept", 6000, "bob", "", "out/plan", 50)
		h.line["change"].Writes[0].Shard, h.line["plan"].Shard = "par/1", "par/1"
		h.line["plan"].Ver, h.line["plan"].Text, h.line["plan"].Hash = 20, text(20), hash([]byte(text(20)))
		h.move("plan", 500, 510)
	}), []lack{{"a read from after the lift was stale too", func(h *history) {
		h.fetch("fetch", 3000, "", "par/0", 10).Ver = 30
		h.write("later change", 4000, "dan", "", "par/0", 40).Writes[0].Op = "append"
	}}}},
}

// nearMisses checks those histories, and adds to the doctor's counts.
func nearMisses(caught, tried int) (int, int) {
	for _, l := range limits {
		if !regexp.MustCompile(os.Getenv("FORGERIES")).MatchString(l.name) {
			continue
		}
		judge := func(edit func(*history)) *Verdict {
			h := &history{line: map[string]*Op{}}
			l.write(h)
			edit(h)
			return check(h.ops)
		}
		if v := judge(func(*history) {}); v.count() != 0 || v.Notes[l.why] != 1 {
			fmt.Printf("doctored: %s: its own history FAILED, or was not counted: %v\n", l.name, v.Violations)
			tried++
		}
		for _, lack := range l.lacks {
			v, word := judge(lack.edit), "MISSED"
			if tried++; slices.ContainsFunc(strings.Split(l.promises, "|"), func(p string) bool { return len(v.Violations[p]) > 0 }) && v.Notes[l.why] == 0 {
				caught, word = caught+1, "caught"
			}
			fmt.Printf("doctored: %-60s %s\n", l.name+", but "+lack.what, word)
		}
	}
	return caught, tried
}
