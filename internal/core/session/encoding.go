package session

import (
	"unsafe"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Fields implements wire.Message. It is the session's disk format.
func (s *State) Fields(c *wire.Codec) {
	//sim:plant marks-follow-pages false
	if !c.Reading() && s.calls {
		s = s.pagedAsRead()
	}
	s.active.Fields(c)
	c.Bool(&s.pruned)
	wire.Int(c, &s.reset)
	wire.Int(c, &s.accepted)
	s.pagesFields(c)
	s.cancelFields(c)
	s.reachFields(c)
	s.resetFields(c)
	suspected := s.skipSuspicions(c)
	s.resetFromField(c)
	s.refetchedFields(c)
	takenBack := c.Added(7, s.takenBack)
	s.pruningFields(c)
	s.doubtedFields(c)
	s.offerFields(c)
	s.replacedMarksFields(c)
	s.refusalFields(c)
	s.renewalFields(c)
	s.forgivingFields(c)
	s.impliedFields(c)
	s.groundsFields(c)
	s.serversFields(c)
	s.reserveFields(c)
	SendersFields(c, 31, (*[]uint64)(&s.senders))
	s.heldFields(c)
	s.holdingsFields(c)
	s.forgiven().MarksFields(c, 80)
	if c.Reading() {
		s.takenBack = takenBack || suspected
		s.subjects, s.floor = s.countSubjects(), s.changed
		s.noteParts()
	}
}

// pagedAsRead returns the state with the pages that it will have once it is read back. The order of eachStored depends on those.
func (s *State) pagedAsRead() *State {
	if len(s.pages.rest) == 0 && len(s.pages.first.records) <= pageRecords {
		return s
	}
	same := *s
	same.pages = pages{first: page{records: make([]record, 0, s.pages.count())}}
	for p := range s.pages.all() {
		same.pages.first.records = append(same.pages.first.records, p.records...)
	}
	same.split(0)
	return &same
}

// StoredFloor returns the earliest position for which all that a view needs is stored.
//
// A state that has been read back assumes that this is its last change. Most events end no
// read, so it is often much earlier. Whoever stores it too can pass it to SetFloor.
func (s *State) StoredFloor() readgate.Position {
	floor := s.floor
	if s.calls { // a cancellation can bring back a record that was answered late, which was a change
		floor = max(floor, s.changed)
	}
	for i := range s.ended {
		floor = max(floor, s.ended[i].until)
	}
	for p := range s.pages.all() {
		for i := range p.records {
			floor = max(floor, p.records[i].late)
		}
	}
	return floor
}

// SetFloor tells a state that has just been read back what StoredFloor was when it was written.
func (s *State) SetFloor(floor readgate.Position) { s.floor = floor }

// From version 9 on, a list of minShortened records or more is coded as an empty one. The group shortenedGroup then has them in their short form.
const minShortened, shortenedGroup = 32, 70

// pagesFields codes the records as one list.
func (s *State) pagesFields(c *wire.Codec) {
	var short shortForm
	if c.Reading() {
		s.pages = pages{}
		s.recordsFields(c, wire.Len(c, &s.pages.first.records))
		if len(s.pages.first.records) == 0 && c.Added(shortenedGroup, false) {
			short.recordsFields(c, &s.annex, wire.Len(c, &s.pages.first.records))
		}
		s.split(0)
		s.limitBytes = 2*s.annexBytes() + slackBytes
		return
	}
	count := s.pages.count()
	shortened := s.version >= 9 && count >= minShortened
	if shortened {
		wire.Int(c, new(0))
		c.Added(shortenedGroup, true)
	}
	wire.Int(c, &count)
	for p := range s.pages.all() {
		if shortened {
			short.recordsFields(c, &s.annex, p.records)
		} else {
			s.recordsFields(c, p.records)
		}
	}
}

// A shortForm codes what recordFields does in under half of the bytes, by how each record differs from one before it.
type shortForm struct {
	names event.SortedTexts
	// Fetches are alike, and so are copies, but the two are not.
	lastFetched, lastOther record
}

func (f *shortForm) recordsFields(c *wire.Codec, a *annex, records []record) {
	for i := range records {
		r := &records[i]
		var subject readgate.Subject
		if !c.Reading() {
			subject = a.subject(r)
		}
		answer := a.answer(r)
		subject.Name = borrow(f.names.Next(c, subject.Name))
		event.SubjectKind(c, &subject)
		if event.Answer(c, subject, &answer); c.Reading() {
			*r = a.about(subject, record{})
			a.setAnswer(r, answer)
		}
		before := &f.lastOther
		if c.Bool(&r.fetched); r.fetched {
			before = &f.lastFetched
		}
		event.NumberAfter(c, &r.version, before.version)
		event.NumberAfter(c, &r.first, before.first)
		event.NumberAfter(c, &r.last, before.last)
		event.NumberAfter(c, &r.decided, before.decided)
		event.NumberAfter(c, &r.requestID, before.requestID)
		event.NumberAfter(c, &r.began, before.began)
		*before = *r
	}
}

// ActiveOf returns what Active would of an encoded state, without decoding the rest.
func ActiveOf(encoded []byte) (active cluster.Stamp) {
	c := wire.Reader(encoded)
	active.Fields(&c)
	return active
}

func (a *annex) recordsFields(c *wire.Codec, records []record) {
	for i := range records {
		a.recordFields(c, &records[i])
	}
}

func (a *annex) recordFields(c *wire.Codec, r *record) {
	var subject readgate.Subject
	if c.Reading() {
		subject.Name = leadingName(c.Buffer())
	} else {
		subject = a.subject(r)
	}
	answer := a.answer(r)
	event.Subject(c, &subject)
	if event.Answer(c, subject, &answer); c.Reading() {
		*r = a.about(subject, record{})
		a.setAnswer(r, answer)
	}
	wire.Int(c, &r.version)
	wire.Int(c, &r.first)
	wire.Int(c, &r.last)
	wire.Int(c, &r.decided)
	c.Bool(&r.fetched)
	r.requestID.Fields(c)
	wire.Int(c, &r.began)
}

// MemoryBytes estimates the memory that the state takes.
func (s *State) MemoryBytes() int {
	room := 0
	for p := range s.pages.all() {
		room += cap(p.records)
	}
	return int(unsafe.Sizeof(*s)) + cap(s.pages.rest)*int(unsafe.Sizeof(page{})) +
		room*int(unsafe.Sizeof(record{})) + cap(s.ended)*int(unsafe.Sizeof(ended{})) +
		cap(s.notices)*int(unsafe.Sizeof(Notice{})) + cap(s.labels) + cap(s.extras)*extraBytes + s.answerBytes + s.impliedBytes() + s.lastForgiven.memoryBytes()
}

// leadingName returns the name with which an encoded subject begins, and shares its memory.
// A codec that finds that string in place allocates none.
func leadingName(encoded []byte) string {
	var name []byte
	c := wire.Reader(encoded)
	c.Bytes(&name)
	return borrow(name)
}

// eachStored visits every record, and those that it has replaced, in the order in which they are encoded.
func (s *State) eachStored(visit func(*record)) {
	for p := range s.pages.all() {
		for i := range p.records {
			visit(&p.records[i])
		}
		s.eachReplaced(p.records, visit) // which nothing shares while they are read
	}
}
