package monitor

import (
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/server/httpapi"
)

const (
	// maxRows bounds the rejections that a node keeps, and the rows of any list.
	maxRows = 25
	// maxCauses bounds what is kept of one rejection, which may name thousands.
	maxCauses = 3
)

// A Rejection is a commit that was decided against.
type Rejection struct {
	Time     time.Time         `json:"time"`
	Position readgate.Position `json:"position"`
	Session  string            `json:"session"`
	Verdict  readgate.Code     `json:"verdict"`
	Causes   []Cause           `json:"causes"`
	More     int               `json:"more"` // causes that were left out
}

// A Cause is a shard or a listing that a rejection named. Only a stale read has
// more than a name.
type Cause struct {
	Name    string            `json:"name"`
	Listing bool              `json:"listing"`
	Read    readgate.Position `json:"read"`
	Current readgate.Position `json:"current"`
	By      string            `json:"by"`
	Carried bool              `json:"carried"`
}

// Names are cloned wherever they are kept, since each may be part of a much
// longer string.
func causeOf(s *readgate.Stale) Cause {
	return Cause{Name: strings.Clone(s.Name), Listing: s.Listing, Read: s.Version, Current: s.Current, By: strings.Clone(s.By), Carried: s.Carried}
}

type rejections struct {
	mu     sync.Mutex
	recent ring[Rejection]
}

func (r *rejections) add(e *httpapi.Event) {
	o := &e.Outcome
	rejection := Rejection{Time: e.Began.Add(e.Duration), Position: o.Position, Session: strings.Clone(e.Session), Verdict: verdictNames[o.Verdict]}
	for i := range min(len(o.Stale), maxCauses) {
		rejection.Causes = append(rejection.Causes, causeOf(&o.Stale[i]))
	}
	for i := range min(len(o.Shards), maxCauses) {
		rejection.Causes = append(rejection.Causes, Cause{Name: strings.Clone(o.Shards[i])})
	}
	rejection.More = len(o.Stale) + len(o.Shards) - len(rejection.Causes)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent.push(rejection, maxRows)
}

func (r *rejections) latest() []Rejection {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.recent.latest(maxRows)
}
