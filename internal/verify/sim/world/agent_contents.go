package world

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// An append or an edit without If-Match applies to whatever is current at its
// place in the order. Its agent cannot always know that beforehand: a copy of the
// request may be accepted after a 410 and a reset, on a later version or on none.
// Afterwards the history tells which version it was, and so the one right result.

// contents has what it takes to work those results out.
type contents struct {
	texts map[history.Digest][]byte
	// writes is keyed by the record of each, which all of a plan's attempts share.
	writes map[*history.Write]readgate.Write
}

func (c *contents) keep(text []byte) history.Digest {
	if c.texts == nil {
		c.texts = map[history.Digest][]byte{}
	}
	digest := history.Sum(text)
	c.texts[digest] = text
	return digest
}

func (c *contents) note(p plan) {
	if c.writes == nil {
		c.writes = map[*history.Write]readgate.Write{}
	}
	for i, w := range p.writes {
		c.writes[&p.expected[i]] = w
	}
}

// A sighting is a version of a shard, as one op shows it.
type sighting struct {
	*history.Op
	version readgate.Position
	write   *history.Write // nil for a read
}

// predict fills in the result of each accepted write that has none, from the
// version before it. It returns how many it filled in.
func (c *contents) predict(ops []history.Op) (n int) {
	var sightings []sighting
	decided := map[*history.Write]bool{}
	for i := range ops {
		op := &ops[i]
		if op.Kind <= history.Head && (op.Status == http.StatusOK || op.Status == http.StatusNotFound) {
			sightings = append(sightings, sighting{op, op.Version, nil})
		}
		for _, shown := range op.Shown {
			fetch := history.Op{Shard: shown.Shard, Status: http.StatusOK, Content: shown.Content}
			if shown.Absent {
				fetch.Status = http.StatusNotFound
			}
			sightings = append(sightings, sighting{&fetch, shown.Version, nil})
		}
		for j := range op.Writes {
			if _, noted := c.writes[&op.Writes[j]]; op.Status == http.StatusOK && (noted || op.Writes[j].Change == nil) { // the checker works out the others
				sightings = append(sightings, sighting{op, op.Position, &op.Writes[j]})
			}
			decided[&op.Writes[j]] = decided[&op.Writes[j]] || op.Status == http.StatusOK || op.Status == http.StatusConflict
		}
	}
	slices.SortStableFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.version, b.version) })
	lost := slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool {
		return !op.Unknown() || len(op.Writes) > 0 && decided[&op.Writes[0]]
	})

	type state struct {
		version readgate.Position
		text    []byte
		unknown bool
	}
	now, before := map[string]state{}, map[string]state{}
	for _, s := range sightings {
		shard, exists, digest := s.Shard, s.Status == http.StatusOK, s.Content
		if s.write != nil {
			shard, exists = s.write.Shard, !s.write.Delete
		}
		if now[shard].version != s.version {
			before[shard], now[shard] = now[shard], state{version: s.version, unknown: true}
		}
		if s.write != nil {
			if w, base := c.writes[s.write], before[shard]; exists && s.write.After == (history.Digest{}) && !base.unknown && !mayHideBase(lost, s) {
				s.write.After = c.keep(apply(w, base.text))
				n++
			}
			digest = s.write.After
		}
		if text, ok := c.texts[digest]; ok || !exists {
			now[shard] = state{version: s.version, text: text}
		}
	}
	return n
}

// mayHideBase reports whether a write can have followed a version that no answer
// shows. By rule 6 its session fetched or wrote that version, unless it is a delete, or the write is an append.
func mayHideBase(lost []history.Op, s sighting) bool {
	return slices.ContainsFunc(lost, func(op history.Op) bool {
		own := op.Session == s.Session
		return op.StartNanos < s.EndNanos && (own && op.Kind == history.Get && op.Shard == s.write.Shard ||
			slices.ContainsFunc(op.Writes, func(w history.Write) bool {
				return w.Shard == s.write.Shard && (own || w.Delete || s.write.Change != nil)
			}))
	})
}

// apply returns what an append or the agents' one edit makes of a text.
func apply(w readgate.Write, base []byte) []byte {
	if w.Kind == readgate.Append {
		return slices.Concat(base, w.Content)
	}
	return bytes.Replace(base, []byte(w.Edits[0].Old), []byte(w.Edits[0].New), 1)
}
