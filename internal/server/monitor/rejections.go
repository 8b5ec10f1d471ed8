package monitor

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/net/wire"
	"readgate/internal/server/edge"
)

const (
	// maxRows bounds the rows of any list that a node reports.
	maxRows = 50
	// These bound what is kept of one rejection, which may name thousands. The names may pass maxNamesBytes by one cause's.
	maxCauses, maxNamesBytes = 50, 4 << 10
)

// A Rejection is a commit that was decided against, or refused for a fault of its own.
type Rejection struct {
	Time time.Time `json:"time"`
	// Position is that of the decision. For a refusal or a replay, it is the latest
	// position that the node knew.
	Position readgate.Position `json:"position"`
	Session  string            `json:"session"`
	Code     readgate.Code     `json:"code"`
	Replayed bool              `json:"replayed"`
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
	By      string            `json:"by"` // made the current version; others may have written before it
	Carried bool              `json:"carried"`
	// BySystem is set if By is no agent's session, but stands for an operator's command.
	BySystem bool `json:"by_system,omitzero"`
}

// rejectionOf describes a failed commit. It shares the event's strings.
func rejectionOf(e *edge.Event, known readgate.Position) Rejection {
	o := &e.Outcome
	r := Rejection{Time: e.Began.Add(e.Duration), Position: o.Position, Session: e.Session, Code: cmp.Or(o.Verdict.Code(), e.Code), Replayed: o.Replayed}
	if o.Verdict == 0 || o.Replayed {
		r.Position = known
	}
	// The read that has waited longest to be fetched again says most, so it comes first.
	oldest := 0
	for i := range o.Stale {
		if o.Stale[i].Version < o.Stale[oldest].Version {
			oldest = i
		}
	}
	namesBytes := 0
	keep := func(c Cause) {
		if namesBytes < maxNamesBytes {
			r.Causes, namesBytes = append(r.Causes, c), namesBytes+len(c.Name)+len(c.By)
		}
	}
	for i := range min(len(o.Stale), maxCauses) {
		s := &o.Stale[(oldest+i)%len(o.Stale)]
		keep(Cause{s.Name, s.Listing, readgate.Position(s.Version), readgate.Position(s.Current), readgate.ShowSession(s.By), s.Carried, readgate.IsSystemSession(s.By)})
	}
	for _, shard := range o.Shards[:min(len(o.Shards), maxCauses)] {
		keep(Cause{Name: shard})
	}
	r.More = len(o.Stale) + len(o.Shards) - len(r.Causes)
	if o.Verdict == 0 && readgate.ValidShard(e.Shard) {
		r.Causes = []Cause{{Name: e.Shard}}
	}
	return r
}

func (r *Rejection) cause() Cause {
	if len(r.Causes) == 0 {
		return Cause{}
	}
	return r.Causes[0]
}

// clone is for a cause that is kept, since each name may be part of a much longer string.
func (c Cause) clone() Cause {
	c.Name, c.By = strings.Clone(c.Name), strings.Clone(c.By)
	return c
}

// Fields implements wire.Message.
func (r *Rejection) Fields(c *wire.Codec) {
	nanos := r.Time.UnixNano()
	wire.Int(c, &nanos)
	if c.Reading() {
		r.Time = time.Unix(0, nanos)
	}
	wire.Int(c, &r.Position)
	c.String(&r.Session)
	c.String((*string)(&r.Code))
	c.Bool(&r.Replayed)
	wire.Int(c, &r.More)
	for i := range wire.Len(c, &r.Causes) {
		cause := &r.Causes[i]
		c.String(&cause.Name)
		c.Bool(&cause.Listing)
		wire.Int(c, &cause.Read)
		wire.Int(c, &cause.Current)
		c.String(&cause.By)
		c.Bool(&cause.Carried)
		c.Bool(&cause.BySystem)
	}
}

// rejections is the history of one node's rejections.
type rejections struct{ history }

func (h *rejections) add(r *Rejection) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.room(r.Time)
	last.encoded = wire.Append(last.encoded, r)
	last.abridged += min(r.More, 1)
}

// find returns the latest rejections that pass a filter, newest first, the
// time from which it has looked at them all, and the number that it could not search whole.
func (h *rejections) find(filter Filter) (found []Rejection, since time.Time, abridged int) {
	chunks, since := h.copy()
	needle := []byte(cmp.Or(filter.Shard, strings.ToLower(filter.Text)))
	if filter.Session != "" {
		// With its length before it, even a short name is seldom found in the wrong chunk.
		c := wire.Writer(nil)
		c.String(&filter.Session)
		needle = c.Buffer()
	}
	for _, chunk := range slices.Backward(chunks) {
		if len(found) >= maxRows {
			break
		}
		haystack := chunk.encoded
		if filter.Text != "" {
			haystack = bytes.ToLower(haystack)
		}
		if filter.Text != "" || filter.Shard != "" {
			abridged += chunk.abridged
		}
		if !bytes.Contains(haystack, needle) {
			continue
		}
		first := len(found)
		for c := wire.Reader(chunk.encoded); len(c.Buffer()) > 0; {
			var r Rejection
			r.Fields(&c)
			if filter.passes(r.Session, r.Causes...) {
				found = append(found, r)
			}
		}
		slices.Reverse(found[first:])
	}
	return found[:min(len(found), maxRows)], since, abridged
}

// A Filter narrows the lists of a survey. The zero value lets everything pass.
type Filter struct {
	Session string `json:"session"` // the whole name of the one session to list
	Shard   string `json:"shard"`   // the whole name of a shard that must be among the causes
	Text    string `json:"text"`    // part of the name of a session, a shard or a writer, in any letter case
}

func (f Filter) passes(session string, causes ...Cause) bool {
	if f.Session != "" {
		return session == f.Session
	}
	if f.Shard != "" {
		return slices.ContainsFunc(causes, func(c Cause) bool { return c.Name == f.Shard })
	}
	has := func(name string) bool { return strings.Contains(strings.ToLower(name), strings.ToLower(f.Text)) }
	return f.Text == "" || has(session) || slices.ContainsFunc(causes, func(c Cause) bool { return has(c.Name) || has(c.By) })
}
