package world

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// maxContentBytes bounds a shard, give or take an append.
const maxContentBytes = 6 << 10

var prefixes = []string{"", "a/", "a/b/", "c/"}

func shardName(i int) string { return fmt.Sprint(prefixes[i%len(prefixes)], "shard", i) }

// An agent reads, thinks and commits, with every habit good and bad.
type agent struct {
	client
	recollection
	// loyalty is the chance that a task uses the same node as the last, which may then keep a copy of the session.
	loyalty float64
	// mcpShare is the chance that a fetch or a commit is a call of a tool.
	mcpShare float64
	// askingShare is the chance that a commit asks for the changes in its rejection.
	askingShare float64
	// feedShare is the chance that a read is of a page of changes. It has been shown them up to feedAt.
	feedShare float64
	feedAt    readgate.Position
	// prefix, unless it is empty, is the one that it searches.
	prefix string
}

// A recollection is what an agent knows in one session.
type recollection struct {
	memory map[string]readgate.Document
	// unsure is set once the session may have read or written more than memory shows.
	unsure  bool
	receipt string
}

func (w *world) runAgent() {
	a := &agent{client: client{world: w, pool: w.newPool()}, loyalty: pick(0, 0, 0.8, 0.95), mcpShare: pick(0, 0, 0, 0.3, 0.9), askingShare: pick(0, 0.5, 1), feedShare: pick(0, 0, 0.05, 0.3)}
	if w.faults != nil {
		a.flakiness = pick(0, 0.01, 0.1)
		a.pool.resetsAfter, a.pool.ignoresClose = pick(0, 0, 0, spread(10*time.Millisecond, 3*time.Second)), chance(0.1)
	}
	for a.forget(); !w.stopping; {
		a.task()
	}
}

// forget starts a new session.
func (a *agent) forget() {
	a.session, a.recollection = a.unique("session"), recollection{memory: map[string]readgate.Document{}}
}

// shard returns a shard's name. The first few are far busier than the rest.
func (a *agent) shard() string { return shardName(rand.IntN(1 + rand.IntN(a.shards))) }

func (a *agent) task() {
	if !chance(a.loyalty) {
		a.via = pick(nil, pick(a.hosts...))
	}
	var reads sync.WaitGroup
	for range 1 + rand.IntN(3) {
		if reads.Go(a.headOrFetch); chance(0.6) {
			reads.Wait()
		}
	}
	reads.Wait()
	if chance(0.05) { // a node that keeps a copy of the session does not see this read
		home := a.via
		a.via = nil
		a.headOrFetch()
		a.via = home
	}
	a.think()

	// What else the session does while the commit is in flight must not be judged with it.
	p := a.plan()
	if chance(0.25) {
		a.unsure = true
		p = a.plan()
		p.upload = pick(0, spread(time.Millisecond, 2*time.Second))
		for range pick(1, 1, 2, 5) {
			reads.Go(func() { a.interfere(p) })
		}
	}
	op := a.submit(p)
	reads.Wait()
	a.react(p, op)

	switch {
	case chance(0.08):
		if a.forget(); chance(0.5) {
			a.background.Go(a.sleep)
		}
	case chance(0.06):
		a.startAgain()
	case chance(0.04):
		a.compact()
	case chance(0.06) && !a.stopping:
		a.delegate(a.task)
	case chance(0.05) && len(a.keyed) > 0:
		a.commit(pick(a.keyed...))
	case chance(0.02) && p.key != "" && !op.Unknown():
		a.reuseKey(p, op)
	}
}

// interfere sends a request while a commit of the same session is likely to be in flight.
func (a *agent) interfere(p plan) {
	time.Sleep(spread(10*time.Microsecond, max(20*time.Millisecond, p.upload)))
	target := pick(p.writes...).Shard
	pick(
		a.headOrFetch,
		func() { a.fetch(target) },
		func() { a.commit(a.plan()) },
		func() { a.commit(a.planFor(target)) },
		func() { // a whole attempt, which leaves the session with no stale read of the target
			a.commit(a.plan())
			a.fetch(target)
			a.commit(a.planFor(target))
		},
	)()
}

func (a *agent) think() {
	d := spread(a.pace/30, 3*a.pace)
	if chance(0.005) {
		d = rand.N(a.duration / 2)
	}
	time.Sleep(d)
}

func (a *agent) headOrFetch() {
	switch shard := a.shard(); {
	case chance(0.05):
		a.list(pick(prefixes...), pick(1, 3, 100))
	case chance(0.1):
		a.read(history.Head, shard)
	case chance(a.feedShare):
		a.readChanges()
	case chance(0.05):
		if x := a.askIfExists(shard); !x.Unseen {
			a.remember(x)
		}
	case chance(0.03):
		a.fetchSeveral()
	case chance(0.01):
		for range 12 { // more than a session keeps records of
			a.fetch(shard)
			time.Sleep(rand.N(a.pace))
		}
	default:
		a.fetch(shard)
	}
}

func (a *agent) fetch(shard string) {
	if chance(a.mcpShare) {
		a.remember(a.send(readCall(a.unique("call"), shard)))
	} else {
		a.remember(a.send(readRequest(history.Get, shard)))
	}
}

// fetchSeveral pipelines its requests.
func (a *agent) fetchSeveral() {
	var requests []request
	for range 2 + rand.IntN(3) {
		requests = append(requests, readRequest(history.Get, a.shard()))
	}
	_, exchanges := a.pipeline(pick(0, spread(100*time.Microsecond, 10*time.Millisecond)), requests...)
	for _, x := range exchanges {
		a.remember(x)
	}
}

func (a *agent) remember(fetch *exchange) {
	op, shard, content := fetch.Op, fetch.Shard, fetch.content
	if !shows(op) {
		a.unsure = a.unsure || op.EndNanos != 0
		return
	}
	a.contents.keep(content)
	if old, ok := a.memory[shard]; !ok || old.Version < op.Version {
		a.memory[shard] = readgate.Document{Version: op.Version, Exists: op.Status == http.StatusOK, Content: content}
	}
}

// plan makes up a commit, mostly to shards that the agent has read.
func (a *agent) plan() plan {
	shards := some(pick(1, 1, 1, 2, 4), slices.Sorted(maps.Keys(a.memory)))
	if unread := a.shard(); len(shards) == 0 || chance(0.1) && !slices.Contains(shards, unread) {
		shards = append(shards, unread)
	}
	return a.planFor(shards...)
}

func (a *agent) planFor(shards ...string) plan {
	p := plan{session: a.session, echoing: a.echo()}
	if chance(0.7) {
		p.key = a.unique("key")
	}
	if chance(a.mcpShare) {
		p.call = a.unique("call")
	}
	for _, shard := range shards {
		w, after := a.makeWrite(shard)
		expected := history.Write{Shard: shard, Delete: w.Kind == readgate.Delete, Partial: w.Kind == readgate.Append || w.Kind == readgate.Edit}
		if base, known := a.memory[shard]; known && (base.Exists || !expected.Partial) && (chance(0.3) || p.call != "" && chance(0.8)) {
			w.RestsOn = &base.Version
		}
		// A commit that is delayed or sent again may meet later reads than it was planned on, unless it names its base.
		if after != nil && (!expected.Partial || w.RestsOn != nil || !a.unsure && a.faults == nil) {
			expected.After = a.contents.keep(after)
		}
		p.writes, p.expected = append(p.writes, w), append(p.expected, expected)
	}
	for i, w := range p.writes {
		if w.RestsOn != nil && !p.isPlain() {
			p.expected[i].Named, p.expected[i].RestsOn = true, *w.RestsOn
		}
	}
	a.contents.note(p)
	return p
}

// makeWrite returns a write, and the content after it if it is made on the version in memory.
func (a *agent) makeWrite(shard string) (w readgate.Write, after []byte) {
	base := a.memory[shard]
	line := []byte(a.unique("line") + ".\n")
	w = readgate.Write{Shard: shard}
	switch lines := slices.Collect(bytes.Lines(base.Content)); {
	case chance(0.1):
		w.Kind = readgate.Delete
		return w, nil
	case len(lines) == 0 || len(base.Content) > maxContentBytes || chance(0.25):
		w.Content = text(line, pick(0, 200, 1500, maxContentBytes/2))
		return w, w.Content
	case chance(0.3):
		w.Content = slices.Concat(base.Content, line)
		return w, w.Content
	case chance(0.5):
		w.Kind, w.Content = readgate.Append, text(line, pick(0, 0, 1500))
		after = slices.Concat(base.Content, w.Content)
	default:
		old := pick(lines...)
		w.Kind, w.Edits = readgate.Edit, []readgate.Replacement{{Old: string(old), New: string(line)}}
		after = bytes.Replace(base.Content, old, line, 1)
	}
	return w, after
}

// text returns a first line and random ones after it, to about a size.
func text(first []byte, size int) []byte {
	content := slices.Clone(first)
	for len(content) < size {
		content = fmt.Appendf(content, "%x %x %x\n", rand.Uint64(), rand.Uint64(), rand.Uint64())
	}
	return content
}

// submit sends a commit, and one with a key again until it has an answer.
func (a *agent) submit(p plan) history.Op {
	anywhere := a.client
	anywhere.via = nil
	if p.key == "" {
		return a.commit(p)
	}
	copied := chance(0.1)
	if copied {
		a.background.Go(func() {
			time.Sleep(spread(10*time.Microsecond, 20*time.Millisecond))
			anywhere.commit(p)
		})
	}
	op := a.commit(p)
	for op.Unknown() && !a.stopping && chance(0.9) {
		time.Sleep(spread(time.Millisecond, a.pace))
		op = anywhere.commit(p)
	}
	if !op.Unknown() && op.Status > http.StatusConflict {
		a.unsure = a.unsure || copied // the key has no outcome, so its copy may yet be accepted
		return op
	}
	a.keyed = append(a.keyed, p)
	return op
}

func (a *agent) react(p plan, op history.Op) {
	switch {
	case a.takeChanges(op) != nil:
	case op.Unknown():
		a.unsure = true
	case op.Status == http.StatusOK && a.scope == readgate.ScopeCommit:
		clear(a.memory)
	case op.Status == http.StatusOK:
		for _, w := range p.writes {
			if delete(a.memory, w.Shard); w.Kind == readgate.Put {
				a.memory[w.Shard] = readgate.Document{Version: op.Position, Exists: true, Content: w.Content}
			}
		}
	case op.Status == http.StatusGone && chance(0.6):
		pick(a.forget, a.startAgain)()
	case chance(0.85): // or else it tries again blindly
		for _, s := range op.Stale {
			a.readAgain(s)
		}
	}
}

// startAgain resets the session, or takes a new one if that may have failed.
func (a *agent) startAgain() {
	key := pick("", a.unique("key"))
	op := a.reset(key)
	if key != "" && (op.Unknown() || chance(0.2)) {
		op = a.reset(key)
	}
	if clear(a.memory); op.Unknown() {
		a.forget()
	}
}

// reuseKey sends another request under a key that has an outcome.
func (a *agent) reuseKey(used plan, outcome history.Op) {
	if outcome.Status != http.StatusOK && outcome.Status != http.StatusConflict { // any other answer leaves the key free
		return
	}
	p := plan{session: used.session, key: used.key}
	w := readgate.Write{Shard: a.shard(), Content: []byte(a.unique("line"))}
	p.writes, p.expected = []readgate.Write{w}, []history.Write{{Shard: w.Shard, After: history.Sum(w.Content)}}
	if op := a.commit(p); op.Status == http.StatusOK || op.Status == http.StatusConflict {
		a.failf("a key was used for two requests:\n%v\n%v", outcome, op)
	}
}
