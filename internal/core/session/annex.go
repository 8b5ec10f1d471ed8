package session

// A record, which stands for one read, has no pointers. So the garbage collector never looks at one, and
// moving it is a plain copy. Whatever has no fixed size, such as a name, lies in the session's annex, and
// the record has an index into that. Copies of a record share those entries, so none is ever changed: a
// change adds a new one. The entries that no record refers to any more are dropped between two events.

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"readgate"
	"readgate/internal/core/event"
)

type annex struct {
	// labels has each subject: the lengths of its name and of its question, those two, and then perhaps its ID.
	labels []byte
	extras []extra
	// answerBytes is the total size of the searches' answers, which may be long, and of the grounds and the holdings.
	answerBytes int
	// limitBytes is the size at which the annex is next compacted.
	limitBytes int
	// lent is set once a view refers to the labels. Their memory is then never used again.
	lent bool
}

// An extra has the fields that only a few records need.
type extra struct {
	// replaced are the records that count again if the fetch is cancelled.
	replaced []record
	// reach is set for a listing of less than all its names.
	reach *event.Reach
	// page is what a listing's later page covered, once it is settled. Such a record keeps began too.
	page *event.Reach
	// answer is what a part's read showed, once it is settled.
	answer readgate.Digest
	// grounds are as in grounds.go.
	grounds []ground
	// reserves are as in reserve.go.
	reserves []reserved
	// holding is as in holding.go.
	holding *event.Holding
}

const (
	labelHeadBytes = 8
	// usualLabelBytes is the room that a new session starts with.
	usualLabelBytes = usualRecords * 48
	// An annex may grow by its own size and slackBytes before it is compacted.
	slackBytes = 2 << 10
)

// about adds a subject to the annex, and returns r as a record of that subject.
func (a *annex) about(subject readgate.Subject, r record) record {
	if a.labels == nil {
		a.labels = make([]byte, 0, usualLabelBytes)
	}
	r.label, r.listing, r.part, r.hasID = uint32(len(a.labels)), subject.Listing, subject.Question != "", false
	r.feed = subject.Question == readgate.Feed
	a.labels = binary.LittleEndian.AppendUint64(a.labels, uint64(len(subject.Name))|uint64(len(subject.Question))<<32)
	a.labels = append(append(a.labels, subject.Name...), subject.Question...)
	return r
}

// subject returns a record's subject. Its strings are good until the next event, unless they are lent.
func (a *annex) subject(r *record) readgate.Subject {
	label := a.labels[r.label:]
	lengths, text := binary.LittleEndian.Uint64(label), borrow(label[labelHeadBytes:])
	return readgate.Subject{Name: text[:uint32(lengths)], Listing: r.listing, Question: readgate.Question(text[uint32(lengths):][:lengths>>32])}
}

// borrow returns a string that is good for as long as some bytes stay the same.
func borrow(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// labelOf returns all the bytes of a record's label.
func (a *annex) labelOf(r *record) []byte {
	subject := a.subject(r)
	bytes := labelHeadBytes + len(subject.Name) + len(subject.Question)
	if r.hasID {
		bytes += len(readgate.ID{})
	}
	return a.labels[r.label:][:bytes]
}

// id returns the ID of a record's subject, and remembers it.
func (a *annex) id(r *record) readgate.ID {
	label := a.labelOf(r)
	if r.hasID {
		return readgate.ID(label[len(label)-len(readgate.ID{}):])
	}
	id := a.subject(r).ID()
	r.label, r.hasID, a.labels = uint32(len(a.labels)), true, append(append(a.labels, label...), id[:]...)
	return id
}

func (a *annex) sameSubject(r, other *record) bool { return a.subject(r) == a.subject(other) }

func (a *annex) extra(r *record) extra {
	if r.extra == 0 {
		return extra{}
	}
	return a.extras[r.extra-1]
}

func (a *annex) setExtra(r *record, x extra) {
	if r.extra = 0; len(x.replaced) > 0 || x.reach != nil || x.page != nil || x.answer != "" || len(x.grounds) > 0 || len(x.reserves) > 0 || x.holding != nil {
		a.extras, a.answerBytes = append(a.extras, x), a.answerBytes+len(x.grounds)*int(unsafe.Sizeof(ground{}))+len(x.reserves)*int(unsafe.Sizeof(reserved{}))+holdingBytes(x.holding)
		if r.extra = uint32(len(a.extras)); r.isSearch() {
			a.answerBytes += len(x.answer)
		}
	}
}

func (a *annex) answer(r *record) readgate.Digest { return a.extra(r).answer }

func (a *annex) setAnswer(r *record, answer readgate.Digest) {
	if x := a.extra(r); x.answer != answer {
		x.answer = answer
		a.setExtra(r, x)
	}
}

func (a *annex) replaced(r *record) []record { return a.extra(r).replaced }

func (a *annex) setReplaced(r *record, replaced []record) {
	x := a.extra(r)
	x.replaced = replaced
	a.setExtra(r, x)
}

func (a *annex) setReach(r *record, reach, page *event.Reach) {
	if x := a.extra(r); x.reach != reach || x.page != page {
		x.reach, x.page = reach, page
		a.setExtra(r, x)
	}
}

// extraBytes is about the memory of an extra, with what it points to.
const extraBytes = int(unsafe.Sizeof(extra{}) + unsafe.Sizeof(record{}))

func (a *annex) annexBytes() int { return len(a.labels) + len(a.extras)*extraBytes + a.answerBytes }

// emptyAnnex is for a session that has no record left.
func (a *annex) emptyAnnex() {
	if clear(a.extras); a.lent {
		a.labels = nil
	}
	*a = annex{labels: a.labels[:0], extras: a.extras[:0]}
}

// compactIfDue drops the entries that no record refers to. No record may be held anywhere but in the state.
func (s *State) compactIfDue() {
	if s.annexBytes() > max(s.limitBytes, slackBytes) {
		//sim:probe annex compacted
		compactAnnex(s, len(s.labels))
	}
}

// compactAnnex does so now. The labels get room for so many bytes, and a few more.
func compactAnnex(s *State, labelBytes int) {
	next := annex{labels: make([]byte, 0, labelBytes+usualLabelBytes)}
	for p := range s.pages.all() {
		for i := range p.records {
			next.takeOver(&p.records[i], &s.annex)
		}
	}
	for i := range s.ended {
		next.takeOver(&s.ended[i].record, &s.annex)
	}
	next.limitBytes = 2*next.annexBytes() + slackBytes
	s.annex = next
}

// takeOver copies what a record has in another annex.
func (a *annex) takeOver(r *record, from *annex) {
	label := from.labelOf(r)
	r.label, a.labels = uint32(len(a.labels)), append(a.labels, label...)
	x := from.extra(r)
	x.replaced = slices.Clone(x.replaced)
	for i := range x.replaced {
		a.takeOver(&x.replaced[i], from)
	}
	a.setExtra(r, x)
}
