package sequencer

import (
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/net/wire"
)

// claims are all that the sequencer knows of an Op. They have tags in place of IDs, and marks in place of events.
type claims struct {
	// opens is set in the first claims of a Split. Their positions are coded from 0, and not by their distance from earlier ones.
	opens, reads bool
	read         check
	commit       *evidence // or nil
	marks        []mark
}

// A check is a Check with a tag.
type check struct {
	tag  bundle.Tag
	asOf readgate.Position
}

// evidence is a Commit with tags.
type evidence struct {
	began        time.Duration
	session, key check
	checks       []check
	seen         []Seen
	readSet      *ReadSet
	pack         *Pack
	writesAfter  readgate.Position
	folders      *Folders
	fetches      []Fetch
	staged       []Staged

	fenced, retires, divides, insists, exclusive bool

	seat, follows uint64
	rules         uint64
	right         Right
	revokes       []Token
	doubts        register.Claim
	clearedBy     *register.Register // has borne those out, unless it is nil
}

// A mark is the little that the sequencer needs to know of an event.
type mark struct {
	kind event.Kind
	// takesBack and fetch are for an answer that broke or was late.
	takesBack bool
	fetch     event.RequestID
	owner     bundle.Tag
	// names are those of a revision's shard and session, as its body begins with them.
	names []byte
	// idle is that of a cutoff which is Marked, or 0.
	idle readgate.Position
}

// markedCutoff is the kind under which a mark with an idle position is coded. No event has it.
const markedCutoff event.Kind = 127

// A claimCodec codes the claims of operations, one after the other. It gives each position by its distance from the one before.
type claimCodec struct {
	wire.Codec
	last readgate.Position
	room room
}

// A room holds the lists of decoded claims, each kind in one piece, which the processor then loads ahead by itself.
type room struct {
	marks      []mark
	commits    []evidence
	checks     []check
	seen       []Seen
	fetches    []Fetch
	requestIDs []event.RequestID
}

func (r *room) emptied() room {
	return room{r.marks[:0], r.commits[:0], r.checks[:0], r.seen[:0], r.fetches[:0], r.requestIDs[:0]}
}

// list is wire.Len for a slice that is read into a room.
func list[T any](c *claimCodec, v, room *[]T) []T {
	n := len(*v)
	if wire.Int(&c.Codec, &n); !c.Reading() {
		return *v
	}
	if n < 0 || n > len(c.Buffer()) {
		c.Fail()
		n = 0
	}
	*v = extend(room, n)
	return *v
}

func (c *claimCodec) claims(o *claims) {
	const flags = 3
	head := bit(o.opens, 0) | bit(o.reads, 1) | bit(o.commit != nil, 2) | uint64(len(o.marks))<<flags
	if wire.Int(&c.Codec, &head); c.Reading() {
		if head>>flags > uint64(len(c.Buffer())) {
			c.Fail()
			head = 0
		}
		*o = claims{opens: has(head, 0), reads: has(head, 1), marks: extend(&c.room.marks, int(head>>flags))}
		if has(head, 2) {
			o.commit = &extend(&c.room.commits, 1)[0]
		}
	}
	if o.opens {
		c.last = 0
	}
	if o.reads {
		c.check(&o.read)
	}
	if o.commit != nil {
		c.evidence(o.commit)
	}
	for i := range o.marks {
		c.mark(&o.marks[i])
	}
}

func (c *claimCodec) evidence(e *evidence) {
	w := &c.Codec
	rare := e.readSet != nil || len(e.staged) > 0 || e.seat != 0 || len(e.revokes) > 0
	flags := bit(e.fenced, 0) | bit(e.retires, 1) | bit(e.divides, 2) | bit(e.insists, 3) | bit(rare, 4) | bit(e.folders != nil, 5) | bit(e.exclusive, 6) |
		bit(e.pack != nil || e.writesAfter != 0, 7) | bit(!e.doubts.IsEmpty(), 8)
	if wire.Int(w, &flags); c.Reading() {
		e.fenced, e.retires, e.divides, e.insists, rare = has(flags, 0), has(flags, 1), has(flags, 2), has(flags, 3), has(flags, 4)
		e.exclusive, e.pack, e.writesAfter, e.doubts.Asked = has(flags, 6), nil, 0, e.doubts.Asked[:0]
		e.clearedBy = nil
		e.readSet, e.folders, e.staged, e.seat, e.follows, e.revokes = nil, nil, nil, 0, 0, nil
	}
	wire.Int(w, &e.began)
	wire.Int(w, &e.rules)
	e.right.Fields(w)
	e.session.tag.ShortFields(w)
	c.position(&e.session.asOf)
	e.key.tag.ShortFields(w)
	c.position(&e.key.asOf)
	for i := range list(c, &e.checks, &c.room.checks) {
		c.check(&e.checks[i])
	}
	if list(c, &e.seen, &c.room.seen); len(e.seen) > len(e.checks) {
		c.Fail()
		return
	}
	for i := range e.seen {
		e.seen[i].fields(w, e.checks[i].asOf)
	}
	for i := range list(c, &e.fetches, &c.room.fetches) {
		ids := list(c, &e.fetches[i].RequestIDs, &c.room.requestIDs)
		for j := range ids {
			ids[j].Fields(w)
		}
	}
	if rare {
		wire.Optional(w, &e.readSet)
		wire.Slice(w, &e.staged)
		wire.Int(w, &e.seat)
		wire.Int(w, &e.follows)
		wire.Slice(w, &e.revokes)
	}
	if has(flags, 5) {
		wire.Optional(w, &e.folders)
	}
	if has(flags, 7) {
		wire.Optional(w, &e.pack)
		wire.Int(w, &e.writesAfter)
	}
	if has(flags, 8) {
		e.doubts.Fields(w)
	}
}

func (c *claimCodec) check(k *check) {
	k.tag.Fields(&c.Codec)
	c.position(&k.asOf)
}

func (c *claimCodec) mark(m *mark) {
	w := &c.Codec
	kind := m.kind
	if m.idle != 0 {
		kind = markedCutoff
	}
	if wire.Int(w, &kind); c.Reading() {
		m.kind, m.idle = kind, 0
	}
	switch {
	case kind == markedCutoff:
		if wire.Int(w, &m.idle); c.Reading() {
			m.kind = event.KindPrune
		}
		m.owner.ShortFields(w)
	case m.kind == event.KindRevision:
		m.owner.Fields(w)
		c.Bytes(&m.names)
	case m.kind.Writes():
		m.owner.Fields(w)
	default:
		m.owner.ShortFields(w)
	}
	if m.kind == event.KindBroken || m.kind == event.KindLate {
		m.fetch.Fields(w)
		c.Bool(&m.takesBack)
	}
}

// position codes a position by its distance from the last one. A read with no guess has position 0,
// which gets a code of its own and does not become the last.
func (c *claimCodec) position(p *readgate.Position) {
	var code uint64
	if !c.Reading() && *p != 0 {
		code = 1 + fold(*p-c.last)
	}
	if wire.Int(&c.Codec, &code); code != 0 {
		c.last += unfold(code - 1)
	}
	if !c.Reading() {
		return
	}
	if *p = c.last; code == 0 {
		*p = 0
	}
}

// fold makes a small number of a small difference, whatever its sign.
func fold(difference readgate.Position) uint64 {
	return uint64(difference)<<1 ^ uint64(int64(difference)>>63)
}

func unfold(folded uint64) readgate.Position { return readgate.Position(folded>>1 ^ -(folded & 1)) }

func bit(set bool, place int) uint64 {
	if set {
		return 1 << place
	}
	return 0
}

func has(flags uint64, place int) bool { return flags&(1<<place) != 0 }

// extend adds some elements to a slice, and returns them. They keep what they last held.
func extend[T any](all *[]T, n int) []T {
	*all = slices.Grow(*all, n)[:len(*all)+n]
	return (*all)[len(*all)-n:]
}
