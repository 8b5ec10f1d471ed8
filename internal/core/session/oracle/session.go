// Package oracle is package session before its records were flat, for a test to compare it with. It holds the rules for which of a session's reads count.
//
// It is pure: a State changes only by the events applied to it, in log order.
// Wherever information has to be dropped to stay bounded, it is dropped so that
// a commit may be rejected needlessly, and never accepted wrongly.
package oracle

import (
	"cmp"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

const (
	// maxPerSubject bounds the records of one subject, but see roomFor.
	maxPerSubject = 8
	// usualRecords is the room that a new session starts with.
	usualRecords = 8
)

// A record is one read, or several that were merged.
type record struct {
	readgate.Subject
	version     readgate.Position // the oldest that the reads saw
	first, last readgate.Position // where the reads stand in the log
	// decided is the position of the first decision that was validated against
	// this record. A fetch that begins after it replaces the record.
	decided readgate.Position
	// fetched is set if the session was sent the content, which lets it write.
	fetched   bool
	refetched bool // see refetch.go
	doubted   bool // see doubt
	crowd     crowd
	// late is set if the answer was completed only after that position. It is not
	// stored: a state that has been read back gives no view from before it.
	late readgate.Position
	// requestID is set until the read is settled, and began is then its barrier.
	requestID event.RequestID
	began     readgate.Position
	// undo is set for a fetch that its client can cancel.
	undo *undo
	// reach is set for a listing of less than all its names. Copies of a record share it, so it is never changed.
	reach *event.Reach
	// page is what a listing's later page covered, once it is settled. Such a record keeps began too.
	page *event.Reach
	// answer is what a part's read showed, once it is settled.
	answer readgate.Digest
	// id is the subject's, once a view of a large session has needed it. It is not stored.
	id readgate.ID
}

// answered returns the position from which the read may replace others and let its session write.
func (r *record) answered() readgate.Position { return max(r.first, r.late) }

// written reports whether the record is nothing but the session's own write, under rule 5.
func (r *record) written() bool { return r.version == r.last }

// replaces reports whether r, once delivered, takes the place of old.
func (r *record) replaces(old *record) bool {
	return r.fetched && old.decided != 0 && old.decided <= r.began && old.last < r.first
}

// An ended record counted until a position.
type ended struct {
	record
	until readgate.Position
	time  time.Duration
	// retired is where the memory that had the read ended, or 0 if it has not. That may be after until.
	retired readgate.Position
}

// shortens reports whether r, once delivered, replaces a record that something else has ended
// since r was answered. That matters to a commit which arrived in between.
func (r *record) shortens(old *ended) bool {
	return r.answered() < old.until && r.Covers(old.Subject) && r.replacesWhole(&old.record)
}

// A State is one session's read log. The zero value is a new session.
type State struct {
	pages    pages
	subjects int // distinct among the records
	pruning
	active   cluster.Stamp     // of the last event
	reset    readgate.Position // of the last reset
	accepted readgate.Position // of the last accepted commit
	// resetFrom is a position that the order had reached before the last of the resets arrived.
	resetFrom readgate.Position
	// inherited is a position up to which the session's name may have written for an earlier memory, unknown to a read that counts.
	// Either a commit from before a reset was accepted after it, or a listing from before a reset was copied.
	inherited readgate.Position
	// changed is that of the last read, late answer, echo, accepted commit or reset. Other
	// events change no view from their own positions on, but only what earlier ones meant.
	changed readgate.Position
	notices []Notice // of cancelled calls, oldest first
	// refetched has the refetched shards whose records were retired in scope commit.
	refetched event.ShardFilter
	// takenBack is set if a fetch has been taken back since the last reset.
	takenBack bool
	offer     *offer // the latest, unless it has been withdrawn

	// These are not stored: they serve only commits in flight.
	ended []ended
	floor readgate.Position // views from before it cannot be rebuilt
	// calls, if not set, says that no record has an undo.
	calls bool
	// parts, if not set, says that no record is of a part.
	parts bool
}

// Lost returns the state of a session whose reads are unknown.
func Lost() State { return State{pruning: pruning{pruned: true}} }

// Summary returns a state that has nothing but the point of its last event.
func Summary(active cluster.Stamp) State { return State{active: active, changed: active.Position} }

// Clear makes the state that of a new session, and keeps its memory for that one's reads.
func (s *State) Clear() {
	s.Skip(0)
	*s = State{pages: s.pages, ended: s.ended}
}

// Pruned reports whether the session's reads are incomplete.
func (s *State) Pruned() bool { return s.pruned }

// Empty reports whether the session is as good as new.
func (s *State) Empty() bool { return !s.pruned && s.subjects == 0 }

// Active returns the point of the session's last event.
func (s *State) Active() cluster.Stamp { return s.active }

// Changed returns the position from which the session's reads have been the same.
func (s *State) Changed() readgate.Position { return s.changed }

// Read records that the session is about to see a version.
func (s *State) Read(h *event.Header, at, version readgate.Position, read *event.Read) {
	s.advance(h, at)
	s.changed = at
	if read.Fact != nil {
		s.learn(at, read)
		s.enforceLimit(h.MaxReads)
		return
	}
	r := record{
		Subject: read.Subject, version: version, first: at, last: at,
		fetched: read.Fetch, requestID: read.RequestID, began: h.Barrier, reach: read.Reach,
	}
	s.insert(s.cancellable(r, read.Call))
	s.enforceLimit(h.MaxReads)
}

// Settle records how the answer to a read ended.
func (s *State) Settle(h *event.Header, at readgate.Position, kind event.Kind, receipt *event.Receipt) {
	s.advance(h, at)
	if kind == event.KindBroken && receipt.Again != nil {
		s.takeBack(receipt)
	}
	if kind != event.KindDelivered {
		s.withdrawOfferOf(receipt.Subject)
		for i := range s.ended { // a commit in flight may still be judged by it
			if r := &s.ended[i]; r.requestID == receipt.RequestID {
				r.fetched = false
			}
		}
	}
	var read record
	isIt := func(r record) bool { return r.requestID == receipt.RequestID }
	s.edit(receipt.Subject, func(records []record) []record {
		for i := range records {
			if isIt(records[i]) {
				read = records[i]
			}
		}
		if read.requestID == 0 || kind == event.KindWithdrawn {
			return slices.DeleteFunc(records, isIt)
		}
		read.doubt(kind != event.KindDelivered)
		if receipt.Overtaken {
			read.began = min(read.began, receipt.Began)
		}
		read.reach, read.answer = cmp.Or(receipt.Reach, read.reach), receipt.Answer
		s.keepReplacedParts(&read) // which searches the page, so that must have no gap yet
		return s.resumePages(s.replace(slices.DeleteFunc(records, isIt), read), read.first)
	})
	if s.parts && kind == event.KindDelivered {
		s.endParts(receipt.Subject, read.answered(), read.replaces)
	}
}

// replace ends those of a subject's records that a settled read replaces, and puts the read among the rest.
func (s *State) replace(records []record, read record) []record {
	read.keepReplaced(records)
	records = s.end(records, read.answered(), read.replacesWhole)
	s.cutReaches(records, &read)
	for i := range s.ended {
		if old := &s.ended[i]; read.shortens(old) {
			old.until = read.answered()
		}
	}
	read.settled()
	return absorb(records, read)
}

// Alone reports whether the session has no record of a read's subject, unless it
// is that read. If so, and every earlier decision has been applied, its
// delivery replaces nothing and need not be settled.
func (s *State) Alone(receipt *event.Receipt) bool {
	if s.parts { // it may replace some
		return false
	}
	records := s.pages.of(receipt.Subject)
	if len(records) != 1 || records[0].requestID != receipt.RequestID {
		return len(records) == 0
	}
	read := &records[0]
	return s.accepted < read.first || !slices.ContainsFunc(s.ended, func(old ended) bool { return read.shortens(&old) })
}

// Decide applies a decision.
func (s *State) Decide(h *event.Header, at readgate.Position, d *event.Decision) {
	s.advance(h, at)
	// A read recorded while the commit was in flight was not validated, and stays as it is.
	validated := func(r *record) bool { return r.last <= d.View }
	s.redeem(at, d.Echoed)
	switch {
	case d.Effect == event.Copied:
		s.adopt(at, d)
	case d.View < s.reset && !d.Dated: // a dated reset spares what may be a later memory's
		s.decideLate(at, d)
	case d.Effect == event.Reset, d.Effect == event.Compacted:
		s.divide(at, d)
	case d.Effect == event.AcceptedOnly:
		s.accepted = at
		s.KeepRefetched(d.Refetched)
		s.retire(at, validated)
		s.disown(max(d.View, d.Doubted))
	default:
		if d.Decides() {
			for p := range s.pages.all() {
				p.decide(at, validated)
			}
		}
		if d.Effect == event.Accepted {
			s.accepted = at
			s.wrote(at, d, validated)
			s.advanceParts(at, d.Advanced, validated)
			if d.Blind != nil {
				s.wroteBlind(at, d.Blind, validated)
			}
		}
	}
	if d.Effect == event.Accepted || d.Effect == event.AcceptedOnly {
		s.changed = at
		s.closeOffer(at)
	}
	s.enforceLimit(h.MaxReads)
}

// decide gives the validated records their first decision, unless they have had it.
func (p *page) decide(at readgate.Position, validated func(*record) bool) {
	if p.decided {
		return
	}
	p.decided = true
	for i := range p.records {
		r := &p.records[i]
		if r.decided == 0 && validated(r) {
			r.decided = at
		}
		p.decided = p.decided && r.decided != 0
	}
}

// Expect brings a small session's records into the processor's cache, and changes nothing.
// Nothing depends on these loads, so they wait for memory together. Keep the result, or the compiler may drop them.
func (s *State) Expect() (loaded byte) {
	if len(s.pages.rest) > 0 {
		return 0
	}
	records := s.pages.first.records
	for i := range records {
		if r := &records[i]; r.Name != "" {
			loaded += r.Name[0] + byte(r.requestID)
		}
	}
	for i := range s.ended {
		loaded += byte(s.ended[i].version + s.ended[i].until)
	}
	return loaded
}

// Room returns how many more reads are sure to do nothing but add a record each, under a limit on
// distinct reads. So many can be left out if a decision is known to retire them; see Skip.
func (s *State) Room(maxReads int) int {
	if len(s.notices) > 0 { // a read may meet one
		return 0
	}
	return s.limit(maxReads) - s.subjects
}

// Skip stands in for all the events before a decision that retires every read. The state is
// then as it would be with those events, but gives no view from before the decision.
func (s *State) Skip(decision readgate.Position) {
	clear(s.pages.first.records)
	clear(s.ended)
	s.pages = pages{first: page{records: s.pages.first.records[:0]}}
	s.subjects, s.ended, s.floor, s.offer = 0, s.ended[:0], decision, nil
}

// wrote replaces the validated reads of each shard with a read of the new version. The
// writes of parallel commits go too: under rule 12 the new version was made from theirs.
// That is not so if another session wrote in between, as it can before a creation.
func (s *State) wrote(at readgate.Position, d *event.Decision, validated func(*record) bool) {
	for _, shard := range d.Written {
		superseded := func(r *record) bool { return validated(r) || r.written() && !slices.Contains(d.Interrupted, shard) }
		subject := readgate.Subject{Name: shard}
		crowd, refetched, decided := s.crowdAfterWrite(subject), s.isRefetched(subject), s.decisionOfWrite(at, d, subject, superseded)
		s.edit(subject, func(records []record) []record { return s.end(records, at, superseded) })
		s.endParts(subject, at, superseded)
		s.insert(record{Subject: subject, version: at, first: at, last: at, decided: decided, fetched: true, refetched: refetched, crowd: crowd})
	}
}

// Forgettable reports whether all that matters of the session, after a cutoff, is whether it is pruned.
// It was idle, and by the cutoff's time no request from before its last reset could still arrive; or it has had no event.
func (s *State) Forgettable(cutoff cluster.Stamp) bool {
	return s.active.Position == 0 || s.active.Position <= cutoff.Position && cutoff.Time-s.active.Time > timing.CommitLifetime
}

func (s *State) advance(h *event.Header, at readgate.Position) {
	s.active = cluster.Stamp{Position: at, Time: h.Time}
}

// forgetEnded drops the records that ended a while ago.
func (s *State) forgetEnded() {
	n := 0
	for ; n < len(s.ended) && s.active.Time-s.ended[n].time > timing.KeepEnded; n++ {
		s.floor = max(s.floor, s.ended[n].until)
	}
	s.ended = slices.Delete(s.ended, 0, n)
}

// end takes the records that match out of a slice, as of a position.
func (s *State) end(records []record, until readgate.Position, match func(*record) bool) []record {
	s.forgetEnded()
	kept := records[:0]
	for i := range records {
		if r := &records[i]; match(r) {
			s.ended = append(s.ended, ended{record: *r, until: until, time: s.active.Time})
		} else {
			kept = append(kept, *r)
		}
	}
	clear(records[len(kept):])
	return kept
}

// retire ends all records that match.
func (s *State) retire(until readgate.Position, match func(*record) bool) {
	s.forgetEnded()
	for p := range s.pages.all() {
		p.records = s.end(p.records, until, match)
	}
	s.retireEnded(until)
	s.pages.dropEmpty()
	s.subjects = s.pages.countSubjects()
}

// retireEnded says of the records that have ended that their memory has too.
func (s *State) retireEnded(at readgate.Position) {
	for i := range s.ended {
		s.ended[i].retired = cmp.Or(s.ended[i].retired, at)
	}
}

// insert puts a record in its place among those of its subject, which is mostly the last.
func (s *State) insert(r record) {
	number := s.pages.find(r.Subject)
	p := s.pages.at(number)
	from, to := p.span(r.Subject)
	if from == to {
		s.subjects++
		s.parts = s.parts || r.Question != ""
	}
	// A read is submitted again if its result is lost, and then answered from its first record.
	if r.requestID != 0 && slices.ContainsFunc(p.records[from:to], func(old record) bool { return old.requestID == r.requestID }) {
		return
	}
	r.refetched = r.refetched || r.refetches(p.records[from:to])
	if p.records == nil {
		p.records = make([]record, 0, usualRecords)
	}
	place := to
	for place > from && p.records[place-1].first > r.first {
		place--
	}
	p.records, p.decided = slices.Insert(p.records, place, r), false
	if to-from >= maxPerSubject {
		s.edit(r.Subject, mergeToFit)
	}
	s.pages.split(number)
}

// edit lets change shorten, in place, the records of one subject.
func (s *State) edit(subject readgate.Subject, change func([]record) []record) {
	p := s.pages.at(s.pages.find(subject))
	from, to := p.span(subject)
	left := len(change(p.records[from:to:to]))
	if left == 0 && from < to {
		s.subjects--
	}
	p.records = slices.Delete(p.records, from+left, to)
}

// absorb puts a settled read back among its subject's records. It folds it into
// the one before if nothing could ever tell them apart.
func absorb(records []record, read record) []record {
	i, _ := slices.BinarySearchFunc(records, read.first, func(r record, at readgate.Position) int {
		return cmp.Compare(r.first, at)
	})
	if i > 0 && read.undo == nil && records[i-1].undo == nil {
		before := &records[i-1]
		alike := before.agrees(&read) && before.decided == read.decided && before.fetched == read.fetched
		if alike && before.requestID == 0 {
			before.late = min(before.late, read.answered())
			before.merge(&read)
			before.last = max(before.last, read.last)
			return records
		}
	}
	return slices.Insert(records, i, read)
}

// mergeToFit merges a subject's records until there is room for them.
func mergeToFit(records []record) []record {
	for room := roomFor(records); len(records) > room; {
		records = mergeOldest(records)
	}
	return records
}

// mergeOldest makes one record of the oldest two that lose least by it. It has
// the older version and lasts as long as either would have.
func mergeOldest(records []record) []record {
	i := 0
	for j := range len(records) / 2 { // a commit in flight may have seen only some of the newer half
		if mergeLoss(&records[j], &records[j+1]) < mergeLoss(&records[i], &records[i+1]) {
			i = j
		}
	}
	a, b := &records[i], &records[i+1]
	a.merge(b)
	a.widen(b)
	if a.decided == 0 || b.decided == 0 {
		a.decided = 0
	} else {
		a.decided = max(a.decided, b.decided)
	}
	a.undo = mergeUndos(a, b)
	if !a.fetched || a.requestID != 0 {
		a.fetched, a.late = b.fetched && b.requestID == 0 && b.agrees(a), b.answered()
	}
	a.last, a.requestID, a.began, a.page = max(a.last, b.last), 0, 0, nil
	return slices.Delete(records, i+1, i+2)
}

// mergeLoss ranks what merging two records could cost the session. An unsettled
// fetch may yet turn out to have failed, so merged it no longer lets it write.
func mergeLoss(a, b *record) (loss int) {
	if (a.decided == 0) != (b.decided == 0) {
		loss += 4
	}
	if !a.agrees(b) { // the older would outlive a commit that came between them
		loss += 2
	}
	if a.fetched && a.requestID != 0 || b.fetched && b.requestID != 0 {
		loss++
	}
	return loss
}
