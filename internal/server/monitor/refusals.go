package monitor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// A Refusal stands for the agents' requests of one kind that were refused with one code, for a fault of their own.
// Many have no session, such as those with a wrong token, so no other list can show them.
type Refusal struct {
	Kind  edge.Kind     `json:"kind"`
	Code  readgate.Code `json:"code"`
	Count int           `json:"count"`
	Since time.Time     `json:"since"`
	Last  time.Time     `json:"last"`
	// These are of the last one, if it got so far.
	Session string `json:"session"`
	Shard   string `json:"shard"`
}

// refused reports whether an agent's request was turned away for a fault of its own. A read that finds nothing was served.
func refused(e *edge.Event) bool {
	switch e.Code {
	case "", readgate.Unavailable, readgate.Overloaded:
		return false
	case api.NotFound:
		return e.Kind == edge.KindCommit
	}
	return e.Outcome.Verdict == 0 && fromAgents(e.Kind)
}

func fromAgents(kind edge.Kind) bool {
	return kind != edge.KindPublic && kind != edge.KindAdmin
}

type refusalKey struct {
	kind edge.Kind
	code readgate.Code
}

type refusalTable map[refusalKey]Refusal

func (t refusalTable) add(r Refusal) {
	key := refusalKey{r.Kind, r.Code}
	if known, ok := t[key]; ok {
		if known.Last.After(r.Last) {
			known, r = r, known
		}
		if r.Count += known.Count; known.Since.Before(r.Since) {
			r.Since = known.Since
		}
	}
	t[key] = r
}

// sorted returns the most frequent first.
func (t refusalTable) sorted() []Refusal {
	return slices.SortedFunc(maps.Values(t), func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Code, b.Code), cmp.Compare(a.Kind, b.Kind))
	})
}

// refusals are those of one node. A row goes once it has had no new one for forgetAfter.
type refusals struct {
	mu    sync.Mutex
	table refusalTable
}

func (r *refusals) note(e *edge.Event) {
	now := time.Now()
	latest := Refusal{Kind: e.Kind, Code: e.Code, Count: 1, Since: now, Last: now, Session: strings.Clone(e.Session)}
	if readgate.ValidShard(e.Shard) {
		latest.Shard = strings.Clone(access.Redact(e.Shard))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expire(now)
	r.table.add(latest)
}

func (r *refusals) list() []Refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expire(time.Now())
	return r.table.sorted()
}

func (r *refusals) expire(now time.Time) {
	maps.DeleteFunc(r.table, func(_ refusalKey, row Refusal) bool { return now.Sub(row.Last) >= forgetAfter })
}

func mergeRefusals(reports []*report) []Refusal {
	all := refusalTable{}
	for _, r := range reports {
		for _, row := range r.Refusals {
			all.add(row)
		}
	}
	return all.sorted()
}
