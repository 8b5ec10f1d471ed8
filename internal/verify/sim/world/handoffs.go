package world

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// launch sends a launcher's request, and one with a key again until it has an answer, and sometimes once more.
func (a *agent) launch(kind history.Kind, target string, h history.Handoff, body object) history.Op {
	r := request{op: history.Op{Kind: kind, Key: pick("", a.unique("key"), a.unique("key"))}, method: http.MethodPost, target: target, body: marshal(body)}
	for {
		r.op.Handoff = new(h)
		x := a.send(r)
		if r.op.Key == "" || a.stopping || !x.Unknown() && chance(0.8) {
			return *x.Op
		}
		time.Sleep(spread(time.Millisecond, a.pace))
	}
}

// someNames returns shards and prefixes, of which the session has read most.
func (a *agent) someNames() []string {
	if a.prefix != "" {
		return []string{a.prefix}
	}
	names := some(pick(1, 2, 5), slices.Sorted(maps.Keys(a.memory)))
	if chance(0.1) || len(names) == 0 {
		names = append(names, pick(partsBoard, partsBoard, partsLedger, pick(prefixes...)))
	}
	return names
}

func (a *agent) copyFrom(route string, h history.Handoff) {
	body := object{"from": h.From}
	if !h.All {
		body["only"] = h.Names
	}
	a.unsure = true
	if a.launch(history.Copy, "/v1/session/"+route, h, body).Status == http.StatusOK {
		a.reach("reads copied by a " + route)
	}
}

// delegate has a child do a task between a fork and a join. Sometimes the child goes on in its parent's place.
func (a *agent) delegate(task func()) {
	if a.scope != readgate.ScopeSession {
		return
	}
	parent, fork := a.recollection, history.Handoff{From: a.session, All: chance(0.7)}
	if !fork.All {
		fork.Names = a.someNames()
	}
	a.forget()
	a.copyFrom("fork", fork)
	child := a.session
	if chance(0.3) { // it knows what it was told, and may write on the strength of that
		a.memory = maps.Clone(parent.memory)
	}
	if task(); chance(0.3) && !a.stopping { // the next child has the same name
		a.startAgain()
		a.copyFrom("fork", fork)
		task()
	}
	if chance(0.7) {
		a.session, a.recollection = fork.From, parent
		a.copyFrom("join", history.Handoff{From: child, All: true})
	}
}

// compact resets the session, and keeps some of its reads.
func (a *agent) compact() {
	h := history.Handoff{Names: a.someNames()}
	switch op := a.launch(history.Reset, "/v1/session/reset", h, object{"keep": h.Names}); {
	case op.Unknown():
		a.forget()
	case op.Status == http.StatusNoContent:
		a.reach("reads kept through a reset")
		if a.unsure = true; chance(0.7) {
			clear(a.memory)
		}
	}
}
