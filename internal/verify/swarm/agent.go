package swarm

import (
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/verify/history"
)

// An agent stands in for a language model with an HTTP tool. It knows nothing
// of Readgate but what the answers tell it.
type agent struct {
	client
	others []*client // for parallel commits
	group  *group
	ledger *ledger
	rng    *rand.Rand
	seed   uint64
	pace   pacer
	number int
	lead   *lead // if its group has a briefing

	name, session         string
	sessions, tasks, keys int  // how many it has used
	accepts               int  // while measured
	briefed               bool // its session has been forked from the lead's

	// The current task. Its first len(drafts) shards are the ones to write.
	shards []shard
	names  []string
	named  []string        // other shards that the last rejection named
	stale  []history.Stale // all that it named
	listed string          // the folder that each attempt lists, if any
	drafts []draft
	writes []history.Write
	// If it echoes: the texts that its drafts are made on, and the receipt for the changes that it has taken in.
	bases   map[string]string
	receipt string
}

// An ending says how an attempt left its task. Each is worse than the one before.
type ending uint8

const (
	finished  ending = iota
	rejected         // try again
	abandoned        // the agent no longer knows what its session has read
)

func newAgent(s *Swarm, g *group, number int) *agent {
	seed := s.Workload.Seed ^ xxh3.HashString(g.name+"."+strconv.Itoa(number))
	a := &agent{
		client: client{Swarm: s, habits: g.Group, home: number % len(s.nodes), private: g.private},
		group:  g, ledger: g.ledgers[number/s.Parts%len(g.ledgers)],
		rng: rand.New(rand.NewPCG(seed, 1)), seed: seed, number: number,
		name: g.name + "." + strconv.Itoa(number) + "." + s.id,
	}
	a.onFailure = func(r *request, kind string) { a.count(r, a.elapsed(), func(t *Tally) { t.fail(kind) }) }
	if g.Balanced {
		a.home = a.rng.IntN(len(s.nodes))
	}
	if len(g.leads) > 0 {
		a.lead = g.leads[number/s.Parts/agentsPerLead]
	}
	a.pace = newPacer(s, g.Group, a.rng)
	return a
}

// count enters a request's fate in the report, and in any timeline.
func (a *agent) count(r *request, at time.Duration, change func(*Tally)) {
	if a.ledger.note(at, change); a.group.byNode != nil {
		a.group.byNode[r.node].note(at, change)
	}
}

// run takes on one task after another until the run ends.
func (a *agent) run() {
	defer a.close()
	a.newSession()
	for a.pace.awaitAttempt() {
		a.chooseTask()
		began := a.elapsed()
		end := a.attempt()
		for end == rejected && a.pace.awaitAttempt() {
			end = a.attempt()
		}
		if len(a.drafts) > 0 { // an unfinished task counts too, or starving would look fast
			now := a.elapsed()
			a.ledger.note(now, func(t *Tally) { t.TaskWaits.add(now - began) })
		}
		if end == finished && a.habits.Reset && !a.reset() {
			end = abandoned
		}
		if end != finished || a.namesEachTask() || a.habits.SessionTasks > 0 && a.rng.IntN(a.habits.SessionTasks) == 0 {
			a.newSession()
		}
		a.pace.rest()
	}
}

func (a *agent) close() {
	a.client.close()
	for _, c := range a.others {
		c.close()
	}
}

func (a *agent) attempt() ending {
	switch {
	case !a.takeBriefing(), a.receipt == "" && !a.readAll():
		return abandoned
	case len(a.drafts) == 0:
		return finished
	case a.chance(a.habits.WalkAways), !a.pace.awaitCommit():
		return abandoned
	}
	end := a.commit()
	for end == rejected && a.chance(a.habits.BlindRetries) && !a.over() {
		if a.chance(a.habits.Drops) {
			a.dropRefetches()
		}
		end = a.commit()
	}
	return end
}

// dropRefetches fetches each shard that the last rejection named, and drops the answer.
func (a *agent) dropRefetches() {
	for _, stale := range a.stale {
		if !stale.Listing && plainShard.MatchString(stale.Shard) {
			r := getRequest(a.session, stale.Shard)
			r.drop = true
			a.fetch(&r)
		}
	}
}

func (a *agent) chooseTask() {
	g, rng, now := a.group, a.rng, a.elapsed()
	if a.tasks++; g.WorkingSet > 0 {
		rng = rand.New(rand.NewPCG(a.seed, uint64(2+a.tasks%g.WorkingSet)))
	}
	a.shards, a.names, a.named, a.stale = a.shards[:0], a.names[:0], a.named[:0], a.stale[:0]
	if a.receipt = ""; g.Echo {
		a.bases = map[string]string{}
	}
	add := func(s shard) bool {
		if slices.Contains(a.shards, s) {
			return false
		}
		a.shards, a.names = append(a.shards, s), append(a.names, s.name())
		return true
	}
	draw := func(count int, f *folder, skew float64) {
		const maxDraws = 16 // a small folder may have no other shard to give
		for range count {
			for range maxDraws {
				if add(f.pick(rng, skew, now)) {
					break
				}
			}
		}
	}
	if g.Assigned {
		add(shard{g.writeTo, a.number * g.writeTo.Shards / g.Agents})
	} else {
		draw(g.Writes, g.writeTo, g.WriteSkew)
	}
	a.drafts = slices.Grow(a.drafts[:0], len(a.shards))[:len(a.shards)]
	if f := g.alwaysRead; f != nil {
		for number := range f.Shards {
			add(shard{f, number})
		}
	}
	draw(int(g.Reads+rng.Float64())-max(len(a.shards), g.Writes), g.readFrom, g.ReadSkew)
	a.listed = ""
	if a.chance(g.Listings) && len(a.names) > 0 {
		a.listed = path.Dir(a.names[0]) + "/"
	}
}

// readAll fetches the task's shards, and drafts a change to each that it will write.
func (a *agent) readAll() bool {
	if a.listed != "" && !a.fetch(new(listRequest(a.session, a.listed))) {
		return false
	}
	for _, name := range a.named {
		if _, ok := a.read(name, nil); !ok {
			return false
		}
	}
	for i, name := range a.names {
		var onContent func([]byte)
		if i < len(a.drafts) {
			a.drafts[i].existed = false
			onContent = func(base []byte) { a.revise(&a.drafts[i], a.shards[i], base) }
		}
		version, ok := a.read(name, onContent)
		if !ok {
			return false
		}
		if i < len(a.drafts) {
			a.drafts[i].version = version
		}
		if i < len(a.drafts) && !a.drafts[i].existed {
			a.drafts[i].rewrite(a.corpus, a.rng, a.shards[i].bytes())
		}
	}
	return true
}

func (a *agent) read(name string, onContent func([]byte)) (_ readgate.Position, ok bool) {
	r := getRequest(a.session, name)
	switch i := slices.IndexFunc(a.stale, func(s history.Stale) bool { return s.Shard == name }); {
	case a.habits.MCP:
		r.callTool("read", object{"shard": name})
	case a.habits.Diffs && i >= 0 && onContent == nil:
		r = diffRequest(a.session, a.stale[i])
	}
	r.onContent = onContent
	ok = a.fetch(&r)
	return r.op.Version, ok
}

// fetch sends a request that is a read, and counts its answer.
func (a *agent) fetch(r *request) bool {
	r.hangUp = a.chance(a.habits.HangUps)
	return a.fetchWith(&a.client, r)
}

// fetchWith is fetch on any of the agent's clients. It changes nothing of the agent.
func (a *agent) fetchWith(c *client, r *request) bool {
	if a.over() {
		return false
	}
	due := a.elapsed() - a.pace.late
	c.send(r)
	now := a.elapsed()
	a.count(r, now, func(t *Tally) { t.read(r, now-due) })
	return answered(&r.op)
}

func (a *agent) revise(d *draft, s shard, base []byte) {
	if d.existed = true; a.bases != nil {
		a.bases[s.name()] = string(base)
	}
	switch kind := a.habits.Write; {
	case kind == writeDelete:
	case kind == writeAppend:
		d.extend(a.corpus, a.rng, base)
	case a.chance(a.habits.Rewrites):
		d.rewrite(a.corpus, a.rng, s.bytes())
	default:
		d.edit(a.corpus, a.rng, base, s.bytes(), a.habits)
		d.whole = kind == writeEdits && !occursOnce(d.old, base)
	}
}

// A submission is a commit of some of the task's drafts.
type submission struct {
	request
	from, to   int  // the drafts
	duplicated bool // it goes to a second node too
}

// commit sends the drafts. Those of a rejected commit are left for the next attempt.
func (a *agent) commit() ending {
	a.named, a.stale, a.writes = a.named[:0], a.stale[:0], a.writes[:0]
	if a.habits.Parallel > 1 {
		return a.commitInParallel()
	}
	s := a.prepare(0, len(a.drafts))
	if a.habits.Echo {
		s.baseOf = func(shard string) view {
			if i := slices.Index(a.names[:len(a.drafts)], shard); i >= 0 {
				return view{a.bases[shard], a.drafts[i].version}
			}
			return view{} // it keeps no text that it only reads
		}
	}
	a.submit(&a.client, &s)
	a.takeChanges(&s.request)
	return a.conclude(&s.op)
}

// takeChanges revises the drafts by what a rejection shows, so that the next attempt needs no read.
func (a *agent) takeChanges(r *request) {
	if a.receipt = ""; r.changed == nil {
		return
	}
	a.receipt = r.op.Receipt
	for i, shown := range r.op.Shown {
		j := slices.Index(a.names[:len(a.drafts)], shown.Shard)
		if j < 0 {
			continue
		}
		d := &a.drafts[j]
		if d.version, d.existed = shown.Version, false; shown.Absent {
			d.rewrite(a.corpus, a.rng, a.shards[j].bytes())
		} else {
			a.revise(d, a.shards[j], []byte(r.changed[i]))
		}
	}
}

// commitInParallel shares the drafts out among commits that are all sent at once, each on a
// connection of its own, as a framework does with a model's parallel tool calls.
func (a *agent) commitInParallel() ending {
	all := make([]submission, min(a.habits.Parallel, len(a.drafts)))
	for i := range all {
		all[i] = a.prepare(i*len(a.drafts)/len(all), (i+1)*len(a.drafts)/len(all))
	}
	for len(a.others) < len(all) {
		a.others = append(a.others, a.newClient(a.home))
	}
	var sending sync.WaitGroup
	for i := range all {
		sending.Go(func() { a.submit(a.others[i], &all[i]) })
	}
	sending.Wait()

	worst, left := finished, 0
	for i := range all {
		end := a.conclude(&all[i].op)
		worst = max(worst, end)
		for j := all[i].from; j < all[i].to && end != finished; j++ {
			a.swapDrafts(left, j)
			left++
		}
	}
	if worst == rejected {
		a.drafts = a.drafts[:left] // the shards that were written are only read from now on
	}
	return worst
}

func (a *agent) swapDrafts(i, j int) {
	a.shards[i], a.shards[j] = a.shards[j], a.shards[i]
	a.names[i], a.names[j] = a.names[j], a.names[i]
	a.drafts[i], a.drafts[j] = a.drafts[j], a.drafts[i]
}

func (a *agent) newClient(home int) *client {
	return &client{Swarm: a.Swarm, habits: a.habits, home: home, onFailure: a.onFailure, private: a.private}
}

func (a *agent) prepare(from, to int) submission {
	s := submission{request: a.commitRequest(from, to), from: from, to: to}
	s.duplicated = s.op.Key != "" && a.chance(a.habits.Duplicates)
	s.hangUp = a.chance(a.habits.HangUps)
	return s
}

// submit sends a commit and counts its answer. It changes nothing of the agent.
func (a *agent) submit(c *client, s *submission) {
	var twin sync.WaitGroup
	if s.duplicated {
		other, duplicate := a.newClient(a.home+1), s.request
		duplicate.hangUp = false
		twin.Go(func() {
			defer other.close()
			other.send(&duplicate)
		})
	}
	due := a.elapsed() - a.pace.late
	c.send(&s.request)
	now := a.elapsed()
	a.count(&s.request, now, func(t *Tally) { t.commit(&s.request, now, now-due) })
	twin.Wait()
}

// conclude takes in the answer to a commit.
func (a *agent) conclude(op *history.Op) ending {
	switch op.Status {
	case http.StatusOK:
		if a.measuring(a.elapsed()) {
			a.accepts++
		}
		return finished
	case http.StatusConflict:
		a.stale = append(a.stale, op.Stale...)
		for _, stale := range op.Stale {
			known := slices.Contains(a.names, stale.Shard) || slices.Contains(a.named, stale.Shard)
			if !known && !stale.Listing && plainShard.MatchString(stale.Shard) {
				a.named = append(a.named, stale.Shard)
			}
		}
		return rejected
	}
	return abandoned
}

// commitRequest turns some drafts into a commit, with a new key or with none. It adds
// their records to a.writes, which must hold those of the drafts before them.
func (a *agent) commitRequest(from, to int) request {
	var key string
	if !a.chance(a.habits.NoKeys) {
		key = a.newKey()
	}
	kind := a.habits.Write
	for i := from; i < to; i++ {
		d := &a.drafts[i]
		a.shards[i].markWritten()
		w := history.Write{
			Shard: a.names[i], Delete: kind == writeDelete && d.existed,
			Partial: (kind == writeAppend || kind == writeEdits) && !d.whole,
		}
		// Without a key, a retried append may be applied twice.
		if a.history != nil && !w.Delete && (key != "" || kind != writeAppend) {
			w.After = history.Sum(d.text)
		}
		a.writes = append(a.writes, w)
	}
	r := postRequest(a.session, key, a.writes[from:to], a.drafts[from].text)
	if r.op.Echo = a.receipt; a.habits.MCP {
		r.callTool("commit", r.echo(a.receipt, object{"writes": a.jsonWrites(from, to), "idempotency_key": key}))
	} else if kind != writePost || to-from > 1 {
		r.path, r.shard, r.contentType, r.body = "/v1/commits", "", "application/json", marshal(object{"writes": a.jsonWrites(from, to)})
	}
	return r
}

func (a *agent) jsonWrites(from, to int) []object {
	writes := make([]object, 0, to-from)
	for i := from; i < to; i++ {
		d, w := &a.drafts[i], object{"shard": a.names[i]}
		switch {
		case a.writes[i].Delete:
			w["delete"] = true
		case !a.writes[i].Partial:
			w["content"] = string(d.text)
		case a.habits.Write == writeAppend:
			w["append"] = string(d.text[d.from:d.to])
		default:
			w["edits"] = []object{{"old": string(d.old), "new": string(d.text[d.from:d.to])}}
		}
		if a.habits.MCP && !a.writes[i].Partial {
			w["version"] = d.version
		}
		writes = append(writes, w)
	}
	return writes
}

func (a *agent) reset() bool {
	r := resetRequest(a.session, a.newKey())
	a.send(&r)
	return answered(&r.op)
}

// namesEachTask reports whether a finished task ends the session. Left to
// itself, an agent keeps its name only while accepts or resets retire its reads.
func (a *agent) namesEachTask() bool {
	if g := a.habits; g.Session == sessionAuto {
		return !g.Reset && (a.scope != readgate.ScopeCommit || g.Writes == 0)
	}
	return a.habits.Session == sessionTask
}

func (a *agent) newSession() {
	a.sessions++
	a.session, a.briefed = a.name+"."+strconv.Itoa(a.sessions), false
}

func (a *agent) newKey() string {
	a.keys++
	return strconv.Itoa(a.keys)
}

func (a *agent) chance(p float64) bool { return p > 0 && a.rng.Float64() < p }
