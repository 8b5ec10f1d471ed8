package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
)

type entry struct {
	copies []*Op
	answer *Op
	pos    int64
	lostAt int64 // the floor of the loss that took it, or MaxInt64
	hashes map[string]string
	known  int64 // when some client first knew of it
	held   []heldRead
}

type heldRead struct {
	shard          string
	by             *entry
	decided, named bool
	at             *Op
}

func checkLedger(ops []*Op) *Verdict {
	v := &Verdict{Checked: map[string]int{}, Violations: map[string][]string{}, Notes: map[string]int{}}
	ops = slices.DeleteFunc(slices.Clone(ops), func(o *Op) bool { return o.Role == "hangup" })
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.T1, b.T1) })
	kind := map[string][]*Op{}
	entries, receipts := map[int64]*entry{}, map[int64]*Op{}
	for _, o := range ops {
		kind[o.Kind] = append(kind[o.Kind], o)
		if o.Sess != "" {
			v.Requests++
			v.Notes[fmt.Sprint("answers: ", o.Kind, " ", o.Status, " ", o.Code, " ", o.Obs)]++
			if !o.failed() {
				v.hold("api", slices.Contains([]int{200, 204, 304, 401, 409, 410}, o.Status) || o.Status == 404 && (o.Shard[:2] == "r/" || o.Shard[:2] == "ou"), "%v", o)
			}
		}
		switch o.Kind {
		case "trouble":
			v.hold(o.Code, false, "at %.1f s: %s", float64(o.T0)/1e6, o.Note)
		case "fault":
			v.Faults = append(v.Faults, fmt.Sprintf("fault %s %.1f to %.1f s", o.Note, float64(o.T0)/1e6, float64(o.T1)/1e6))
		case "commit":
			if entries[o.Req] == nil {
				entries[o.Req] = &entry{lostAt: math.MaxInt64, known: math.MaxInt64, hashes: map[string]string{}}
			}
			entries[o.Req].copies = append(entries[o.Req].copies, o)
		}
		if o.Role == "audit" && o.Shard[:2] == "r/" && !o.failed() {
			req, _ := strconv.ParseInt(o.Shard[2:], 10, 64)
			receipts[req] = o
		}
	}
	// A loss that a leader proposed counts if some answer has its floor, or a position before the next one's.
	var losses []*Op
	proposed := slices.SortedFunc(slices.Values(kind["loss"]), func(a, b *Op) int { return cmp.Compare(a.Ver, b.Ver) })
	for i, l := range proposed {
		if i+1 < len(proposed) && proposed[i+1].Since < l.Ver && !slices.ContainsFunc(ops, func(o *Op) bool { return o.Sess != "" && o.Ver >= l.Ver && o.Ver < proposed[i+1].Ver }) {
			continue
		}
		l.T1 = math.MaxInt64 // when a client first saw it
		if j := slices.IndexFunc(ops, func(o *Op) bool { return o.Sess != "" && o.Ver >= l.Ver }); j >= 0 {
			l.T1 = ops[j].T1
		}
		for _, w := range kind["vouching"] {
			if w.T0 < l.T1 {
				l.T0, l.More = w.T0, w.More
			}
		}
		losses = append(losses, l)
		v.Notes["quarantines"]++
	}
	lossOf := func(pos int64) *Op {
		for _, l := range losses {
			if l.Since < pos && pos < l.Ver {
				return l
			}
		}
		return nil
	}
	isFloor := func(ver int64) bool { return slices.ContainsFunc(losses, func(l *Op) bool { return l.Ver == ver }) }
	writer := func(o *Op) *entry {
		req, _ := strconv.ParseInt(strings.TrimPrefix(o.Text, "w"), 10, 64)
		return entries[req]
	}
	// Promise 5. A key that a loss took may run once more; its later run is then an entry of its own, which is not judged.
	reran := map[*entry]bool{}
	for _, e := range entries {
		var latest *Op // its latest outcome; a loss must lie between any two
		for _, o := range e.copies {
			if o.outcome() {
				if latest != nil && (!o.Replayed || o.Status != latest.Status || o.Ver != latest.Ver) {
					v.hold("5 once after a loss", slices.ContainsFunc(losses, func(l *Op) bool {
						return latest.T0 < l.T1 && o.T1 > l.T0 && (latest.Status != 200 || lossOf(latest.Ver) == l)
					}), "%v and %v", latest, o)
				}
				latest = o
			}
			switch {
			case !o.outcome():
			case e.answer == nil:
				if e.answer = o; o.Status == 200 {
					e.pos, e.known = o.Ver, o.T1
				}
			default:
				same := outcomeOf(o)+o.Obs == outcomeOf(e.answer)+e.answer.Obs && o.Replayed
				if !same && slices.ContainsFunc(losses, func(l *Op) bool {
					return l.More && e.answer.T0 < l.T1 && o.T1 > l.T0 && (e.pos == 0 || lossOf(e.pos) != nil)
				}) {
					v.Notes["a lost key ran again"]++
					reran[e] = reran[e] || o.Status == 200
				} else {
					v.hold("5 one outcome", same, "%v and %v", e.answer, o)
				}
			}
		}
	}
	for _, o := range append(kind["feed"], kind["get"]...) { // commits that got no answer
		for _, x := range o.Feed {
			for _, s := range x.Shards {
				if req, err := strconv.ParseInt(strings.TrimPrefix(s, "r/"), 10, 64); err == nil && entries[req].pos == 0 {
					entries[req].pos = x.Position
				}
			}
		}
		if e := writer(o); o.Text != "" && v.hold("content", e != nil, "nobody wrote %v", o) {
			if e.known = min(e.known, o.T1); e.pos == 0 && !isFloor(o.Ver) {
				e.pos = o.Ver
			}
		}
	}
	var order []*entry
	vague := map[string]bool{} // shards with a write whose place is unknown
	for req, e := range entries {
		if e.pos != 0 && e.answer != nil && e.answer.Status != 200 && lossOf(e.pos) == nil && !reran[e] {
			v.hold("5 one outcome", false, "applied at %d: %v", e.pos, e.answer)
		}
		if l := lossOf(e.pos); l != nil {
			e.lostAt = l.Ver
			if e.answer != nil && e.answer.Status == 200 || e.known < math.MaxInt64 {
				v.hold("1 durable: true vouch", l.More, "lost at %d: %v", e.pos, e.copies[0])
				v.Notes["commits lost by a vouch that may lose them"]++
			}
		}
		r := receipts[req]
		if e.pos != 0 && r != nil && !reran[e] {
			v.hold("1 durable", (r.Status == 200) == (e.lostAt == math.MaxInt64), "at %d, lost %v, but %v: %v", e.pos, e.lostAt != math.MaxInt64, r, e.copies[0])
		}
		if e.pos != 0 {
			order = append(order, e)
		}
		if reran[e] || e.pos == 0 && e.known < math.MaxInt64 {
			for _, w := range e.copies[0].Writes {
				vague[w.Shard] = true
			}
		}
	}
	v.Notes["shards with a write whose place is unknown"] = len(vague)
	slices.SortFunc(order, func(a, b *entry) int { return cmp.Compare(a.pos, b.pos) })
	hist, texts := map[string][]*entry{}, map[*entry]map[string][]byte{}
	// head is the last write of a shard before a position, among those that had not been lost by then.
	head := func(shard string, pos int64) *entry {
		h := hist[shard]
		for i := sort.Search(len(h), func(i int) bool { return h[i].pos >= pos }) - 1; i >= 0; i-- {
			if h[i].lostAt > pos {
				return h[i]
			}
		}
		return nil
	}
	for i, e := range order {
		v.hold("2 total order", i == 0 || order[i-1].pos != e.pos, "twice: %v", e.copies[0])
		texts[e] = map[string][]byte{}
		for _, w := range e.copies[0].Writes {
			b, _ := apply(texts[head(w.Shard, e.pos)][w.Shard], w)
			if e.hashes[w.Shard] = hash(b); w.Shard[:2] == "lo" {
				texts[e][w.Shard] = b
			}
			hist[w.Shard] = append(hist[w.Shard], e)
		}
	}
	var known []point
	for _, o := range ops {
		if o.Sess != "" && o.Status < 400 && (len(known) == 0 || o.Ver > known[len(known)-1].pos) {
			known = append(known, point{o.T1, o.Ver})
		}
	}
	floor := (&world{known: known}).floor
	for _, e := range order {
		v.hold("2 total order", e.pos > floor(e.copies[0].T0), "at %d, below %d: %v", e.pos, floor(e.copies[0].T0), e.copies[0])
	}
	for _, o := range kind["get"] {
		e := writer(o)
		if e == nil || e.pos == 0 || reran[e] || o.Shard[:2] == "r/" {
			continue
		}
		lo := max(floor(o.T0), o.Ver)
		h := head(o.Shard, lo+1)
		v.hold("3 linearizable", e.lostAt > max(lo, o.Ver) && (h == nil || h.pos <= e.pos), "written at %d, lost at %d, and %d was known: %v", e.pos, e.lostAt, lo, o)
		v.hold("version", o.Ver == e.pos && !slices.ContainsFunc(losses, func(l *Op) bool { return l.Ver > e.pos && l.Ver <= lo }) || o.Ver > e.pos && isFloor(o.Ver), "written at %d: %v", e.pos, o)
		v.hold("content", vague[o.Shard] && o.Shard[:2] == "lo" || e.hashes[o.Shard] == o.Hash, "%v", o)
	}
	for _, o := range kind["feed"] {
		since, err := strconv.ParseInt(o.Q, 10, 64)
		if v.Notes[fmt.Sprint("answers: feed ", o.Status)]++; o.Status != 200 || err != nil {
			continue
		}
		got, ok := map[int64]bool{}, lossOf(since) == nil || o.Ver < lossOf(since).Ver
		for _, x := range o.Feed {
			got[x.Position] = true
		}
		for i := sort.Search(len(order), func(i int) bool { return order[i].pos > since }); i < len(order) && order[i].pos <= o.Ver; i++ {
			ok = ok && got[order[i].pos] == (order[i].lostAt > o.Ver)
		}
		v.hold("feed", ok && o.Ver >= since, "%v", o)
	}
	// mode says whether the cluster may have observed, and may have enforced, at some time in a span.
	toggles := slices.SortedFunc(slices.Values(append(kind["observe=true"], kind["observe=false"]...)), func(a, b *Op) int { return cmp.Compare(a.T0, b.T0) })
	mode := func(from, to int64) (observed, enforced bool) {
		enforced = true
		for _, t := range toggles {
			if t.T0 > to {
				break
			}
			if on := t.Kind == "observe=true"; t.Status == 200 && t.T1 < from && !slices.ContainsFunc(losses, func(l *Op) bool { return l.More && t.T0 < l.T1 && to > l.T0 }) {
				observed, enforced = on, !on
			} else {
				observed, enforced = observed || on, enforced || !on
			}
		}
		return observed, enforced
	}
	type mind struct {
		reads      []heldRead
		seen       map[string]int64
		unanswered []*Op // fetches
		between    []*Op // fetches that may have followed an accept in scope commit
		since      int64 // when its memory began: the answer to its last reset, or its first request
		wasReset   bool
		pruned     int64
		streak     int // attempts that replaced reads have cost since its last accept
		last       []*Op
	}
	minds, away := map[string]*mind{}, timelineOf(ops)
	observedAccepts, wouldReject := 0, 0
	for _, o := range ops {
		if o.Sess == "" || o.Role == "audit" {
			continue
		}
		m := minds[o.Sess]
		if m == nil {
			m = &mind{seen: map[string]int64{}, since: o.T0}
			minds[o.Sess] = m
		}
		before := m.last
		m.last = append(m.last, o)
		switch e := entries[o.Req]; o.Kind {
		case "reset":
			if o.Status == 204 {
				m.reads, m.since, m.wasReset, m.pruned = nil, o.T1, true, 0
				m.unanswered, m.between = nil, nil
			}
		case "get", "drop":
			if o.Status == lost && o.Kind == "get" {
				m.unanswered = append(m.unanswered, o)
			}
			if w := writer(o); w != nil {
				v.hold("3 never backward", o.Ver >= m.seen[o.Shard], "it had seen %d: %v", m.seen[o.Shard], o)
				m.seen[o.Shard] = o.Ver
				m.reads = append(slices.DeleteFunc(slices.Clone(m.reads), func(r heldRead) bool { return r.shard == o.Shard && r.decided }), heldRead{shard: o.Shard, by: w, at: o})
			}
		case "commit":
			// A request is judged by the reads at its first copy that reached a node.
			first := slices.IndexFunc(e.copies, func(c *Op) bool { return c.Status != notSent && c.Status != 401 })
			if first >= 0 && e.copies[first] == o {
				e.held = slices.Clone(m.reads)
			}
			if o.Code == "session_pruned" {
				m.pruned = cmp.Or(m.pruned, o.T1)
			}
			last := slices.IndexFunc(e.copies, func(c *Op) bool { return !c.failed() && c.Status != 401 })
			if last < 0 || e.copies[last] != o {
				continue
			}
			sent := e.copies[first].T0
			reached := slices.DeleteFunc(slices.Clone(e.copies), func(c *Op) bool { return c.Status == 401 })
			if o.Replayed && o.outcome() { // it was decided at some time since, so a fetch meanwhile may have replaced what it was checked against
				m.reads = slices.DeleteFunc(slices.Clone(m.reads), func(r heldRead) bool {
					return r.at.T1 < sent && slices.ContainsFunc(m.reads, func(x heldRead) bool { return x.shard == r.shard && x.at.T0 > sent })
				})
			}
			mayObserve, mayEnforce := mode(sent, o.T1)
			if strings.HasPrefix(o.Sess, "watched/") {
				mayObserve, mayEnforce = true, false
				if e.pos != 0 {
					observedAccepts++
					if o.wouldReject() {
						wouldReject++
					}
				}
			}
			if o.Status == 409 || o.Code == "session_pruned" && len(losses) == 0 {
				v.hold("OB1 observed commits pass", mayEnforce, "%v, first %v", o, e.copies[first])
			}
			if e.pos != 0 && o.Status == 200 {
				if o.Obs != "" {
					v.hold("OB3 enforced", mayObserve, "%v", o)
				}
				var stale []heldRead
				for _, r := range e.held {
					if h := head(r.shard, e.pos); r.by.pos != 0 && !reran[r.by] && (r.by.lostAt < e.pos || h != nil && h.pos > r.by.pos) {
						stale = append(stale, r)
					}
				}
				silent, loss := false, (*Op)(nil)
				for i, l := range losses {
					if i+1 < len(losses) && losses[i+1].Ver < e.pos || e.pos < l.Ver || m.since > l.T0 && m.wasReset {
						continue
					}
					lifted := slices.IndexFunc(kind["lift"], func(x *Op) bool { return x.T1 > l.T0 && x.T0 < o.T1 })
					heard := lifted < 0 || !o.wouldReject() && slices.ContainsFunc(before, func(p *Op) bool {
						return p.T0 > l.T0 && p.T1 < kind["lift"][lifted].T0 && !p.failed() && p.Status != 401 && p.Kind != "reset"
					})
					if v.hold("4 quarantine", !heard, "after the loss at %d: %v", l.Ver, o) && m.since < l.T0 {
						silent, loss = true, l
					}
				}
				v.hold("4 pruned stays so", m.pruned == 0 || m.pruned > sent || silent || o.wouldReject(), "%v", o)
				retried := slices.ContainsFunc(stale, func(r heldRead) bool { // only fetches since its first copy have replaced them
					return !slices.ContainsFunc(m.reads, func(x heldRead) bool { return x.at == r.at })
				}) && !slices.ContainsFunc(stale, func(r heldRead) bool {
					return slices.ContainsFunc(m.reads, func(x heldRead) bool { return x.at == r.at })
				})
				// refetch is the session's first fetch, since the first copy, of the version that the commit was accepted on.
				refetch := func(shard string) *Op {
					i := slices.IndexFunc(before, func(p *Op) bool {
						return p.Kind == "get" && p.Shard == shard && p.T0 > sent && writer(p) != nil && writer(p) == head(shard, e.pos)
					})
					if i < 0 {
						return nil
					}
					return before[i]
				}
				switch {
				case len(stale) == 0 || o.wouldReject():
					v.hold("2 reads current", true, "")
				case silent && !slices.ContainsFunc(stale, func(r heldRead) bool { return r.at.T0 > loss.T1 || r.at.Ver >= loss.Ver }):
					v.Notes[silentAgent]++
				case retried:
					why := ""
					for _, r := range stale {
						if why = ""; refetch(r.shard) != nil {
							why = away.staleRetry(reached, refetch(r.shard), cmp.Or(when(r.named, hiddenCopy), when(m.streak >= 2, twoSetbacks)))
						}
						if why == "" {
							break
						}
					}
					v.excuse("2 reads current: retry", why, "%s@%d: first %v, then %v", stale[0].shard, stale[0].by.pos, e.copies[first], o)
				default:
					v.hold("2 reads current", false, "%s@%d: %v", stale[0].shard, stale[0].by.pos, o)
				}
				blind := false
				for _, w := range o.Writes {
					had := slices.ContainsFunc(e.held, func(r heldRead) bool { return r.shard == w.Shard })
					unseen := w.Op == "append" && (!had || slices.ContainsFunc(stale, func(r heldRead) bool { return r.shard == w.Shard }))
					if h := head(w.Shard, e.pos); !had && h != nil && !o.wouldReject() && (w.Op != "append" || o.Scope != "session") {
						why := when(slices.ContainsFunc(m.unanswered, func(p *Op) bool {
							return p.Shard == w.Shard && slices.ContainsFunc(h.copies, func(c *Op) bool { return c.T0 < p.T1 }) && away.unwitnessed(p, e.copies)
						}), lostAnswer)
						if slices.ContainsFunc(m.between, func(p *Op) bool { return p.Shard == w.Shard && writer(p) == h }) {
							why = "a fetch between two copies permitted a later write, in scope commit"
						} else if f := refetch(w.Shard); f != nil && why == "" {
							why = away.staleRetry(reached, f, hiddenBlind)
						}
						v.excuse("6 no unread target", why, "%s: first %v, then %v", w.Shard, e.copies[first], o)
					}
					if m.seen[w.Shard] = max(m.seen[w.Shard], e.pos); !unseen {
						m.reads = slices.DeleteFunc(slices.Clone(m.reads), func(r heldRead) bool { return r.shard == w.Shard && r.by.pos < e.pos })
						if !slices.ContainsFunc(m.reads, func(r heldRead) bool { return r.shard == w.Shard }) { // or else it has fetched the shard since the accept
							m.reads = append(m.reads, heldRead{shard: w.Shard, by: e, at: o})
						}
					}
					blind = blind || unseen
				}
				if m.streak = 0; o.Scope == "commit" {
					m.unanswered, m.between = nil, nil
					for _, r := range m.reads { // a fetch since its first copy may have followed the accept, and so still counts
						if r.at.T0 > sent && r.at.Kind == "get" {
							m.between = append(m.between, r.at)
						}
					}
					m.reads = nil
				}
			}
			if o.Code == "stale_read" && !o.Replayed && slices.ContainsFunc(o.Stale, func(s Stale) bool { return m.seen[s.Shard] > s.Read }) && last > first {
				v.Notes["retries that were rejected in spite of a newer fetch"]++
			}
			if o.Code == "stale_read" && !slices.ContainsFunc(o.Stale, func(s Stale) bool { return m.seen[s.Shard] <= s.Read }) { // replaced reads alone have cost it
				m.streak++
			}
			for i := range m.reads {
				if r := &m.reads[i]; o.outcome() {
					r.decided = true
					r.named = r.named || slices.ContainsFunc(o.Stale, func(s Stale) bool { return s.Shard == r.shard })
				}
			}
		}
	}
	for _, o := range kind["observed"] {
		v.Faults = append(v.Faults, fmt.Sprintf("the watched token had %d accepts, %d with a verdict; readgate observed: %.200q", observedAccepts, wouldReject, o.Note))
	}
	return v
}

func (o *Op) wouldReject() bool { return o.Obs != "" && o.Obs != "accepted" }
