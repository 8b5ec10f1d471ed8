// Package session holds the rules for which of a session's reads count.
//
// It is pure: a State changes only by the events applied to it, in log order.
// Wherever information has to be dropped to stay bounded, it is dropped so that
// a commit may be rejected needlessly, and never accepted wrongly.
package session

import (
	"cmp"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

const (
	// maxPerSubject bounds the records of one subject, but see roomFor.
	maxPerSubject = 8
	// usualRecords is the room that a new session starts with.
	usualRecords = 8
	// fewEnded is how many ended records are kept for timing.KeepReplaced.
	fewEnded = 256
)

// A record is one read, or several that were merged. The rest of it is in the annex.
type record struct {
	version     readgate.Position // the oldest that the reads saw
	first, last readgate.Position // where the reads stand in the log
	// decided is the position of the first decision that was validated against
	// this record. A fetch that begins after it replaces the record.
	decided readgate.Position
	// heldFrom, if set, is from when the session has had this read or one that it has replaced; see held.go.
	heldFrom readgate.Position
	// late is set if the answer was completed only after that position. It is not
	// stored: a state that has been read back gives no view from before it.
	late readgate.Position
	// requestID is set until the read is settled, and began is then its barrier.
	requestID event.RequestID
	began     readgate.Position
	call      event.CallID // if it is undoable

	label uint32 // the offset of its subject
	extra uint32 // one past the number of its extra, or 0

	server event.Server // see servers.go

	listing, part bool
	feed          bool // see feed.go
	hasID         bool // in its label
	// fetched is set if the session was sent the content, which lets it write.
	fetched   bool
	refetched bool // see refetch.go
	doubted   bool // see doubt
	undoable  bool // it is a fetch that its client can cancel
	refusal   bool // it is nothing but what the refusal of a write has told; see refusal.go
	firstHand bool // see Counted.FirstHand
	crowd     crowd
}

// answered returns the position from which the read may replace others and let its session write.
func (r *record) answered() readgate.Position { return max(r.first, r.late) }

// written reports whether the record is nothing but the session's own write, under rule 5.
func (r *record) written() bool { return r.version == r.last }

// isCarried reports whether the read came before the session's last accept.
func (r *record) isCarried(accepted readgate.Position) bool {
	return cmp.Or(r.first, r.last) <= accepted
}

// replaces reports whether r, once delivered, takes the place of old.
func (r *record) replaces(old *record) bool {
	if r.feed {
		return r.continues(old)
	}
	//sim:plant early-retirement true 2 3
	return r.fetched && old.decided != 0 && old.decided <= r.began && old.last < r.first
}

// An ended record no longer counts, but did until a position. It is kept for a while, for commits that arrived before then.
type ended struct {
	record
	until readgate.Position
	time  time.Duration
	// retired is where the memory that had the read ended, or 0 if it has not. That may be after until.
	retired readgate.Position
}

// shortens reports whether r, once delivered, replaces a record that something else has ended
// since r was answered. That matters to a commit which arrived in between.
func (a *annex) shortens(r *record, old *ended) bool {
	return r.answered() < old.until && a.subject(r).Covers(a.subject(&old.record)) && a.replacesWhole(r, &old.record)
}

// A State is one session's read log. The zero value is a new session.
type State struct {
	pages pages
	annex
	subjects int // distinct among the records
	pruning
	forgiving
	active   cluster.Stamp     // of the last event
	reset    readgate.Position // of the last reset
	accepted readgate.Position // of the last accepted commit
	// resetFrom is a position that the order had reached before the last of the resets arrived.
	resetFrom readgate.Position
	// inherited is a position up to which writes under the session's name may be an earlier agent's, and so are not
	// excused as the session's own. It is set when a commit from before a reset is accepted after it, and by inherit.
	inherited readgate.Position
	// changed is the position of the last read, late answer, echo, accepted commit or reset. Other events, such
	// as a receipt, add or end no read at their own positions. They only say what became of an earlier read.
	changed readgate.Position
	notices []Notice // of cancelled calls, oldest first
	// forgottenNotice is the time of the last that was dropped; see reserve.go.
	forgottenNotice time.Duration
	senders         senders // of its calls, since it last had no reads
	// refetched has the refetched shards whose records were retired in scope commit.
	refetched event.ShardFilter
	// takenBack is set if a fetch has been taken back since the last reset.
	takenBack bool
	offer     *offer        // the latest, unless it has been withdrawn
	renewed   event.Renewal // see renewal.go
	implied   []implied     // see implied.go
	// version is the highest that a decision or a glimpse has named.
	version cluster.Version

	// These are not stored: they serve only commits in flight.
	ended []ended
	// lastEnd is no earlier than the end of any of those.
	lastEnd readgate.Position
	floor   readgate.Position // views from before it cannot be rebuilt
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

// Read records that the session is about to see a version.
func (s *State) Read(h *event.Header, at, version readgate.Position, read *event.Read) {
	//sim:plant skipped-read-record insert if at%16 == 0 { return }
	s.advance(h, at)
	s.changed = at
	if read.Fact != nil {
		s.learn(at, read)
		s.enforceLimit(h.MaxReads)
		return
	}
	r := s.about(read.Subject, record{version: version, first: at, last: at, fetched: read.Fetch, requestID: read.RequestID, began: h.Barrier, server: read.Server})
	if s.setReach(&r, read.Reach, nil); read.WasFound() {
		s.backdate(&r, read)
	}
	s.restOnHeld(&r, read.Held)
	s.beginHolding(&r, read.Declared)
	s.markBare(&r, read.Bare)
	//sim:plant other-token-overtakes-notice skip
	s.senders = s.senders.with(read.Senders)
	s.insert(s.asCall(r, read.Call))
	s.enforceLimit(h.MaxReads)
}

// Settle records how the answer to a read ended.
func (s *State) Settle(h *event.Header, at readgate.Position, kind event.Kind, receipt *event.Receipt) {
	s.advance(h, at)
	//sim:plant ignored-withdrawal insert if kind == event.KindWithdrawn { return }
	if kind == event.KindBroken && receipt.Again != nil {
		s.takeBack(receipt)
	}
	if kind == event.KindDelivered {
		s.renew(receipt)
	} else {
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
		//sim:plant broken-fetch-replaces skip
		read.doubt(kind != event.KindDelivered)
		s.takeReceipt(&read, receipt)
		s.keepReplacedParts(&read) // which searches the page, so that must have no gap yet
		return s.resumePages(s.replace(slices.DeleteFunc(records, isIt), read, renewalOf(s, receipt)), read.first)
	})
	if read.requestID == 0 && kind == event.KindDelivered {
		s.deliverEnded(receipt)
	} else if s.parts && kind == event.KindDelivered {
		s.endParts(receipt.Subject, byFetch(&read, renewalOf(s, receipt)), read.replaces)
	}
}

// replace ends those of a subject's records that a settled read replaces, and puts the read among the rest. renewal is as in byFetch.
func (s *State) replace(records []record, read record, renewal readgate.Position) []record {
	how := byFetch(&read, renewal)
	s.keepReplaced(&read, records)
	if !read.awaitsEarlierPage(records) {
		records = s.end(records, how, func(old *record) bool { return s.replacesWhole(&read, old) })
	}
	s.cutReaches(records, how)
	for i := range s.endedAfter(read.answered()) {
		if old := &s.ended[i]; s.shortens(&read, old) {
			old.until = read.answered()
		}
	}
	s.settled(&read)
	return s.absorb(records, read)
}

// Alone reports whether the session has no record of a read's subject, unless it
// is that read. If so, and every earlier decision has been applied, its
// delivery replaces nothing and need not be settled.
func (s *State) Alone(receipt *event.Receipt) bool {
	if s.parts { // it may replace some
		return false
	}
	records := s.recordsOf(receipt.Subject)
	if len(records) != 1 || records[0].requestID != receipt.RequestID {
		return len(records) == 0
	}
	read := &records[0]
	return s.accepted < read.first || !slices.ContainsFunc(s.endedAfter(read.answered()), func(old ended) bool { return s.shortens(read, &old) })
}

// Decide applies a decision.
func (s *State) Decide(h *event.Header, at readgate.Position, d *event.Decision) {
	s.advance(h, at)
	// A read recorded while the commit was in flight was not validated, and stays as it is.
	//sim:plant retirement-by-position true
	validated := func(r *record) bool { return r.last <= d.View }
	s.redeem(at, d)
	switch {
	case d.Effect == event.Copied:
		s.adopt(at, d)
	case d.View < s.reset && !d.Dated: // a reset that says when it arrived is safe in any order, since it ends only the reads before then
		s.decideLate(at, d)
	case d.Effect == event.Reset, d.Effect == event.Compacted:
		s.divide(at, d)
	case d.Effect == event.AcceptedOnly:
		s.accepted = at
		s.KeepOfSkipped(d.Refetched, d.Version)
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
			s.advanceParts(at, d, validated)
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

// Expect prefetches a small session's records.
func (s *State) Expect() {
	if len(s.pages.rest) == 0 {
		prefetch.Room(s.pages.first.records)
		prefetch.Room(s.labels[max(0, len(s.labels)-usualLabelBytes):])
	}
}

// Room returns how many more reads are sure to do nothing but add a record each: none would prune the session,
// or be cancelled. A replica may leave that many out if it knows that a decision retires them; see Skip.
func (s *State) Room(maxReads int) int {
	if len(s.notices) > 0 { // a read may meet one
		return 0
	}
	return s.limit(maxReads) - s.subjects
}

// Skip stands in for all the events before a decision that retires every read. The state is
// then as it would be with those events, but gives no view from before the decision.
func (s *State) Skip(decision readgate.Position) {
	s.emptyAnnex()
	s.pages = pages{first: page{records: s.pages.first.records[:0]}}
	s.subjects, s.ended, s.floor, s.offer, s.senders = 0, s.ended[:0], decision, nil, nil
}

// wrote replaces the validated reads of each shard with a read of the new version. The
// writes of parallel commits go too: under rule 12 the new version was made from theirs.
// That is not so if another session wrote in between, as it can before a creation.
func (s *State) wrote(at readgate.Position, d *event.Decision, validated func(*record) bool) {
	copied := s.groundsOfCopies(d)
	for i, shard := range d.Written {
		superseded := func(r *record) bool { return validated(r) || r.written() && !slices.Contains(d.Interrupted, shard) }
		subject := readgate.Subject{Name: shard}
		crowd, refetched, decided := s.crowdAfterWrite(subject), s.isRefetched(subject), s.decisionOfWrite(at, d, subject, superseded)
		next := s.about(subject, record{version: at, first: at, last: at, decided: decided, fetched: true, refetched: refetched, crowd: crowd})
		next.heldFrom = s.earliestHeld(subject, s.recordsOf(subject))
		s.holdWritten(&next, shard, d)
		how := overwrites
		if i < len(d.Bases) && d.Bases[i] == shard {
			how = buildsOn
		}
		s.addGrounds(&next, append(s.groundsAmong(d, subject, how, superseded), copied[shard]...))
		written := byWrite(s, subject, at)
		s.edit(subject, func(records []record) []record { return s.end(records, written, superseded) })
		s.endParts(subject, written, superseded)
		s.insert(next)
	}
}

// Forgettable reports whether a cutoff lets a replica forget all of the session but whether it is pruned. That is so if the
// session has had no event, or has been idle for so long that no request from before its last reset can still be ordered.
func (s *State) Forgettable(cutoff cluster.Stamp) bool {
	return s.active.Position == 0 || s.active.Position <= cutoff.Position && cutoff.Time-s.active.Time > timing.CommitLifetime
}

// advance begins an event.
func (s *State) advance(h *event.Header, at readgate.Position) {
	s.compactIfDue()
	s.active = cluster.Stamp{Position: at, Time: h.Time}
}

// forgetEnded drops the records that ended a while ago.
func (s *State) forgetEnded() {
	n := 0
	for ; n < len(s.ended) && s.active.Time-s.ended[n].time > timing.KeepEnded; n++ {
		if r := &s.ended[n]; r.retired == 0 && len(s.ended)-n <= fewEnded && s.active.Time-r.time <= timing.KeepReplaced {
			break
		}
		s.floor = max(s.floor, s.ended[n].until)
	}
	s.ended = slices.Delete(s.ended, 0, n)
}

// endedAfter returns the ended records, unless none of them can have counted past a position.
func (s *State) endedAfter(at readgate.Position) []ended {
	if s.lastEnd <= at {
		return nil
	}
	return s.ended
}

// retire ends all records that match.
func (s *State) retire(until readgate.Position, match func(*record) bool) {
	s.forgetEnded()
	for p := range s.pages.all() {
		p.records = s.end(p.records, forGood(until), match)
	}
	s.retireEnded(until)
	s.pages.dropEmpty()
	if s.subjects = s.countSubjects(); s.subjects == 0 {
		s.senders = nil
	}
}

// retireEnded marks the ended records as retired at a position, unless they were before.
func (s *State) retireEnded(at readgate.Position) {
	for i := range s.ended {
		s.ended[i].retired = cmp.Or(s.ended[i].retired, at)
	}
}

// insert puts a record in its place among those of its subject, which is mostly the last.
func (s *State) insert(r record) {
	subject := s.subject(&r)
	number := s.pages.find(subject)
	p := s.pages.at(number)
	from, to := s.span(p, subject)
	if from == to {
		s.subjects++
		s.parts = s.parts || r.part
	}
	// A read is submitted again if its result is lost, and then answered from its first record.
	if r.requestID != 0 && slices.ContainsFunc(p.records[from:to], func(old record) bool { return old.requestID == r.requestID }) {
		return
	}
	r.refetched = r.refetched || r.refetches(p.records[from:to])
	if r.heldFrom == 0 {
		//sim:plant refetch-hides-lost-copy skip
		r.heldFrom = s.earliestHeld(subject, p.records[from:to])
	}
	if p.records == nil {
		p.records = make([]record, 0, usualRecords)
	}
	place := to
	for place > from && p.records[place-1].first > r.first {
		place--
	}
	p.records, p.decided = slices.Insert(p.records, place, r), false
	if to-from >= maxPerSubject {
		s.edit(subject, s.mergeToFit)
	}
	s.split(number)
}

// edit lets change shorten, in place, the records of one subject.
func (s *State) edit(subject readgate.Subject, change func([]record) []record) {
	p := s.pages.at(s.pages.find(subject))
	from, to := s.span(p, subject)
	left := len(change(p.records[from:to:to]))
	if left == 0 && from < to {
		s.subjects--
	}
	p.records = slices.Delete(p.records, from+left, to)
}

// absorb puts a settled read back among its subject's records. It folds it into
// the one before if nothing could ever tell them apart.
func (s *State) absorb(records []record, read record) []record {
	i, _ := slices.BinarySearchFunc(records, read.first, func(r record, at readgate.Position) int {
		return cmp.Compare(r.first, at)
	})
	if i > 0 && !read.undoable && !records[i-1].undoable {
		before := &records[i-1]
		alike := s.agree(before, &read) && before.decided == read.decided && before.fetched == read.fetched
		if alike && before.requestID == 0 {
			before.late = min(before.late, read.answered())
			s.merge(before, &read)
			before.last = max(before.last, read.last)
			return records
		}
	}
	return slices.Insert(records, i, read)
}

// mergeToFit merges a subject's records until there is room for them.
func (s *State) mergeToFit(records []record) []record {
	for room := roomFor(records) + s.countReserves(records); len(records) > room; {
		records = s.mergeOldest(records)
	}
	return records
}

// mergeOldest makes one record of the oldest two that lose least by it. It has
// the older version and lasts as long as either would have.
func (s *State) mergeOldest(records []record) []record {
	//sim:probe records merged
	i := 0
	for j := range len(records) / 2 { // a commit in flight may have seen only some of the newer half
		if s.mergeLoss(&records[j], &records[j+1]) < s.mergeLoss(&records[i], &records[i+1]) {
			i = j
		}
	}
	a, b := &records[i], &records[i+1]
	s.merge(a, b)
	s.widen(a, b)
	if a.feed { // a later page may have been shorter
		a.version = min(a.version, b.version)
	}
	if a.decided == 0 || b.decided == 0 {
		a.decided = 0
	} else {
		a.decided = max(a.decided, b.decided)
	}
	s.mergeUndos(a, b)
	if !a.fetched || a.requestID != 0 {
		a.fetched, a.late = b.fetched && b.requestID == 0 && s.agree(b, a), b.answered()
		s.restOnMerged(a, b)
	}
	a.last, a.requestID, a.began = max(a.last, b.last), 0, 0
	s.forgetPage(a)
	return slices.Delete(records, i+1, i+2)
}

// mergeLoss ranks what merging two records could cost the session. An unsettled
// fetch may yet turn out to have failed, so merged it no longer lets it write.
func (s *State) mergeLoss(a, b *record) (loss int) {
	if s.isReserve(a) != s.isReserve(b) { // it would count
		loss += 8
	}
	if (a.decided == 0) != (b.decided == 0) {
		loss += 4
	}
	if !s.agree(a, b) { // the older would outlive a commit that came between them
		loss += 2
	}
	if a.fetched && a.requestID != 0 || b.fetched && b.requestID != 0 {
		loss++
	}
	return loss
}
