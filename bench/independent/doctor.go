package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A forgery changes copies of a few lines of a clean record. The checker must then report the named promise.
type forgery struct {
	what, promise string
	forge         func(r *forger) bool
}

type forger struct {
	ops      []*Op
	attempts map[int64]int
	taken    map[int64]bool
	faults   []*Op
}

// near reports whether a fault was under way within a second of a request.
func (f *forger) near(o *Op) bool {
	return slices.ContainsFunc(f.faults, func(x *Op) bool { return x.Note != "calm" && x.T0 < o.T1+second && x.T1+second > o.T0 })
}

// edit copies the first line past the record's first third that matches, for the caller to change.
func (f *forger) edit(match func(o *Op) bool) *Op {
	for k := range f.ops {
		if i := (k + len(f.ops)/3) % len(f.ops); match(f.ops[i]) {
			c := *f.ops[i]
			f.ops[i] = &c
			return &c
		}
	}
	return nil
}

func line(match func(o *Op) bool, change func(o *Op)) func(*forger) bool {
	return func(f *forger) bool {
		o := f.edit(match)
		if o != nil {
			change(o)
		}
		return o != nil
	}
}

// accept turns a refusal into an accept, at a free position just after all that was known by then.
func accept(match func(o *Op) bool) func(*forger) bool {
	return func(f *forger) bool {
		o := f.edit(func(o *Op) bool { return o.Kind == "commit" && f.attempts[o.Req] == 1 && match(o) })
		if o == nil {
			return false
		}
		for _, p := range f.ops {
			if p.T1 <= o.T1 {
				o.Ver = max(o.Ver, p.Ver)
			}
		}
		for _, s := range o.Stale {
			o.Ver = max(o.Ver, s.Current)
		}
		for o.Ver++; f.taken[o.Ver]; {
			o.Ver++
		}
		o.Status, o.Code, o.Stale, o.Names, o.Want = 200, "", nil, nil, nil
		return true
	}
}

func writes(o *Op, prefix string) bool {
	return len(o.Writes) > 0 && strings.HasPrefix(o.Writes[0].Shard, prefix)
}

func accepted(o *Op) bool { return o.Kind == "commit" && o.Status == 200 }

// earlier makes a session's second read of a shard repeat a version older than its first.
func earlier(f *forger) bool {
	var oldest *Op
	seen := map[string]int64{}
	for i, o := range f.ops {
		if o.Kind != "get" || o.Status != 200 || o.Shard != account(0) {
			continue
		}
		if oldest == nil {
			oldest = o
		}
		if seen[o.Sess] > oldest.Ver {
			c := *o
			c.Ver, c.Hash, f.ops[i] = oldest.Ver, oldest.Hash, &c
			return true
		}
		seen[o.Sess] = o.Ver
	}
	return false
}

func invariant(prefix string, change func(ws []Write) []Write) func(*forger) bool {
	return func(f *forger) bool {
		o := f.edit(func(o *Op) bool { return accepted(o) && f.attempts[o.Req] == 1 && writes(o, prefix) })
		if o != nil {
			o.Writes = change(slices.Clone(o.Writes))
		}
		return o != nil
	}
}

// ofLong forges an accept for a rejection of a long session, given what that session has fetched itself and whether it has had copies.
func ofLong(match func(o *Op, fetched map[string]bool, copied bool) bool) func(*forger) bool {
	return func(f *forger) bool {
		fetched, copied := map[string]map[string]bool{}, map[string]bool{}
		for _, o := range f.ops {
			if fetched[o.Sess] == nil && o.Role == "long" {
				fetched[o.Sess] = map[string]bool{}
			}
			if copied[o.Sess] = copied[o.Sess] || o.Kind == "fork"; o.Role == "long" && o.reveals() {
				fetched[o.Sess][o.Shard] = true
			}
		}
		return accept(func(o *Op) bool {
			return o.Role == "long" && len(o.Stale) == 1 && o.Stale[0].Read != 0 && !o.MCP && writes(o, "out/t") && o.Writes[0].Op == "put" && match(o, fetched[o.Sess], copied[o.Sess])
		})(f)
	}
}

// ofMerger changes the one attempt of an accepted PUT of a declared shard.
func ofMerger(shard string, change func(o *Op)) func(*forger) bool {
	return func(f *forger) bool {
		return line(func(o *Op) bool { return o.Since != 0 && accepted(o) && f.attempts[o.Req] == 1 && writes(o, shard) }, func(o *Op) {
			o.Writes = slices.Clone(o.Writes)
			change(o)
		})(f)
	}
}

// ofFirstCopy forges an accept for the retry after an abandoned copy, away from any fault.
func ofFirstCopy(kind string) forgery {
	return forgery{"a retry gains from a new read: " + kind, "first copy: " + kind, func(f *forger) bool {
		abandoned := map[int64]*Op{}
		for _, o := range f.ops {
			if o.How == "abandoned" && o.Q == kind && o.Status == lost && f.attempts[o.Req] == 2 && !f.near(o) {
				abandoned[o.Req] = o
			}
		}
		once := *f
		once.attempts = map[int64]int{}
		for req := range abandoned {
			once.attempts[req] = 1
		}
		return accept(func(o *Op) bool { return o.Code == "stale_read" && !f.near(o) })(&once)
	}}
}

func init() {
	for _, kind := range slices.Sorted(maps.Keys(sights())) {
		forgeries = append(forgeries, ofFirstCopy(kind))
	}
}

var forgeries = []forgery{
	{"a merge loses an acknowledged line", "content", ofMerger("decl/log", func(o *Op) { o.Writes[0].Text += "and one more\n" })},
	{"a merge stores a rejected line", "content", ofMerger("decl/log", func(o *Op) { o.Status, o.Code, o.Ver = 409, "stale_read", -1 })},
	{"a merge stores a line that nobody sent", "content", ofMerger("decl/log", func(o *Op) { o.Writes[0].Text = "" })},
	{"a merge reorders two lines", "content", func(f *forger) bool {
		var pair []*Op
		for range 2 {
			ofMerger("decl/log0", func(o *Op) { o.Since, pair = 0, append(pair, o) })(f)
		}
		if len(pair) == 2 {
			pair[0].Writes[0], pair[1].Writes[0] = pair[1].Writes[0], pair[0].Writes[0]
		}
		return len(pair) == 2
	}},
	{"a merge loses an amount", "content", ofMerger("decl/sum", func(o *Op) { o.Writes[0].N++ })},
	{"a merge overwrites another's entry", "write fits: edit", ofMerger("decl/list", func(o *Op) { o.Writes[0].Edits = []Edit{{"- T0 is held by t0;", "-"}} })},
	{"one of over 300 reads is missed", "2 reads current", ofLong(func(_ *Op, fetched map[string]bool, copied bool) bool { return len(fetched) > 300 && !copied })},
	{"a fork loses a read", "2 reads current", ofLong(func(_ *Op, fetched map[string]bool, copied bool) bool { return copied && len(fetched) < 30 })},
	{"the record of commits lacks a read", "read set on record", line(func(o *Op) bool { return o.Kind == "grounds" && !o.More && len(o.Stale) > 64 }, func(o *Op) { o.Stale = o.Stale[1:] })},
	{"the record of commits has another version", "read set on record", line(func(o *Op) bool { return o.Kind == "grounds" && !o.More && len(o.Stale) > 64 }, func(o *Op) {
		o.Stale = slices.Clone(o.Stale)
		for i := range o.Stale {
			o.Stale[i].Read++
		}
	})},
	{"a retry gains from a fetch after its failure", "retry after a failure", func(f *forger) bool {
		rejected, failed := map[string]bool{}, map[int64]bool{}
		for _, o := range f.ops {
			rejected[o.Sess] = rejected[o.Sess] || o.Role == "doubt" && o.Code == "stale_read"
		}
		first := f.edit(func(o *Op) bool {
			return o.Role == "doubted" && o.Code == "stale_read" && !rejected[o.Sess] && f.attempts[o.Req] == 1
		})
		if first == nil {
			return false
		}
		twin := *first
		twin.Status, twin.Code, twin.Stale, twin.T1, failed[twin.Req] = 503, "unavailable", nil, twin.T0+1, true
		ok := accept(func(o *Op) bool { return failed[o.Req] })(f)
		f.ops = append(f.ops, &twin)
		return ok
	}},
	{"a commit of a flood is lost", "1 durable", line(func(o *Op) bool { return o.Role == "audit" && o.Status == 200 && strings.HasPrefix(o.Shard, "out/t") }, func(o *Op) { o.Status, o.Ver, o.Hash = 404, 0, "" })},
	{"a stale commit is accepted", "2 reads current", accept(func(o *Op) bool { return o.Code == "stale_read" && writes(o, "bank/") })},
	{"a sleeper's read is forgotten", "2 reads current", accept(func(o *Op) bool { return o.Role == "sleeper" && o.Code == "stale_read" && writes(o, "sleeper/") })},
	{"a stale feed is missed", "2 current: feed", accept(func(o *Op) bool { return o.Role == "team" && len(o.Stale) == 1 && o.Stale[0].Feed && writes(o, "out/") })},
	{"a stale search is missed", "2 current: text", accept(func(o *Op) bool {
		return o.Role == "team" && len(o.Stale) == 1 && strings.HasPrefix(o.Stale[0].question(), "text=") && writes(o, "out/")
	})},
	{"a stale part is missed", "2 current: section", accept(func(o *Op) bool {
		return o.Role == "team" && len(o.Stale) == 1 && strings.HasPrefix(o.Stale[0].question(), "section=") && writes(o, "out/")
	})},
	{"a blind write is refused", "blind never races", func(f *forger) bool {
		return line(func(o *Op) bool { return o.Role == "burst" && accepted(o) && !f.near(o) }, func(o *Op) { o.Status, o.Code = 409, "unread_target" })(f)
	}},
	{"a phantom is missed", "2 reads current", accept(func(o *Op) bool {
		return o.Role != "team" && o.Role != "first" && len(o.Stale) == 1 && o.Stale[0].Prefix != nil && o.Stale[0].Current > o.Stale[0].Read
	})},
	{"an unread shard is overwritten", "no unread target", accept(func(o *Op) bool { return o.Code == "unread_target" && (writes(o, "bank/") || writes(o, "edge/")) })},
	{"a pruned session commits", "4 refuses if unsure", func(f *forger) bool {
		pruned := map[string]bool{}
		return accept(func(o *Op) bool {
			again := pruned[o.Sess] && o.Code == "session_pruned"
			pruned[o.Sess] = o.Code == "session_pruned" && o.Role == "sleeper"
			return again
		})(f)
	}},
	{"a read that raced a commit is lost", "2 reads current", func(f *forger) bool {
		committed := map[string]bool{}
		return accept(func(o *Op) bool {
			again := committed[o.Sess] && o.Code == "stale_read"
			committed[o.Sess] = o.Role == "racer" && o.Scope == "session" && o.Status == 200
			return again
		})(f)
	}},
	{"the quarantine lets a commit through", "probes", line(func(o *Op) bool { return o.Code == "session_pruned" && o.Want != nil && o.Epoch == 1 }, func(o *Op) { o.Status, o.Code, o.Ver = 200, "", 1<<52 })},
	{"an acknowledged commit is lost", "1 durable", line(func(o *Op) bool { return o.Role == "audit" && o.Status == 200 && strings.HasPrefix(o.Shard, "canary/") }, func(o *Op) { o.Status, o.Ver, o.Hash = 404, 0, "" })},
	{"a version goes backward", "3 never backward", earlier},
	{"a read is stale", "linearizable reads", earlier},
	{"a large body is damaged", "content", line(func(o *Op) bool { return o.Status == 200 && o.Kind == "get" && strings.HasPrefix(o.Shard, "big/") }, func(o *Op) { o.Hash = "0" })},
	{"a listing lacks a name", "listings", line(func(o *Op) bool { return o.Kind == "list" && o.Role == "audit" && len(o.Names) > 2 }, func(o *Op) { o.Names = o.Names[1:] })},
	{"a replay has another position", "5 one outcome", line(func(o *Op) bool { return accepted(o) && o.Replayed }, func(o *Op) { o.Ver++ })},
	{"a rejected key is later accepted", "5 one outcome", func(f *forger) bool {
		answered := map[int64]bool{}
		for _, o := range f.ops {
			answered[o.Req] = answered[o.Req] || o.Status == 409 && !o.Replayed
		}
		return line(func(o *Op) bool { return o.Status == 409 && o.Replayed && answered[o.Req] }, func(o *Op) { o.Status, o.Code, o.Ver = 200, "", 1<<52 })(f)
	}},
	{"a commit is applied twice", "content", line(func(o *Op) bool {
		return o.Status == 200 && strings.HasPrefix(o.Shard, "receipt/") && o.Role == "audit"
	}, func(o *Op) { o.Hash = hash([]byte("once\nonce\n")) })},
	{"a later commit has a lower position", "2 total order", func(f *forger) bool {
		return line(func(o *Op) bool { return accepted(o) && f.attempts[o.Req] == 1 && writes(o, "canary/") }, func(o *Op) { o.Ver = 1 })(f)
	}},
	{"a 409 leaves out a stale read", "409 names every read", func(f *forger) bool {
		return line(func(o *Op) bool {
			return len(o.Stale) == 1 && o.Role == "sleeper" && o.Stale[0].Current > o.Stale[0].Read+2000 && f.attempts[o.Req] == 1
		}, func(o *Op) { o.Stale = nil })(f)
	}},
	{"money is made", "invariant: bank", invariant("bank/", func(ws []Write) []Write { return ws[:1] })},
	{"both go off duty", "invariant: write skew", invariant("duty/", func([]Write) []Write { return []Write{put("duty/0/a", "off"), put("duty/0/b", "off")} })},
	{"a folder overflows", "invariant: phantoms", invariant("slots/", func([]Write) []Write {
		return []Write{put("slots/0/0", "x"), put("slots/0/1", "x"), put("slots/0/2", "x"), put("slots/0/3", "x")}
	})},
	{"a revoked token works", "token revoked", func(f *forger) bool {
		for i, o := range slices.Backward(f.ops) {
			if c := *o; c.Kind == "use" && c.Status == 401 {
				c.Status, c.T0, c.T1, f.ops[i] = 200, c.T0+6*second, c.T1+6*second, &c
				return true
			}
		}
		return false
	}},
	{"a new token is refused", "token works at once", func(f *forger) bool {
		for i, o := range f.ops {
			if c := *o; c.Kind == "use" && c.Status == 200 {
				c.Status, f.ops[i] = 401, &c
				return true
			}
		}
		return false
	}},
	{"a backup lacks an earlier commit", "restore", line(func(o *Op) bool { return o.Role == "snapshot" && o.Status == 200 && o.Shard == account(0) }, func(o *Op) { o.Hash = hash([]byte("1000\n")) })},
	{"a backup has a refused commit", "restore", line(func(o *Op) bool {
		return o.Role == "snapshot" && o.Status == 404 && strings.HasPrefix(o.Shard, "reused/")
	}, func(o *Op) { o.Status, o.Hash = 200, hash([]byte("x\n")) })},
	{"an answer takes 5 s", "answer in 4 s", line(func(o *Op) bool { return o.Role == "audit" }, func(o *Op) { o.T1, o.Came = o.T1+5*second, 0 })},
	{"a key expires early", "5 one outcome", func(f *forger) bool {
		sent := map[int64]int64{}
		for _, o := range slices.Backward(f.ops) {
			sent[o.Req] = o.T0
		}
		return line(func(o *Op) bool { return o.Epoch == 0 && accepted(o) && o.Replayed && o.T1-sent[o.Req] < second }, func(o *Op) { o.Status, o.Code = 410, "key_expired" })(f)
	}},
	{"a stale parallel commit passes", "12 parallel: stale", accept(func(o *Op) bool {
		return o.Role == "parallel" && o.Scope == "session" && o.Code == "stale_read" && writes(o, "sleeper/")
	})},
	{"a sibling rejects an append", "12 parallel: needless", func(f *forger) bool {
		read, wrote := map[string]int64{}, map[string]int64{}
		for i, o := range f.ops {
			if o.Role == "parallel" && o.reveals() {
				read[o.Sess+o.Shard] = o.Ver
			}
			if o.Role != "parallel" || !accepted(o) || !writes(o, "par/") || f.attempts[o.Req] != 1 {
				continue
			}
			k := o.Sess + o.Writes[0].Shard
			if c := *o; wrote[k] != 0 && c.Writes[0].Op == "append" {
				c.Status, c.Code, c.Stale, f.ops[i] = 409, "stale_read", []Stale{{Shard: c.Writes[0].Shard, Read: read[k], Current: wrote[k]}}, &c
				return true
			}
			wrote[k] = o.Ver
		}
		return false
	}},
	{"an early PUT overwrites its sibling", "12 parallel: lost", func(f *forger) bool {
		wrote := map[string]int64{}
		for i, o := range f.ops {
			if o.Role != "parallel" || !accepted(o) || !writes(o, "par/") || f.attempts[o.Req] != 1 {
				continue
			}
			if c := *o; wrote[c.Sess] != 0 && wrote[c.Sess] < c.Ver && c.Writes[0].Op == "put" && !f.near(&c) {
				c.T0, c.Wrote, f.ops[i] = c.T0-second, c.Wrote-second, &c
				return true
			}
			wrote[o.Sess] = o.Ver
		}
		return false
	}},
	{"a cancelled read excuses a commit", "cancels and retries", func(f *forger) bool {
		cancelled := map[string]bool{}
		for _, o := range f.ops {
			cancelled[o.Sess] = cancelled[o.Sess] || o.Role == "doubt" && o.Status == 202
		}
		return accept(func(o *Op) bool {
			return o.Role == "doubted" && o.Scope == "session" && o.Code == "stale_read" && cancelled[o.Sess]
		})(f)
	}},
	{"a slow upload gains from a fetch", "11 arrival", func(f *forger) bool {
		return accept(func(o *Op) bool {
			return o.Role == "arriving" && o.How == "slow" && o.Code == "stale_read" && !f.near(o)
		})(f)
	}},
	{"a pipelined commit gains from a fetch", "11 arrival", accept(func(o *Op) bool { return o.Role == "arriving" && o.How == "pipelined" && o.Code == "stale_read" })},
	{"a late answer excuses a commit", "11 late answer", func(f *forger) bool {
		var sess string
		var at int64
		ok := accept(func(o *Op) bool {
			sess, at = o.Sess, o.Wrote
			return o.Role == "arriving" && o.How == "slow" && o.Code == "stale_read"
		})(f)
		return ok && line(func(o *Op) bool { return o.Role == "excuse" && o.Sess == sess }, func(o *Op) { o.T0, o.T1, o.Came = at-1000, at+second, 0 })(f)
	}},
	{"a fetch on a sound node permits no write", "no needless 409", func(f *forger) bool {
		return line(func(o *Op) bool {
			return accepted(o) && o.Role == "" && f.attempts[o.Req] == 1 && writes(o, "doc/") && !f.near(o)
		}, func(o *Op) {
			o.Status, o.Code, o.Names = 409, "unread_target", []string{o.Writes[0].Shard}
		})(f)
	}},
	{"a spared node refuses a read", "spared nodes serve", func(f *forger) bool {
		return line(func(o *Op) bool {
			return o.Kind == "get" && o.Role == "canary" && slices.ContainsFunc(f.faults, func(x *Op) bool {
				return x.Serve && x.Epoch == o.Epoch && x.T0 < o.T0 && o.T1 < x.T1 && !slices.Contains(x.Down, o.Node)
			})
		}, func(o *Op) { o.Status = 503 })(f)
	}},
	{"a failover takes 2 s", "failover in 0.7 s", func(f *forger) bool {
		i := slices.IndexFunc(f.faults, func(x *Op) bool { return x.Note == "kill" || x.Note == "cut" })
		for k, o := range f.ops {
			if c := *o; i >= 0 && accepted(o) && o.T1 > f.faults[i].T0 && o.T1 < f.faults[i].T0+2*second {
				c.T1, f.ops[k] = f.faults[i].T0+2*second, &c
			}
		}
		return i >= 0
	}},
	{"a minority's fault stops the rest", "outage", func(f *forger) bool {
		return line(func(o *Op) bool { return o.Kind == "fault" && o.Note == "all-apart" || o.Note == "lagging+empty" }, func(o *Op) { o.Serve, o.Down = true, nil })(f)
	}},
}

// doctor tries each forgery on the first of the records that has a line for it. It must add a violation.
func doctor(paths []string) (caught, tried int) {
	left := slices.DeleteFunc(slices.Clone(forgeries), func(g forgery) bool { return !regexp.MustCompile(os.Getenv("FORGERIES")).MatchString(g.what) })
	for _, path := range paths {
		if len(left) == 0 {
			break
		}
		ops, err := load(path)
		must(err)
		clean := check(ops)
		attempts, taken := map[int64]int{}, map[int64]bool{}
		var faults []*Op
		for _, o := range ops {
			if o.Kind == "fault" {
				faults = append(faults, o)
			}
			if o.Kind == "commit" {
				attempts[o.Req]++
			}
			taken[o.Ver] = true
		}
		results := make([]chan *Verdict, len(left))
		slots := make(chan int, 4)
		for i, g := range left {
			results[i] = make(chan *Verdict, 1)
			go func() {
				slots <- 1
				defer func() { <-slots }()
				if f := (&forger{slices.Clone(ops), attempts, taken, faults}); g.forge(f) {
					results[i] <- check(f.ops)
				}
				close(results[i])
			}()
		}
		var unfit []forgery
		for i, g := range left {
			v, word := <-results[i], "MISSED"
			if v == nil {
				unfit = append(unfit, g)
				continue
			}
			if tried++; len(v.Violations[g.promise]) > len(clean.Violations[g.promise]) {
				caught, word = caught+1, "caught"
			}
			fmt.Printf("doctored: %-40s %s by %q\n", g.what, word, g.promise)
		}
		left = unfit
	}
	caught, tried = nearMisses(caught, tried)
	for _, g := range left {
		fmt.Printf("doctored: %-40s not tried, as no record had a line for it\n", g.what)
	}
	return caught, tried
}
