package session

import (
	"cmp"
	"iter"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Compact is a State that keeps most of a long session's reads in a pack, so that neither an event nor a view costs anything for those.
//
// The rules know nothing of packs. Before an event is applied, the reads of the shards that it names are taken out
// of the pack and become records again. An event that could touch any other read has them all taken out.
// So a Compact always has what a State would have, and a test compares the two. The zero value is a new session.
type Compact struct {
	state State
	// packed has no Pack unless the session has had many reads.
	packed Packed
	// undecided is the position of the last packed read that has had no decision, or 0. Once those have had one, that is decided.
	undecided, decided readgate.Position
	// copied, unless it is 0, is the position of the fork that has brought all the packed reads. Other sessions may have the same pack.
	copied readgate.Position
	// left is how many subjects the last Repack had to leave out, and spent the number of others that commits have gone through since.
	left, spent int
}

// Decode makes it the session of an encoded State.
func (c *Compact) Decode(encoded []byte) error {
	*c = Compact{}
	return wire.Unmarshal(encoded, &c.state)
}

// Empty is State.Empty.
func (c *Compact) Empty() bool { return c.state.Empty() && c.packed.Len() == 0 }

// Subjects returns how many different ones it has read.
func (c *Compact) Subjects() int { return c.state.subjects + c.packed.Len() }

// LastEvent returns the position of the session's last.
func (c *Compact) LastEvent() readgate.Position { return c.state.active.Position }

// Expect is State.Expect.
func (c *Compact) Expect() { c.state.Expect() }

// LateFetches is State.LateFetches, but may have some that have been settled since they were packed.
func (c *Compact) LateFetches() []LateFetch {
	if c.packed.Pack == nil {
		return c.state.LateFetches()
	}
	return append(c.state.LateFetches(), c.packed.late...)
}

// MemoryBytes is State.MemoryBytes.
func (c *Compact) MemoryBytes() int {
	if c.packed.Pack == nil {
		return c.state.MemoryBytes()
	}
	return c.state.MemoryBytes() + c.packed.MemoryBytes()
}

// Apply is State.Apply.
func (c *Compact) Apply(h *event.Header, e *Event) {
	if e.kind == event.KindDecision {
		c.spent += c.excess()
	}
	if c.packed.Pack != nil && !c.unpackFor(h, e) {
		//sim:probe pack undone by an event
		c.UnpackAll()
	}
	if e.Pack == nil || !c.beginWithPack(h, e) {
		c.state.Apply(h, e)
	}
	c.left = min(c.left, c.state.subjects)
}

// IsWorthPacking reports whether a session that begins with so many plain copies should have them in a pack.
func IsWorthPacking(copies int) bool { return copies >= looseReads+minRepacked }

// PackOf returns a pack of some copies, or nil if they are too many. They have the numbers there that the record of commits gives them.
func PackOf(copies event.PlainCopies) *Pack {
	b := packer{Pack: Pack{data: make([]byte, 0, 2*len(copies))}, keys: make([]uint64, 0, copies.Len())}
	ok := copies.Len() <= maxPacked && copies.Each(func(r *event.PlainCopy) {
		b.base.first = cmp.Or(b.base.first, r.AsOf)
		b.add(r.Name, new(recordOfCopy(r.AsOf, r.Version, r.AsOf)), event.HashOfShard(readgate.ShardID(borrow(r.Name))))
	})
	if !ok || len(b.keys) == 0 || b.nameBytes > maxPackedNameBytes {
		return nil
	}
	return b.finish()
}

// beginWithPack applies a fork that has a pack, if that begins the session, and reports whether it does. The pack has yet to be checked.
func (c *Compact) beginWithPack(h *event.Header, e *Event) bool {
	s, fork := &c.state, e.Decision.Handoff
	if fork.Pruned || !c.Empty() || s.forgiven() != nil || fork.Plain.Len()+len(fork.Copies) > h.MaxReads {
		return false
	}
	//sim:probe fork packed
	rest := *fork
	rest.Plain, e.Decision.Handoff = nil, &rest
	s.Apply(h, e)
	//sim:plant fork-taken-for-checked insert defer func() { c.packed.Since = e.at }()
	e.Decision.Handoff, c.packed, c.undecided, c.copied = fork, Packed{Pack: e.Pack}, e.at, e.at
	return true
}

// complete gives a packed read what the session keeps for all of them.
func (c *Compact) complete(r *record) {
	r.decided, r.last = cmp.Or(r.decided, c.decided), cmp.Or(c.copied, r.last)
}

// unpackFor takes out the reads that an event can touch. It reports false if that may be any.
func (c *Compact) unpackFor(h *event.Header, e *Event) bool {
	mayAdd := 0
	unpack := func(subject readgate.Subject) {
		if c.Unpack(subject.Name); len(c.state.recordsOf(subject)) == 0 {
			mayAdd++
		}
	}
	unpackShown := func(shown []event.Fact) {
		for i := range shown {
			unpack(shown[i].Subject)
		}
	}
	switch e.kind {
	case event.KindRead:
		if unpack(e.read.Subject); e.read.Fact != nil {
			unpack(e.read.Fact.Subject)
		}
	case event.KindDelivered, event.KindWithdrawn, event.KindLate:
		//sim:plant receipt-misses-packed-read skip
		unpack(e.read.Subject)
	case event.KindBroken:
		if unpack(e.read.Subject); e.read.Again != nil {
			return false
		}
	case event.KindOffer:
		unpackShown(e.offer.Shown)
	case event.KindGlimpse: // the facts that it ends are never packed
		unpackShown(e.glimpse.Shown)
	case event.KindDecision:
		d := &e.Decision
		c.unpackOffered(e.at, e.at)
		//sim:plant reset-spares-packed-reads false 1
		if d.Effect != event.Accepted && d.Effect != event.Rejected || d.View < max(c.state.reset, c.undecided) || !eachNamedBy(d, unpack) {
			return false
		}
	default:
		return false
	}
	if c.Subjects()+mayAdd > h.MaxReads {
		return false
	}
	if e.kind == event.KindDecision && e.Decision.Decides() && c.undecided != 0 {
		c.undecided, c.decided = 0, e.at
	}
	return true
}

// unpackOffered takes out the reads that an echo could change, in a commit that arrived between two positions.
func (c *Compact) unpackOffered(from, to readgate.Position) {
	if o := c.state.offerFor(from, to); o != nil {
		for i := range o.Shown {
			c.Unpack(o.Shown[i].Subject.Name)
		}
	}
}

// eachNamedBy calls visit for each subject whose records an accept or a rejection may change. It reports false if those are not known.
func eachNamedBy(d *event.Decision, visit func(readgate.Subject)) bool {
	for _, shard := range slices.Concat(d.Written, d.Bases) {
		visit(readgate.Subject{Name: shard})
	}
	for i := range d.Advanced {
		visit(d.Advanced[i].Subject)
	}
	if d.Blind != nil {
		for _, sequel := range d.Blind.Sequels {
			visit(readgate.Subject{Name: sequel.Shard})
		}
	}
	if d.Effect != event.Rejected || !d.Remembered {
		return true
	}
	var outcome event.Outcome
	err := wire.Unmarshal(d.Outcome, &outcome)
	for i := range outcome.Stale {
		visit(outcome.Stale[i].Subject)
	}
	for _, shard := range outcome.Shards {
		visit(readgate.Subject{Name: shard})
	}
	return err == nil && outcome.Attached == nil
}

// Unpack makes a record of a shard's read, if that is packed.
func (c *Compact) Unpack(shard string) {
	if c.packed.Pack != nil {
		c.packed.Out = slices.Clip(c.packed.Out)
		c.unpackHash(event.HashOfShard(readgate.ShardID(shard)))
	}
}

// unpackHash inserts into the list Out, which a view may share. So that must first be clipped.
func (c *Compact) unpackHash(hash event.ShardHash) {
	p := &c.packed
	index, found := p.Hashes.Find(hash)
	if !found {
		return
	}
	place, isOut := slices.BinarySearch(p.Out, uint16(index))
	for ; !isOut && index < len(p.numbers) && p.Hashes.At(index) == hash; index, place = index+1, place+1 {
		p.Out = slices.Insert(p.Out, place, uint16(index))
		for number, read := range p.from(int(p.numbers[index]) / blockReads) {
			if number == int(p.numbers[index]) {
				//sim:probe read taken out of a pack
				c.restore(read)
				break
			}
		}
	}
}

func (c *Compact) restore(read *packedRead) {
	r := c.state.about(readgate.Subject{Name: borrow(read.name)}, read.record)
	c.complete(&r)
	c.state.insert(r)
}

// UnpackAll makes a record of every packed read.
func (c *Compact) UnpackAll() {
	for _, read := range c.packed.all() {
		//sim:plant unpacking-loses-a-read skip if read.first%4 == 0
		c.restore(read)
	}
	c.packed, c.undecided, c.decided, c.copied, c.left = Packed{}, 0, 0, 0, 0
}

// Packed returns the reads that are packed, or nil. They must not be changed.
func (c *Compact) Packed() *Packed {
	if c.packed.Pack == nil {
		return nil
	}
	return &c.packed
}

// Check takes out the packed reads that may have been written since Packed.Since. Those have been found as of a later position.
func (c *Compact) Check(written iter.Seq[event.ShardHash], through readgate.Position) {
	c.packed.Out = slices.Clip(c.packed.Out)
	for hash := range written {
		//sim:plant written-read-stays-packed skip
		c.unpackHash(hash)
	}
	c.packed.Since = max(c.packed.Since, through)
}

// Fill is State.Fill, but leaves the packed reads as they are. It also reports false for a span from before one of those was answered.
func (c *Compact) Fill(v *View, from, to readgate.Position, room func(int) []Counted) bool {
	s := &c.state
	if c.packed.Pack == nil {
		return s.Fill(v, from, to, room)
	}
	c.unpackOffered(from, to)
	for i := range s.endedAfter(from) {
		if r := &s.ended[i]; from < r.until {
			c.Unpack(s.subject(&r.record).Name)
		}
	}
	ok := s.Fill(v, from, to, room)
	v.Packed = new(c.packed)
	v.Packed.Accepted, v.Cancellable = s.accepted, v.Cancellable || c.packed.cancellable
	//sim:plant packed-read-counts-too-early true 2
	return ok && from >= c.packed.answered
}

// StakeOf is State.StakeOf.
func (c *Compact) StakeOf(receipt *event.Receipt, at readgate.Position) Stake {
	c.Unpack(receipt.Subject.Name)
	stake := c.state.StakeOf(receipt, at)
	stake.Untried = stake.Untried && c.packed.Pack == nil
	return stake
}

const (
	// looseReads may stay out of the pack for good: an agent is likely to read and write the same few shards again.
	looseReads = 16
	// minRepacked is the least gain that is worth a new pack.
	minRepacked = 16
)

func (c *Compact) excess() int { return max(0, c.state.subjects-c.left-looseReads) }

// WantsRepack reports whether the reads outside the pack have cost commits as much as a new pack would.
// That is far dearer if the present one has been logged in the record of commits, since the next must be too.
// stagger is the session's Stagger.
func (c *Compact) WantsRepack(logged bool, stagger float64) bool {
	price := c.packed.Len() / 64
	if logged {
		price = int(stagger * stagger * float64(c.packed.Len()) / 2) // what they cost grows with the square of the commits
	}
	return c.excess() > 0 && c.spent+c.excess() >= max(minRepacked, price) && !c.state.pruned
}

// mayPack reports whether the only record of a shard can be packed. No view then needs it unless it is stale, written or copied.
func (c *Compact) mayPack(r *record) bool {
	s := &c.state
	if r.extra != 0 || r.listing || r.part || r.refusal || r.last >= s.changed {
		return false
	}
	return s.forgiven() == nil || !s.forgiven().Has(s.subject(r))
}

// Repack makes a new pack, of the reads in the old one and any others that can be packed.
// isCurrent reports whether a read's shard is known not to have been written between its AsOf and since.
func (c *Compact) Repack(since readgate.Position, isCurrent func(shard readgate.ID, version, asOf readgate.Position) bool) {
	s, old := &c.state, c.packed
	if c.spent = 0; s.pruned {
		return
	}
	records := make([]record, 0, s.pages.count())
	for p := range s.pages.all() {
		records = append(records, p.records...)
	}
	b := packer{Pack: Pack{base: record{first: s.changed}}}
	nameBytes := 0
	if old.Pack != nil {
		b.base, b.refetched, nameBytes, since = old.base, old.refetched, old.nameBytes, min(since, old.Since)
		b.base.first = s.changed
	}

	var loose, chosen []record
	var hashes []event.ShardHash // of those chosen
	for i := range records {
		r := &records[i]
		name := s.subject(r).Name
		if b.base.requestID == 0 && old.Pack == nil {
			b.base.requestID, b.base.server = r.requestID, r.server
		}
		alone := (i == 0 || s.subject(&records[i-1]).Name != name) && (i == len(records)-1 || s.subject(&records[i+1]).Name != name)
		fits := old.Len()+len(chosen) < maxPacked && nameBytes+len(name)+bytesBesideName <= maxPackedNameBytes
		if alone && fits && c.mayPack(r) && b.canCode(r) {
			//sim:plant stale-read-packed true
			if id := s.id(r); isCurrent(id, r.version, r.first) {
				chosen, hashes, nameBytes = append(chosen, *r), append(hashes, event.HashOfShard(id)), nameBytes+len(name)+bytesBesideName
				if r.refetched {
					b.refetched |= event.FilterOf(id)
				}
				continue
			}
		}
		loose = append(loose, *r)
	}
	if len(chosen) > 0 {
		//sim:probe reads packed
		c.fill(&b, chosen, hashes)
		c.packed = Packed{Pack: b.finish(), Since: since}
		s.pages = pages{first: page{records: slices.Clone(loose)}}
		s.split(0)
		s.subjects -= len(chosen)
		compactAnnex(s, 0)
	}
	c.left = s.subjects
}

// fill gives a packer the reads that are packed, and some records with their hashes.
func (c *Compact) fill(b *packer, records []record, hashes []event.ShardHash) {
	s, old, undecided := &c.state, &c.packed, readgate.Position(0)
	add := func(name []byte, r *record, hash event.ShardHash) {
		if b.add(name, r, hash); r.decided == 0 {
			undecided = max(undecided, r.last)
		}
	}
	var name []byte
	addRecord := func() {
		name = append(name[:0], s.subject(&records[0]).Name...)
		add(name, &records[0], hashes[0])
		records, hashes = records[1:], hashes[1:]
	}
	var oldHashes []event.ShardHash // by number
	if old.Pack != nil {
		oldHashes, b.data = make([]event.ShardHash, len(old.numbers)), make([]byte, 0, len(old.data)+len(old.data)/4)
		for index, number := range old.numbers {
			oldHashes[number] = old.Hashes.At(index)
		}
	}
	b.keys = make([]uint64, 0, old.Len()+len(records))
	for number, read := range old.all() {
		for len(records) > 0 && s.subject(&records[0]).Name < borrow(read.name) {
			addRecord()
		}
		c.complete(&read.record)
		add(read.name, &read.record, oldHashes[number])
	}
	for len(records) > 0 {
		addRecord()
	}
	c.undecided, c.decided, c.copied = undecided, 0, 0
}
