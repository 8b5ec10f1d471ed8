package check

import (
	"net/http"
	"slices"
	"strings"

	"readgate/internal/verify/history"
)

// A take is the request of a commit that leaves the choice of its writes to the server, with the answer.
type take struct {
	history.Take
	taken   string
	content history.Digest
}

func (d *detail) takesLine() bool  { return d.take != nil && d.take.Shard != "" }
func (d *detail) takesShard() bool { return d.take != nil && d.take.Shard == "" }

// sameAnswer allows for a replay that omits the content.
func (tk *take) sameAnswer(o *take) bool {
	return tk.taken == o.taken && state{present, tk.content}.agrees(state{present, o.content})
}

// move returns the writes that move a shard, given its name within the two folders.
func (t *table) move(tk *take, rest string) []write {
	return []write{
		{shard: t.names.id(tk.From + rest), partial: true, blind: true, state: state{presence: absent}},
		{shard: t.names.id(tk.To + rest), partial: true, blind: true, state: state{present, tk.content}},
	}
}

// spellOutTakes gives each take its writes. One whose outcome never came to light gets every move that it may have made.
func (c *checker) spellOutTakes() {
	type sessionKey struct {
		session nameID
		key     string
	}
	decided := map[sessionKey][]write{}
	var lost []opID
	for _, id := range c.takes {
		r, d := c.row(id), c.detail(id)
		c.names.id(d.take.From)
		switch {
		case d.takesLine():
			d.writes = []write{{shard: c.names.id(d.take.Shard), partial: true, blind: true, state: state{presence: present}}}
		case r.unknown():
			lost = append(lost, id)
		case r.status == http.StatusOK:
			rest, inside := strings.CutPrefix(d.take.taken, d.take.To)
			if d.writes = c.move(d.take, rest); !inside {
				c.violation(WrongTake, ops(id), "the new name is outside %q", d.take.To)
			}
		}
		if c.verdictOf(id).outcome() {
			decided[sessionKey{r.session, d.key}] = d.writes
		}
	}
	names := c.names.text
	for _, id := range lost {
		d := c.detail(id)
		var known bool
		if d.writes, known = decided[sessionKey{c.row(id).session, d.key}]; known {
			continue
		}
		var rests []string
		for _, name := range names {
			rests = append(rests, d.take.rests(name)...)
		}
		slices.Sort(rests)
		for _, rest := range slices.Compact(rests) {
			d.writes = append(d.writes, c.move(d.take, rest)...)
		}
	}
}

// rests returns a shard's name within each of the take's folders that it lies beneath.
func (tk *take) rests(name string) (rests []string) {
	for _, folder := range []string{tk.From, tk.To} {
		if rest, inside := strings.CutPrefix(name, folder); inside && !strings.HasSuffix(name, "/") {
			rests = append(rests, rest)
		}
	}
	return rests
}

// settleMove keeps, of the moves that a take may have made, the one that made an orphan. It reports whether only one can have.
func (cm *commit) settleMove(o orphan) bool {
	var moves [][]write
	sh := o.shards[0]
	for move := range slices.Chunk(cm.writes, 2) {
		if slices.ContainsFunc(move, func(w write) bool { return w.shard == sh.name }) {
			moves = append(moves, move)
		}
	}
	if len(moves) == 1 {
		cm.writes = moves[0]
	}
	return len(moves) == 1
}

// onLine returns the edit by which a take of a line came to its answer.
func (tk *take) onLine(text string) (splices []splice, _ fit) {
	at := 0
	for line := range strings.Lines(text) {
		i := strings.Index(line, tk.Old)
		if i >= 0 && (tk.taken == "" || strings.TrimRight(strings.Replace(line, tk.Old, tk.New, 1), "\r\n") == tk.taken) {
			splices = append(splices, splice{extent{at + i, at + i + len(tk.Old)}, tk.New})
		}
		at += len(line)
	}
	switch len(splices) {
	case 0:
		return nil, misfit
	case 1:
		return splices, fits
	}
	return nil, untoldFit
}

// takeReads returns the reads that an attempt to take from a folder made or may have made. Its answer
// is a fetch of the shard that it took, or else a read of the folder's emptiness. So is each replay.
func (m *memory) takeReads(id opID) (reads []read) {
	d, v := m.detail(id), m.verdictOf(id)
	r := read{span: m.spanOf(m.session, id), op: id, sure: v != unknown, version: m.row(id).version}
	if v == nothingToTake || v == unknown {
		r.subject = subjectOf(m.names.ids[d.take.From], true)
		reads = append(reads, r)
	}
	for _, w := range d.writes {
		if w.presence == present {
			r.subject, r.whole = subjectOf(w.shard, false), v == unknown || d.take.content != history.Digest{}
			reads = append(reads, r)
		}
	}
	return reads
}

// byTake reports whether a read is the answer to a take.
func (m *memory) byTake(r *read) bool {
	return r.write == nil && !r.unshown && m.row(r.op).kind == history.Commit
}

// mayBeRetaken reports whether a read is that of an empty folder, and a take from that folder may have ended it within a span.
func (m *memory) mayBeRetaken(r *read, within span) bool {
	return r.subject.listing() && m.byTake(r) && m.deciding.has(within, func(d *commit) bool {
		return d.takesShard() && d.take.From == m.name(r.subject.name()) && d.key != m.detail(r.op).key
	})
}

// checkMove checks that an accepted take moved a shard that was there, as it was, to a name that was free.
func (m *memory) checkMove(cm *commit) {
	source, target := &m.shards[cm.writes[0].shard], &m.shards[cm.writes[1].shard]
	if old := source.met(cm); old != nil && !old.agrees(target.after(cm.position-1).state) {
		m.violation(WrongTake, ops(old.witness, cm.op), "%q was not there to take, or had other content", m.name(source.name))
	}
	if old := target.met(cm); old != nil && old.presence == present {
		m.violation(WrongTake, ops(old.witness, cm.op), "a take overwrote %q", m.name(target.name))
	}
}

// checkEmptyFolder checks that no shard was in a folder for all the time that a take found nothing there.
func (m *memory) checkEmptyFolder(cm *commit) {
	for _, sh := range m.folders[m.names.ids[cm.take.From]].shards {
		if m.presenceDuring(sh, cm.span, m.clock) == present {
			m.violation(WrongTake, ops(m.during(sh, cm.span, m.clock)[0].witness, cm.op), "%q was there to take", m.name(sh.name))
			return
		}
	}
}
