package session

// A read of any kind stops counting through State.end, whose caller has to say why. What outlasts the read follows from that alone:
//
//   - If the agent is shown something in its place, it may still hold a plan from it. The read is then forgiven (forgiven.go),
//     unless the new one is stale whenever it is. That one is as old as the read that it stands for (held.go).
//   - If the session writes the shard, its commit was judged by the read. A copy in reserve is the exception (reserve.go).
//   - If the agent has echoed the rejection that named it, or has lost its memory, nothing is left.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// endingVersion is the first with those rules. A session follows them from its first event that names that version.
const endingVersion = 10

// An ending says why some reads stop counting. Make one with a function of this file.
type ending struct {
	until readgate.Position
	// by, unless it is nil, is the read that takes their place.
	by *record
	// news is the position of the answer that ends them, or 0 if that cannot have told the agent anything against them.
	news readgate.Position
	// sparesReserves is set for a write that no fetch of this session has permitted.
	sparesReserves bool
}

// byFetch is for a delivered fetch or page. Its gateway knows whether that may have replaced a stale read, and renewal is 0 if not.
func byFetch(fetch *record, renewal readgate.Position) ending {
	return ending{until: fetch.answered(), by: fetch, news: renewal}
}

// byAnswer is for a refusal, an outcome or a glimpse. told is nil if it shows nothing of those shards.
func byAnswer(told *record, at readgate.Position) ending {
	//sim:plant answer-forgives-nothing insert return ending{until: at, by: told}
	return ending{until: at, by: told, news: at}
}

// byWrite is for the session's own write of a shard or a part. Call it before any of their reads has ended.
func byWrite(s *State, subject readgate.Subject, at readgate.Position) ending {
	return ending{until: at, sparesReserves: len(s.extras) > 0 && !s.hasReadOf(subject, s.isOwnFetch)}
}

// forGood is for an echo, a reset, an accept in scope commit, and an accept of the very operation that some facts were about.
func forGood(at readgate.Position) ending { return ending{until: at} }

// isOwnFetch reports whether a record lets its session write because that was sent the text, and not because it wrote it.
func (a *annex) isOwnFetch(r *record) bool {
	return r.fetched && !r.written() && (a.holding(r) == nil || !a.holding(r).Merged)
}

// end takes the records that match out of a slice.
func (s *State) end(records []record, how ending, match func(*record) bool) []record {
	s.forgetEnded()
	kept := records[:0]
	for i := range records {
		if r := &records[i]; !match(r) || !s.endOne(r, how) {
			kept = append(kept, *r)
		}
	}
	return kept
}

// endOne is end for one record, which its caller drops or shortens. It reports false if the record goes on counting.
func (s *State) endOne(r *record, how ending) bool {
	if s.version >= endingVersion {
		//sim:plant own-write-ends-reserve false 1
		if how.sparesReserves && s.isReserve(r) {
			return false
		}
		if how.news != 0 {
			s.forgive(r, how)
		}
		//sim:plant successor-starts-afresh false 1
		if how.by != nil && s.subject(how.by).Covers(s.subject(r)) {
			how.by.heldFrom = min(how.by.held(), cmp.Or(r.held(), r.last))
		}
	}
	//sim:plant ended-reads-overlooked skip
	s.lastEnd = max(s.lastEnd, how.until)
	s.ended = append(s.ended, ended{record: *r, until: how.until, time: s.active.Time})
	return true
}

// renewalOf returns the position of a delivered fetch for byFetch.
func renewalOf(s *State, receipt *event.Receipt) readgate.Position {
	if s.outdates(&receipt.Renewal) {
		return 0
	}
	return receipt.Renewal.Position
}

// forgiveAsInVersion9 comes before a receipt is applied. Only a fetch forgives there, and it does so for all that it may yet replace.
func forgiveAsInVersion9(s *State, receipt *event.Receipt) {
	records := s.recordsOf(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.requestID == receipt.RequestID })
	if i < 0 || records[i].feed || renewalOf(s, receipt) == 0 {
		return
	}
	fetch := records[i]
	s.setAnswer(&fetch, receipt.Answer)
	forgive := func(old *record) {
		if fetch.replaces(old) {
			s.forgive(old, byFetch(&fetch, receipt.Renewal.Position))
		}
	}
	for j := range i {
		forgive(&records[j])
	}
	for part := range s.partsOf(receipt.Subject) {
		forgive(part)
	}
}
