package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
)

var revertSeeds = flag.Uint64("revert-seeds", 60, "how many random histories to revert")

// A desk has agents move lines among a few shards, and knows what each shard must hold.
type desk struct {
	*testing.T
	*rand.Rand
	seed       uint64
	names      []string
	shards     map[string][]string
	lastWriter map[string]string
}

// own returns the name that a session has in this history alone.
func (d *desk) own(session string) string { return fmt.Sprint(session, d.seed) }

func (d *desk) newLine() string {
	line := "today\n"
	for range 1 + d.IntN(5) {
		line = fmt.Sprintf("w%x %s", d.Uint32(), line)
	}
	return line
}

// A revision gives a shard its lines. With none, it deletes the shard.
type revision struct {
	shard string
	lines []string
}

func (d *desk) commit(session string, revisions ...revision) {
	var writes []string
	for _, r := range revisions {
		write := fmt.Sprintf(`{"shard": %q, "content": %q}`, r.shard, strings.Join(r.lines, ""))
		if d.shards[r.shard], d.lastWriter[r.shard] = r.lines, session; len(r.lines) == 0 {
			write = fmt.Sprintf(`{"shard": %q, "delete": true}`, r.shard)
			delete(d.shards, r.shard)
		}
		writes = append(writes, write)
	}
	d.Log(session, writes)
	commitAs(d.T, d.own(session), strings.Join(writes, ","))
}

// work has a session start afresh, fetch two shards, and change one or both.
func (d *desk) work(session string, first int) {
	from, to := d.names[first], d.names[(first+1+d.IntN(len(d.names)-1))%len(d.names)]
	base := os.Getenv("READGATE_URL") + "/s/" + d.own(session) + "/v1/"
	expectAnswer(d.T, http.MethodDelete, base+"session", "", http.StatusNoContent)
	ask(http.MethodGet, base+"shards/"+from, "")
	ask(http.MethodGet, base+"shards/"+to, "")

	source, target, kind := d.shards[from], d.shards[to], d.IntN(9)
	if source == nil || kind == 0 {
		d.commit(session, revision{from, append(slices.Clone(source), d.newLine())})
		return
	}
	at := d.IntN(len(source))
	cut, paste := revision{from, source[:at]}, revision{to, slices.Concat(target, source[at:])}
	switch kind {
	case 1, 7:
		d.commit(session, cut)
	case 2, 8:
		d.commit(session, revision{to, slices.Concat(target, source)})
	case 3:
		d.commit(session, cut, paste)
	case 4:
		d.commit(session, cut)
		d.commit(session, paste)
	case 5:
		d.commit(session, paste)
		d.commit(session, cut)
	case 6:
		d.commit(session, revision{to, source})
		d.commit(session, revision{from, target})
	}
}

func (d *desk) stored() map[string][]string {
	shards := map[string][]string{}
	for _, name := range d.names {
		if status, body := ask(http.MethodGet, os.Getenv("READGATE_URL")+"/s/"+d.own("auditor")+"/v1/shards/"+name, ""); status == http.StatusOK {
			shards[name] = slices.Collect(strings.Lines(body))
		} else if status != http.StatusNotFound {
			d.Fatalf("%s: %d %s", name, status, body)
		}
	}
	return shards
}

// Lines are written, dropped, copied, moved and swapped. After a revert each is in a shard or in the trash. In every fifth history only the rogue works, so all must go back.
func TestARevertLosesNoText(t *testing.T) {
	serveInMemory(t, nil)
	for seed := range *revertSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := desk{t, rand.New(rand.NewPCG(seed, 0)), seed, nil, map[string][]string{}, map[string]string{}}
			for _, letter := range "abcdef" {
				d.names = append(d.names, fmt.Sprintf("%d/%c", seed, letter))
			}
			for i, name := range d.names[:3] {
				var lines []string
				for range i + 1 {
					lines = append(lines, d.newLine())
				}
				d.commit("ann", revision{name, lines})
			}
			first, alone := maps.Clone(d.shards), seed%5 == 0
			for range 2 + d.IntN(6) {
				shards := []int{d.IntN(len(d.names)), d.IntN(len(d.names))}
				if d.work("rogue", shards[0]); !alone && d.IntN(2) == 0 {
					d.work("bob", shards[d.IntN(4)/3]) // mostly on the rogue's source
				}
			}
			for range 2 { // it is safe to run again
				t.Log(typeIn(t, "", `Reverted \d+ shard`, "revert", "--session", d.own("rogue"), "--since", "1d"))
				after := d.stored()
				kept := slices.Concat(slices.Collect(maps.Values(after))...)
				kept = slices.AppendSeq(kept, strings.Lines(strings.Join(inTrash(t, fmt.Sprint(seed, "/")), "")))
				for _, name := range d.names {
					for _, line := range d.shards[name] {
						if !slices.Contains(kept, line) {
							t.Fatalf("%s had %q, which is now nowhere", name, line)
						}
					}
					if d.lastWriter[name] != "rogue" && !slices.Equal(after[name], d.shards[name]) {
						t.Fatalf("%s was last written by %q, and went from %q to %q", name, d.lastWriter[name], d.shards[name], after[name])
					}
					if alone && !slices.Equal(after[name], first[name]) {
						t.Fatalf("%s began as %q, and went back to %q", name, first[name], after[name])
					}
				}
			}
		})
	}
}
