package world

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/verify/history"
)

// librarySize is more shards than a bucket of a gateway's writes has room for.
const librarySize = 14

func volume() string { return fmt.Sprint("library/", rand.IntN(librarySize)) }

// runScholar plays an agent with a long session, which mostly stays on one node and whose reads seldom change. So its gateway packs them.
// Others write what it has read: while it thinks, amid many other writes, and just as it commits.
func (w *world) runScholar() {
	a := &agent{client: client{world: w, pool: w.newPool(), via: pick(w.hosts...)}, mcpShare: pick(0, 0, 0.3), askingShare: pick(0, 0.5)}
	for a.forget(); !w.stopping; {
		if chance(0.03) {
			a.via = pick(w.hosts...)
		}
		if chance(0.12) && a.scope == readgate.ScopeSession {
			a.succeed()
		}
		for range pick(0, 1, 1, 3) {
			a.fetch(volume())
		}
		if chance(0.15) {
			w.revise()
		}
		if time.Sleep(spread(a.pace/3, 6*a.pace)); chance(0.1) {
			w.background.Go(w.revise)
			time.Sleep(spread(time.Millisecond, 60*time.Millisecond))
		}
		p := a.planFor(pick(a.session+"/notes", a.session+"/notes", a.session+"/notes", volume()))
		known := slices.Collect(maps.Keys(a.memory))
		op := a.submit(p)
		if op.Status == http.StatusOK && a.scope == readgate.ScopeSession {
			w.studied[op.Position] = known
		}
		if a.react(p, op); op.Status == http.StatusConflict {
			a.fetch(p.writes[0].Shard)
		} else if chance(0.02) {
			pick(a.forget, a.startAgain)()
		}
	}
}

// succeed has a fork of the scholar's session go on in its place. That may have elder siblings, who only try one commit.
func (a *agent) succeed() {
	parent := a.session
	for siblings := pick(0, 1, 2); ; siblings-- {
		a.forget()
		if a.copyFrom("fork", history.Handoff{From: parent, All: true}); siblings == 0 || a.stopping {
			return
		}
		a.commit(a.planFor(a.session + "/notes"))
	}
}

// revise has a new session rewrite one shard of the library.
func (w *world) revise() {
	editor, shard := &agent{client: client{world: w}}, volume()
	editor.forget()
	editor.fetch(shard)
	editor.commit(editor.planFor(shard))
}

// checkStudied looks in a scholar's read set for each shard that it knew, once.
func (w *world) checkStudied(commit *record.Commit) {
	mayLack := 0
	if w.config.RecordBytes < 1<<20 { // the budget may have pushed out its pack
		mayLack = commit.ReadSet.Omitted
	}
	for _, shard := range w.studied[commit.Position] {
		found := 0
		for _, r := range commit.ReadSet.Reads {
			if r.Subject == (readgate.Subject{Name: shard}) {
				found++
			}
		}
		if found == 0 {
			mayLack--
		}
		if found > 1 || mayLack < 0 {
			w.failf("commit %d rested on %s, and its read set is %+v", commit.Position, shard, *commit.ReadSet)
		}
	}
}
