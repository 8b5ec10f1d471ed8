package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Mergers PUT whole texts of declared shards, each with one change. The record has that change in place of the PUT, as an append, an edit
// or an add. So the replay of the accepted commits gives the bytes that every read must show: each acknowledged change once,
// in the order of the positions, and none that was rejected. An edit that does not fit has overwritten another's entry.

const listed = 12

var declared = words("decl/log0 decl/log1 decl/list decl/sum.json")

func (r *Run) startMergers() {
	list := "# Tasks\n"
	for i := range listed {
		list += fmt.Sprintf("- T%d is held by %s;\n", i, r.tag())
	}
	s := r.session("merger")
	ws := []Write{put(declared[0], "# Log\n"), put(declared[1], "# Log\n"), put(declared[2], "%s", list), put(declared[3], `{"a":1000000, "b":1000000}`)}
	if o := s.settle(s.request("seed", ws), nil); o.Status != 200 {
		must(fmt.Errorf("seeding: %v", o))
	}
	for range 6 {
		r.work.Go(func() {
			for !r.stopping.Load() {
				s, shard := r.session("merger"), pick(declared)
				s.mcp = chance(25)
				for i := rand.IntN(8); i >= 0 && !s.dead && !s.pruned && !r.stopping.Load(); i-- {
					s.merge(shard)
				}
			}
		})
	}
}

var listEntry = regexp.MustCompile(`- T\d+ is held by t\d+;`)

// merge fetches a shard and changes it. It may then change the text that it sent, which is its base, with no fetch.
func (s *Session) merge(shard string) {
	base := s.get(shard)
	defer delete(s.mem, shard) // a merged PUT's text is not that of its version
	for text := base.body; base.exists && !s.dead; {
		nap(50, 500)
		change := Write{Shard: shard, Op: "append", Text: "done " + s.run.tag() + "\n"}
		if entries := listEntry.FindAllString(string(text), -1); entries != nil {
			old := pick(entries)
			change = Write{Shard: shard, Op: "edit", Edits: []Edit{{old, old[:strings.LastIndex(old, " ")+1] + s.run.tag() + ";"}}}
		} else if strings.HasSuffix(shard, ".json") {
			change = Write{Shard: shard, Op: "add", Key: pick([]string{"a", "b"}), N: 1 + rand.IntN(999)}
		}
		text, _ = apply(text, change)
		q := s.request(when(chance(90), s.run.tag()), []Write{put(shard, "%s", text)})
		q.op.Writes[0], q.op.Since = change, base.ver
		if s.settle(q, nil).Status != 200 || s.scope == "commit" || chance(60) {
			return
		}
	}
}

// merges counts the accepts that were not of the text that their session had fetched, since only those test a merge.
func (w *world) merges() {
	for _, c := range w.accepted {
		if o := c.op(); o.Role == "merger" && o.Since != 0 {
			if v := w.version(o.Writes[0].Shard, c.pos-1); v.pos > o.Since && v.by.op().Sess != o.Sess {
				w.Notes["merges into another session's text: "+strings.TrimRight(o.Writes[0].Shard, "01")]++
			}
		}
	}
}
