package session

import (
	"math"

	"readgate"
)

// A crowd is what one record knows of several agents using its session's name.
//
// Ten agents that each fetch a shard, think, and write it leave ten fetches and then ten
// writes. One agent may poll, or write again and again, but it seldom does the first and
// then the second. So each write that has no fetch before it is paired with a fetch that
// the earlier writes left over.
//
// This is a hint for operators. No verdict depends on it, so it is not stored.
type crowd struct {
	spare  uint8 // fetches that the record stands for, less one, that no write has been paired with
	writes uint8 // in a row and each paired with a fetch, if the record is of the session's own write
}

// merge adds another record's answer, grounds, marks and count of fetches to r, which is to stand for both.
func (a *annex) merge(r, other *record) {
	a.mergeAnswer(r, other)
	a.mergeHolding(r, other)
	a.addGrounds(r, a.grounds(other))
	a.mergeReserves(r, other)
	r.refetched, r.doubted = r.refetched || other.refetched, r.doubted || other.doubted
	r.refusal, r.firstHand = r.refusal && other.refusal, r.firstHand && other.firstHand
	if other.fetched {
		r.crowd.spare = uint8(min(int(r.crowd.spare)+int(other.crowd.spare)+1, math.MaxUint8))
	}
}

// crowdAfterWrite returns the crowd of the record that a write of a subject will leave.
func (s *State) crowdAfterWrite(subject readgate.Subject) crowd {
	records := s.recordsOf(subject)
	if len(records) == 1 && records[0].written() {
		c := records[0].crowd
		if c.spare == 0 {
			return crowd{}
		}
		return crowd{spare: c.spare - 1, writes: c.writes + 1}
	}
	fetches := 0
	for i := range records {
		if r := &records[i]; r.fetched && !r.written() {
			fetches += 1 + int(r.crowd.spare)
		}
	}
	return crowd{spare: uint8(min(max(fetches-1, 0), math.MaxUint8-1)), writes: 1}
}

// size returns how many agents would have written in a row if one more wrote now with
// no fetch before it, or 0 if there is no fetch left to pair that write with.
func (c crowd) size() uint8 {
	if c.spare == 0 || c.writes == 0 {
		return 0
	}
	return c.writes + 1
}
