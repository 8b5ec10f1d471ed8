//go:build linux && amd64

package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	rules "readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// With -claims a loop guesses a read's version, and judges a commit from a hot record of its session and from the heads that
// it knows. The leader tests the claims. A loop learns of its own operations only from the leader's results, and never from the log.

// A hot record is what a replica had of a session at the position through. It has missed something if latest is beyond that.
// The loops of a node share it, since an agent's next connection may come to another of them.
type hot struct {
	sync.Mutex
	through, latest uint64
	session
}

var hots [1024]struct {
	sync.Mutex
	all map[id]*hot
}

func hotOf(x id) *hot {
	t := &hots[x[1]%uint64(len(hots))]
	t.Lock()
	defer t.Unlock()
	if t.all == nil {
		t.all = map[id]*hot{}
	}
	h := t.all[x]
	if h == nil {
		h = &hot{session: session{id: x, reads: make([]read, 0, 10), names: make([]byte, 0, 256)}}
		t.all[x] = h
	}
	return h
}

// takes reports whether a placed event is the record's next.
func (h *hot) takes(r *sequencer.Result) bool {
	at := uint64(r.Position)
	if h.latest = max(h.latest, at); at <= h.through || uint64(r.Link.Previous) > h.through {
		return false
	}
	h.through = at
	return true
}

// A job is a request that is under way. Jobs are used again.
type job struct {
	number, fd, generation  uint32
	kind, tries             uint8
	placed, staked, proof   bool
	keyIsNew                bool
	hot                     *hot
	fetch                   fetch
	version, at, decided    uint64 // of a read that is placed; a commit's at is a position that its replicas must reach
	name, by, body, verdict []byte
	change                  change
	checks                  []sequencer.Check
	began                   int64
}

type round struct {
	split sequencer.Split
	jobs  []*job
}

// A head is of a partition that this node lacks. For the others the replica's table serves, as in the product.
type head struct {
	id            id
	version, asOf uint64
}

type cachedBody struct {
	id         id
	version    uint64
	size, used uint32
}

const headSlots, cacheWays, cachedBytes = 1 << 18, 4, 64 << 10

type gateway struct {
	jobs, idle, later, again []*job
	round                    *round
	rounds, spareRounds      []*round
	sent                     event.SentSet
	nextRequest              uint64
	heads                    []head
	cache                    []cachedBody
	cacheRoom                []byte
	cacheClock               uint32
	asks                     [2][6][]byte
	rules                    shadow

	// These are memory that is used again.
	op                        sequencer.Op
	claim                     sequencer.Read
	evidence                  sequencer.Commit
	opEvents                  [2]event.Event
	seen                      []sequencer.Seen
	fetches                   [1]sequencer.Fetch
	verdict                   event.Decision
	outcome                   event.Outcome
	frame, bodyRoom, textRoom []byte
}

var counts struct{ commits, byLeader, behind, moved, unheard, unsettled, sessionAsks, bodyAsks, bodyWaits, whole, readsMoved atomic.Int64 }

func report() {
	for range time.Tick(time.Second) {
		c := &counts
		fmt.Fprintln(os.Stderr, "counts", time.Now().Unix(), "node", *me, "commits", c.commits.Swap(0), "byLeader", c.byLeader.Swap(0), "behind", c.behind.Swap(0), "moved", c.moved.Swap(0),
			"unheard", c.unheard.Swap(0), "unsettled", c.unsettled.Swap(0), "sessionAsks", c.sessionAsks.Swap(0), "bodyAsks", c.bodyAsks.Swap(0), "bodyWaits", c.bodyWaits.Swap(0),
			"whole", c.whole.Swap(0), "readsMoved", c.readsMoved.Swap(0))
	}
}

func firstRequest(origin uint8) uint64 { return (uint64(origin) + 1) << 53 }

func (g *gateway) init(origin uint8) {
	g.nextRequest, g.round, g.frame, g.jobs = firstRequest(origin), new(round), make([]byte, frameBytes), []*job{nil}
	if g.sent.First = event.RequestID(g.nextRequest); *nodes > 3 {
		g.heads, g.cache, g.cacheRoom = offHeap[head](headSlots), make([]cachedBody, *cached), offHeap[byte](*cached*cachedBytes)
		clear(g.cacheRoom)
	}
}

func (l *loop) newJob(kind uint8, h *hot) *job {
	if len(l.idle) == 0 {
		l.jobs = append(l.jobs, &job{number: uint32(len(l.jobs))})
		l.idle = append(l.idle, l.jobs[len(l.jobs)-1])
	}
	j := l.idle[len(l.idle)-1]
	l.idle = l.idle[:len(l.idle)-1]
	j.kind, j.hot, j.tries, j.placed, j.staked, j.proof, j.keyIsNew, j.at = kind, h, 0, false, false, false, false, 0
	return j
}

func (l *loop) finish(j *job, r result) {
	r.fd, r.generation = j.fd, j.generation
	if l.answer(&r); j.body != nil {
		l.spare, j.body = append(l.spare, j.body[:0]), nil
	}
	l.idle = append(l.idle, j)
}

func asID(x id) readgate.ID { return *(*readgate.ID)(unsafe.Pointer(&x)) }

func claim(x id, asOf uint64) sequencer.Check {
	return sequencer.Check{Subject: asID(x), AsOf: readgate.Position(asOf)}
}

func (l *loop) headOf(x id) (version, asOf uint64) {
	if holds(x) {
		return l.state.headOf(x)
	} else if h := &l.heads[x[1]%headSlots]; h.id == x {
		return h.version, h.asOf
	}
	return 0, 0
}

func (l *loop) learn(x id, version, asOf uint64) {
	if !holds(x) {
		if h := &l.heads[x[1]%headSlots]; h.id != x || h.asOf < asOf {
			*h = head{x, version, asOf}
		}
	}
}

// way returns a shard's place in the cache, or else the one that was used longest ago.
func (l *loop) way(x id) (*cachedBody, []byte) {
	first := int(x[1]%uint64(len(l.cache))) &^ (cacheWays - 1)
	best := first
	for i := first; i < first+cacheWays; i++ {
		if l.cache[i].id == x {
			best = i
			break
		} else if l.cache[i].used < l.cache[best].used {
			best = i
		}
	}
	l.cacheClock++
	return &l.cache[best], l.cacheRoom[best*cachedBytes:][:cachedBytes]
}

func (l *loop) bodyOf(x id, version uint64) []byte {
	if holds(x) {
		return l.state.bodyOf(x, version)
	} else if c, room := l.way(x); c.id == x && c.version == version {
		c.used = l.cacheClock
		return room[:c.size]
	}
	return nil
}

func (l *loop) keep(x id, version uint64, body []byte) {
	if !holds(x) && len(body) <= cachedBytes {
		c, room := l.way(x)
		*c = cachedBody{x, version, uint32(copy(room, body)), l.cacheClock}
	}
}

func (l *loop) ask(kind uint32, a ask) {
	out := &l.asks[kind-sessionAsks][replicaOf(a.subject)]
	if len(*out) == 0 {
		*out = append(append(*out, make([]byte, frameBytes)...), l.origin)
	}
	*out = append(*out, raw(&a)...)
}

func (l *loop) askForSession(j *job, notBefore uint64) {
	counts.sessionAsks.Add(1)
	l.ask(sessionAsks, ask{j.hot.id, j.change.key, notBefore, j.number})
}

func (l *loop) sendAsks() {
	for kind := range l.asks {
		for to, frame := range l.asks[kind] {
			if len(frame) > 0 {
				l.post(to, uint32(sessionAsks+kind), frame)
				l.asks[kind][to] = frame[:0]
			}
		}
	}
}

func (l *loop) enter(j *job) {
	l.round.split.Add(&l.op)
	l.round.jobs = append(l.round.jobs, j)
}

func (l *loop) begin(c *conn, o *op, r *request) {
	if c.hot == nil || c.hot.id != o.session {
		c.hot = hotOf(o.session)
	}
	j := l.newJob(readOp, c.hot)
	j.fd, j.generation, j.fetch, j.name = o.fd, o.generation, fetch{o.shard, l.nextRequest}, append(j.name[:0], r.shard...)
	if r.get {
		l.nextRequest++
		l.guess(j)
		return
	}
	counts.commits.Add(1)
	if len(l.spare) == 0 {
		l.spare = append(l.spare, make([]byte, 0, 64<<10))
	}
	key := idOf(r.key)
	j.kind, j.began, j.by = commitOp, l.now, append(j.by[:0], r.session...)
	j.body, l.spare = append(l.spare[len(l.spare)-1], r.body...), l.spare[:len(l.spare)-1] // which may overwrite the request
	j.change = change{key: id{key[0] ^ o.session[0], key[1] ^ o.session[1]}, checksum: xxh3.Hash(j.body), digest: highwayhash.Sum64(j.body, hashKey)}
	l.judge(j)
}

func (l *loop) guess(j *job) {
	version, asOf := l.headOf(j.fetch.shard)
	l.bodyRoom = append(append(l.bodyRoom[:0], raw(&j.fetch)...), j.name...)
	l.claim, l.opEvents[0] = sequencer.Read{Check: claim(j.fetch.shard, asOf), Version: readgate.Position(version)}, event.Event{Kind: event.KindRead, Owner: asID(j.hot.id), Body: l.bodyRoom}
	l.op = sequencer.Op{Read: &l.claim, Events: l.opEvents[:1]}
	l.enter(j)
}

func (l *loop) delivered(o *op) {
	j := l.newJob(deliveredOp, hotOf(o.session))
	j.fetch = fetch{o.shard, o.at}
	l.opEvents[0] = event.Event{Kind: event.KindDelivered, Owner: asID(o.session), Body: raw(&j.fetch)}
	l.op = sequencer.Op{Events: l.opEvents[:1]}
	l.enter(j)
}

func (l *loop) judge(j *job) {
	h, target := j.hot, j.fetch.shard
	h.Lock()
	defer h.Unlock()
	if h.latest > h.through || !j.keyIsNew && slices.Contains(h.keys, uint32(j.change.key[1])) {
		l.askForSession(j, h.latest)
		return
	}
	for i := range h.reads {
		if prefetch(unsafe.Pointer(&l.shards[h.reads[i].shard[1]%shardSlots])); h.reads[i].awaitsDelivery && l.now-j.began < 250e6 {
			if j.tries++; j.tries%8 == 0 { // another node may have had the proof
				l.askForSession(j, h.through+1)
			} else {
				counts.unsettled.Add(1)
				l.later = append(l.later, j)
			}
			return
		}
	}
	if l.on&realRules != 0 {
		l.rules.takeView(&h.session, h.through)
	}
	o, ids, written, current, checked := &l.outcome, l.fetches[0].RequestIDs[:0], false, uint64(0), false
	*o, j.checks, l.seen = event.Outcome{Stale: o.Stale[:0], RequestID: event.RequestID(j.fetch.at), Verdict: readgate.Accepted, Hash: event.Highway}, j.checks[:0], l.seen[:0]
	for i := range h.reads {
		r := &h.reads[i]
		if r.shard == target && !r.awaitsDelivery {
			ids, written = append(ids, event.RequestID(firstRequest(r.origin)+uint64(r.slot))), written || r.at == r.version
		}
		if slices.ContainsFunc(h.reads[:i], func(earlier read) bool { return earlier.shard == r.shard }) {
			continue
		}
		version, asOf := l.headOf(r.shard)
		if asOf < r.at {
			version, asOf = r.version, r.at
		}
		if r.shard == target {
			current, checked = version, true
		}
		if j.checks, l.seen = append(j.checks, claim(r.shard, asOf)), append(l.seen, sequencer.Seen{Version: readgate.Position(r.version)}); version != r.version {
			var stale readgate.Stale
			stale.Name, stale.Version, stale.Current = unsafe.String(&h.names[r.name], r.nameBytes), readgate.Position(r.version), readgate.Position(version)
			o.Stale = append(o.Stale, stale)
		}
	}
	if !checked {
		version, asOf := l.headOf(target)
		current, j.checks = version, append(j.checks, claim(target, asOf))
	}
	d, events := &l.verdict, l.opEvents[1:]
	*d = event.Decision{Effect: event.Rejected, View: readgate.Position(h.through), Key: asID(j.change.key), Remembered: true}
	l.evidence = sequencer.Commit{
		Began: logTime(j.began), Session: claim(h.id, h.through), Key: claim(j.change.key, h.through), Checks: j.checks, Seen: l.seen, Rules: sequencer.Under(&l.cluster.Settings.Rules),
	}
	switch l.fetches[0].RequestIDs = ids; {
	case len(o.Stale) > 0:
		o.Verdict = readgate.StaleRead
		slices.SortFunc(o.Stale, func(a, b readgate.Stale) int { return a.Compare(b.Subject) })
	case current != 0 && len(ids) == 0:
		o.Verdict, o.Shards = readgate.UnreadTarget, []string{string(j.name)}
	default:
		if d.Effect, l.evidence.Retires = event.AcceptedOnly, *scope == "commit"; !l.evidence.Retires {
			d.Effect, d.Written = event.Accepted, []string{string(j.name)}
		}
		c, base := j.change, []byte(nil)
		if current != 0 {
			if base, c.base = l.bodyOf(target, current), current; base == nil {
				counts.whole.Add(1)
			}
			if !written && l.on&proof != 0 {
				l.evidence.Fetches = l.fetches[:]
			}
		}
		middle, names := c.diff(base, j.body), wire.Writer(l.bodyRoom[:0])
		names.Bytes(&j.name)
		names.Bytes(&j.by)
		l.bodyRoom = append(append(names.Buffer(), raw(&c)...), middle...)
		l.opEvents[0], events = event.Event{Kind: event.KindRevision, Owner: asID(target), Body: l.bodyRoom}, l.opEvents[:]
	}
	le.PutUint64(o.Digest[:], j.change.digest)
	l.textRoom = wire.Append(l.textRoom[:0], o)
	d.Outcome = l.textRoom
	j.verdict = wire.Append(j.verdict[:0], d)
	l.opEvents[1] = event.Event{Kind: event.KindDecision, Owner: asID(h.id), Body: j.verdict}
	l.op = sequencer.Op{Commit: &l.evidence, Events: events}
	l.enter(j)
}

// resume goes on with a job that has waited for a tick or a replica.
func (l *loop) resume(j *job) {
	switch {
	case j.kind == commitOp:
		l.judge(j)
	case j.placed:
		l.build(j, nil)
	default:
		l.guess(j)
	}
}

func (l *loop) resumeAll() {
	l.again, l.later = l.later, l.again[:0]
	for _, j := range l.again {
		l.resume(j)
	}
}

func (l *loop) submitRound() {
	l.resumeAll()
	l.sendAsks()
	out := wire.Writer(append(l.frame[:frameBytes], l.origin))
	l.sent.Fields(&out)
	l.round.split.Fields(&out)
	l.frame = out.Buffer()
	if l.submit(l.frame); len(l.round.jobs) > 0 {
		if len(l.spareRounds) == 0 {
			l.spareRounds = append(l.spareRounds, new(round))
		}
		l.rounds, l.round, l.spareRounds = append(l.rounds, l.round), l.spareRounds[len(l.spareRounds)-1], l.spareRounds[:len(l.spareRounds)-1]
	}
}

func (l *loop) receiveFrame(in *results) {
	if in.kind == replies {
		l.takeReplies(in.frame[1:])
		l.release(in.frame)
	} else {
		l.takeResults(must(sequencer.DecodeResults(in.frame, nil)))
	}
	l.sendAsks()
}

// takeResults first brings the hot records up to date, with their misses overlapping, and then answers.
func (l *loop) takeResults(all []sequencer.Result) {
	r := l.rounds[0]
	check(r.split.Complete(all, func(*event.Event, *sequencer.Result) {}))
	for from := 0; from < len(all); from += 64 {
		jobs := r.jobs[from:min(from+64, len(all))]
		for _, j := range jobs {
			prefetch(unsafe.Pointer(j.hot))
		}
		for _, j := range jobs {
			j.hot.Lock()
			j.hot.expect()
			j.hot.Unlock()
		}
		for _, j := range jobs {
			if j.hot.Lock(); j.hot.rules != nil {
				j.hot.rules.Expect()
			}
			j.hot.Unlock()
		}
		for i, j := range jobs {
			if all[from+i].Status == sequencer.Placed {
				l.update(j, &all[from+i])
			}
		}
	}
	for i, j := range r.jobs {
		if i%16 == 0 && l.on&dating != 0 {
			l.poll()
		}
		next := r.jobs[min(i+2, len(all)-1)]
		prefetch(unsafe.Pointer(&conns[next.fd]))
		prefetch(unsafe.Pointer(&l.shards[next.fetch.shard[1]%shardSlots]))
		switch result := &all[i]; {
		case result.Status != sequencer.Placed:
			l.refresh(j, result)
		case j.kind == readOp:
			l.build(j, nil)
		case j.kind == commitOp:
			l.conclude(j, uint64(result.Position))
		default:
			l.idle = append(l.idle, j)
		}
	}
	r.split.Reset()
	r.jobs, l.rounds, l.spareRounds = r.jobs[:0], l.rounds[1:], append(l.spareRounds, r)
}

func (l *loop) update(j *job, r *sequencer.Result) {
	h, at := j.hot, uint64(r.Position)
	h.Lock()
	switch takes := h.takes(r); j.kind {
	case readOp:
		j.placed, j.version, j.at, j.decided, j.staked = true, uint64(r.Version), at, uint64(r.Decided), !r.Replaceable || l.on&proof == 0
		if l.learn(j.fetch.shard, j.version, at); takes {
			h.noteRead(&l.rules, l.on, &j.fetch, j.name, j.version, at)
		}
		j.weigh()
	case deliveredOp:
		if takes {
			h.replace(j.fetch.shard, j.fetch.at)
		}
	case commitOp:
		if len(r.Rejection) > 0 {
			counts.byLeader.Add(1)
			j.verdict = append(j.verdict[:0], r.Rejection...)
		}
		if check(wire.Unmarshal(j.verdict, &l.verdict)); takes {
			h.noteDecision(&l.rules, l.on, &l.verdict, at)
		}
		j.proof = l.verdict.Effect != event.Rejected // for a commit it means accepted
	}
	h.Unlock()
}

// weigh finds whether a fetch needs proof, if the hot record reaches its session's last decision.
func (j *job) weigh() {
	if !j.staked && j.hot.through >= j.decided {
		j.staked, j.proof = true, slices.ContainsFunc(j.hot.reads, func(r read) bool { return r.shard == j.fetch.shard && r.version != j.version && r.at < j.decided })
	}
}

func (l *loop) build(j *job, body []byte) {
	if !j.staked {
		j.hot.Lock()
		j.weigh()
		if j.hot.Unlock(); !j.staked {
			l.askForSession(j, j.decided)
			return
		}
	}
	status := uint16(200)
	if j.version == 0 {
		status = 404
	} else if body == nil {
		if body = l.bodyOf(j.fetch.shard, j.version); body == nil && holds(j.fetch.shard) {
			l.awaitBody(j, l.applied.Load())
			return
		} else if body == nil {
			counts.bodyAsks.Add(1)
			l.ask(bodyAsks, ask{subject: j.fetch.shard, at: j.version, job: j.number})
			return
		}
	}
	l.sent.Add(event.RequestID(j.fetch.at))
	l.finish(j, result{status: status, version: j.version, at: j.at, body: body, proof: j.proof})
}

// awaitBody waits for a replica that is behind. If the version is gone instead, the read is ordered again.
func (l *loop) awaitBody(j *job, applied uint64) {
	counts.bodyWaits.Add(1)
	if applied >= j.version {
		j.tries++
	}
	j.placed, l.later = j.tries < 2, append(l.later, j)
}

func (l *loop) conclude(j *job, at uint64) {
	if j.proof {
		l.learn(j.fetch.shard, at, at)
		l.keep(j.fetch.shard, at, j.body)
		l.textRoom = append(number(l.textRoom[:0], `{"position":`, at), '}')
		l.finish(j, result{status: 200, version: at, body: l.textRoom})
		return
	}
	check(wire.Unmarshal(j.verdict, &l.verdict))
	check(wire.Unmarshal(l.verdict.Outcome, &l.outcome))
	text := append(l.textRoom[:0], `{"code":"stale_read","stale":[`...)
	for _, s := range l.outcome.Stale {
		text = append(number(number(append(append(text, `{"shard":"`...), s.Name...), `","read":`, uint64(s.Version)), `,"current":`, uint64(s.Current)), "},"...)
	}
	if text = text[:len(text)-1]; l.outcome.Verdict == readgate.UnreadTarget {
		text = append(append(append(text[:0], `{"code":"unread_target","shards":["`...), j.name...), '"')
	}
	l.textRoom = append(number(text, `],"position":`, at), '}')
	l.finish(j, result{status: 409, body: l.textRoom})
}

// refresh looks up again what the leader has not borne out.
func (l *loop) refresh(j *job, r *sequencer.Result) {
	askForHead := func(x id) {
		if !holds(x) {
			l.ask(bodyAsks, ask{subject: x})
		}
	}
	switch {
	case j.kind == readOp:
		counts.readsMoved.Add(1)
		askForHead(j.fetch.shard)
	case r.Status == sequencer.Behind:
		counts.behind.Add(1)
		l.askForSession(j, uint64(r.Position))
		return
	case r.Status == sequencer.Moved:
		counts.moved.Add(1)
		for _, i := range r.Moved {
			askForHead(*(*id)(unsafe.Pointer(&j.checks[i].Subject)))
		}
	case r.Status == sequencer.Unheard:
		counts.unheard.Add(1)
	default:
		l.finish(j, result{status: 503})
		return
	}
	l.later = append(l.later, j)
}

func (l *loop) takeReplies(b []byte) {
	for i := 0; len(b) > 0; i++ {
		r := (*reply)(unsafe.Pointer(&b[0]))
		j, rest := l.jobs[r.job], b[replyBytes:][:r.size]
		if b = b[replyBytes+int(r.size):]; i%16 == 0 && l.on&dating != 0 {
			l.poll()
		}
		if !r.ofSession {
			if l.learn(r.subject, r.version, r.asOf); r.found {
				l.keep(r.subject, j.version, rest)
				l.build(j, rest)
			} else if j != nil {
				l.awaitBody(j, r.asOf)
			}
			continue
		}
		h := j.hot
		if h.Lock(); r.asOf > h.through {
			h.through, h.decided = r.asOf, r.version
			h.reads = append(h.reads[:0], unsafe.Slice((*read)(unsafe.Pointer(unsafe.SliceData(rest))), r.reads/uint32(unsafe.Sizeof(read{})))...)
			h.names = append(h.names[:0], rest[r.reads:][:r.names]...)
			h.keys = append(h.keys[:0], unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(rest[r.reads+r.names:]))), r.keys/4)...)
			if h.rules, rest = new(rules.State), rest[r.reads+r.names+r.keys:]; len(rest) > 0 {
				check(wire.Unmarshal(bytes.Clone(rest), h.rules))
			}
		}
		if h.Unlock(); j.kind == commitOp && r.keyUsed { // the swarm never retries without a fault, so only the look-up is real
			l.finish(j, result{status: 410, body: []byte(`{"code":"key_expired"}`)})
		} else {
			j.keyIsNew = true
			l.resume(j)
		}
	}
}
